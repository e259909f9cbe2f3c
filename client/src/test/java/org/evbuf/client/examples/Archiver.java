package org.evbuf.client.examples;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;

/** Moves kept events to lasting storage. docs/client.md quotes it. */
final class Archiver {
  private Archiver() {}

  static void archive(
      String seeds, BiConsumer<Grant, List<Fragment>> tape, BooleanSupplier running) {
    try (EvbufClient client = EvbufClient.connect(seeds)) {
      while (running.getAsBoolean()) {
        for (Claim claim : client.claim(ClaimOptions.of(Queue.KEPT).withMax(16)).join()) {
          tape.accept(claim.grant(), claim.fragments().join()); // Durable before it returns.
          claim.delete().join();
        }
      }
    }
  }
}
