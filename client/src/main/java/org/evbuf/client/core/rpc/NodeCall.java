package org.evbuf.client.core.rpc;

import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;

/** Sends a call to one named node. There is nowhere else to try, so a failed link ends it. */
public final class NodeCall implements NodeConnection.Handler, DeadlineTimer.Task {
  private final ClientContext context;
  private final NodeConnection connection;
  private final SingleCall<?> call;
  private final Runnable onAnyReply;
  private long id;
  private boolean inFlight;

  private NodeCall(
      ClientContext context, NodeConnection connection, SingleCall<?> call, Runnable onAnyReply) {
    this.onAnyReply = onAnyReply;
    this.context = context;
    this.connection = connection;
    this.call = call;
  }

  public static <T> CompletableFuture<T> start(
      ClientContext context, NodeConnection connection, SingleCall<T> call) {
    return start(context, connection, call, () -> {});
  }

  /** {@code onAnyReply} also hears those that only say to come again. */
  public static <T> CompletableFuture<T> start(
      ClientContext context, NodeConnection connection, SingleCall<T> call, Runnable onAnyReply) {
    NodeCall sender = new NodeCall(context, connection, call, onAnyReply);
    context.deadlines.add(sender);
    sender.send();
    return call.result;
  }

  @Override
  public void onReply(Reply reply) {
    onAnyReply.run();
    if (!call.onReply(reply)) {
      context.loop.schedule(call.nextBackoffMs(), this::send);
    }
    inFlight = false;
  }

  @Override
  public void onLost(Link.Ending ending, String reason) {
    inFlight = false;
    if (ending == Link.Ending.BROKEN) {
      call.doubt();
    }
    call.delayedBy(ending == Link.Ending.DENIED ? Answer.DENIED : Answer.NO_MAJORITY, reason);
    call.giveUp(reason);
  }

  @Override
  public boolean sweep(long nowMs) {
    if (nowMs >= call.deadlineMs) {
      stop(connection.trouble());
    }
    return !call.result.isDone();
  }

  @Override
  public void close() {
    stop(ClientContext.CLOSED);
  }

  private void stop(String why) {
    if (inFlight) {
      connection.forget(id);
      call.doubt();
    }
    call.giveUp(why);
  }

  private void send() {
    if (context.closed()) {
      close();
    } else if (!call.result.isDone()) {
      inFlight = true;
      id = connection.send(call.request(), this);
    }
  }
}
