package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Ranks all that is found in a cluster: what costs physics first, and a cause before its effect.
 */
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
    EventFindings events = new EventFindings(facts, found);
    StageFindings stages = new StageFindings(facts, traffic, found);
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
    eachRun(facts.runs(), found, events::ranges);
    eachRun(facts.runs(), found, room::share);
    facts.runs().forEach(stages::holds);
    eachRun(facts.runs(), found, room::claimAfter);
    room.retryWindows();
    cluster.refusals();
    eachRun(facts.runs(), found, readouts::holdup);
    eachRun(moving, found, events::silent);
    eachRun(facts.runs(), found, readouts::silentAlone);
    eachRun(facts.runs(), found, readouts::lastToStop);
    eachRun(facts.runs(), found, run -> events.hoarders(run, hoarders));
    eachRun(facts.runs(), found, stages::types);
    stages.stages();
    cluster.busy();
    failed.otherCauses(traffic, found);
    if (!groupsStopped) {
      cluster.nodesMissing();
    }
    EndingFindings.heldUp(sample, found);
    cluster.zonesOut();
    events.timeouts(sample.map());
    eachRun(moving, found, events::stuck);
    events.overdue();
    events.quarantine();
    LinkFindings.cuts(sample, found);
    cluster.nodesUnfit();
    cluster.nodesSlow();
    eachRun(facts.runs(), found, readouts::late);
    eachRun(facts.runs(), found, events::leftOut);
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

  /** What the rule adds is about that run. */
  private static void eachRun(
      List<Summary.Run> runs, List<Finding> found, Consumer<Summary.Run> rule) {
    for (Summary.Run run : runs) {
      int before = found.size();
      rule.accept(run);
      found.subList(before, found.size()).replaceAll(each -> each.at(List.of(run.run()), ""));
    }
  }
}
