package org.evbuf.server.request;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.server.cluster.BusyGossip;

/** The clients that wait for the busy signal to change. */
public final class BusyWatches {
  private static final Reply CUT_OFF =
      new Reply.Busy(Answer.NO_MAJORITY, "it hears none of the other nodes");

  private record Watch(long untilMs, Consumer<Reply> caller) {}

  private final LongSupplier clockMs;
  private final BusyGossip gossip;

  /** The oldest first. All know of {@link #told}. */
  private final Deque<Watch> watches = new ArrayDeque<>();

  private BusySignal.Cause told = BusySignal.Cause.NONE;
  private List<Long> toldBusyRuns = List.of();

  public BusyWatches(LongSupplier clockMs, BusyGossip gossip) {
    this.clockMs = clockMs;
    this.gossip = gossip;
  }

  void await(Request.AwaitBusy request, Consumer<Reply> caller) {
    if (request.known().equals(Optional.of(BusySignal.Cause.STOPPED))) {
      gossip.onStopBelieved();
    }
    if (answers()
        && request.known().equals(Optional.of(told))
        && request.knownBusyRuns().equals(toldBusyRuns)) {
      watches.add(new Watch(clockMs.getAsLong() + Request.AwaitBusy.WAIT_MS, caller));
    } else {
      caller.accept(answer());
    }
  }

  /** Call after the gossip's tick. */
  void tick() {
    List<Long> busyRuns = ShareSignal.busyRuns(gossip.shares());
    boolean changed = told != gossip.signal().cause() || !busyRuns.equals(toldBusyRuns);
    toldBusyRuns = busyRuns;
    told = gossip.signal().cause();
    while (!watches.isEmpty() && (changed || clockMs.getAsLong() >= watches.element().untilMs)) {
      watches.remove().caller.accept(answer());
    }
  }

  private Reply answer() {
    return answers() ? gossip.reply() : CUT_OFF;
  }

  private boolean answers() {
    return gossip.informed() || gossip.doubtful();
  }
}
