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
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Selection;

/**
 * One slot's work on one claim: read, think or pause, read the rest if keeping, end. Its steps run
 * on the client's thread and the timers', one at a time.
 */
final class Hold {
  /** Two renewals in a row may be slow before the lease is lost. */
  private static final int RENEWALS_PER_LEASE = 3;

  private final Stage stage;
  private final Worker worker;
  private final RunLog log;
  private final int index;
  private final Claim claim;
  private final Fate fate;
  private final long sentUs;
  private final long arrivedUs;

  private long leaseFromUs;
  private long lastAcceptedSentUs = ClaimRecord.NEVER;
  private boolean intact = true;
  private boolean lost;
  private Ending ending = Ending.NOTHING;
  private long endSentUs;
  private long endInDoubtSinceUs = Long.MAX_VALUE;
  private long endAnsweredUs;
  private Answer endAnswer = Answer.UNKNOWN;
  private Runnable cancelRenewal = () -> {};
  private boolean renewing;
  private boolean over;
  private boolean recorded;

  Hold(Stage stage, Worker worker, RunLog log, int index, Claim claim, long arrivedUs) {
    this.stage = stage;
    this.worker = worker;
    this.log = log;
    this.index = index;
    this.claim = claim;
    sentUs = stage.clock().timeUs(claim.sentNanos());
    this.arrivedUs = arrivedUs;
    leaseFromUs = sentUs;
    fate =
        worker.queue() == Queue.KEPT
            ? Fate.ARCHIVE
            : Fate.of(stage, claim.run(), index, claim.grant().attempt());
  }

  synchronized void start() {
    renewLater();
    if (claim.grant().inline()) {
      stage.when(
          claim.fragments(),
          fragments -> {
            inspect(fragments, worker.firstRead(), sentUs);
            think();
          },
          failure -> read(worker.firstRead(), this::think, this::finish));
    } else {
      read(worker.firstRead(), this::think, this::finish);
    }
  }

  private synchronized void read(Selection selection, Runnable then, Runnable ifStale) {
    long beganUs = stage.nowUs();
    stage.when(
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
            stage.shortly(() -> read(selection, then, ifStale));
          }
        });
  }

  private synchronized void inspect(List<Fragment> fragments, Selection selection, long beganUs) {
    long endedUs = stage.nowUs();
    int[] missing = missing();
    Inspection inspection =
        new Inspection(
            log,
            index,
            index,
            subdetector ->
                selection.includes(subdetector) && Arrays.binarySearch(missing, subdetector) < 0);
    inspection.add(fragments);
    if (!inspection.clean()) {
      intact = false;
      inspection.record(true, beganUs, endedUs);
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
    if (fate.waitUs() == 0) {
      wake();
    } else {
      stage.at(stage.nowUs() + fate.waitUs(), this::wake);
    }
  }

  private void wake() {
    if (fate.ending() == Ending.NOTHING) {
      finish();
    } else if (fate.pause() == Fate.Pause.THEN_READ) {
      read(worker.firstRead(), this::conclude, this::end);
    } else if (fate.pause() == Fate.Pause.THEN_RENEW) {
      renew(this::conclude);
    } else {
      conclude();
    }
  }

  private void conclude() {
    Selection first = worker.firstRead();
    int subdetectors = log.plan().subdetectors();
    if (fate.ending() == Ending.KEEP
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

  private synchronized void renewLater() {
    if (fate.renews() && ending == Ending.NOTHING && !lost && !over) {
      long everyUs = stage.plan.workload().workers().leaseMs() * 1000L / RENEWALS_PER_LEASE;
      // A renewal that failed at once is not repeated at once.
      long dueUs = Math.max(leaseFromUs + everyUs, stage.nowUs() + everyUs / 10);
      cancelRenewal = stage.at(dueUs, () -> renew(this::renewLater));
    }
  }

  private synchronized void renew(Runnable then) {
    if (ending == Ending.NOTHING && !over) {
      renewing = true;
      long renewalUs = stage.nowUs();
      act(
          claim.renew(),
          answer -> {
            onRenewal(renewalUs, answer);
            then.run();
          });
    }
  }

  private synchronized void onRenewal(long renewalUs, Answer answer) {
    renewing = false;
    if (answer == Answer.OK) {
      leaseFromUs = renewalUs;
      accepted(renewalUs);
    } else if (answer == Answer.STALE_TOKEN && ending == Ending.NOTHING) {
      // Otherwise our own ending may have overtaken it.
      rejected();
    }
    if (over) {
      record();
    }
  }

  private synchronized void end() {
    long nowUs = stage.nowUs();
    if (ending == Ending.NOTHING) {
      ending = fate.ending();
      endSentUs = nowUs;
      cancelRenewal.run();
    }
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
    endAnsweredUs = stage.nowUs();
    if (answer == Answer.UNKNOWN) {
      endInDoubtSinceUs = Math.min(endInDoubtSinceUs, callUs);
    }
    if (answer == Answer.UNKNOWN || answer == Answer.NO_MAJORITY || answer == Answer.FULL) {
      stage.shortly(this::end);
      return;
    }
    if (answer == Answer.OK) {
      accepted(Math.min(endInDoubtSinceUs, callUs));
      if (ending == Ending.DELETE) {
        stage.tally.finished(endAnsweredUs);
      }
    } else if (answer == Answer.STALE_TOKEN || answer == Answer.FINISHED) {
      rejected();
    }
    finish();
  }

  private void act(CompletableFuture<Outcome> call, Consumer<Answer> onAnswer) {
    stage.when(call, outcome -> onAnswer.accept(outcome.answer()), onAnswer);
  }

  private synchronized void accepted(long actionSentUs) {
    lastAcceptedSentUs = Math.max(lastAcceptedSentUs, actionSentUs);
  }

  private synchronized void rejected() {
    stage.tally.add(Count.STALE_ACTIONS, 1);
    // A release whose first reply was lost is also called stale.
    if (!lost && fate.renews() && ending != Ending.RELEASE) {
      stage.tally.add(Count.LEASES_LOST, 1);
    }
    lost = true;
  }

  private synchronized void finish() {
    over = true;
    cancelRenewal.run();
    if (!renewing) {
      record();
    }
    worker.freeSlot();
  }

  /** Records the claim as it stands, unless that has been done. */
  synchronized void record() {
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
      worker.forget(this);
    }
  }
}
