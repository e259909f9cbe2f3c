package org.evbuf.server.core;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** The clients that wait for the busy signal to change. */
final class BusyWatches {
  private static final Reply CUT_OFF =
      new Reply.Busy(Answer.NO_MAJORITY, "it hears none of the other nodes");

  private record Watch(long untilMs, Consumer<Reply> caller) {}

  private final Shared node;
  private final BusyGossip gossip;

  /** The oldest first. All know of {@link #told}. */
  private final Deque<Watch> watches = new ArrayDeque<>();

  private BusySignal.Cause told = BusySignal.Cause.NONE;

  BusyWatches(Shared node, BusyGossip gossip) {
    this.node = node;
    this.gossip = gossip;
  }

  void await(Request.AwaitBusy request, Consumer<Reply> caller) {
    if (gossip.informed() && request.known().equals(Optional.of(told))) {
      watches.add(new Watch(node.nowMs() + Request.AwaitBusy.WAIT_MS, caller));
    } else {
      caller.accept(answer());
    }
  }

  /** Call after the gossip's tick. */
  void tick() {
    boolean changed = told != gossip.signal().cause();
    told = gossip.signal().cause();
    while (!watches.isEmpty() && (changed || node.nowMs() >= watches.element().untilMs)) {
      watches.remove().caller.accept(answer());
    }
  }

  private Reply answer() {
    return gossip.informed() ? new Reply.Signal(gossip.signal()) : CUT_OFF;
  }
}
