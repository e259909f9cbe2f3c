package org.evbuf.bench.record;

import com.fasterxml.jackson.annotation.JsonFormat;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/**
 * One claim, from its request to its end. Times are microseconds from the workload's start.
 *
 * @param missing the subdetectors that the claim said it lacks
 * @param leaseFromUs when the claim, or its last accepted renewal, was sent
 * @param lastAcceptedSentUs when the last accepted read or action was sent, or {@link #NEVER}; for
 *     one that was repeated, the first send that may have taken effect
 * @param intact every read under it returned exactly the fragments that it should have
 * @param endSentUs when the ending was first sent
 * @param endAnswer the last answer to it, which is {@code UNKNOWN} if there was none
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public record ClaimRecord(
    int index,
    Queue queue,
    long token,
    int attempt,
    boolean quarantined,
    int[] missing,
    long sentUs,
    long arrivedUs,
    long leaseFromUs,
    long lastAcceptedSentUs,
    boolean intact,
    Ending ending,
    long endSentUs,
    long endAnsweredUs,
    Answer endAnswer) {
  public static final long NEVER = Long.MIN_VALUE / 2;

  /** What its holder sent to end it. */
  public enum Ending {
    NOTHING,
    RELEASE,
    DELETE,
    KEEP
  }

  /** Whether this ending was sent and accepted. */
  public boolean endedIn(Ending wanted) {
    return ending == wanted && endAnswer == Answer.OK;
  }

  /** A verdict that worked gets {@code FINISHED} if it is repeated after the retry window. */
  public boolean sawEnd(Ending wanted) {
    return ending == wanted && (endAnswer == Answer.OK || endAnswer == Answer.FINISHED);
  }

  public boolean verdictInDoubt() {
    return (ending == Ending.DELETE || ending == Ending.KEEP) && endAnswer == Answer.UNKNOWN;
  }

  /** Whether it took the event out of its queue for good. */
  public boolean settles() {
    return endedIn(Ending.DELETE) || endedIn(Ending.KEEP);
  }
}
