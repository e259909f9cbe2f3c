package org.evbuf.client;

import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;

/** Why a call's future failed. {@code join} and {@code get} give it as their exception's cause. */
public final class EvbufException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Answer answer;
  private final String detail;
  private final transient @Nullable PartialLedger partialLedger;

  public EvbufException(Answer answer, String detail) {
    this(answer, detail, null);
  }

  private EvbufException(Answer answer, String detail, @Nullable PartialLedger partialLedger) {
    // The client's own stack would tell the caller nothing.
    super(answer + ": " + (detail.isEmpty() ? answer.advice() : detail), null, false, false);
    this.answer = answer;
    this.detail = detail;
    this.partialLedger = partialLedger;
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

  /** If a ledger failed because some groups gave no count: which, and what the others have. */
  public Optional<PartialLedger> partialLedger() {
    return Optional.ofNullable(partialLedger);
  }

  /** This failure with what is known of the ledger, which its detail then tells too. */
  public EvbufException with(PartialLedger partial) {
    String cause = detail.isEmpty() ? "" : detail + ". ";
    return new EvbufException(answer, cause + partial.text(), partial);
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
