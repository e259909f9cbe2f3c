package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.List;

/** Everything that is wrong with a cluster: what costs physics first, with its causes. */
final class Findings {
  private Findings() {}

  static List<Finding> of(
      Summary.Facts facts,
      Sample sample,
      Traffic traffic,
      FailedPuts failed,
      List<Hoarder> hoarders) {
    List<Finding> found = new ArrayList<>();
    RoomFindings room = new RoomFindings(facts, sample, found);
    ClusterFindings cluster = new ClusterFindings(facts, sample.map(), traffic, room, found);
    SalvageFindings salvage = new SalvageFindings(sample, found);
    EventFindings events = new EventFindings(facts, traffic, found);
    StageFindings stages = new StageFindings(facts, found);
    ReadoutFindings readouts = new ReadoutFindings(facts, room, found);
    // A holdup says what is silent or stuck, and more exactly.
    List<Summary.Run> moving =
        facts.runs().stream().filter(run -> !readouts.isHeldUp(run)).toList();
    boolean groupsStopped = facts.groups().stoppedShare() > 0;
    cluster.histories();
    DigestFindings.differingStates(sample, found);
    salvage.supersededNodes();
    cluster.majorities();
    salvage.silentSurvivors();
    salvage.runsLackingJudges();
    salvage.forgottenRuns();
    salvage.fullHeirs();
    salvage.uncopiedHeirs();
    if (groupsStopped) {
      cluster.nodesMissing();
    }
    failed.refusedForGood(found);
    facts.runs().forEach(events::ranges);
    facts.runs().forEach(room::share);
    facts.runs().forEach(stages::holds);
    facts.runs().forEach(room::claimAfter);
    room.retryWindows();
    cluster.refusals();
    facts.runs().forEach(readouts::holdup);
    moving.forEach(events::silent);
    facts.runs().forEach(readouts::silentAlone);
    facts.runs().forEach(run -> events.hoarders(run, hoarders));
    facts.runs().forEach(stages::failing);
    facts.runs().forEach(stages::unattended);
    events.farm(stages);
    stages.archive(events.claimsWereHeldUp());
    cluster.busy();
    failed.otherCauses(traffic, found);
    if (!groupsStopped) {
      cluster.nodesMissing();
    }
    cluster.zonesOut();
    events.timeouts(sample.map());
    moving.forEach(events::stuck);
    events.overdue();
    events.quarantine();
    LinkFindings.cuts(sample, found);
    cluster.nodesUnfit();
    cluster.nodesSlow();
    facts.runs().forEach(readouts::late);
    facts.runs().forEach(events::leftOut);
    cluster.controller();
    salvage.keptDisks();
    salvage.shutOutNodes();
    cluster.unreadable();
    salvage.setAside();
    DropFindings.missedPuts(sample, found);
    salvage.reusedNumbers();
    cluster.repair();
    cluster.sharedZones();
    return found;
  }
}
