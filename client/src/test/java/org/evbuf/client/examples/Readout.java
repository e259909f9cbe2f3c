package org.evbuf.client.examples;

import java.util.concurrent.Semaphore;
import java.util.function.LongFunction;
import org.evbuf.client.EvbufClient;

/** Puts one subdetector's fragments. docs/client.md quotes it. */
final class Readout {
  private Readout() {}

  static void readOut(String seeds, long run, int subdetector, int events, LongFunction<byte[]> adc)
      throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(seeds)) {
      client.prepare(run).join();
      Semaphore answered = new Semaphore(0);
      for (long event = 0; event < events; event++) {
        client.put(
            run,
            event,
            subdetector,
            adc.apply(event),
            result -> {
              if (!result.saved()) {
                System.err.println(result.answer() + ": " + result.answer().advice());
              }
              answered.release();
            });
      }
      answered.acquire(events);
    }
  }
}
