package org.evbuf.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evbuf.bench.record.ClaimRecord;
import org.evbuf.bench.record.ClaimRecord.Ending;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.record.Totals.Count;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.client.Verdict;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;

/**
 * One slot's work on one claim: read, think or pause, read the rest if keeping, end. Its steps run
 * on the client's thread and the timers', one at a time.
 */
final class ClaimWork {

  private final LoadContext context;
  private final Worker worker;
  private final RunLog log;
  private final int index;
  private final Claim claim;
  private final ClaimPlan claimPlan;
  private final CompletableFuture<Verdict> verdict = new CompletableFuture<>();
  private final long sentUs;
  private final long arrivedUs;

  private long leaseFromUs;
  private long lastAcceptedSentUs = ClaimRecord.NEVER;
  private boolean intact = true;
  private boolean lost;
  private Ending ending = Ending.NOTHING;
  private long decidedUs;
  private long endSentUs;
  private long endInDoubtSinceUs = Long.MAX_VALUE;
  private long endAnsweredUs;
  private Answer endAnswer = Answer.UNKNOWN;

  private boolean recorded;

  ClaimWork(
      LoadContext context, Worker worker, RunLog log, int index, Claim claim, long arrivedUs) {
    this.context = context;
    this.worker = worker;
    this.log = log;
    this.index = index;
    this.claim = claim;
    sentUs = context.clock().timeUs(claim.sentNanos());
    this.arrivedUs = arrivedUs;
    leaseFromUs = sentUs;
    claimPlan =
        worker.queue() == Queue.KEPT
            ? ClaimPlan.ARCHIVE
            : ClaimPlan.of(context, claim.run(), index, claim.grant().attempt());
  }

  synchronized CompletableFuture<Verdict> start() {
    if (worker.queue() == Queue.READY) {
      context.tally.seconds().claimed(sentUs, arrivedUs);
    }
    if (!claimPlan.renews()) {
      claim.stopRenewing();
    }
    if (claim.grant().inline()) {
      context.when(
          claim.fragments(),
          fragments -> {
            inspect(fragments, worker.firstRead(), sentUs);
            think();
          },
          failure -> read(worker.firstRead(), this::think, this::finish));
    } else {
      read(worker.firstRead(), this::think, this::finish);
    }
    return verdict;
  }

  private synchronized void read(Selection selection, Runnable then, Runnable ifStale) {
    long beganUs = context.nowUs();
    context.when(
        claim.read(selection),
        fragments -> {
          accepted(beganUs);
          inspect(fragments, selection, beganUs);
          then.run();
        },
        failure -> {
          if (failure == Answer.STALE_TOKEN) {
            rejected();
            ifStale.run();
          } else {
            context.shortly(() -> read(selection, then, ifStale));
          }
        });
  }

  private synchronized void inspect(List<Fragment> fragments, Selection selection, long beganUs) {
    long endedUs = context.nowUs();
    int[] missing = missing();
    ReadCheck readCheck =
        new ReadCheck(
            log,
            index,
            index,
            subdetector ->
                selection.includes(subdetector)
                    && log.plan().types().readsOut(index, subdetector)
                    && Arrays.binarySearch(missing, subdetector) < 0);
    readCheck.add(fragments);
    if (!readCheck.clean()) {
      intact = false;
      readCheck.record(true, beganUs, endedUs);
    }
  }

  /** The benchmark leaves no subdetector out, so one that a claim says was is simply missing. */
  private int[] missing() {
    Grant grant = claim.grant();
    return grant.leftOut().length + grant.missing().length == 0
        ? grant.missing()
        : IntStream.concat(Arrays.stream(grant.missing()), Arrays.stream(grant.leftOut()))
            .sorted()
            .toArray();
  }

  private void think() {
    if (claimPlan.waitUs() == 0) {
      wake();
    } else {
      context.afterAbout(claimPlan.waitUs(), this::wake);
    }
  }

  private void wake() {
    if (claimPlan.ending() == Ending.NOTHING) {
      finish();
    } else if (claimPlan.pause() == ClaimPlan.Pause.THEN_READ) {
      read(worker.firstRead(), this::conclude, this::end);
    } else if (claimPlan.pause() == ClaimPlan.Pause.THEN_RENEW) {
      renewThenConclude();
    } else {
      conclude();
    }
  }

  private void conclude() {
    Selection first = worker.firstRead();
    int subdetectors = log.plan().subdetectors();
    if (claimPlan.ending() == Ending.KEEP
        && !first.all()
        && first.subdetectors().length < subdetectors) {
      read(
          Selection.of(IntStream.range(first.subdetectors().length, subdetectors).toArray()),
          this::end,
          this::end);
    } else {
      end();
    }
  }

  private void renewThenConclude() {
    long renewalUs = context.nowUs();
    act(
        claim.renew(),
        answer -> {
          onOutcome(Action.Kind.RENEW, answer, renewalUs);
          conclude();
        });
  }

  /** The answer to a renewal or the ending, which was sent at {@code callUs}. */
  synchronized void onOutcome(Action.Kind kind, Answer answer, long callUs) {
    if (kind != Action.Kind.RENEW) {
      // The loop gathers endings, so this is later than the verdict.
      endSentUs = Math.max(endSentUs, callUs);
      onEnding(endSentUs, answer);
    } else if (answer == Answer.OK) {
      leaseFromUs = callUs;
      accepted(callUs);
    } else if (answer == Answer.STALE_TOKEN && ending == Ending.NOTHING) {
      // Otherwise our own ending may have overtaken it.
      rejected();
    }
  }

  private synchronized void end() {
    ending = claimPlan.ending();
    decidedUs = context.nowUs();
    endSentUs = decidedUs;
    verdict.complete(
        switch (ending) {
          case RELEASE -> Verdict.RELEASE;
          case KEEP -> Verdict.KEEP;
          default -> Verdict.DELETE;
        });
  }

  private synchronized void endAgain() {
    long nowUs = context.nowUs();
    CompletableFuture<Outcome> call =
        switch (ending) {
          case RELEASE -> claim.release();
          case KEEP -> claim.keep();
          default -> claim.delete();
        };
    act(call, answer -> onEnding(nowUs, answer));
  }

  /** An ending is repeated until it gets a verdict, so that the record holds no doubt. */
  private synchronized void onEnding(long callUs, Answer answer) {
    endAnswer = answer;
    endAnsweredUs = context.nowUs();
    if (answer == Answer.UNKNOWN) {
      endInDoubtSinceUs = Math.min(endInDoubtSinceUs, callUs);
    }
    if (answer == Answer.UNKNOWN || answer == Answer.NO_MAJORITY || answer == Answer.FULL) {
      context.shortly(this::endAgain);
      return;
    }
    if (ending != Ending.NOTHING) {
      context.tally.seconds().verdictAnswered(decidedUs, endAnsweredUs);
    }
    if (answer == Answer.OK) {
      accepted(Math.min(endInDoubtSinceUs, callUs));
      if (ending == Ending.DELETE) {
        context.tally.finished(endAnsweredUs);
      }
    } else if (answer == Answer.STALE_TOKEN || answer == Answer.FINISHED) {
      rejected();
    }
    finish();
  }

  private void act(CompletableFuture<Outcome> call, Consumer<Answer> onAnswer) {
    context.when(call, outcome -> onAnswer.accept(outcome.answer()), onAnswer);
  }

  private synchronized void accepted(long actionSentUs) {
    lastAcceptedSentUs = Math.max(lastAcceptedSentUs, actionSentUs);
  }

  private synchronized void rejected() {
    context.tally.add(Count.STALE_ACTIONS, 1);
    // A release whose first reply was lost is also called stale.
    if (!lost && claimPlan.renews() && ending != Ending.RELEASE) {
      context.tally.add(Count.LEASES_LOST, 1);
    }
    lost = true;
  }

  /** Records the claim, and frees its slot if it still has one. */
  synchronized void finish() {
    record();
    verdict.complete(Verdict.NONE);
  }

  /** Records the claim as it stands, unless that has been done. */
  private void record() {
    if (!recorded) {
      recorded = true;
      Grant grant = claim.grant();
      log.add(
          new ClaimRecord(
              index,
              worker.queue(),
              grant.token(),
              grant.attempt(),
              grant.quarantined(),
              missing(),
              sentUs,
              arrivedUs,
              leaseFromUs,
              lastAcceptedSentUs,
              intact,
              ending,
              endSentUs,
              endAnsweredUs,
              endAnswer));
      worker.forget(claim);
    }
  }
}
