package org.evbuf.client;

import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.evbuf.protocol.Answer;

/** Why a call's future failed. {@code join} and {@code get} give it as their exception's cause. */
public final class EvbufException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Answer answer;
  private final String detail;

  public EvbufException(Answer answer, String detail) {
    // The client's own stack would tell the caller nothing.
    super(answer + ": " + (detail.isEmpty() ? answer.advice() : detail), null, false, false);
    this.answer = answer;
    this.detail = detail;
  }

  /** The failure inside a future's wrappers. Anything else is reported as {@code UNKNOWN}. */
  public static EvbufException of(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause != null
        && (failure instanceof CompletionException || failure instanceof ExecutionException)) {
      return of(cause);
    }
    return failure instanceof EvbufException known
        ? known
        : new EvbufException(Answer.UNKNOWN, failure.toString());
  }

  public Answer answer() {
    return answer;
  }

  /** The particulars without the answer's name, or empty. */
  public String detail() {
    return detail;
  }

  /**
   * This failure as the outcome of a change whose earlier steps have acted, or may have. That is
   * {@code UNKNOWN}, since a refusal says that nothing was done.
   */
  public EvbufException after(String done) {
    return new EvbufException(
        Answer.UNKNOWN, "%s (%s%s)".formatted(done, answer, detail.isEmpty() ? "" : ": " + detail));
  }
}
