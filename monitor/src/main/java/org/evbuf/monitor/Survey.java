package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.evbuf.client.ClusterStatus;
import org.evbuf.client.ClusterStatus.Unheard;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RefusalCounts;
import org.jspecify.annotations.Nullable;

/** Adds a sample up into the figures of a summary. It passes no judgement on the flow. */
final class Survey {
  /** Below this, a fill level is too coarse to say how many bytes a permille stands for. */
  private static final int MEASURABLE_PERMILLE = 50;

  /**
   * Growth or shrinkage below this share of the input is the rise and fall of events in passing.
   */
  static final double LEAST_GROWTH = 0.05;

  /** Growth over a few seconds says nothing about tomorrow. */
  private static final long HORIZON_S = 86_400;

  /** For this long, what has happened still shows in the late events and in the waits. */
  static final int LATELY_S = 5;

  private final Sample sample;
  private final Servers servers;
  private final List<NodeReport> up;
  private final Traffic traffic;

  private Survey(Sample sample, Traffic traffic) {
    this.sample = sample;
    servers = new Servers(sample.map());
    up = sample.up();
    this.traffic = traffic;
  }

  static Summary.Facts of(Sample sample, Traffic traffic, ClusterReadouts readouts) {
    Survey survey = new Survey(sample, traffic);
    Rates rates = survey.traffic.rates(survey.copies());
    Summary.Busy busy = survey.busy();
    Summary.Groups groups = GroupSurvey.of(sample.map(), survey.up, sample::heardAt);
    boolean disturbed = groups.stoppedShare() > 0 || survey.holdsFragmentsUp(busy);
    // One shed fragment for each event may be all that a readout has sent.
    boolean turnedAway =
        rates.shedFragments() >= Math.max(1, traffic.latest(Count.BEGUN))
            || traffic.hadOutageWithin(LATELY_S);
    List<Summary.Run> runs = RunTotals.of(sample.map(), survey.up, readouts, disturbed, turnedAway);
    Summary.Waits waits =
        new Summary.Waits(
            (int) survey.worst(NodeReport.Gauges::slowestPutMs),
            (int) survey.worst(NodeReport.Gauges::slowestSyncMs),
            (int) survey.worst(NodeReport.Gauges::slowestReadMs),
            survey.worst(NodeReport.Gauges::oldestReadyMs),
            survey.worst(NodeReport.Gauges::oldestKeptMs));
    return new Summary.Facts(
        ClusterMap.nameOf(sample.map().clusterId()),
        sample.map().node(sample.controller()).map(ClusterMap.Node::address).orElse(""),
        rates,
        waits,
        survey.fill(rates, runs),
        busy,
        survey.failedPuts(FailedPuts::unserved),
        survey.failedPuts(RefusalCounts::closed),
        survey.heldInReadouts(groups),
        runs.stream().map(Summary.Run::ledger).reduce(Ledger.EMPTY, Ledger::plus),
        new Summary.Recent(
            survey.traffic.total(Count.TIMED_OUT),
            survey.traffic.total(Count.QUARANTINED),
            survey.traffic.total(Count.FAILED_CLAIMS)),
        new Summary.LateCopies(
            survey.total(NodeReport.Gauges::lateCopyBytes),
            survey.worst(NodeReport.Gauges::lateCopyAgeMs)),
        runs,
        new StageSurvey(sample.map(), runs, traffic, survey.heldClaimsUp(groups, waits)).stages(),
        groups,
        survey.nodes(),
        Releases.of(sample.map(), survey.up));
  }

  /** Readouts tell only owners what they hold. */
  private @Nullable Long heldInReadouts(Summary.Groups groups) {
    return sample.map().level() < NodeReport.FLOW_LEVEL || groups.stoppedShare() > 0
        ? null
        : up.stream().mapToLong(node -> node.flow().heldBytes()).sum();
  }

  /**
   * If no put got through either, until the owners changed just now, then no claim could. Nor can
   * one commit while a disk stalls.
   */
  private boolean heldClaimsUp(Summary.Groups groups, Summary.Waits waits) {
    boolean justBack =
        10 * traffic.series(Count.ELECTIONS_WON).sum(LATELY_S) > groups.count()
            && traffic.series(Count.FRAGMENTS).pausedWithin(LATELY_S);
    boolean diskStalls =
        waits.slowestSyncMs() >= StageSurvey.BACKLOG_AFTER_MS / 2
            && waits.oldestReadyMs() - waits.slowestSyncMs() < StageSurvey.BACKLOG_AFTER_MS;
    return justBack || diskStalls || traffic.hadOutageWithin(LATELY_S);
  }

  private long failedPuts(ToLongFunction<RefusalCounts> kind) {
    return up.stream().map(node -> node.costs().failedPuts()).mapToLong(kind).max().orElse(0);
  }

  /** The signal as most nodes see it. */
  private Summary.Busy busy() {
    List<BusySignal.Cause> causes = up.stream().map(node -> node.costs().busy()).sorted().toList();
    return new Summary.Busy(
        causes.isEmpty() ? BusySignal.Cause.NONE : causes.get(causes.size() / 2),
        traffic.busyPermille(Series.SECONDS, Count.FULL_MS, Count.OVERLOADED_MS, Count.STOPPED_MS),
        up.stream().mapToLong(node -> node.costs().busyTime().totalMs()).max().orElse(0));
  }

  /** Refusals, slow puts and changes of owner delay some readouts more than others. */
  private boolean holdsFragmentsUp(Summary.Busy busy) {
    return busy.cause() == BusySignal.Cause.OVERLOADED
        || worst(NodeReport.Gauges::slowestPutMs) >= NodeReport.Gauges.SLOW_PUT_MS
        || up.stream().anyMatch(node -> !node.changingOwner().isEmpty())
        || traffic.series(Count.REFUSED_FRAGMENTS, Count.ELECTIONS_WON).sum(LATELY_S) > 0
        || traffic.busyPermille(LATELY_S, Count.OVERLOADED_MS, Count.STOPPED_MS) > 0;
  }

  /** Of each new event, on the nodes that are up. */
  private int copies() {
    return Math.min(sample.map().shape().replicas(), up.size());
  }

  private long worst(ToLongFunction<NodeReport.Gauges> gauge) {
    return up.stream().map(NodeReport::gauges).mapToLong(gauge).max().orElse(0);
  }

  private long total(ToLongFunction<NodeReport.Gauges> gauge) {
    return up.stream().map(NodeReport::gauges).mapToLong(gauge).sum();
  }

  /** Payload costs more than its bytes in log and index, so the price of a permille is measured. */
  private Summary.Fill fill(Rates rates, List<Summary.Run> runs) {
    long capacityBytes = total(NodeReport.Gauges::capacityBytes);
    long storedBytes = total(NodeReport.Gauges::storedBytes);
    int fullest = (int) worst(NodeReport.Gauges::fillPermille);
    double secondsPerPermille = Double.POSITIVE_INFINITY;
    if (rates.storedBytes() > LEAST_GROWTH * rates.bytes() * copies()
        && traffic.growthHasSettled()) {
      // The fill level includes the room set aside for what is still to be fetched.
      long usedBytes =
          storedBytes
              + total(NodeReport.Gauges::repairPendingBytes)
              + total(NodeReport.Gauges::lateCopyBytes);
      double mean = (double) total(NodeReport.Gauges::fillPermille) / up.size();
      double bytesPerPermille =
          mean < MEASURABLE_PERMILLE
              ? total(NodeReport.Gauges::usableBytes) / 1000.0
              : usedBytes / mean;
      secondsPerPermille = bytesPerPermille / rates.storedBytes();
    }
    return new Summary.Fill(
        capacityBytes,
        storedBytes,
        fullest,
        Countdown.withinShare(
            runs, secondsFor(BusySignal.RISE_PERMILLE - fullest, secondsPerPermille)),
        secondsFor(1000 - fullest, secondsPerPermille),
        UnevenZones.of(sample).orElse(null));
  }

  private static long secondsFor(int permille, double secondsPerPermille) {
    double seconds = Math.max(0, permille) * secondsPerPermille;
    return seconds <= HORIZON_S ? Math.round(seconds) : -1;
  }

  /**
   * Leaves out nodes that are gone by design: declared lost, or drained or replaced and in no
   * group.
   */
  private List<Summary.Node> nodes() {
    Set<Long> inGroups = new HashSet<>();
    sample.map().groups().forEach(group -> inGroups.addAll(group.candidates()));

    List<Summary.Node> nodes = new ArrayList<>();
    for (ClusterMap.Node node : sample.map().nodes()) {
      Optional<Sample.Dated> last = sample.fresh(node.id());
      boolean replaced = last.isEmpty() && sample.heardAt(node.address());
      if (last.isPresent()) {
        nodes.add(describe(node, last.get().report()));
      } else if (!node.lost()
          && (inGroups.contains(node.id()) || (node.inService() && !replaced))) {
        nodes.add(
            new Summary.Node(
                Words.id(node.id()),
                node.address(),
                servers.at(node.address()),
                node.zone(),
                whySilent(node),
                sample
                    .unheardAt(node.address())
                    .filter(unheard -> unheard.cause() == ClusterStatus.Cause.INCOMPATIBLE)
                    .map(Unheard::reason)
                    .orElse(""),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                Fitness.Verdict.DOWN,
                Fitness.Reason.SILENT));
      }
    }
    return nodes;
  }

  private Condition whySilent(ClusterMap.Node node) {
    Optional<Unheard> unheard = sample.unheardAt(node.address());
    if (unheard.isPresent()) {
      return switch (unheard.get().cause()) {
        case UNTRUSTED -> Condition.UNTRUSTED;
        case INCOMPATIBLE -> Condition.INCOMPATIBLE;
        case CUT_OFF -> Condition.CUT_OFF;
      };
    } else if (sample.heardAt(node.address())) {
      return Condition.REPLACED;
    }
    return node.out() ? Condition.OUT : Condition.DOWN;
  }

  private Summary.Node describe(ClusterMap.Node node, NodeReport report) {
    List<NodeReport.Replica> replicas =
        report.replicas().stream().filter(each -> each.group() != ClusterMap.CONTROLLER).toList();
    return new Summary.Node(
        Words.id(node.id()),
        node.address(),
        servers.at(node.address()),
        node.zone(),
        Condition.of(report.gauges(), node.draining()),
        "",
        report.gauges().fillPermille(),
        (int) replicas.stream().filter(NodeReport.Replica::owner).count(),
        replicas.size(),
        traffic.bytesPerSecond(node.id()),
        report.counters().refusedFragments(),
        report.gauges().slowestSyncMs(),
        report.gauges().slowestReadMs(),
        report.gauges().slowestPutMs(),
        report.gauges().fitness().verdict(),
        report.gauges().fitness().reason());
  }
}
