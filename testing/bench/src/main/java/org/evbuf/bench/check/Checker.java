package org.evbuf.bench.check;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.bench.check.Violations.Kind;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.PlainClaim;
import org.evbuf.bench.record.Resolution;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Totals;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.checker.HistoryClock;
import org.evbuf.protocol.Queue;

/** Checks every event of a history, going only by what clients sent and got back. */
public final class Checker {
  /** The fullest that a drained node may be. */
  public static final int DRAINED_PERMILLE = 50;

  private final Violations found = new Violations();
  private final List<JoinedRun> runs = new ArrayList<>();
  private long finishedEvents;

  /**
   * The outcome.
   *
   * @param finishedEvents deleted by a filter, or kept and then deleted by an archiver
   */
  public record Findings(Violations violations, long finishedEvents, List<JoinedRun> runs) {}

  /** A drain that was cut short shows nothing by what it left. */
  private final boolean drained;

  private Checker(boolean drained) {
    this.drained = drained;
  }

  public static Findings check(Plan plan, History history) {
    if (history.endedIn(ShareRecord.Ending.LOAD_CUT)) {
      throw new BenchException(
          "the run was cut short before every put had its answer, so its records can't be checked");
    }
    Checker checker = new Checker(!history.endedIn(ShareRecord.Ending.DRAIN_CUT));
    for (int place = 0; place < plan.runs().size(); place++) {
      RunPlan run = plan.runs().get(place);
      Resolution resolution = new Resolution(plan, run, history.shares().size());
      checker.checkRun(new JoinedRun(run, resolution, history.ofRun(place)), history);
    }
    if (checker.drained) {
      checker.checkEnd(history);
    }
    return new Findings(checker.found, checker.finishedEvents, checker.runs);
  }

  private void checkRun(JoinedRun run, History history) {
    runs.add(run);
    HistoryClock clock = new SharesClock(history.clockErrorUs());
    long firstFullUs =
        history.shares().stream()
            .mapToLong(share -> share.totals().firstFullUs())
            .min()
            .orElseThrow();
    new ValueRules(run, clock, found).check();
    int leaseMs = history.leader().workload().workers().leaseMs();
    ClaimRules claimRules = new ClaimRules(run, leaseMs, firstFullUs, clock, found);
    for (int index = 0; index < run.plan().events(); index++) {
      claimRules.check(index);
      checkFinished(run, index);
    }
  }

  /** Violation 5, for one event. */
  private void checkFinished(JoinedRun run, int index) {
    boolean deleted = run.plain(PlainClaim.DELETED, index) > 0;
    boolean kept = run.plain(PlainClaim.KEPT, index) > 0;
    boolean archived = run.plain(PlainClaim.ARCHIVED, index) > 0;
    boolean claimed = archived || !run.claims(index).isEmpty();
    boolean inDoubt = false;
    for (ClaimRecord claim : run.claims(index)) {
      boolean deletes = claim.sawEnd(Ending.DELETE) && run.mayHaveDeleted(claim);
      deleted |= claim.queue() == Queue.READY && deletes;
      kept |= claim.sawEnd(Ending.KEEP) || claim.quarantined();
      archived |= claim.queue() == Queue.KEPT && deletes && claim.intact();
      inDoubt |= claim.verdictInDoubt();
    }
    if (deleted || (kept && archived)) {
      finishedEvents++;
    } else if (!drained) {
      return;
    } else if (inDoubt) {
      found.add(
          Kind.DRAIN,
          run.plan(),
          index,
          "may be unfinished: its verdict was still in doubt when the load ended");
    } else if (kept) {
      found.add(Kind.DRAIN, run.plan(), index, "was kept, but not archived intact");
    } else if (claimed || run.savedAny(index)) {
      found.add(
          Kind.DRAIN,
          run.plan(),
          index,
          "was unfinished after the drain: %s",
          claimed ? "no filter's delete or keep was accepted" : "it was never claimed");
    }
  }

  private void checkEnd(History history) {
    long unanswered = history.count(Totals.Count.UNANSWERED_PUTS);
    if (unanswered > 0) {
      found.add(Kind.DRAIN, unanswered + " puts had no answer long after their deadline.");
    }
    ClusterFigures cluster = history.leader().cluster();
    Integer fillPermille = cluster == null ? null : cluster.finalFillPermille();
    if (fillPermille == null) {
      found.add(Kind.DRAIN, "No node told its fill level after the drain.");
    } else if (fillPermille > DRAINED_PERMILLE) {
      found.add(
          Kind.DRAIN,
          "The fill level was still " + fillPermille / 10.0 + "% 30 s after the drain.");
    }
  }
}
