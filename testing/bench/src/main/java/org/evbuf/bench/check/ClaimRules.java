package org.evbuf.bench.check;

import static org.evbuf.bench.check.Violations.seconds;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.evbuf.bench.check.Violations.Kind;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.PlainClaim;
import org.evbuf.bench.record.RunHistory;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.checker.Breach;
import org.evbuf.checker.HistoryClock;
import org.evbuf.checker.ObservedClaim;
import org.evbuf.checker.Rules;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/** The rules for when an event may be claimed, and for fencing: violations 3 and 4. */
final class ClaimRules {
  private static final int[] NONE_MISSING = {};

  private final JoinedRun run;
  private final RunPlan plan;
  private final int leaseMs;
  private final HistoryClock clock;
  private final Rules rules;
  private final long closedUs;
  private final long firstFullUs;
  private final Violations found;

  ClaimRules(JoinedRun run, int leaseMs, long firstFullUs, HistoryClock clock, Violations found) {
    this.run = run;
    this.plan = run.plan();
    this.leaseMs = leaseMs;
    this.clock = clock;
    this.rules = new Rules(clock);
    this.firstFullUs = firstFullUs;
    this.closedUs =
        run.shares().stream().mapToLong(RunHistory::closeSentUs).reduce(Long.MAX_VALUE, Math::min);
    this.found = found;
  }

  void check(int index) {
    List<ClaimRecord> claims = run.claims(index);
    checkPlain(index, claims);
    for (int later = 0; later < claims.size(); later++) {
      ClaimRecord claim = claims.get(later);
      checkFragments(index, claim.missing());
      checkCause(claim);
      checkForgotten(claim);
      for (ClaimRecord earlier : claims.subList(0, later)) {
        checkPair(earlier, claim);
      }
    }
  }

  /** A plain claim was both the first and the last in its queue, so there can be no other. */
  private void checkPlain(int index, List<ClaimRecord> claims) {
    int deleted = run.plain(PlainClaim.DELETED, index);
    int filtered = deleted + run.plain(PlainClaim.KEPT, index);
    int archived = run.plain(PlainClaim.ARCHIVED, index);
    if (filtered + archived == 0) {
      return;
    }
    checkFragments(index, NONE_MISSING);
    int filterClaims = filtered;
    int filterEndings = filtered;
    int archiverClaims = archived;
    for (ClaimRecord claim : claims) {
      if (claim.queue() == Queue.KEPT) {
        archiverClaims++;
      } else {
        filterClaims++;
        filterEndings += claim.settles() ? 1 : 0;
        deleted += claim.endedIn(Ending.DELETE) ? 1 : 0;
      }
    }
    if (filtered > 0 && filterEndings > 1) {
      found.add(
          Kind.FENCE, plan, index, "was deleted or kept under %d filters' claims", filterEndings);
    } else if ((filtered > 0 && filterClaims > 1)
        || (archived > 0 && archiverClaims > 1)
        || (deleted > 0 && archiverClaims > 0)) {
      found.add(Kind.CLAIM, plan, index, "was claimed again after it was deleted or kept");
    }
  }

  private void checkFragments(int index, int[] missing) {
    if (missing.length == 0 && run.savedWhole(index)) {
      return;
    }
    Set<Integer> calledMissing = Arrays.stream(missing).boxed().collect(Collectors.toSet());
    for (int subdetector : plan.types().subdetectorsOf(index)) {
      Answer put = run.answer(index, subdetector);
      if (calledMissing.contains(subdetector)) {
        if (!Rules.mayBeMissing(run.outcome(index, subdetector))) {
          found.add(
              Kind.CLAIM,
              plan,
              index,
              "was claimed with subdetector %d called missing, whose put got SAVED",
              subdetector);
        }
      } else if (put == null) {
        found.add(
            Kind.CLAIM,
            plan,
            index,
            "was claimed as having subdetector %d, which was never sent",
            subdetector);
      } else if (!Rules.mayShow(run.outcome(index, subdetector))) {
        found.add(
            Kind.VALUE,
            plan,
            index,
            "was claimed as having subdetector %d, though its put got %s",
            subdetector,
            put);
      }
    }
  }

  /** A timeout of 0 never ends. */
  private long endUs(ClaimRecord claim, int timeoutMs) {
    return timeoutMs == 0
        ? Long.MAX_VALUE
        : plan.trigger().dueUs(claim.index()) + timeoutMs * 1000L;
  }

  private void checkCause(ClaimRecord claim) {
    long timedOutUs =
        Math.min(
            endUs(claim, plan.spec().flaws().incompleteAfterMs()),
            Math.max(firstFullUs, endUs(claim, plan.spec().flaws().fullAfterMs())));
    if (claim.missing().length > 0
        && clock.surelyBefore(claim.arrivedUs(), Math.min(closedUs, timedOutUs))) {
      found.add(
          Kind.CLAIM,
          plan,
          claim.index(),
          "was claimed at %.3f s without subdetectors %s, before any close or timeout",
          seconds(claim.arrivedUs()),
          Arrays.toString(claim.missing()));
    }
  }

  private void checkForgotten(ClaimRecord claim) {
    if (claim.endAnswer() == Answer.FINISHED
        && !rules.mayBeForgotten(
            plan.settings(), run.deleteSentUs(claim.index()), claim.endAnsweredUs(), true)) {
      found.add(
          Kind.FENCE,
          plan,
          claim.index(),
          "answered %s under token %d with FINISHED at %.3f s, inside the retry window",
          claim.ending(),
          claim.token(),
          seconds(claim.endAnsweredUs()));
    }
  }

  /** The token of {@code newer} is not below that of {@code older}. */
  private void checkPair(ClaimRecord older, ClaimRecord newer) {
    int index = older.index();
    ObservedClaim first = new RecordedClaim(older, leaseMs, clock);
    Breach breach = rules.between(first, new RecordedClaim(newer, leaseMs, clock));
    if (breach != null) {
      report(breach, older, newer);
    } else if (!rules.mayHaveEnded(first, newer.arrivedUs())) {
      found.add(
          Kind.FENCE,
          plan,
          index,
          "was claimed with token %d at %.3f s, though token %d had a lease until %.3f s",
          newer.token(),
          seconds(newer.arrivedUs()),
          older.token(),
          seconds(older.leaseFromUs() + leaseMs * 1000L));
    }
  }

  private void report(Breach breach, ClaimRecord older, ClaimRecord newer) {
    int index = older.index();
    switch (breach) {
      case TOKEN_DID_NOT_RISE ->
          found.add(
              Kind.FENCE,
              plan,
              index,
              "had tokens that didn't rise: %d arrived at %.3f s, and %d at %.3f s",
              newer.token(),
              seconds(newer.arrivedUs()),
              older.token(),
              seconds(older.arrivedUs()));
      case STALE_TOKEN_ACCEPTED ->
          found.add(
              Kind.FENCE,
              plan,
              index,
              "accepted an action under token %d sent at %.3f s, though token %d had arrived at %.3f s",
              older.token(),
              seconds(older.lastAcceptedSentUs()),
              newer.token(),
              seconds(newer.arrivedUs()));
      case FINISHED_TWICE ->
          found.add(
              Kind.FENCE,
              plan,
              index,
              "was deleted or kept under both token %d and token %d",
              older.token(),
              newer.token());
      case CLAIMED_AFTER_DELETE, FILTERED_AFTER_KEEP ->
          found.add(
              Kind.CLAIM,
              plan,
              index,
              "was claimed with token %d at %.3f s, though %s under token %d was accepted",
              newer.token(),
              seconds(newer.arrivedUs()),
              older.settles() ? older.ending() : "an archiver's claim",
              older.token());
    }
  }
}
