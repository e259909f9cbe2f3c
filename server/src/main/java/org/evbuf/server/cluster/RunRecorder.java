package org.evbuf.server.cluster;

import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SeenEvents;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RunSummaries;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.ClientLink;
import org.evbuf.server.support.Refusals;

/**
 * Commits busy time, clients' reports and runs' spacings to the controller's {@link RunSummaries}.
 */
public final class RunRecorder {

  /**
   * So closely the start of an outage is known while an open run is idle, which lets groups
   * quiesce. While events come or the signal is up, it is saved at every beat of the reports.
   */
  private static final int IDLE_SAVE_MS = 10_000;

  /** However many clients report, the controller's log takes only so many updates. */
  private static final int GATHER_MS = 100;

  private static final int MAX_REPORTS_PER_UPDATE = 128;

  /** An older report may count the events of groups that have another owner by now. */
  private static final int FRESH_MS = 2000;

  private final LongSupplier clockMs;
  private final Supplier<Boot> boot;
  private final Space space;
  private final BusyGossip gossip;
  private final ReportQueue waiting = new ReportQueue();
  private final WriterSilences silences = new WriterSilences();
  private long updatedMs;
  private long surveyedMs;
  private long begunAtUpdate;

  public RunRecorder(LongSupplier clockMs, Supplier<Boot> boot, Space space, BusyGossip gossip) {
    this.clockMs = clockMs;
    this.boot = boot;
    this.space = space;
    this.gossip = gossip;
  }

  void add(ClientLink link, Request.ReportRefusals request, Consumer<Reply> caller) {
    request.writers().forEach(silences::onNews);
    waiting.add(link, request, caller);
  }

  /** Call on every node. The replica may be blank. */
  void tick(ControllerReplica replica, Supplier<List<Reply.Heard>> reports) {
    followSaved(replica);
    long sinceMs = Math.abs(clockMs.getAsLong() - updatedMs);
    boolean listening = replica.serving() && space.fitsControl();
    silences.tick(listening);
    if (!listening) {
      waiting.refuseAll(Refusals.CHANGING_OWNER);
    } else if (waiting.isEmpty()
        ? sinceMs >= ControllerClient.REPORT_MS && isDue(replica.records(), reports, sinceMs)
        : sinceMs >= GATHER_MS) {
      update(replica, reports.get());
    }
  }

  private void followSaved(ControllerReplica replica) {
    RunSummaries saved = replica.records().summaries();
    gossip.advanceTo(saved.busyTime(), saved.uptimeMs());
  }

  private boolean isDue(MapMachine records, Supplier<List<Reply.Heard>> reports, long sinceMs) {
    if (!gossip.busyTime().equals(records.summaries().busyTime())) {
      return true;
    }
    if (Math.abs(clockMs.getAsLong() - surveyedMs) < ControllerClient.REPORT_MS) {
      return false;
    }
    surveyedMs = clockMs.getAsLong();
    List<Reply.Heard> heard = reports.get();
    return (sinceMs >= IDLE_SAVE_MS && records.summaries().needsUpdates(records.map()))
        || !silentWriters(records).isEmpty()
        || begun(heard) != begunAtUpdate
        || !spacings(records, heard).isEmpty();
  }

  private List<Long> silentWriters(MapMachine records) {
    return silences.silentAmong(records.summaries().connectedWriters());
  }

  private static long begun(List<Reply.Heard> reports) {
    return reports.stream()
        .flatMap(heard -> heard.report().runs().stream())
        .mapToLong(run -> run.ledger().begun())
        .sum();
  }

  /** Of the runs that aren't closed, and have gained events. */
  private static List<RunSummaries.Spacing> spacings(
      MapMachine records, List<Reply.Heard> reports) {
    Map<Long, SeenEvents> seen = new HashMap<>();
    for (Reply.Heard heard : reports) {
      if (heard.ageMs() < FRESH_MS) {
        heard
            .report()
            .runs()
            .forEach(run -> seen.merge(run.run(), run.spacing(), SeenEvents::plus));
      }
    }
    return records.map().runTable().unclosed().stream()
        .map(
            run ->
                new RunSummaries.Spacing(run.run(), seen.getOrDefault(run.run(), SeenEvents.NONE)))
        .filter(now -> now.seen().events() > records.summaries().measuredEvents(now.run()))
        .limit(MAX_REPORTS_PER_UPDATE)
        .toList();
  }

  /** Any of them may be the owner after an outage. */
  private List<Boot> bootsOfVoters(ClusterMap map, List<Reply.Heard> reports) {
    List<Long> voters = map.groups().get(ClusterMap.CONTROLLER).members().voters();
    Stream<Boot> heard =
        reports.stream()
            .filter(each -> voters.contains(each.report().id()))
            .map(each -> each.report().kin().boot().after(each.ageMs()));
    return Stream.concat(Stream.of(boot.get()), heard).toList();
  }

  /** The cluster's, and never less than has been saved. */
  long uptimeMs(ControllerReplica replica) {
    followSaved(replica);
    return gossip.clusterUptimeMs();
  }

  boolean isBusy(long run) {
    return gossip.pauses(run);
  }

  /** Proposes an update now. The replica must be serving. */
  void update(ControllerReplica replica, List<Reply.Heard> reports) {
    updatedMs = clockMs.getAsLong();
    begunAtUpdate = begun(reports);
    List<ReportQueue.Waiting> taken = waiting.take(MAX_REPORTS_PER_UPDATE);
    followSaved(replica);
    replica.propose(
        RunSummaries.Update.CODEC.at(replica.records().map().level()),
        new RunSummaries.Update(
            updatedMs,
            gossip.busyTime(),
            taken.stream().map(each -> each.request().report()).toList(),
            spacings(replica.records(), reports),
            gossip.uptime(bootsOfVoters(replica.records().map(), reports)),
            taken.stream().flatMap(each -> each.request().writers().stream()).toList(),
            silentWriters(replica.records())),
        Unpooled.EMPTY_BUFFER,
        outcome -> taken.forEach(each -> each.caller().accept(outcome)));
  }
}
