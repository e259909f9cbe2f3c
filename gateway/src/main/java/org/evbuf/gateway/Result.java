package org.evbuf.gateway;

import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.protocol.Answer;

/** What a command ended in, waiting for its turn to be written. */
@FunctionalInterface
interface Result {
  Result OK = status(Answer.OK);
  Result SAVED = status(Answer.SAVED);

  /** Nothing was done, as the cluster that the command was sent to has been replaced. */
  record WrongCluster(String message) implements Result {
    @Override
    public void writeTo(RespWriter out) {
      out.error(Answer.WRONG_CLUSTER.name(), message + ". Connect again to use the new cluster.");
    }
  }

  /** Nothing was done, as no owner took the command. */
  record Unreached(String message) implements Result {
    @Override
    public void writeTo(RespWriter out) {
      out.error(Answer.NO_MAJORITY.name(), message);
    }
  }

  void writeTo(RespWriter out);

  /** Called instead of {@link #writeTo} if the connection has closed. */
  default void undelivered() {}

  /** A status for success, and for anything else an error that starts with the answer's name. */
  static Result of(Answer answer, String message) {
    if (answer == Answer.INVALID && message.equals(ClientContext.CLOSED)) {
      // That is the gateway's trouble, and a caller would take INVALID as final.
      return error(Answer.UNKNOWN.name(), "The gateway is ending. Connect again, and resend.");
    }
    return switch (answer) {
      case OK -> OK;
      case SAVED -> SAVED;
      case WRONG_CLUSTER -> new WrongCluster(message);
      case NO_MAJORITY -> new Unreached(message.isEmpty() ? answer.advice() : message);
      default -> error(answer.name(), message.isEmpty() ? answer.advice() : message);
    };
  }

  static Result of(Throwable failure) {
    EvbufException refusal = EvbufException.of(failure);
    return of(refusal.answer(), refusal.detail());
  }

  private static Result status(Answer answer) {
    byte[] line = new RespWriter(2).status(answer.name()).pieces().get(0);
    return out -> out.encoded(line);
  }

  static Result error(String name, String message) {
    return out -> out.error(name, message);
  }
}
