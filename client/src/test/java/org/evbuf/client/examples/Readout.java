package org.evbuf.client.examples;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;

/** Puts one subdetector's fragments. docs/client.md quotes it. */
final class Readout {
  private Readout() {}

  static void readOut(String seeds, long run, int subdetector, int events, LongFunction<byte[]> adc)
      throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(seeds)) {
      client.prepare(run).join();
      Map<Long, byte[]> unsettled = new TreeMap<>();
      for (long event = 0; event < events; event++) {
        unsettled.put(event, adc.apply(event));
      }
      while (!unsettled.isEmpty()) {
        Map<Long, CompletableFuture<PutResult>> sent = new TreeMap<>();
        unsettled.forEach(
            (event, bytes) -> sent.put(event, client.put(run, event, subdetector, bytes)));
        for (var put : sent.entrySet()) {
          Answer answer = put.getValue().join().answer();
          switch (answer) {
            case FULL, NO_MAJORITY, UNKNOWN -> {} // The next round sends it again.
            case SAVED -> unsettled.remove(put.getKey());
            default -> throw new EvbufException(answer, "event " + put.getKey());
          }
        }
        Thread.sleep(unsettled.isEmpty() ? 0 : 100);
      }
    }
  }
}
