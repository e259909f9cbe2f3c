package org.evbuf.bench.measure;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.RunSettings;

/**
 * Times opening and closing runs as they add up, on a new cluster: {@code RunChurn SEEDS RUNS
 * AT_ONCE}. Each step opens and closes some runs one by one, then many by concurrent calls.
 */
public final class RunChurn {
  private static final int ONE_BY_ONE = 10;
  private static final int STEP_RUNS = 1000;

  private RunChurn() {}

  public static void main(String[] args) {
    int atOnce = Integer.parseInt(args[2]);
    int batches = (STEP_RUNS - ONE_BY_ONE) / atOnce;
    try (EvbufClient client = EvbufClient.connect(args[0])) {
      Admin admin = client.admin();
      LongFunction<CompletableFuture<?>> open = run -> admin.openRun(run, RunSettings.of(4));
      for (long run = 0; run < Long.parseLong(args[1]); ) {
        double[] seconds = new double[4];
        for (int batch = 0; batch < batches; batch++) {
          seconds[2] += time(run, atOnce, open);
          seconds[3] += time(run, atOnce, admin::closeRun);
          run += atOnce;
        }
        for (int i = 0; i < ONE_BY_ONE; i++, run++) {
          seconds[0] += time(run, 1, open);
          seconds[1] += time(run, 1, admin::closeRun);
        }
        System.out.printf(
            "%6d runs: alone, open %5.1f ms and close %5.1f ms; %d at once, %5.0f and %5.0f ms%n",
            run,
            1e3 * seconds[0] / ONE_BY_ONE,
            1e3 * seconds[1] / ONE_BY_ONE,
            atOnce,
            1e3 * seconds[2] / batches,
            1e3 * seconds[3] / batches);
      }
    }
  }

  private static double time(long first, int count, LongFunction<CompletableFuture<?>> call) {
    long startNs = System.nanoTime();
    List<CompletableFuture<?>> calls =
        LongStream.range(first, first + count).mapToObj(call).toList();
    calls.forEach(CompletableFuture::join);
    return (System.nanoTime() - startNs) / 1e9;
  }
}
