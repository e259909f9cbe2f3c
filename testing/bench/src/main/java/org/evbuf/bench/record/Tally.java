package org.evbuf.bench.record;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.SentCounts;
import org.evbuf.protocol.net.SentMeter;

/** Gathers {@link Totals}. Any thread may use it, and no prompt put waits for another. */
public final class Tally {

  /** Up to this many shares, each second's waits are kept to 1%; past it, to 6%, to stay small. */
  private static final int FEW_SHARES = 16;

  private final Map<Count, LongAdder> counts = new EnumMap<>(Count.class);
  private final WaitLog putWaits;
  private final SecondsLog seconds;
  private final Histogram sendLags = new AtomicHistogram(Waits.LONGEST_US, 2);
  private final Map<Integer, LongAdder> finishedBySecond = new ConcurrentHashMap<>();
  private final LongAccumulator longestPutWaitUs = new LongAccumulator(Math::max, 0);
  private final LongAccumulator longestRecentWaitUs = new LongAccumulator(Math::max, 0);
  private final LongAccumulator firstFullUs = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private final LongAccumulator firstRefusalUs = new LongAccumulator(Math::min, Long.MAX_VALUE);

  private final LatePutLog latePuts = new LatePutLog();
  private SentCounts sentBefore = SentMeter.counts();

  public Tally(Plan plan, int shares) {
    Arrays.stream(Count.values()).forEach(count -> counts.put(count, new LongAdder()));
    long lastDueUs = plan.runs().stream().mapToLong(RunPlan::lastDueUs).max().orElseThrow();
    int digits = shares <= FEW_SHARES ? 2 : 1;
    putWaits = new WaitLog(secondOf(lastDueUs) + 1, digits);
    seconds = new SecondsLog(secondOf(lastDueUs) + 1, digits);
  }

  /** Leaves out what this process has sent so far. */
  public synchronized void countSentFromNow() {
    sentBefore = SentMeter.counts();
  }

  public SecondsLog seconds() {
    return seconds;
  }

  public void add(Count count, long amount) {
    Objects.requireNonNull(counts.get(count)).add(amount);
  }

  public long get(Count count) {
    return Objects.requireNonNull(counts.get(count)).sum();
  }

  /** Notes how long after it was due a put was sent. */
  public void sentLate(long lagUs) {
    sendLags.recordValue(Math.min(lagUs, Waits.LONGEST_US));
  }

  public void firstPutAnswered(long dueUs, long nowUs, int bytes, Answer answer, int fillPermille) {
    long waitUs = nowUs - dueUs;
    putWaits.add(secondOf(dueUs), waitUs);
    seconds.putAnswered(dueUs, nowUs, answer == Answer.SAVED);
    longestPutWaitUs.accumulate(waitUs);
    longestRecentWaitUs.accumulate(waitUs);
    if (answer == Answer.SAVED) {
      add(Count.SAVED_BYTES, bytes);
    } else if (answer == Answer.UNKNOWN) {
      add(Count.UNKNOWN_PUTS, 1);
    } else {
      add(Count.REFUSED_PUTS, 1);
      firstRefusalUs.accumulate(nowUs);
    }
    if (answer == Answer.FULL || fillPermille >= BusySignal.FALL_PERMILLE) {
      firstFullUs.accumulate(dueUs);
    }
  }

  public void finished(long nowUs) {
    add(Count.FINISHED, 1);
    finishedBySecond.computeIfAbsent(secondOf(nowUs), unused -> new LongAdder()).increment();
  }

  /** Takes every first put that waited long or wasn't saved. */
  public void addLatePut(LatePut put) {
    latePuts.add(put);
  }

  /** The longest wait among the puts answered since the last call. */
  public long takeLongestRecentWaitUs() {
    return longestRecentWaitUs.getThenReset();
  }

  public synchronized Totals toTotals(List<SavedSamples> saved) {
    Map<Count, Long> sums = new EnumMap<>(Count.class);
    counts.forEach((count, sum) -> sums.put(count, sum.sum()));
    long[] finished = new long[finishedBySecond.keySet().stream().reduce(-1, Math::max) + 1];
    Arrays.setAll(finished, second -> finishedBySecond.getOrDefault(second, new LongAdder()).sum());
    return new Totals(
        sums,
        Waits.encode(sendLags),
        putWaits.encodeAll(),
        putWaits.encodeBySecond(),
        longestPutWaitUs.get(),
        latePuts.worst(),
        latePuts.held(),
        finished,
        seconds.toSeconds(),
        saved,
        firstFullUs.get(),
        firstRefusalUs.get(),
        SentMeter.counts().since(sentBefore));
  }

  private static int secondOf(long timeUs) {
    return (int) (timeUs / 1_000_000);
  }
}
