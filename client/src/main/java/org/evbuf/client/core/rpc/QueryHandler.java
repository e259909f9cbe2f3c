package org.evbuf.client.core.rpc;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;

/** Handles a query that any node can answer, for which a busy node is no better than a lost one. */
public abstract class QueryHandler implements NodeConnection.Handler {
  public final NodeConnection connection;

  public QueryHandler(NodeConnection connection) {
    this.connection = connection;
  }

  public abstract void onAnswer(Reply reply);

  /** Another node is worth asking, unless the answer {@link Answer#refusesClient refuses us}. */
  public abstract void onFailure(Answer answer, String why);

  @Override
  public final void onReply(Reply reply) {
    if (reply instanceof Reply.Refused refused) {
      onFailure(refused.answer(), connection.address + ": " + refused.message());
    } else if (reply instanceof Reply.Busy busy) {
      onFailure(Answer.NO_MAJORITY, connection.address + ": " + busy.message());
    } else {
      onAnswer(reply);
    }
  }

  @Override
  public final void onLost(Link.Ending ending, String reason) {
    onFailure(ending == Link.Ending.DENIED ? Answer.DENIED : Answer.NO_MAJORITY, reason);
  }
}
