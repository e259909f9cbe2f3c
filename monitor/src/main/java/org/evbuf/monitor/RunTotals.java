package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Holdup;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TypeBacklog;
import org.jspecify.annotations.Nullable;

/** Adds the nodes' shares of each run up, with every event counted once. */
final class RunTotals {
  /** Unsigned, so the last event there can be. */
  private static final long LAST_EVENT = -1;

  /** An event that began just before the stuck ones may be complete this much after them. */
  private static final long FILLING_MS = 3_000;

  /** Readouts that stop together do so within this time. */
  private static final long WENT_ON_MS = 500;

  private RunTotals() {}

  /**
   * The runs that are open or hold events.
   *
   * @param disturbed whether the cluster itself has just been holding fragments up
   * @param turnedAway whether it has just turned so many away that a readout may only seem silent
   */
  static List<Summary.Run> of(
      ClusterMap map,
      List<NodeReport> up,
      ClusterReadouts readouts,
      boolean disturbed,
      boolean turnedAway) {
    Map<Integer, NodeReport> firstOwners = firstOwners(up);
    Map<Long, NodeReport.Run> totals = new HashMap<>();
    Map<Long, Ledger> twice = new HashMap<>();
    for (NodeReport report : up) {
      for (NodeReport.Run run : report.runs()) {
        totals.merge(run.run(), run, NodeReport.Run::plus);
        for (NodeReport.Share share : run.takenOver()) {
          if (firstOwners.getOrDefault(share.group(), report).id() != report.id()) {
            twice.merge(run.run(), share.ledger(), Ledger::plus);
          }
        }
      }
    }
    List<Summary.Run> runs = new ArrayList<>();
    for (RunRecord record : map.runs()) {
      NodeReport.Run total = totals.get(record.run());
      if (record.state() != RunRecord.State.CLOSED
          || (total != null && total.ledger().held() > 0)) {
        runs.add(
            describe(
                map,
                record,
                total != null ? total : NodeReport.Run.empty(record.run()),
                twice.getOrDefault(record.run(), Ledger.EMPTY),
                total == null || turnedAway ? List.of() : ranked(lacking(total, disturbed)),
                readouts.ofRun(record.run()),
                shareOf(record, up)));
      }
    }
    return runs;
  }

  /** Just after a handover or a failover, the old owner's last report still has the group. */
  private static Map<Integer, NodeReport> firstOwners(List<NodeReport> up) {
    Map<Integer, NodeReport> owners = new HashMap<>();
    Map<Integer, Long> terms = new HashMap<>();
    for (NodeReport report : up) {
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.owner()
            && replica.term() < terms.getOrDefault(replica.group(), Long.MAX_VALUE)) {
          terms.put(replica.group(), replica.term());
          owners.put(replica.group(), report);
        }
      }
    }
    return owners;
  }

  private static Summary.Run describe(
      ClusterMap map,
      RunRecord record,
      NodeReport.Run total,
      Ledger twice,
      List<Summary.Lack> lacking,
      List<Readout> readouts,
      Summary.@Nullable Share share) {
    Ledger ledger = total.ledger().minus(twice);
    Summary.Stuck stuck = Summary.Stuck.NONE;
    if (total.stuck().isPresent()) {
      NodeReport.Stuck found = total.stuck().get();
      stuck =
          new Summary.Stuck(
              Math.min(found.events(), ledger.filling()),
              found.oldestMs(),
              ranked(found.lacking()));
    }
    return new Summary.Run(
        record.run(),
        record.state(),
        record.settings().subdetectors(),
        ledger,
        lacking,
        stuck,
        total.archivingFailed(),
        record.leftOut().stream()
            .filter(span -> span.covers(LAST_EVENT) || goesOn(span, total))
            .map(RunRecord.LeftOut::subdetector)
            .distinct()
            .sorted()
            .toList(),
        total.spacing().roundedSpacing(),
        RangeWidth.judge(map, record.settings(), total.spacing()),
        ledger.claimed() > 0
            ? 0
            : Math.min(total.filtering().oldestReadyMs(), total.filtering().sinceClaimMs()),
        total.unusuallyOverdue().stream()
            .map(
                claim ->
                    new Summary.Overdue(
                        Long.toString(claim.worker()),
                        claim.name(),
                        Long.toUnsignedString(claim.event()),
                        claim.heldMs(),
                        claim.renewed()))
            .toList(),
        total.quarantined().stream().map(Long::toUnsignedString).toList(),
        total.holdup().map(holdup -> describe(holdup, total.sinceCompleteMs())).orElse(null),
        readouts,
        share,
        new Summary.Holds(
            record.settings().stages().heldNames(),
            Math.min(ledger.ready(), total.filtering().withheld()),
            record.settings().stages().claimAfterMs(),
            record.settings().keptSpans().stream().map(Object::toString).toList()),
        record.settings().headStartMs(),
        record.settings().partialStreams(),
        blocksOf(record.settings().blocks()),
        total.filtering().backlogs().stream()
            .map(each -> backlogOf(record.settings().stages(), each))
            .toList(),
        record.settings().types().all().stream()
            .map(type -> typeOf(type, total.filtering().types()))
            .toList(),
        record.openEndings().stream().map(Object::toString).toList(),
        record.description().names(),
        record.description().labels());
  }

  private static Summary.Type typeOf(TriggerType type, List<TypeBacklog> backlogs) {
    TypeBacklog its =
        backlogs.stream()
            .filter(each -> each.type().equals(type.name()))
            .findAny()
            .orElse(new TypeBacklog(type.name(), 0, 0));
    return new Summary.Type(
        type.name(),
        Spelling.ranges(type.subdetectors()),
        its.oldestMs(),
        Math.min(its.oldestMs(), its.sinceClaimMs()));
  }

  /** A put-back from the next event leaves a span that reaches up to that, and spacings vary. */
  private static boolean goesOn(RunRecord.LeftOut span, NodeReport.Run total) {
    long ahead = Math.max(1, 2 * total.spacing().roundedSpacing());
    return span.covers(total.highestEvent()) && span.covers(total.highestEvent() + ahead);
  }

  private static Summary.Backlog backlogOf(Stages stages, NodeReport.Backlog total) {
    return new Summary.Backlog(
        stages.nameOf(total.stage()),
        stages.holds(total.stage()),
        total.events(),
        total.oldestMs(),
        Math.min(total.oldestMs(), total.sinceClaimMs()),
        total.streams(),
        total.served() ? 0 : total.failing(),
        total.served());
  }

  private static Summary.@Nullable Blocks blocksOf(Blocks blocks) {
    return blocks.exist()
        ? new Summary.Blocks(Long.toString(blocks.size()), Long.toUnsignedString(blocks.closed()))
        : null;
  }

  private static Summary.@Nullable Share shareOf(RunRecord record, List<NodeReport> up) {
    if (!record.settings().hasShare() || record.state() != RunRecord.State.OPEN) {
      return null;
    }
    List<ShareSignal> heard =
        up.stream()
            .flatMap(node -> node.costs().shares().stream())
            .filter(share -> share.run() == record.run())
            .toList();
    return new Summary.Share(
        record.settings().maxFillPercent(),
        heard.stream().mapToInt(ShareSignal::fillPermille).max().orElse(0),
        heard.stream().anyMatch(ShareSignal::busy));
  }

  private static Summary.Holdup describe(Holdup holdup, long sinceCompleteMs) {
    return new Summary.Holdup(
        Long.toUnsignedString(holdup.event()),
        holdup.unoffered().stream()
            .flatMap(each -> holdup.unofferedSpan(each).stream())
            .map(RunTotals::gap)
            .toList(),
        holdup.offeredBytes(),
        holdup.suspects().stream().map(RunTotals::gap).toList(),
        sinceCompleteMs);
  }

  private static Summary.Gap gap(Holdup.Suspect span) {
    return new Summary.Gap(
        span.subdetector(),
        Long.toUnsignedString(span.firstEvent()),
        Long.toUnsignedString(span.lastEvent()));
  }

  /** By subdetector, how many events show that it is silent while others send. */
  static int[] lacking(NodeReport.Run run, boolean disturbed) {
    boolean heldUpHere = disturbed && run.sinceCompleteMs() < FILLING_MS;
    if (!heldUpHere && Arrays.stream(run.lacking()).anyMatch(count -> count > 0)) {
      return run.lacking();
    }
    // The others went on for a while, so it isn't just the last event before a pause. And no event
    // has been complete since, so there is no sign that the missing subdetectors are back.
    return run.stuck()
        .filter(stuck -> stuck.oldestMs() - stuck.newestMs() >= WENT_ON_MS)
        .filter(stuck -> run.sinceCompleteMs() + FILLING_MS >= stuck.newestMs())
        .map(NodeReport.Stuck::lacking)
        .orElse(new int[0]);
  }

  private static List<Summary.Lack> ranked(int[] counts) {
    return IntStream.range(0, counts.length)
        .filter(subdetector -> counts[subdetector] > 0)
        .mapToObj(subdetector -> new Summary.Lack(subdetector, counts[subdetector]))
        .sorted(Comparator.comparingLong(Summary.Lack::events).reversed())
        .toList();
  }
}
