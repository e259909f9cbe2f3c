package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.List;

/** Everything that is wrong with a cluster: what costs physics first, with its causes. */
final class Findings {
  private Findings() {}

  static List<Finding> of(Summary.Facts facts, Sample sample, Traffic traffic) {
    List<Finding> found = new ArrayList<>();
    ClusterFindings cluster = new ClusterFindings(facts, sample.map(), traffic, found);
    SalvageFindings salvage = new SalvageFindings(sample, found);
    EventFindings events = new EventFindings(facts, traffic, found);
    boolean groupsStopped = facts.groups().stoppedShare() > 0;
    cluster.histories();
    cluster.majorities();
    salvage.silentSurvivors();
    salvage.fullHeirs();
    if (groupsStopped) {
      cluster.nodesMissing();
    }
    facts.runs().forEach(events::ranges);
    cluster.refusals();
    facts.runs().forEach(events::silent);
    events.farm();
    events.archive();
    cluster.busy();
    cluster.unserved();
    if (!groupsStopped) {
      cluster.nodesMissing();
    }
    cluster.zonesOut();
    events.timeouts();
    facts.runs().forEach(events::stuck);
    events.overdue();
    events.quarantine();
    cluster.nodesSlow();
    facts.runs().forEach(events::leftOut);
    cluster.controller();
    cluster.unreadable();
    salvage.setAside();
    cluster.repair();
    cluster.sharedZones();
    return found;
  }
}
