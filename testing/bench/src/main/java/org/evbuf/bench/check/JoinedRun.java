package org.evbuf.bench.check;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.PlainClaim;
import org.evbuf.bench.record.ReadoutLog;
import org.evbuf.bench.record.ReadoutRecord;
import org.evbuf.bench.record.Resolution;
import org.evbuf.bench.record.RunHistory;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.checker.HistoryClock;
import org.evbuf.checker.PutOutcome;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/** All shares' records of one run, joined so that they can be looked up by event. */
public final class JoinedRun {
  private final RunPlan plan;
  private final Resolution resolution;
  private final List<RunHistory> shares;
  private final ReadoutRecord[] readouts;

  /** For the events with a first put that was not saved, the answer for each subdetector. */
  private final Int2ObjectMap<byte[]> unsaved = new Int2ObjectOpenHashMap<>();

  /** How many shares recorded each event's plain claim, by {@link PlainClaim}. */
  private final byte[][] plainClaims;

  private final Int2ObjectMap<List<ClaimRecord>> claims = new Int2ObjectOpenHashMap<>();

  JoinedRun(RunPlan plan, Resolution resolution, List<RunHistory> shares) {
    this.plan = plan;
    this.resolution = resolution;
    this.shares = shares;
    readouts = new ReadoutRecord[plan.spec().readouts().count()];
    plainClaims = new byte[PlainClaim.values().length][plan.events()];
    for (RunHistory share : shares) {
      share.readouts().forEach(this::join);
      share
          .plainClaims()
          .forEach((plain, indexes) -> indexes.forEach(index -> countPlain(plain, index)));
      for (ClaimRecord claim : share.claims()) {
        claims.computeIfAbsent(claim.index(), (int unused) -> new ArrayList<>(1)).add(claim);
      }
    }
    claims
        .values()
        .forEach(
            list ->
                list.sort(
                    Comparator.comparingLong(ClaimRecord::token)
                        .thenComparingLong(ClaimRecord::arrivedUs)));
  }

  private void join(ReadoutRecord readout) {
    readouts[readout.readout()] = readout;
    int subdetector = plan.subdetectorOf(readout.readout());
    readout
        .unsaved()
        .forEach(
            (answer, indexes) ->
                indexes.forEach(
                    index ->
                        unsaved.computeIfAbsent(index, (int unused) -> allSaved())[subdetector] =
                            answer.code()));
  }

  private byte[] allSaved() {
    byte[] answers = new byte[plan.subdetectors()];
    Arrays.fill(answers, Answer.SAVED.code());
    return answers;
  }

  private void countPlain(PlainClaim plain, int index) {
    plainClaims[plain.ordinal()][index] = (byte) Math.min(Byte.MAX_VALUE, plain(plain, index) + 1);
  }

  public RunPlan plan() {
    return plan;
  }

  public Resolution resolution() {
    return resolution;
  }

  public List<RunHistory> shares() {
    return shares;
  }

  public List<ReadoutRecord> readouts() {
    return List.of(readouts);
  }

  /** The answer to the fragment's first put, or null if it was never sent. */
  @Nullable Answer answer(int index, int subdetector) {
    if (!plan.isSent(index, subdetector)) {
      return null;
    }
    byte[] answers = unsaved.get(index);
    return answers == null ? Answer.SAVED : Answer.of(answers[subdetector]);
  }

  /**
   * {@code FINISHED} and {@code TOO_LATE} leave it in doubt, because an earlier send of the call
   * may have stored it.
   */
  PutOutcome outcome(int index, int subdetector) {
    Answer answer = answer(index, subdetector);
    if (answer == null) {
      return PutOutcome.NEVER_SENT;
    }
    return switch (answer) {
      case SAVED -> PutOutcome.SAVED;
      case UNKNOWN, FINISHED, TOO_LATE -> PutOutcome.IN_DOUBT;
      default -> PutOutcome.REFUSED;
    };
  }

  /** Whether every fragment that was sent was saved. */
  public boolean savedAsSent(int index) {
    return !unsaved.containsKey(index);
  }

  public boolean savedWhole(int index) {
    return plan.missingSubdetector(index) < 0 && savedAsSent(index);
  }

  boolean savedAny(int index) {
    return savedFragments(index) > 0;
  }

  public long savedFragments(int index) {
    return IntStream.range(0, plan.subdetectors())
        .filter(subdetector -> answer(index, subdetector) == Answer.SAVED)
        .count();
  }

  /** A time by which a saved fragment's acknowledgement had arrived. */
  long savedByUs(int index, int subdetector) {
    int readout = plan.readoutOf(index, subdetector);
    long ticks =
        readouts[readout].savedAfterTicks()[plan.ordinalOf(index) / resolution.fragmentsPerCell()];
    return ReadoutLog.cellDueUs(plan, resolution, readout, index) + ticks * resolution.tickUs();
  }

  /** When the last acknowledgement of a sampled event arrived. */
  public long readyUs(int sample) {
    int afterUs = 0;
    for (RunHistory share : shares) {
      afterUs = Math.max(afterUs, share.sampleSavedAfterUs()[sample]);
    }
    return plan.trigger().dueUs(resolution.indexOfSample(sample)) + afterUs;
  }

  /** How many such claims the event had, beside those recorded in full. */
  int plain(PlainClaim plain, int index) {
    return plainClaims[plain.ordinal()][index];
  }

  /** The event's claims that were recorded in full, by token. */
  public List<ClaimRecord> claims(int index) {
    return claims.getOrDefault(index, List.of());
  }

  /**
   * A time before which no delete of the event was sent that may have worked: {@link
   * HistoryClock#NEVER} if none was.
   */
  long deleteSentUs(int index) {
    if (plain(PlainClaim.DELETED, index) + plain(PlainClaim.ARCHIVED, index) > 0) {
      return plan.trigger().dueUs(index);
    }
    return claims(index).stream()
        .filter(this::mayHaveDeleted)
        .mapToLong(ClaimRecord::endSentUs)
        .min()
        .orElse(HistoryClock.NEVER);
  }

  /** A later claim shows that a delete did nothing, though it may get {@code FINISHED}. */
  boolean mayHaveDeleted(ClaimRecord claim) {
    boolean last = claims(claim.index()).stream().noneMatch(other -> other.token() > claim.token());
    return claim.ending() == ClaimRecord.Ending.DELETE
        && (claim.endAnswer() == Answer.OK || (last && claim.endAnswer() != Answer.STALE_TOKEN));
  }
}
