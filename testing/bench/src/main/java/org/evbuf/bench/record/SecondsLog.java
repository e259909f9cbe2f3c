package org.evbuf.bench.record;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gathers {@link Seconds}. Any thread may use it. */
public final class SecondsLog {
  private final AtomicLongArray lastAnswerMs;
  private final AtomicLongArray unsavedPuts;
  private final List<AtomicLongArray> waitPartsUs;
  private final WaitLog claimWaits;
  private final WaitLog verdictWaits;

  SecondsLog(int loadSeconds, int digits) {
    int seconds = loadSeconds + 1;
    lastAnswerMs = new AtomicLongArray(seconds);
    unsavedPuts = new AtomicLongArray(seconds);
    waitPartsUs =
        Stream.generate(() -> new AtomicLongArray(WaitPart.values().length))
            .limit(seconds)
            .toList();
    claimWaits = new WaitLog(seconds, digits);
    verdictWaits = new WaitLog(seconds, digits);
  }

  void putAnswered(long dueUs, long nowUs, boolean saved) {
    int second = secondOf(dueUs);
    long nowMs = nowUs / 1000 + 1;
    if (lastAnswerMs.get(second) < nowMs) {
      lastAnswerMs.accumulateAndGet(second, nowMs, Math::max);
    }
    if (!saved) {
      unsavedPuts.incrementAndGet(second);
    }
  }

  /** Takes a sample of the first puts, however quick. */
  public void splitWait(LatePut put) {
    AtomicLongArray parts = waitPartsUs.get(secondOf(put.dueUs()));
    WaitPart.split(put, (part, us) -> parts.addAndGet(part.ordinal(), us));
  }

  public void claimed(long sentUs, long nowUs) {
    claimWaits.add(secondOf(nowUs), Math.max(0, nowUs - sentUs));
  }

  public void verdictAnswered(long decidedUs, long nowUs) {
    verdictWaits.add(secondOf(nowUs), nowUs - decidedUs);
  }

  private int secondOf(long timeUs) {
    return (int) Math.min(timeUs / 1_000_000, lastAnswerMs.length() - 1);
  }

  Seconds toSeconds() {
    return new Seconds(
        copyOf(lastAnswerMs),
        copyOf(unsavedPuts),
        waitPartsUs.stream().map(SecondsLog::copyOf).toList(),
        claimWaits.encodeBySecond(),
        verdictWaits.encodeBySecond());
  }

  private static long[] copyOf(AtomicLongArray values) {
    return IntStream.range(0, values.length()).mapToLong(values::get).toArray();
  }
}
