package org.evbuf.client.core;

import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;

/** Carries an errand to one named node. There is nowhere else to try, so a failed link ends it. */
final class NodeCall implements Peer.Handler, Sweeper.Chore {
  private final Context context;
  private final Peer peer;
  private final Ask<?> ask;
  private long id;
  private boolean inFlight;

  private NodeCall(Context context, Peer peer, Ask<?> ask) {
    this.context = context;
    this.peer = peer;
    this.ask = ask;
  }

  static <T> CompletableFuture<T> start(Context context, Peer peer, Ask<T> ask) {
    NodeCall call = new NodeCall(context, peer, ask);
    context.sweeper.add(call);
    call.send();
    return ask.result;
  }

  @Override
  public void onReply(Reply reply) {
    if (!ask.onReply(reply)) {
      context.loop.schedule(ask.nextBackoffMs(), this::send);
    }
    inFlight = false;
  }

  @Override
  public void onLost(Link.Ending ending, String reason) {
    inFlight = false;
    if (ending == Link.Ending.BROKEN) {
      ask.doubt();
    }
    ask.delayedBy(ending == Link.Ending.DENIED ? Answer.DENIED : Answer.NO_MAJORITY, reason);
    ask.giveUp(reason);
  }

  @Override
  public boolean sweep(long nowMs) {
    if (nowMs >= ask.deadlineMs) {
      stop(peer.trouble());
    }
    return !ask.result.isDone();
  }

  @Override
  public void close() {
    stop(Context.CLOSED);
  }

  private void stop(String why) {
    if (inFlight) {
      peer.forget(id);
      ask.doubt();
    }
    ask.giveUp(why);
  }

  private void send() {
    if (context.closed()) {
      close();
    } else if (!ask.result.isDone()) {
      inFlight = true;
      id = peer.send(ask.request(), this);
    }
  }
}
