package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;

/** Adds two samples up into the figures of a summary. It passes no judgement on the flow. */
final class Survey {
  /** Below this, a fill level is too coarse to say how many bytes a permille stands for. */
  private static final int MEASURABLE_PERMILLE = 50;

  /** Unsigned, so the last event there can be. */
  private static final long LAST_EVENT = -1;

  private final Sample earlier;
  private final Sample later;
  private final List<NodeReport> up;
  private final double fragmentsPerEvent;

  private Survey(Sample earlier, Sample later) {
    this.earlier = earlier;
    this.later = later;
    up =
        later.map().nodes().stream()
            .flatMap(node -> later.fresh(node.id()).stream())
            .map(Sample.Dated::report)
            .toList();
    fragmentsPerEvent =
        later.map().runs().stream()
            .filter(run -> run.state() != RunRecord.State.CLOSED)
            .mapToInt(run -> run.settings().subdetectors())
            .average()
            .orElse(1);
  }

  static Summary.Facts of(Sample earlier, Sample later) {
    Survey survey = new Survey(earlier, later);
    Rates rates =
        survey.up.stream().map(node -> survey.ratesOf(node.id())).reduce(Rates.NONE, Rates::plus);
    List<Summary.Run> runs = survey.runs();
    return new Summary.Facts(
        later.map().node(later.controller()).map(ClusterMap.Node::address).orElse(""),
        rates,
        new Summary.Waits(
            (int) survey.worst(NodeReport.Gauges::slowestPutMs),
            (int) survey.worst(NodeReport.Gauges::slowestSyncMs),
            survey.worst(NodeReport.Gauges::oldestReadyMs)),
        survey.fill(rates),
        runs.stream().map(Summary.Run::ledger).reduce(Ledger.EMPTY, Ledger::plus),
        runs,
        GroupSurvey.of(later.map(), survey.up),
        survey.nodes());
  }

  private long worst(ToLongFunction<NodeReport.Gauges> gauge) {
    return up.stream().map(NodeReport::gauges).mapToLong(gauge).max().orElse(0);
  }

  private long total(ToLongFunction<NodeReport.Gauges> gauge) {
    return up.stream().map(NodeReport::gauges).mapToLong(gauge).sum();
  }

  private Rates ratesOf(long node) {
    Sample.Dated from = earlier.reports().get(node);
    return later
        .fresh(node)
        .map(to -> from == null ? Rates.NONE : Rates.between(from, to, fragmentsPerEvent))
        .orElse(Rates.NONE);
  }

  /** Payload costs more than its bytes in log and index, so the price of a permille is measured. */
  private Summary.Fill fill(Rates rates) {
    long capacityBytes = total(NodeReport.Gauges::capacityBytes);
    long storedBytes = total(NodeReport.Gauges::storedBytes);
    int fullest = (int) worst(NodeReport.Gauges::fillPermille);
    long seconds = -1;
    if (rates.storedBytes() > 0) {
      double mean = (double) total(NodeReport.Gauges::fillPermille) / up.size();
      double bytesPerPermille =
          mean < MEASURABLE_PERMILLE ? capacityBytes / 1000.0 : storedBytes / mean;
      seconds = Math.round(Math.max(0, 1000 - fullest) * bytesPerPermille / rates.storedBytes());
    }
    return new Summary.Fill(capacityBytes, storedBytes, fullest, seconds);
  }

  private List<Summary.Run> runs() {
    Map<Long, List<NodeReport.Run>> shares =
        up.stream()
            .flatMap(report -> report.runs().stream())
            .collect(Collectors.groupingBy(NodeReport.Run::run));
    return later.map().runs().stream()
        .map(record -> run(record, shares.getOrDefault(record.run(), List.of())))
        .filter(run -> run.state() != RunRecord.State.CLOSED || run.ledger().held() > 0)
        .toList();
  }

  private static Summary.Run run(RunRecord record, List<NodeReport.Run> shares) {
    Map<Integer, Long> lacking = new TreeMap<>();
    for (NodeReport.Run share : shares) {
      for (int subdetector = 0; subdetector < share.lacking().length; subdetector++) {
        if (share.lacking()[subdetector] > 0) {
          lacking.merge(subdetector, (long) share.lacking()[subdetector], Long::sum);
        }
      }
    }
    return new Summary.Run(
        record.run(),
        record.state(),
        record.settings().subdetectors(),
        shares.stream().map(NodeReport.Run::ledger).reduce(Ledger.EMPTY, Ledger::plus),
        lacking.entrySet().stream()
            .map(entry -> new Summary.Lack(entry.getKey(), entry.getValue()))
            .sorted(Comparator.comparingLong(Summary.Lack::events).reversed())
            .toList(),
        record.leftOut().stream()
            .filter(span -> span.covers(LAST_EVENT))
            .map(RunRecord.LeftOut::subdetector)
            .sorted()
            .toList());
  }

  /** Leaves out nodes that are gone by design: drained or replaced, and in no group any more. */
  private List<Summary.Node> nodes() {
    Set<Long> inGroups = new HashSet<>();
    later.map().groups().forEach(group -> inGroups.addAll(group.candidates()));
    Set<String> liveAddresses = up.stream().map(NodeReport::address).collect(Collectors.toSet());
    List<Summary.Node> nodes = new ArrayList<>();
    for (ClusterMap.Node node : later.map().nodes()) {
      Optional<Sample.Dated> last = later.fresh(node.id());
      boolean givenUp = node.draining() || liveAddresses.contains(node.address());
      if (last.isPresent()) {
        nodes.add(describe(node, last.get().report()));
      } else if (inGroups.contains(node.id()) || !givenUp) {
        nodes.add(
            new Summary.Node(
                Words.id(node.id()),
                node.address(),
                node.zone(),
                Condition.DOWN,
                0,
                0,
                0,
                0,
                0,
                0));
      }
    }
    return nodes;
  }

  private Summary.Node describe(ClusterMap.Node node, NodeReport report) {
    List<NodeReport.Replica> replicas =
        report.replicas().stream().filter(each -> each.group() != ClusterMap.CONTROLLER).toList();
    return new Summary.Node(
        Words.id(node.id()),
        node.address(),
        node.zone(),
        Condition.of(report.gauges(), node.draining()),
        report.gauges().fillPermille(),
        (int) replicas.stream().filter(NodeReport.Replica::owner).count(),
        replicas.size(),
        ratesOf(node.id()).bytes(),
        report.gauges().slowestSyncMs(),
        report.gauges().slowestPutMs());
  }
}
