package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.Traffic;

/** Clients that strain the cluster, some with a crash at the worst moment. */
record LoadFaults(Testbed bed) {
  private static final int CLOG_MS = 5_000;

  /** A run without {@code --full-after} stores 30 s, which no node may take for a timeout. */
  private static final int LONG_CLOG_MS = 40_000;

  /** More than a group marks in one step. */
  private static final int HALF_BUILT_PER_GROUP = 5000;

  /** Longer than the shortest retry window, so that repeats fall on both sides of it. */
  private static final int CHURN_MS = 25_000;

  private static final int EVENTS_TO_FILTER = 3200;

  void fill(int holdMs) throws InterruptedException, Stalled {
    bed.fill();
    Thread.sleep(holdMs);
  }

  void clog(boolean harsh) throws InterruptedException, Stalled {
    bed.sendOperatorAway();
    bed.await("a refusal for lack of space", () -> bed.load().flood(true));
    Thread.sleep(harsh ? LONG_CLOG_MS : CLOG_MS);
    bed.await("room for the late subdetector", bed.load()::catchUp);
    bed.awaitService();

    bed.await("a new run", bed.load()::sendOperatorAwayFromRunWithFullAfter);
    bed.await("a refusal for lack of space", () -> bed.load().flood(true));
    bed.awaitService();
    bed.load().recallOperator();
  }

  void floodAndHold() throws InterruptedException, Stalled {
    bed.load().setFarm(Farm.RUNNING);
    bed.await("claims to hold", bed.load()::floodAndHold);
  }

  void killInClose(List<Integer> victims) throws InterruptedException, Stalled {
    Load load = bed.load();
    bed.sendOperatorAway();
    load.putHalfBuilt(bed.cluster().groups() * HALF_BUILT_PER_GROUP);
    long run = load.currentRun();
    CompletableFuture<?> closing = CompletableFuture.runAsync(() -> load.closeThrough(run));
    Thread.sleep(1 << bed.random().nextInt(3, 9));
    bed.cluster().kill(victims);
    closing.join();
    load.recallOperator();
  }

  void killAfterSparseEvents(int holdMs) throws IOException, InterruptedException, Stalled {
    bed.sendOperatorAway();
    Runnable putAgain = bed.load().putSparse();
    Thread.sleep(holdMs);
    bed.killAllBut(List.of(), 0);
    bed.cluster().startAll();
    bed.awaitService();
    putAgain.run();
    bed.load().recallOperator();
  }

  /** Deletes events faster than a node can remember them for a whole retry window. */
  void churn(boolean defaultWindow) throws InterruptedException, Stalled {
    Load load = bed.load();
    load.setFarm(Farm.RUNNING);
    bed.await("a new run", () -> load.sendOperatorAwayFromWideRun(defaultWindow));
    load.set(Traffic.CHURN, true);
    Thread.sleep(CHURN_MS);
    load.set(Traffic.CHURN, false);
    load.recallOperator();
  }

  /** No filter ever finishes the events that they release, so only quarantine can end them. */
  void alwaysRelease() throws InterruptedException, Stalled {
    Load load = bed.load();
    bed.finishRuns();
    bed.sendOperatorAway();
    long run = load.currentRun();
    load.setFarm(Farm.STOPPED);
    load.putSomeUndecodable(EVENTS_TO_FILTER);
    bed.await("the run to close", () -> load.closeThrough(run));
    load.recallOperator();
    load.setFarm(Farm.RUNNING);
    bed.await(
        "the farm to finish the events that it doesn't release",
        () -> load.heldThrough(run) <= EVENTS_TO_FILTER / Load.UNDECODABLE_EVERY);
    bed.await("the quarantine of the released events", () -> load.heldThrough(run) == 0);
  }
}
