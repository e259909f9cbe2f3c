package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SeenSpacing;

/** Adds the nodes' shares of each run up, with every event counted once. */
final class RunTotals {
  /** Unsigned, so the last event there can be. */
  private static final long LAST_EVENT = -1;

  /** An event that began just before the stuck ones may be complete this much after them. */
  private static final long FILLING_MS = 3_000;

  private RunTotals() {}

  /**
   * The runs that are open or hold events.
   *
   * @param sending whether readouts are sending, or would be if the buffer had room
   */
  static List<Summary.Run> of(ClusterMap map, List<NodeReport> up, boolean sending) {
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
                total != null
                    ? total
                    : new NodeReport.Run(
                        record.run(),
                        Ledger.EMPTY,
                        new int[0],
                        Optional.empty(),
                        0,
                        false,
                        List.of(),
                        SeenSpacing.NONE),
                twice.getOrDefault(record.run(), Ledger.EMPTY),
                sending));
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
      ClusterMap map, RunRecord record, NodeReport.Run total, Ledger twice, boolean sending) {
    Ledger ledger = minus(total.ledger(), twice);
    List<Summary.Lack> lacking = ranked(total.lacking());
    Summary.Stuck stuck = Summary.Stuck.NONE;
    if (total.stuck().isPresent()) {
      NodeReport.Stuck found = total.stuck().get();
      stuck =
          new Summary.Stuck(
              Math.min(found.events(), ledger.filling()),
              found.oldestMs(),
              ranked(found.lacking()));
      // No event has been complete since, so there is no sign that the missing subdetectors are
      // back.
      if (lacking.isEmpty()
          && sending
          && total.sinceCompleteMs() + FILLING_MS >= found.newestMs()) {
        lacking = stuck.lacking();
      }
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
            .filter(span -> span.covers(LAST_EVENT))
            .map(RunRecord.LeftOut::subdetector)
            .sorted()
            .toList(),
        total.spacing().rounded(),
        RangeWidth.judge(map, record.settings(), total.spacing()));
  }

  private static List<Summary.Lack> ranked(int[] counts) {
    return IntStream.range(0, counts.length)
        .filter(subdetector -> counts[subdetector] > 0)
        .mapToObj(subdetector -> new Summary.Lack(subdetector, counts[subdetector]))
        .sorted(Comparator.comparingLong(Summary.Lack::events).reversed())
        .toList();
  }

  private static Ledger minus(Ledger a, Ledger b) {
    return new Ledger(
        a.begun() - b.begun(),
        a.filling() - b.filling(),
        a.ready() - b.ready(),
        a.claimed() - b.claimed(),
        a.kept() - b.kept(),
        a.quarantined() - b.quarantined(),
        a.deleted() - b.deleted(),
        a.archived() - b.archived(),
        a.incomplete() - b.incomplete(),
        a.discarded() - b.discarded());
  }
}
