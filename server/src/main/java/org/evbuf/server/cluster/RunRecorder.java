package org.evbuf.server.cluster;

import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.SeenSpacing;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RunSummaries;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.Refusals;

/**
 * Commits busy time, clients' refusals and runs' spacings to the controller's {@link RunSummaries}.
 */
public final class RunRecorder {
  /** While the signal is up, so much busy time is lost if every node stops at once. */
  private static final int SAVE_MS = 1000;

  /** However many clients report, the controller's log takes only so many updates. */
  private static final int GATHER_MS = 100;

  private static final int MAX_REPORTS_PER_UPDATE = 128;

  /** An older report may count the events of groups that have another owner by now. */
  private static final int FRESH_MS = 2000;

  private record Waiting(RefusalReport report, Consumer<Reply> caller) {}

  private final LongSupplier clockMs;
  private final Space space;
  private final BusyGossip gossip;
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private long updatedMs;
  private long surveyedMs;

  public RunRecorder(LongSupplier clockMs, Space space, BusyGossip gossip) {
    this.clockMs = clockMs;
    this.space = space;
    this.gossip = gossip;
  }

  void add(RefusalReport report, Consumer<Reply> caller) {
    waiting.add(new Waiting(report, caller));
  }

  /** Call on every node. The replica may be blank. */
  void tick(ControllerReplica replica, Supplier<List<Reply.Heard>> reports) {
    BusyTime saved = replica.records().summaries().busyTime();
    gossip.advanceTo(saved);
    long sinceMs = Math.abs(clockMs.getAsLong() - updatedMs);
    if (!replica.serving() || !space.fitsControl()) {
      while (!waiting.isEmpty()) {
        waiting.remove().caller.accept(Refusals.CHANGING_OWNER);
      }
    } else if (waiting.isEmpty()
        ? sinceMs >= SAVE_MS && (!gossip.busyTime().equals(saved) || runHasGrown(replica, reports))
        : sinceMs >= GATHER_MS) {
      update(replica, reports.get());
    }
  }

  /** By an eighth since its spacing was saved, so that a whole fill takes few updates. */
  private boolean runHasGrown(ControllerReplica replica, Supplier<List<Reply.Heard>> reports) {
    if (Math.abs(clockMs.getAsLong() - surveyedMs) < SAVE_MS) {
      return false;
    }
    surveyedMs = clockMs.getAsLong();
    MapMachine records = replica.records();
    return spacings(records, reports.get()).stream()
        .anyMatch(
            now -> 8 * now.seen().events() > 9 * records.summaries().measuredEvents(now.run()));
  }

  /** Of the runs that aren't closed, and have gained events. */
  private static List<RunSummaries.Spacing> spacings(
      MapMachine records, List<Reply.Heard> reports) {
    Map<Long, SeenSpacing> seen = new HashMap<>();
    for (Reply.Heard heard : reports) {
      if (heard.ageMs() < FRESH_MS) {
        heard
            .report()
            .runs()
            .forEach(run -> seen.merge(run.run(), run.spacing(), SeenSpacing::plus));
      }
    }
    return records.map().runTable().unclosed().stream()
        .map(
            run ->
                new RunSummaries.Spacing(run.run(), seen.getOrDefault(run.run(), SeenSpacing.NONE)))
        .filter(now -> now.seen().events() > records.summaries().measuredEvents(now.run()))
        .limit(MAX_REPORTS_PER_UPDATE)
        .toList();
  }

  /** Proposes an update now. The replica must be serving. */
  void update(ControllerReplica replica, List<Reply.Heard> reports) {
    updatedMs = clockMs.getAsLong();
    List<Waiting> taken = new ArrayList<>();
    while (!waiting.isEmpty() && taken.size() < MAX_REPORTS_PER_UPDATE) {
      taken.add(waiting.remove());
    }
    replica.propose(
        RunSummaries.Update.CODEC,
        new RunSummaries.Update(
            updatedMs,
            gossip.busyTime(),
            taken.stream().map(Waiting::report).toList(),
            spacings(replica.records(), reports)),
        Unpooled.EMPTY_BUFFER,
        outcome -> taken.forEach(each -> each.caller.accept(outcome)));
  }
}
