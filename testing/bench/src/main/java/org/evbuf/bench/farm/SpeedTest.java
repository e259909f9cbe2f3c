package org.evbuf.bench.farm;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Keeps all of a machine's cores busy, to learn what its host really gives it. */
final class SpeedTest {
  private static final Duration LONGEST = Duration.ofSeconds(10);
  private static final int PERIODS = 10;
  private static final int FRAGMENT_BYTES = 2048;

  private SpeedTest() {}

  /**
   * The fragments that it makes in a second, in the worse half of the time. Bursts don't wait for
   * the better.
   */
  static long run(Duration length) throws InterruptedException {
    long periodNanos = Math.min(length.toNanos(), LONGEST.toNanos()) / PERIODS;
    long startNanos = System.nanoTime();
    AtomicLongArray made = new AtomicLongArray(PERIODS);
    List<Thread> threads =
        Stream.generate(
                () ->
                    new DefaultThreadFactory("farm-test", true)
                        .newThread(() -> work(made, startNanos, periodNanos)))
            .limit(Runtime.getRuntime().availableProcessors())
            .toList();
    threads.forEach(Thread::start);
    for (Thread thread : threads) {
      thread.join();
    }
    // The first period goes to compiling.
    double worse =
        IntStream.range(1, PERIODS)
            .mapToLong(made::get)
            .sorted()
            .limit(PERIODS / 2)
            .average()
            .orElseThrow();
    return Math.max(1, Math.round(worse * 1e9 / periodNanos));
  }

  private static void work(AtomicLongArray made, long startNanos, long periodNanos) {
    SplittableRandom random = new SplittableRandom();
    byte[] fragment = new byte[FRAGMENT_BYTES];
    for (int period = 0; period < PERIODS; period++) {
      long count = 0;
      for (; System.nanoTime() - startNanos < (period + 1) * periodNanos; count++) {
        random.nextBytes(fragment);
      }
      made.addAndGet(period, count);
    }
  }
}
