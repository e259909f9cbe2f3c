package org.evbuf.monitor;

import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.number;
import static org.evbuf.monitor.Words.verb;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Ledger;

/** Everything that is wrong with a cluster, each as a clause, the worst first. */
final class Findings {
  /** Events that are ready for this long are a backlog, and no longer just in passing. */
  static final long BACKLOG_AFTER_MS = 2_000;

  /** Beside the worst subdetector, one that is lacked this many times less is only noise. */
  private static final int NOISE_RATIO = 50;

  private static final int MOST_SILENT = 8;
  private static final int NEARLY_FULL_PERMILLE = 800;

  private final Summary.Facts facts;
  private final List<String> clauses = new ArrayList<>();

  private Findings(Summary.Facts facts) {
    this.facts = facts;
  }

  /**
   * Lists the findings.
   *
   * @param replicas how many copies each group should have
   */
  static List<String> of(Summary.Facts facts, int replicas) {
    Findings findings = new Findings(facts);
    findings.histories();
    findings.majorities();
    findings.space();
    findings.nodesDown();
    facts.runs().forEach(findings::subdetectors);
    findings.farm();
    findings.archive();
    findings.nodesSlow();
    findings.controller();
    findings.repair(replicas);
    return findings.clauses;
  }

  /** How many zones these nodes are in. A node without one is a zone of its own. */
  static long zones(List<Summary.Node> nodes) {
    return nodes.stream().map(n -> n.zone().isEmpty() ? n.id() : n.zone()).distinct().count();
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
      clauses.add(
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
      clauses.add(named("group", lost) + verb(lost.size(), " lacks", " lack") + " a majority");
    }
    List<Integer> waiting = facts.groups().waiting();
    if (!waiting.isEmpty()) {
      clauses.add(
          named("group", waiting)
              + verb(waiting.size(), " waits", " wait")
              + " up to a minute for an absent node after a restart");
    }
  }

  private void space() {
    List<Summary.Node> full = nodes(Condition.FULL);
    if (full.size() + nodes(Condition.DOWN).size() == facts.nodes().size() && !full.isEmpty()) {
      clauses.add("the buffer is full and refuses new events");
    } else if (!full.isEmpty()) {
      clauses.add(nodesAre(full) + " full and refusing new events");
    } else if (facts.fill().permille() >= NEARLY_FULL_PERMILLE) {
      clauses.add("the buffer is " + Words.percent(facts.fill().permille()) + " full");
    }
  }

  private void nodesDown() {
    List<Summary.Node> down = nodes(Condition.DOWN);
    if (!down.isEmpty()) {
      clauses.add(nodesAre(down) + " down");
    }
  }

  private void subdetectors(Summary.Run run) {
    if (run.lacking().isEmpty()) {
      return;
    }
    long worst = run.lacking().get(0).events();
    List<Integer> silent =
        run.lacking().stream()
            .filter(lack -> lack.events() * NOISE_RATIO >= worst)
            .map(Summary.Lack::subdetector)
            .toList();
    // When most are lacked alike, the cause is one they share, and naming some would mislead.
    if (silent.size() > MOST_SILENT && 2 * silent.size() > run.subdetectors()) {
      clauses.add(
          String.format(
              "fragments of %s of run %s are late or missing, most often of subdetector %s",
              count(silent.size(), "subdetector"), run.run(), silent.get(0)));
      return;
    }
    clauses.add(
        String.format(
            "%s of run %s %s silent (missing from %s%s)",
            named("subdetector", silent),
            run.run(),
            verb(silent.size(), "is", "are"),
            verb(silent.size(), "", "up to "),
            count(worst, "recent event")));
  }

  private void farm() {
    Rates rates = facts.perSecond();
    if (facts.waits().oldestReadyMs() < BACKLOG_AFTER_MS || rates.filtered() > rates.built()) {
      return;
    }
    String backlog = count(facts.ledger().ready(), "event") + " waiting" + untilFull();
    if (rates.filtered() > 0) {
      clauses.add(
          String.format(
              "the farm is too slow (it finishes %s of %s events/s; %s)",
              number(rates.filtered()), number(rates.built()), backlog));
    } else if (rates.built() > 0 || rates.fragments() == 0) {
      String cause = facts.ledger().claimed() > 0 ? "finishes" : "claims";
      clauses.add("no worker " + cause + " events (" + backlog + ")");
    }
  }

  /** Kept events matter once they are what fills the buffer. */
  private void archive() {
    Ledger ledger = facts.ledger();
    long waiting = ledger.kept() + ledger.quarantined();
    if (facts.fill().permille() >= NEARLY_FULL_PERMILLE / 2 && 2 * waiting > ledger.held()) {
      String cause =
          facts.perSecond().archived() > 0 ? "archiving is too slow" : "nothing is being archived";
      clauses.add(cause + " (" + count(waiting, "kept event") + " waiting" + untilFull() + ")");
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
      clauses.add(nodesAre(disks) + " slow (fsync takes " + duration(waits.slowestSyncMs()) + ")");
    } else if (!slow.isEmpty()) {
      clauses.add(nodesAre(slow) + " slow (puts take " + duration(waits.slowestPutMs()) + ")");
    }
  }

  private void controller() {
    if (facts.controller().isEmpty()) {
      clauses.add("the controller is down, so runs can't open or close and nothing is repaired");
    }
    List<Integer> electing = facts.groups().withoutOwner();
    if (!electing.isEmpty()) {
      clauses.add(
          named("group", electing) + verb(electing.size(), " is", " are") + " electing an owner");
    }
  }

  private void repair(int replicas) {
    Summary.Groups groups = facts.groups();
    int few = groups.shortOfCopies();
    if (few == 0) {
      return;
    }
    String shortOfCopies = count(few, "group") + verb(few, " is", " are") + " short of a copy";
    long zones =
        zones(facts.nodes().stream().filter(node -> node.condition() != Condition.DOWN).toList());
    if (groups.repairPendingBytes() > 0) {
      clauses.add(shortOfCopies + " (repair has " + repairLeft(facts) + ")");
    } else if (zones < replicas) {
      clauses.add(shortOfCopies + " (repair needs a node in another zone)");
    } else {
      clauses.add(shortOfCopies);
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
