package org.evbuf.monitor;

import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.number;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.Summary.State;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RunRecord;

/** Says whether data is flowing, and lists what is found. It reads no clock or socket. */
final class Diagnosis {
  private static final int CLAUSES_IN_SENTENCE = 3;
  private static final String NOT_FLOWING = "Data is not flowing";
  static final Summary FIRST_SAMPLE_PENDING =
      summary(
          State.UNKNOWN, "Waiting for the first sample", "", false, List.of(), Summary.Facts.NONE);

  private Diagnosis() {}

  /** From the reports alone, which name no readout or hoarder. */
  static Summary of(Sample sample) {
    return of(sample, ClusterReadouts.NONE, List.of());
  }

  static Summary of(Sample sample, ClusterReadouts readouts, List<Hoarder> hoarders) {
    ClusterMap map = sample.map();
    if (map.clusterId() == 0) {
      return stopped(
          "no cluster has been formed yet", "Run evbuf cluster init.", Summary.Facts.NONE);
    }
    Traffic traffic = new Traffic(sample);
    Summary.Facts facts = Survey.of(sample, traffic, readouts);
    if (facts.groups().count() == 0) {
      return stopped(
          forming(map.shape(), facts.nodes()),
          "Start the other nodes, and check their --zone.",
          facts);
    }
    FailedPuts failed = new FailedPuts(sample, facts);
    List<Finding> found = Findings.of(facts, sample, traffic, failed, hoarders);
    if (found.stream().allMatch(Diagnosis::isNote)) {
      return isMoving(facts.perSecond())
          ? summary(State.FLOWING, flow(facts), "; ", false, found, facts)
          : summary(State.IDLE, idle(facts), "; ", false, found, facts);
    }
    List<String> losses = losses(facts, map, traffic, failed);
    if (isStopped(facts, failed)) {
      // The worst loss says enough.
      String lead = NOT_FLOWING + (losses.isEmpty() ? "" : ", and " + losses.get(0));
      return summary(State.STOPPED, lead, ": ", true, found, facts);
    }
    if (losses.isEmpty() && facts.runs().stream().anyMatch(run -> !run.lacking().isEmpty())) {
      losses = List.of("events are incomplete");
    }
    if (!losses.isEmpty()) {
      String lead = Words.capitalised(String.join(", and ", losses));
      return summary(State.DEGRADED, lead, ": ", true, found, facts);
    }
    return isMoving(facts.perSecond())
        ? summary(State.DEGRADED, flow(facts), ", but ", false, found, facts)
        : summary(State.DEGRADED, "Nothing is arriving", ", and ", false, found, facts);
  }

  private static boolean isNote(Finding finding) {
    return finding.severity() == Finding.Severity.NOTE;
  }

  /** {@code link} joins the headline to the first findings, or to the notes if there are none. */
  private static Summary summary(
      State state,
      String lead,
      String link,
      boolean losing,
      List<Finding> found,
      Summary.Facts facts) {
    List<Finding> findings = found.stream().filter(each -> !isNote(each)).toList();
    List<Finding> notes = found.stream().filter(Diagnosis::isNote).toList();
    String causes =
        (findings.isEmpty() ? notes : findings)
            .stream()
                .limit(CLAUSES_IN_SENTENCE)
                .map(Finding::text)
                .collect(Collectors.joining("; "));
    String sentence = lead + (causes.isEmpty() ? "" : link + causes) + ".";
    return new Summary(state, lead + ".", sentence, losing, findings, notes, facts);
  }

  /** Refusals and dead time, the greater loss first. */
  private static List<String> losses(
      Summary.Facts facts, ClusterMap map, Traffic traffic, FailedPuts failed) {
    double refused = facts.perSecond().refusedFragments();
    double saved = traffic.latest(Count.FRAGMENTS);
    double shed = refused == 0 ? 0 : refused / (refused + saved);
    // No node sees the puts of a stopped group, but a run's events are spread evenly.
    double refusedShare = 1 - (1 - shed) * (1 - stoppedShareOfOpenRuns(facts.groups(), map));
    boolean busy = ClusterFindings.causeLately(facts, traffic) != BusySignal.Cause.NONE;
    double deadShare = facts.busy().deadPermille() / 1e3;
    List<String> losses = new ArrayList<>();
    if (failed.any()) {
      losses.add(failed.loss());
    }
    if (refusedShare > 0) {
      String verb = refused > 0 || facts.perSecond().fragments() > 0 ? " are" : " would be";
      losses.add(Words.share(refusedShare) + " of puts" + verb + " refused");
    }
    if (busy) {
      boolean obeyed = facts.perSecond().fragments() == 0 && refused == 0 && !failed.any();
      String tense = facts.busy().cause() == BusySignal.Cause.NONE ? "was" : "is";
      String deadTime = deadShare > 0 ? " (" + Words.share(deadShare) + " dead time)" : "";
      losses.add(obeyed ? 0 : losses.size(), "the trigger " + tense + " told to pause" + deadTime);
    }
    return losses;
  }

  /** A run leaves out the groups that were stopped when it opened. */
  private static double stoppedShareOfOpenRuns(Summary.Groups groups, ClusterMap map) {
    return map.runs().stream()
        .filter(run -> run.state() == RunRecord.State.OPEN)
        .flatMapToInt(run -> refusingSlots(groups, map, run))
        .average()
        .orElse(groups.stoppedShare());
  }

  /** 1 for each slot in which no new range can begin, and otherwise 0. */
  private static IntStream refusingSlots(Summary.Groups groups, ClusterMap map, RunRecord run) {
    int[] stopped =
        Arrays.stream(map.groupListOf(run))
            .map(
                group ->
                    groups.withoutMajority().contains(group) || groups.waiting().contains(group)
                        ? 1
                        : 0)
            .toArray();
    if (!run.judges().exist()) {
      return Arrays.stream(stopped);
    }
    // Any two of a slot's three groups are enough.
    Judges.Table judges = run.judges().unpack(stopped.length);
    BitSet silenced = map.silencedSlots(run);
    IntUnaryOperator mute = slot -> silenced.get(slot) ? 1 : stopped[slot];
    return IntStream.range(0, stopped.length)
        .map(
            slot ->
                (stopped[slot]
                        + mute.applyAsInt(judges.standIns()[slot])
                        + mute.applyAsInt(judges.referees()[slot]))
                    / 2);
  }

  /** The summary when the status could not be had at all. */
  static Summary unreachable(EvbufException failure) {
    if (failure.detail().contains(ClusterStatus.NOT_JOINED)) {
      return unknown(
          "nodes that answer are in no cluster yet",
          "If they are new, run evbuf cluster init. Otherwise start the cluster's other nodes.");
    }
    String cause =
        failure.answer() == Answer.NO_MAJORITY
            ? "cluster is down or cut off: no node answers"
            : "cluster can't be asked: " + Words.plain(String.valueOf(failure.getMessage()));
    return unknown(cause, "Check the nodes, and the network and credentials from this machine.");
  }

  private static Summary unknown(String cause, String advice) {
    Finding finding = Finding.acute(Finding.UNREACHABLE, 0, "the " + cause, advice);
    return new Summary(
        State.UNKNOWN,
        "The state is not known.",
        "The " + cause + ".",
        false,
        List.of(finding),
        List.of(),
        Summary.Facts.NONE);
  }

  private static Summary stopped(String cause, String advice, Summary.Facts facts) {
    Finding finding = Finding.standing("forming", facts.nodes().size(), cause, advice);
    return summary(State.STOPPED, NOT_FLOWING, ": ", false, List.of(finding), facts);
  }

  private static String forming(ClusterMap.Shape shape, List<Summary.Node> nodes) {
    long zones = ClusterFindings.zones(nodes);
    if (nodes.size() >= shape.nodes() && zones < shape.replicas()) {
      return String.format(
          "the cluster is short of zones (%s copies need as many, and its nodes are in %s)",
          shape.replicas(), count(zones, "zone"));
    }
    return String.format(
        "the cluster is still forming (%s of %s nodes have joined)", nodes.size(), shape.nodes());
  }

  private static String idle(Summary.Facts facts) {
    List<Long> open =
        facts.runs().stream()
            .filter(run -> run.state() == RunRecord.State.OPEN)
            .map(Summary.Run::run)
            .toList();
    long filling = facts.ledger().filling();
    String why =
        open.isEmpty()
            ? "no run is open"
            : "no readout is sending to "
                + Words.named("run", open)
                + (filling > 0 ? " (" + count(filling, "event") + " left half built)" : "");
    return "The buffer is idle: " + why;
  }

  private static boolean isMoving(Rates rates) {
    return rates.fragments() > 0 || rates.filtered() > 0 || rates.archived() > 0;
  }

  /** Nothing gets through to the farm, though something is trying to, or nothing could. */
  private static boolean isStopped(Summary.Facts facts, FailedPuts failed) {
    Rates rates = facts.perSecond();
    Ledger ledger = facts.ledger();
    boolean allLost = facts.groups().stoppedShare() == 1;
    boolean blocked =
        rates.refusedFragments() > 0
            || (failed.any() && rates.fragments() == 0)
            || facts.busy().cause() != BusySignal.Cause.NONE
            || facts.nodes().stream().anyMatch(node -> node.condition() == Condition.FULL)
            || facts.stages().stream().anyMatch(Stage::isStalled)
            || (ledger.filling() > 0
                && facts.runs().stream().anyMatch(run -> !run.lacking().isEmpty()));
    return allLost || (blocked && rates.filtered() == 0);
  }

  private static String flow(Summary.Facts facts) {
    Rates rates = facts.perSecond();
    if (rates.fragments() == 0) {
      return rates.filtered() > 0
          ? "Data is flowing out at " + number(rates.filtered()) + " events/s, with none arriving"
          : "Data is flowing to the archive at "
              + number(rates.archived())
              + " events/s, with none arriving";
    }
    String bytes = Words.bytes(rates.bytes()) + "/s";
    return rates.events() > 0
        ? "Data is flowing at " + number(rates.events()) + " events/s (" + bytes + ")"
        : "Data is flowing at " + bytes;
  }
}
