package org.evbuf.server.request;

import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Tokens;
import org.evbuf.server.admission.WorkerQueue;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.rulings.Holder;
import org.evbuf.server.rulings.Ruling;
import org.evbuf.server.session.ClientSession;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Refusals;

/** Answers reads of a group's applied state. The caller has confirmed that the state is current. */
public final class ReadHandler {
  /** Bounds the time that one question about a long span takes. */
  private static final int MAX_LOOKS = 4096;

  private static final int LOOKS_PER_LEDGER = 256;

  private static final Reply UNREADABLE =
      new Reply.Busy(Answer.DAMAGED, "no replica that answers has an intact copy of a fragment");

  private final Store store;
  private final MapMachine cachedMap;
  private final Stats stats;
  private final WorkerQueue workers;

  public ReadHandler(Store store, MapMachine cachedMap, Stats stats, WorkerQueue workers) {
    this.store = store;
    this.cachedMap = cachedMap;
    this.stats = stats;
    this.workers = workers;
  }

  /** Whether there is memory to read a reply's worth of payload for this client, and to send it. */
  static boolean hasRoom(Store store, ClientSession session) {
    return !store.reader().congested() && session.hasRoomForPayload();
  }

  static Reply findHolder(OwnerState owner, Request.FindHolder find) {
    return new Reply.Count(roundsHeld(owner, find));
  }

  static Reply findUngiven(OwnerState owner, Request.FindUngiven find) {
    Ruling ruling = find.toStandIn() ? Ruling.AWAY : Ruling.HOME;
    return new Reply.Count(
        owner.holders.roundsWithout(ruling, find.run(), find.event(), find.lastEvent()));
  }

  /** A new owner of a home has heard no rulings, and a closed run has none, but its events show. */
  private static long roundsHeld(OwnerState owner, Request.FindHolder find) {
    long run = find.run();
    RunConfig config = owner.runs.loggedOrMapped(run);
    if (config == null || !config.judged() || find.event() == find.lastEvent()) {
      return holds(owner, run, find.event()) ? 1 : 0;
    }
    Placement placement = config.placement();
    int slot = placement.slotOf(find.event());
    long lastRound = placement.lastRoundOf(slot, find.lastEvent());
    long firstRound = placement.roundOf(find.event());
    long round = firstRound;
    for (int looks = 0; round <= lastRound && looks < MAX_LOOKS; looks++) {
      long first = placement.firstEventOf(slot, round);
      long held = owner.holders.roundsHeldFrom(run, first);
      long last = first + placement.rangeWidth() - 1;
      last = Long.compareUnsigned(last, first) < 0 ? -1L : last;
      if (held == 0 && !owner.queries().begun(run, first)) {
        looks += LOOKS_PER_LEDGER;
        if (owner.queries().ledger(run, first, last).begun() == 0) {
          break;
        }
      }
      round += Math.max(1, held);
    }
    return Math.max(0, Math.min(round, lastRound + 1) - firstRound);
  }

  private static boolean holds(OwnerState owner, long run, long event) {
    return owner.holderOf(run, event) == Holder.HERE;
  }

  void read(ClientSession session, OwnerState owner, Request.Read read, Consumer<Reply> caller) {
    Queries state = owner.queries();
    if (Long.compareUnsigned(read.firstEvent(), read.lastEvent()) > 0
        || read.firstSubdetector() < 0) {
      caller.accept(Refusals.invalid("the span ends before it starts"));
    } else if (read.token() != 0 && read.firstEvent() != read.lastEvent()) {
      caller.accept(Refusals.invalid("a token is good for one event"));
    } else if (read.token() != 0 && !state.holds(read.run(), read.firstEvent(), read.token())) {
      stats.staleActions++;
      String foreign = Tokens.whyForeign(read.token(), cachedMap.map().clusterId(), read.group());
      String why = foreign.isEmpty() ? "the token is not the event's current one" : foreign;
      caller.accept(new Reply.Refused(Answer.STALE_TOKEN, why));
    } else if (!hasRoom(store, session)) {
      caller.accept(Refusals.OVERLOADED);
    } else {
      Queries.Page selected = state.select(read);
      boolean holdsFirst = holds(owner, read.run(), read.firstEvent());
      FragmentSet page = selected.fragments();
      WorkerQueue.Rung rung = read.token() == 0 ? WorkerQueue.Rung.DISK : WorkerQueue.Rung.MEMORY;
      Consumer<Reply> reader = workers.deliver(rung, page.bytes(), caller);
      page.read(
          store.reader(),
          fragments ->
              reader.accept(
                  fragments != null
                      ? new Reply.Page(fragments, selected.more(), selected.nextEvent(), holdsFirst)
                      : page.hasLostPayload() ? UNREADABLE : new Reply.Fetching()));
    }
  }
}
