package org.evbuf.client;

import org.evbuf.protocol.Answer;

/**
 * How an action on a claim ended: {@code OK}, {@code STALE_TOKEN}, {@code FINISHED}, {@code
 * UNKNOWN}, {@code NO_MAJORITY}, {@code INVALID} or {@code DENIED}.
 *
 * @param message the particulars, or empty if {@link Answer#advice} says it all
 */
public record Outcome(Answer answer, String message) {
  public boolean ok() {
    return answer == Answer.OK;
  }
}
