package org.evbuf.client.examples;

import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.function.Predicate;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Queue;

/** Keeps the events that pass a filter, and deletes the rest. docs/client.md quotes it. */
final class Worker {
  private Worker() {}

  static void filter(String seeds, Predicate<List<Fragment>> passes, CountDownLatch shutdown)
      throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(seeds)) {
      WorkerLoop worker =
          client.work(
              WorkOptions.of(Queue.READY, 32),
              claim ->
                  passes.test(claim.fragments().join()) ? Verdict.keep("muons") : Verdict.DELETE);
      shutdown.await();
      worker.stop().join();
    }
  }
}
