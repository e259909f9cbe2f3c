package org.evbuf.monitor;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.number;
import static org.evbuf.monitor.Words.verb;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunRecord;

/** Everything that is wrong with a cluster, each as a clause, the worst first. */
final class Findings {
  /** Events that are ready for this long are a backlog, and no longer just in passing. */
  static final long BACKLOG_AFTER_MS = 2_000;

  /** A subdetector that is missing this many times less often than the worst is not named. */
  private static final int NOISE_RATIO = 50;

  /** A farm must beat its input by this much to be catching up, and not just by chance. */
  private static final double CATCHING_UP = 1.05;

  private static final long UNARCHIVED_AFTER_MS = 30_000;

  /** A node that has refused for space is no emptier than this a few seconds later. */
  private static final int JUST_FULL_PERMILLE = 950;

  private static final int MOST_SILENT = 8;
  private static final int NEARLY_FULL_PERMILLE = 800;

  private final Summary.Facts facts;
  private final List<Finding> clauses = new ArrayList<>();

  private Findings(Summary.Facts facts) {
    this.facts = facts;
  }

  static List<Finding> of(Summary.Facts facts, ClusterMap map) {
    Findings findings = new Findings(facts);
    findings.histories();
    findings.majorities();
    facts.runs().forEach(findings::ranges);
    findings.space();
    findings.nodesDown(map);
    findings.zonesOut(map);
    facts.runs().forEach(findings::subdetectors);
    findings.farm();
    findings.quarantine();
    findings.archive();
    findings.timeouts();
    facts.runs().forEach(findings::leftOut);
    findings.nodesSlow();
    findings.controller();
    findings.repair(map);
    return findings.clauses;
  }

  /** How many zones these nodes are in. A node without one is a zone of its own. */
  static long zones(List<Summary.Node> nodes) {
    return nodes.stream().map(n -> n.zone().isEmpty() ? n.id() : n.zone()).distinct().count();
  }

  private void add(String key, long weight, String text) {
    clauses.add(new Finding(key, text, weight));
  }

  private List<Summary.Node> nodes(Condition condition) {
    return facts.nodes().stream().filter(node -> node.condition() == condition).toList();
  }

  private static String nodesAre(List<Summary.Node> nodes) {
    return named("node", nodes.stream().map(Summary.Node::address).toList())
        + verb(nodes.size(), " is", " are");
  }

  private void histories() {
    List<Summary.Diverged> diverged = facts.groups().diverged();
    List<Integer> groups =
        diverged.stream().map(Summary.Diverged::group).distinct().sorted().toList();
    List<String> nodes = diverged.stream().map(Summary.Diverged::address).distinct().toList();
    if (!groups.isEmpty()) {
      add(
          "histories",
          groups.size(),
          String.format(
              "%s %s two histories after a disk was rolled back (%s %s data that the others lack)",
              named("group", groups),
              verb(groups.size(), "has", "have"),
              named("node", nodes),
              verb(nodes.size(), "keeps", "keep")));
    }
  }

  private void majorities() {
    List<Integer> lost = facts.groups().withoutMajority();
    if (!lost.isEmpty()) {
      add(
          "majority",
          lost.size(),
          named("group", lost) + verb(lost.size(), " lacks", " lack") + " a majority");
    }
    List<Integer> waiting = facts.groups().waiting();
    List<String> awaited = facts.groups().awaited();
    if (!waiting.isEmpty() || !awaited.isEmpty()) {
      add(
          "restart",
          waiting.size(),
          (waiting.isEmpty() ? "the controller" : named("group", waiting))
              + (waiting.size() > 1 ? " wait" : " waits")
              + " up to a minute for an absent node after a restart"
              + (awaited.isEmpty()
                  ? ""
                  : awaited.stream()
                      .map(Words::plain)
                      .collect(joining(" ", " (if gone for good: evbuf node declare-lost ", ")"))));
    }
  }

  private void space() {
    List<Summary.Node> full = nodes(Condition.FULL);
    if (full.size() + nodes(Condition.DOWN).size() == facts.nodes().size() && !full.isEmpty()) {
      add(Finding.REFUSING, Long.MAX_VALUE, "the buffer is full and refuses new events");
    } else if (!full.isEmpty()) {
      add(Finding.REFUSING, full.size(), nodesAre(full) + " full and refusing new events");
    } else if (facts.perSecond().refusedFragments() > 0) {
      String cause =
          facts.fill().permille() >= JUST_FULL_PERMILLE ? "for lack of space" : "in an overload";
      add(
          Finding.REFUSING,
          0,
          number(facts.perSecond().refusedFragments()) + " fragments/s are refused " + cause);
    } else if (facts.fill().permille() >= NEARLY_FULL_PERMILLE) {
      add(
          "nearly full",
          facts.fill().permille(),
          "the buffer is " + Words.percent(facts.fill().permille()) + " full");
    }
  }

  /** It comes before the overload or the full node that it causes. */
  private void ranges(Summary.Run run) {
    if (run.state() == RunRecord.State.OPEN && run.ranges() != RangeWidth.Fit.GOOD) {
      add(
          "ranges " + run.run(),
          0,
          String.format(
              "the ranges of run %s hold far too %s events (open the next run with --event-spacing %s)",
              run.run(),
              run.ranges() == RangeWidth.Fit.TOO_NARROW ? "few" : "many",
              run.eventSpacing()));
    }
  }

  private void zonesOut(ClusterMap map) {
    Map<String, Long> untilMs = new TreeMap<>();
    out(map).forEach(node -> untilMs.merge(node.zone(), node.outUntilMs(), Math::min));
    untilMs.forEach(
        (zone, ms) ->
            add(
                "out " + zone,
                0,
                "zone %s is out until %s"
                    .formatted(
                        Words.plain(zone),
                        Instant.ofEpochMilli(ms).truncatedTo(ChronoUnit.SECONDS))));
  }

  private static Stream<ClusterMap.Node> out(ClusterMap map) {
    return map.nodes().stream().filter(ClusterMap.Node::out);
  }

  private void nodesDown(ClusterMap map) {
    Set<String> out = out(map).map(node -> Words.id(node.id())).collect(toSet());
    List<Summary.Node> down =
        nodes(Condition.DOWN).stream().filter(node -> !out.contains(node.id())).toList();
    if (!down.isEmpty()) {
      add("down " + down.stream().map(Summary.Node::id).toList(), 0, nodesAre(down) + " down");
    }
  }

  private void subdetectors(Summary.Run run) {
    List<Integer> silent = notable(run.lacking());
    Summary.Stuck stuck = run.stuck();
    List<Integer> awaited = notable(stuck.lacking());
    boolean oneCause = stuck.events() > 0 && !silent.isEmpty() && silent.containsAll(awaited);
    if (isMost(silent, run)) {
      add(
          "late " + run.run(),
          silent.size(),
          String.format(
              "fragments of %s of run %s are late or missing, most often of subdetector %s",
              count(silent.size(), "subdetector"), run.run(), silent.get(0)));
    } else if (!silent.isEmpty()) {
      long recent = run.lacking().get(0).events();
      String detail =
          oneCause
              ? count(stuck.events(), "event") + " stuck"
              : "missing from " + verb(silent.size(), "", "up to ") + count(recent, "recent event");
      add(
          "silent " + run.run(),
          oneCause ? stuck.events() : 0,
          String.format(
              "%s of run %s %s silent (%s)",
              named("subdetector", silent), run.run(), verb(silent.size(), "is", "are"), detail));
    }
    if (stuck.events() > 0 && !oneCause) {
      add(
          "stuck " + run.run(),
          stuck.events(),
          String.format(
              "%s of run %s %s stuck%s (the oldest for %s)",
              count(stuck.events(), "event"),
              run.run(),
              verb(stuck.events(), "is", "are"),
              awaited.isEmpty() || isMost(awaited, run)
                  ? " half built"
                  : " without " + named("subdetector", awaited),
              duration(stuck.oldestMs())));
    }
  }

  private static List<Integer> notable(List<Summary.Lack> worstFirst) {
    return worstFirst.stream()
        .filter(lack -> lack.events() * NOISE_RATIO >= worstFirst.get(0).events())
        .map(Summary.Lack::subdetector)
        .toList();
  }

  /**
   * If most subdetectors are missing about equally often, they share a cause, and naming a few
   * would mislead.
   */
  private static boolean isMost(List<Integer> subdetectors, Summary.Run run) {
    return subdetectors.size() > MOST_SILENT && 2 * subdetectors.size() > run.subdetectors();
  }

  private void leftOut(Summary.Run run) {
    if (run.state() == RunRecord.State.OPEN && !run.leftOut().isEmpty()) {
      add(
          "left out " + run.run() + run.leftOut(),
          0,
          "run " + run.run() + " goes on without " + named("subdetector", run.leftOut()));
    }
  }

  private void timeouts() {
    long events = facts.recent().timedOut();
    if (events > 0) {
      add(
          "timeouts",
          events,
          count(events, "event") + " timed out incomplete in the last " + Series.SECONDS + " s");
    }
  }

  /** Archivers may take quarantined events at once, so the number still waiting would miss some. */
  private void quarantine() {
    long waiting = facts.ledger().quarantined();
    long events = Math.max(waiting, facts.recent().quarantined());
    if (events > 0) {
      add(
          "quarantine",
          events,
          count(events, "event")
              + verb(events, " was", " were")
              + " quarantined, as no filter could finish "
              + verb(events, "it", "them"));
    }
  }

  private void farm() {
    Rates rates = facts.perSecond();
    if (facts.waits().oldestReadyMs() < BACKLOG_AFTER_MS
        || rates.filtered() > CATCHING_UP * rates.built()) {
      return;
    }
    long ready = facts.ledger().ready();
    String backlog = count(ready, "event") + " waiting" + untilFull();
    if (rates.filtered() > 0) {
      add(
          "slow farm",
          ready,
          String.format(
              "the farm %s (it finishes %s of %s events/s; %s)",
              rates.filtered() < rates.built() ? "is too slow" : "is not catching up",
              number(rates.filtered()),
              number(rates.built()),
              backlog));
    } else {
      boolean trying = facts.ledger().claimed() > 0 || facts.recent().failedClaims() > 0;
      String cause = trying ? "finishes" : "claims";
      add("no farm", ready, "no worker " + cause + " events (" + backlog + ")");
    }
  }

  private void archive() {
    Ledger ledger = facts.ledger();
    long waiting = ledger.kept() + ledger.quarantined();
    String backlog = " (" + count(waiting, "kept event") + " waiting" + untilFull() + ")";
    boolean archiving = facts.perSecond().archived() > 0;
    boolean filling =
        facts.fill().permille() >= NEARLY_FULL_PERMILLE / 2 && 2 * waiting > ledger.held();
    if (facts.runs().stream().anyMatch(Summary.Run::archivingFailed)) {
      add("failing archiver", waiting, "an archiver fails to write its events" + backlog);
    } else if (filling || (!archiving && facts.waits().oldestKeptMs() >= UNARCHIVED_AFTER_MS)) {
      add(
          "archive",
          waiting,
          (archiving ? "archiving is too slow" : "nothing is being archived") + backlog);
    }
  }

  private String untilFull() {
    long seconds = facts.fill().secondsUntilFull();
    return seconds > 0 ? ", full in about " + duration(Math.max(2, seconds) * 1000) : "";
  }

  /** A slow disk delays its peers' puts, so a node with one is named rather than they. */
  private void nodesSlow() {
    List<Summary.Node> slow = nodes(Condition.SLOW);
    List<Summary.Node> disks =
        slow.stream().filter(node -> node.slowestSyncMs() >= Condition.SLOW_SYNC_MS).toList();
    Summary.Waits waits = facts.waits();
    if (!disks.isEmpty()) {
      add(
          "slow",
          waits.slowestSyncMs(),
          nodesAre(disks) + " slow (fsync takes " + duration(waits.slowestSyncMs()) + ")");
    } else if (!slow.isEmpty()) {
      add("slow", 0, nodesAre(slow) + " slow (puts take " + duration(waits.slowestPutMs()) + ")");
    }
  }

  private void controller() {
    if (facts.controller().isEmpty()) {
      add(
          "controller",
          0,
          "the controller is down, so runs can't open or close and nothing is repaired");
    }
    List<Integer> electing = facts.groups().withoutOwner();
    if (!electing.isEmpty()) {
      add(
          "electing",
          electing.size(),
          named("group", electing) + verb(electing.size(), " is", " are") + " electing an owner");
    }
  }

  private void repair(ClusterMap map) {
    int replicas = map.shape().replicas();
    Summary.Groups groups = facts.groups();
    int few = groups.shortOfCopies();
    if (few == 0) {
      return;
    }
    String shortOfCopies = count(few, "group") + verb(few, " is", " are") + " short of a copy";
    long zones =
        zones(facts.nodes().stream().filter(node -> node.condition() != Condition.DOWN).toList());
    if (replicas == 1) {
      add(
          "copies",
          few,
          count(few, "group")
              + verb(few, " has", " have")
              + " damaged fragments, of which there is no other copy");
    } else if (groups.repairPendingBytes() > 0) {
      add("copies", few, shortOfCopies + " (repair has " + repairLeft(facts) + ")");
    } else if (zones < replicas && out(map).findAny().isEmpty()) {
      add("copies", few, shortOfCopies + " (repair needs a node in another zone)");
    } else {
      add("copies", few, shortOfCopies);
    }
  }

  /** "2.1 GB to go, about 40 s". */
  static String repairLeft(Summary.Facts facts) {
    double bytes = (double) facts.groups().repairPendingBytes();
    double rate = facts.perSecond().repairedBytes();
    String time =
        rate > 0 ? ", about " + duration(Math.max(2, Math.round(bytes / rate)) * 1000) : "";
    return Words.bytes(bytes) + " to go" + time;
  }
}
