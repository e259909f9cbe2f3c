package org.evbuf.bench.record;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.evbuf.bench.record.ReadoutRecord.OddAnswer;
import org.evbuf.bench.record.ReadoutRecord.Send;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.protocol.Answer;
import org.roaringbitmap.RoaringBitmap;

/** Gathers a {@link ReadoutRecord}. Any thread may use it. */
public final class ReadoutLog {
  /** These say nothing about the key: the call didn't get through. */
  private static final Set<Answer> NO_VERDICT = EnumSet.of(Answer.UNKNOWN, Answer.NO_MAJORITY);

  private final RunPlan plan;
  private final Resolution resolution;
  private final int readout;
  private final long memoryBytes;
  private final AtomicIntegerArray sampleSavedAfterUs;
  private final int[] savedAfterTicks;
  private final Map<Answer, RoaringBitmap> unsaved = new EnumMap<>(Answer.class);
  private final List<OddAnswer> oddAnswers = new ArrayList<>();
  private long heldBytes;
  private long mostHeldBytes;
  private int unanswered;
  private long silentSinceUs;
  private long longestStallUs;

  ReadoutLog(
      RunPlan plan,
      Resolution resolution,
      int readout,
      int memoryMs,
      AtomicIntegerArray sampleSavedAfterUs) {
    this.plan = plan;
    this.resolution = resolution;
    this.readout = readout;
    this.sampleSavedAfterUs = sampleSavedAfterUs;
    memoryBytes = Math.max(1, plan.bytesIn(readout, memoryMs));
    savedAfterTicks = new int[plan.ordinals() / resolution.fragmentsPerCell() + 1];
  }

  /** When the first fragment of this event's cell was due. */
  public static long cellDueUs(RunPlan plan, Resolution resolution, int readout, int index) {
    int ordinal = plan.ordinalOf(index);
    return plan.dueUs(
        readout, plan.indexAt(readout, ordinal - ordinal % resolution.fragmentsPerCell()));
  }

  /** Notes a first put, and how many bytes it counts for in the readout's memory. */
  public synchronized void sent(int bytes, long nowUs) {
    heldBytes += bytes;
    if (unanswered++ == 0) {
      silentSinceUs = nowUs;
    } else {
      // However slow the trigger, a readout has room for the one fragment that it is sending.
      mostHeldBytes = Math.max(mostHeldBytes, heldBytes);
    }
  }

  public synchronized void answered(int index, int bytes, Answer answer, long nowUs) {
    heldBytes -= bytes;
    unanswered--;
    longestStallUs = Math.max(longestStallUs, nowUs - silentSinceUs);
    silentSinceUs = nowUs;
    if (answer == Answer.SAVED) {
      saved(index, nowUs);
      return;
    }
    unsaved.computeIfAbsent(answer, unused -> new RoaringBitmap()).add(index);
    if (answer == Answer.CONFLICT
        || answer == Answer.WRONG_TYPE
        || answer == Answer.FINISHED
        || answer == Answer.TOO_LATE) {
      oddAnswers.add(new OddAnswer(index, Send.FIRST, answer, nowUs));
    }
  }

  /** Notes the answer to a retry or a conflicting put of a saved fragment. */
  public synchronized void repeatAnswered(int index, Send send, Answer answer, long nowUs) {
    Answer right = send == Send.RETRY ? Answer.SAVED : Answer.CONFLICT;
    if (answer != right && !NO_VERDICT.contains(answer)) {
      oddAnswers.add(new OddAnswer(index, send, answer, nowUs));
    }
  }

  /** How many first puts are waiting for their answer. */
  public synchronized int unanswered() {
    return unanswered;
  }

  private void saved(int index, long nowUs) {
    int cell = plan.ordinalOf(index) / resolution.fragmentsPerCell();
    long afterUs = nowUs - cellDueUs(plan, resolution, readout, index);
    savedAfterTicks[cell] =
        Math.max(
            savedAfterTicks[cell],
            clamp((afterUs + resolution.tickUs() - 1) / resolution.tickUs()));
    int sample = resolution.sampleOf(index);
    if (sample >= 0) {
      sampleSavedAfterUs.accumulateAndGet(
          sample, clamp(nowUs - plan.trigger().dueUs(index)), Math::max);
    }
  }

  private static int clamp(long value) {
    return (int) Math.min(Integer.MAX_VALUE, value);
  }

  synchronized ReadoutRecord toRecord() {
    Map<Answer, IndexSet> sets = new EnumMap<>(Answer.class);
    unsaved.forEach((answer, indexes) -> sets.put(answer, IndexSet.of(indexes)));
    return new ReadoutRecord(
        readout,
        savedAfterTicks,
        sets,
        List.copyOf(oddAnswers),
        (double) mostHeldBytes / memoryBytes,
        longestStallUs);
  }
}
