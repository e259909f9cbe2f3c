package org.evbuf.bench.record;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The waits of one kind of call, in all and by second. Each thread has its own histograms, since
 * millions of answers a second would fight over a shared one's counters.
 */
final class WaitLog {
  private static final int DIGITS = 3;

  private final int seconds;
  private final int digitsBySecond;
  private final List<Part> parts = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // There is one of these for each pass through a workload.
  private final ThreadLocal<Part> own = ThreadLocal.withInitial(this::addPart);

  private static final class Part {
    final Histogram all = new Histogram(Waits.LONGEST_US, DIGITS);
    final @Nullable Histogram[] bySecond;

    Part(int seconds) {
      bySecond = new Histogram[seconds];
    }
  }

  WaitLog(int seconds, int digitsBySecond) {
    this.seconds = seconds;
    this.digitsBySecond = digitsBySecond;
  }

  private Part addPart() {
    Part part = new Part(seconds);
    parts.add(part);
    return part;
  }

  /** The last second takes all later ones. */
  void add(int anySecond, long waitUs) {
    int second = Math.min(anySecond, seconds - 1);
    long boundedUs = Math.min(waitUs, Waits.LONGEST_US);
    Part part = own.get();
    synchronized (part) {
      Histogram ofSecond = part.bySecond[second];
      if (ofSecond == null) {
        ofSecond = new Histogram(Waits.LONGEST_US, digitsBySecond);
        part.bySecond[second] = ofSecond;
      }
      ofSecond.recordValue(boundedUs);
      part.all.recordValue(boundedUs);
    }
  }

  byte[] encodeAll() {
    return encodeSum(DIGITS, part -> part.all);
  }

  List<byte[]> encodeBySecond() {
    return IntStream.range(0, seconds)
        .mapToObj(second -> encodeSum(digitsBySecond, part -> part.bySecond[second]))
        .toList();
  }

  private byte[] encodeSum(int digits, Function<Part, @Nullable Histogram> which) {
    Histogram sum = new Histogram(Waits.LONGEST_US, digits);
    for (Part part : parts) {
      synchronized (part) {
        Histogram waits = which.apply(part);
        if (waits != null) {
          sum.add(waits);
        }
      }
    }
    return Waits.encode(sum);
  }
}
