package org.evbuf.client;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.SlowPut;
import org.jspecify.annotations.Nullable;

/**
 * How a put ended. After {@code UNKNOWN} the fragment may or may not be stored; after any refusal
 * this call stored nothing, and never will.
 *
 * @param fillPermille how full the fragment's group was when last heard from, or 0 if it never was;
 *     new events are refused at 1,000
 * @param message the particulars, or empty if {@link Answer#advice} says it all
 * @param outage why it ended in {@code NO_MAJORITY} or {@code UNKNOWN}, if its group had no owner
 * @param trace where the time of its message went, if that took 200 ms or more, or it wasn't saved
 */
public record PutResult(
    Answer answer,
    int fillPermille,
    String message,
    @Nullable Outage outage,
    @Nullable SlowPut trace) {
  public PutResult(Answer answer, int fillPermille, String message, @Nullable Outage outage) {
    this(answer, fillPermille, message, outage, null);
  }

  public PutResult(Answer answer, int fillPermille, String message) {
    this(answer, fillPermille, message, null);
  }

  /** Whether it was given up because its group has had no owner for 3 s or more. */
  public boolean stopped() {
    return outage != null && outage.stopped();
  }

  public boolean saved() {
    return answer == Answer.SAVED;
  }

  /** Whether it is {@code FULL} because puts come too fast, although the buffer has room. */
  public boolean overloaded() {
    return answer == Answer.FULL && fillPermille < 1000;
  }
}
