package org.evbuf.monitor;

import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.verb;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RunRecord;

/** The puts that have just ended unsaved, as the runs' summaries count them, and why they did. */
final class FailedPuts {
  private final Map<Long, RefusalCounts> byRun = new TreeMap<>();
  private final RefusalCounts all;
  private final ClusterMap map;
  private final Summary.Facts facts;

  FailedPuts(Sample sample, Summary.Facts facts) {
    sample.up().stream()
        .flatMap(node -> node.costs().failedLately().stream())
        .forEach(each -> byRun.merge(each.run(), each.counts(), RefusalCounts::plus));
    all = byRun.values().stream().reduce(RefusalCounts.NONE, RefusalCounts::plus);
    map = sample.map();
    this.facts = facts;
  }

  static long unserved(RefusalCounts counts) {
    return counts.unserved();
  }

  boolean any() {
    return !all.equals(RefusalCounts.NONE);
  }

  /** "400 puts failed in the last 7 s". */
  String loss() {
    return count(all.total(), "put") + " failed in the last " + NodeReport.Costs.LATELY_S + " s";
  }

  void refusedForGood(List<Finding> found) {
    byRun.forEach(
        (run, counts) -> {
          if (counts.closed() > 0) {
            found.add(refusedForGood(run, counts.closed()));
          }
        });
  }

  private Finding refusedForGood(long run, long puts) {
    String key = Finding.FAILED + " for good " + run;
    String text =
        count(puts, "put") + " to run " + run + verb(puts, " was", " were") + " refused for good";
    if (map.run(run).filter(record -> record.state() == RunRecord.State.OPEN).isEmpty()) {
      return acute(
          key,
          puts,
          text + ", as it is closed",
          "A closed run can't be opened again. Stop its readouts, or send them to an open run.");
    }
    Optional<Ending> ending =
        map.run(run).flatMap(its -> its.settings().endingOf(Optional.empty()));
    if (ending.isPresent()) {
      return acute(
          key,
          puts,
          text + " (" + ending.get() + ")",
          "It takes no later event. Stop its readouts, or send them to an open run.");
    }
    String closedBlocks =
        facts.runs().stream()
            .filter(each -> each.run() == run)
            .findFirst()
            .map(Summary.Run::blocks)
            .filter(blocks -> !blocks.firstOpen().equals("0"))
            .map(blocks -> " (its blocks before " + blocks.firstOpen() + " are closed)")
            .orElse("");
    return acute(
        key,
        puts,
        text + closedBlocks,
        "The readouts' logs say why: the events were closed, finished or put before with other data or another type, or the puts were invalid. If a block was closed too soon, or the event numbers have begun again, go on in a new run.");
  }

  /** Adds the causes that the cluster's present state doesn't show. */
  void otherCauses(Traffic traffic, List<Finding> found) {
    long turnedAway = all.turnedAway();
    if (turnedAway > 0 && facts.perSecond().refusedFragments() == 0) {
      found.add(
          acute(
              Finding.FAILED + " for now",
              turnedAway,
              "clients report "
                  + count(turnedAway, "put")
                  + " refused "
                  + (all.overloaded() > all.full() ? "in an overload" : "for lack of space"),
              "No node refuses puts now. Have the readouts send those again, unless they do so themselves."));
    }
    long unserved = unserved(all);
    if (unserved > 0 && facts.groups().stoppedShare() == 0) {
      boolean afterOutage =
          !facts.groups().allOwned()
              || traffic.total(Count.STOPPED_MS) + traffic.total(Count.ELECTIONS_WON) > 0;
      found.add(
          acute(
              afterOutage ? Finding.FAILED_IN_OUTAGE : Finding.UNSERVED,
              unserved,
              "clients report "
                  + count(unserved, "put")
                  + " that reached no owner or got no answer",
              afterOutage
                  ? "Groups have just been without an owner. Have the readouts send those puts again."
                  : "Read the readouts' logs, and check the network between them and the nodes."));
    }
  }
}
