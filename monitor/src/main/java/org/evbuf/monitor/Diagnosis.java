package org.evbuf.monitor;

import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.number;

import java.util.List;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.Summary.State;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunRecord;

/** Says in one sentence whether data is flowing and, if not, why. It reads no clock or socket. */
final class Diagnosis {
  static final int CLAUSES_IN_SENTENCE = 3;
  static final Summary FIRST_SAMPLE_PENDING =
      new Summary(State.UNKNOWN, "Waiting for the first sample.", List.of(), Summary.Facts.NONE);

  private Diagnosis() {}

  static Summary of(Sample sample) {
    ClusterMap map = sample.map();
    if (map.clusterId() == 0) {
      return stopped("no cluster has been formed yet", Summary.Facts.NONE);
    }
    Summary.Facts facts = Survey.of(sample);
    if (facts.groups().count() == 0) {
      return stopped(forming(map.shape(), facts.nodes()), facts);
    }
    List<Finding> findings = Findings.of(facts, map);
    if (findings.isEmpty()) {
      return healthy(facts);
    }
    String causes =
        String.join("; ", findings.stream().limit(CLAUSES_IN_SENTENCE).map(Finding::text).toList());
    if (isStopped(facts)) {
      return new Summary(State.STOPPED, notFlowing(causes), findings, facts);
    }
    String lead =
        isMoving(facts.perSecond()) ? flow(facts) + ", but " : "Nothing is arriving, and ";
    return new Summary(State.DEGRADED, lead + causes + ".", findings, facts);
  }

  /** The summary when the status could not be had at all. */
  static Summary unreachable(EvbufException failure) {
    String cause =
        failure.answer() == Answer.NO_MAJORITY
            ? "cluster is down or cut off: no node answers"
            : "cluster can't be asked: " + Words.plain(String.valueOf(failure.getMessage()));
    Finding finding = new Finding(Finding.UNREACHABLE, "the " + cause, 0);
    return new Summary(State.UNKNOWN, "The " + cause + ".", List.of(finding), Summary.Facts.NONE);
  }

  private static Summary stopped(String cause, Summary.Facts facts) {
    return new Summary(
        State.STOPPED,
        notFlowing(cause),
        List.of(new Finding("forming", cause, facts.nodes().size())),
        facts);
  }

  private static String notFlowing(String causes) {
    return "Data is not flowing: " + causes + ".";
  }

  private static String forming(ClusterMap.Shape shape, List<Summary.Node> nodes) {
    long zones = Findings.zones(nodes);
    if (nodes.size() >= shape.nodes() && zones < shape.replicas()) {
      return String.format(
          "the cluster is short of zones (%s copies need as many, and its nodes are in %s)",
          shape.replicas(), count(zones, "zone"));
    }
    return String.format(
        "the cluster is still forming (%s of %s nodes have joined)", nodes.size(), shape.nodes());
  }

  private static Summary healthy(Summary.Facts facts) {
    if (isMoving(facts.perSecond())) {
      String backlog =
          facts.waits().oldestReadyMs() >= Findings.BACKLOG_AFTER_MS
              ? "; the farm is catching up on " + count(facts.ledger().ready(), "event")
              : "";
      return new Summary(State.FLOWING, flow(facts) + backlog + ".", List.of(), facts);
    }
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
    return new Summary(State.IDLE, "The buffer is idle: " + why + ".", List.of(), facts);
  }

  private static boolean isMoving(Rates rates) {
    return rates.fragments() > 0 || rates.filtered() > 0 || rates.archived() > 0;
  }

  /** Nothing gets through to the farm, though something is trying to, or nothing could. */
  private static boolean isStopped(Summary.Facts facts) {
    Rates rates = facts.perSecond();
    Ledger ledger = facts.ledger();
    Summary.Groups groups = facts.groups();
    boolean allLost = groups.withoutMajority().size() + groups.waiting().size() == groups.count();
    boolean blocked =
        rates.refusedFragments() > 0
            || facts.nodes().stream().anyMatch(node -> node.condition() == Condition.FULL)
            || facts.waits().oldestReadyMs() >= Findings.BACKLOG_AFTER_MS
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
