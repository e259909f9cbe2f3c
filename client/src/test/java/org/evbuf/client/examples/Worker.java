package org.evbuf.client.examples;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.protocol.Queue;

/** Keeps the events that pass a filter, and deletes the rest. docs/client.md quotes it. */
final class Worker {
  private Worker() {}

  static void filter(String seeds, Predicate<List<Fragment>> passes, BooleanSupplier running) {
    try (EvbufClient client = EvbufClient.connect(seeds)) {
      while (running.getAsBoolean()) {
        for (Claim claim : client.claim(ClaimOptions.of(Queue.READY)).join()) {
          boolean wanted = passes.test(claim.fragments().join());
          Outcome outcome = (wanted ? claim.keep("muons") : claim.delete()).join();
          if (!outcome.ok()) {
            System.err.println(claim + ": " + outcome.answer().advice());
          }
        }
      }
    }
  }
}
