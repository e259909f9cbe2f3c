package org.evbuf.client.core;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeCall;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Denials;

/** What is at a node's address, for the orders that give a node's data up. */
sealed interface Presence {
  /** A node of any cluster, or of none. */
  record Described(Reply.Description description) implements Presence {}

  /** It answers, but won't say what it holds. */
  record Refusing(String words) implements Presence {}

  /** It is silent, of another cluster, or has itself given its disk up. */
  record Gone() implements Presence {}

  /** Fails if the cluster as a whole refuses the client. */
  static CompletableFuture<Presence> at(
      String address,
      long clusterId,
      ClientContext context,
      ConnectionPool connections,
      long deadlineMs) {
    SingleCall<Presence> call =
        SingleCall.query(
            new Request.Describe(),
            deadlineMs,
            reply -> new Described(RetryingCall.expect(Reply.Description.class, reply)));
    AtomicBoolean replied = new AtomicBoolean();
    return NodeCall.start(context, connections.at(address), call, () -> replied.set(true))
        .exceptionally(
            failure -> {
              EvbufException why = EvbufException.of(failure);
              if (why.answer().refusesClient()) {
                throw why;
              }
              Optional<String> denial = connections.denialAt(address);
              boolean answers =
                  denial.isPresent()
                      ? !Denials.isFromAnother(clusterId, denial.get())
                      : (replied.get() && why.answer() != Answer.DAMAGED)
                          || why.detail().contains(Denials.CROWDED);
              String words = denial.orElse(why.detail().replace(address + ": ", ""));
              return answers ? new Refusing(address + ": " + words) : new Gone();
            });
  }
}
