package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Answer;

/**
 * The answers that one readout got. A first put that is not listed here was {@code SAVED}.
 *
 * @param savedAfterTicks by cell (see {@link Resolution}): from when its first fragment was due
 *     until its last {@code SAVED}, rounded up
 * @param unsaved the events whose first put got another answer
 * @param oddAnswers those that only the checker can judge
 * @param memoryUsed its most unacknowledged bytes, as a multiple of its memory
 * @param longestStallUs the longest that it had puts out and got no answer to any
 */
public record ReadoutRecord(
    int readout,
    int[] savedAfterTicks,
    Map<Answer, IndexSet> unsaved,
    List<OddAnswer> oddAnswers,
    double memoryUsed,
    long longestStallUs) {

  /** Why a fragment was sent. */
  public enum Send {
    FIRST,
    RETRY,
    CONFLICT
  }

  public record OddAnswer(int index, Send send, Answer answer, long arrivedUs) {}
}
