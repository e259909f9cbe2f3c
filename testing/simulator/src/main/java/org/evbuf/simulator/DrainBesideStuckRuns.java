package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;
import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Violation;

/**
 * Runs with shares give large results, which nobody ever takes. Another run fills the buffer while
 * the farm is away, and gives such results too. It must drain through the same workers, and then
 * find room and workers for more.
 */
final class DrainBesideStuckRuns {
  private static final long FLOWING_RUN = 3_000;
  private static final int SHARE_PERCENT = 10;
  private static final int MOST_STUCK_EVENTS = 1_500;
  private static final int LATER_EVENTS = 10;

  /** News of a share takes a few ticks. */
  private static final int PUT_GAP_MS = 50;

  private static final RunSettings STAGED =
      RunSettings.of(1).withStages(List.of("a", "b")).withRangeWidth(1).withRetryWindowMs(500);

  /** Where the stuck runs' results stay. */
  enum Cause {
    HELD_STAGE,
    STAGE_WITHOUT_WORKERS,
    NO_ARCHIVER
  }

  record Plan(Cause cause, int stuckRuns, boolean closed, int resultBytes, int slots) {}

  private final Simulation simulation;
  private final Plan plan;
  private final EvbufClient readout;
  private final EvbufClient operator;
  private final byte[] result;
  private long nextEvent;

  DrainBesideStuckRuns(Simulation simulation, Plan plan) {
    this.simulation = simulation;
    this.plan = plan;
    readout = simulation.newClient(Role.READOUT).unchecked();
    operator = simulation.operator().unchecked();
    result = new byte[plan.resultBytes];
  }

  static DrainBesideStuckRuns draw(Simulation simulation, SeededRandom random) {
    Cause cause = random.pick(List.of(Cause.values()));
    int stuckRuns = random.between(1, 3);
    // A default node's full index has room for a few of the largest results in each group, and a
    // tiny one for none. There all must borrow, and each run that isn't held halves the reserve.
    int halvings =
        simulation.cluster().layout().hasTinyIndex() && cause != Cause.HELD_STAGE ? stuckRuns : 1;
    return new DrainBesideStuckRuns(
        simulation,
        new Plan(
            cause,
            stuckRuns,
            random.chance(0.5),
            random.between(1, resultBytes(simulation, halvings)),
            random.between(1, 4)));
  }

  /** As on a real node, a stage's reserve holds two such results, with their overhead. */
  static int largestResultBytes(Simulation simulation) {
    return resultBytes(simulation, 1);
  }

  private static int resultBytes(Simulation simulation, int halvings) {
    return (simulation.cluster().layout().sizes().resultReserveBytes() >> halvings) - 64;
  }

  void demand() {
    for (int stuck = 1; stuck <= plan.stuckRuns; stuck++) {
      openStuckRun(FLOWING_RUN + stuck);
    }
    simulation.insist(() -> simulation.operator().openRun(FLOWING_RUN, STAGED));
    putUntilRefused(Long.MAX_VALUE);
    startFarm();
    demandDrained();

    simulation.timeline().runFor(20_000);
    BusySignal signal = await(readout.busy(FLOWING_RUN));
    if (signal.cause() == BusySignal.Cause.FULL) {
      throw new Violation(EVERY_EVENT_FINISHES, "runs with shares filled the buffer: %s", signal);
    }
    putUntilRefused(nextEvent + LATER_EVENTS);
    demandDrained();
  }

  private void openStuckRun(long run) {
    RunSettings settings =
        STAGED.withMaxFillPercent(SHARE_PERCENT).withHold("b", plan.cause == Cause.HELD_STAGE);
    simulation.insist(() -> simulation.operator().openRun(run, settings));
    for (long event = 0; event < MOST_STUCK_EVENTS && !await(readout.busy(run)).busy(); event++) {
      await(readout.put(run, event, 0, new byte[1]));
      simulation.timeline().runFor(PUT_GAP_MS);
    }
    if (plan.closed) {
      simulation.insist(() -> simulation.operator().closeRun(run));
    }
  }

  private void putUntilRefused(long end) {
    while (nextEvent < end
        && await(readout.put(FLOWING_RUN, nextEvent, 0, new byte[4_000])).answer()
            == Answer.SAVED) {
      nextEvent++;
    }
  }

  private void startFarm() {
    WorkOptions filter =
        WorkOptions.of(Queue.READY, plan.slots).withLongestHold(Duration.ofHours(1));
    work(filter, claim -> Verdict.pass("b", result));
    work(
        (plan.cause == Cause.STAGE_WITHOUT_WORKERS ? filter.withRun(FLOWING_RUN) : filter)
            .withStage("b"),
        claim -> Verdict.keep(List.of("jets"), result));
    work(WorkOptions.of(Queue.KEPT, plan.slots).withRun(FLOWING_RUN), claim -> Verdict.DELETE);
  }

  private void work(WorkOptions options, Function<Claim, Verdict> verdict) {
    simulation
        .newClient(options.queue() == Queue.KEPT ? Role.ARCHIVER : Role.WORKER)
        .unchecked()
        .workAsync(options, claim -> CompletableFuture.completedFuture(verdict.apply(claim)));
  }

  private void demandDrained() {
    long archived = 0;
    long movedMs = simulation.timeline().nowMs();
    for (Ledger ledger = ledger(); ledger.archived() < ledger.begun(); ledger = ledger()) {
      if (ledger.archived() > archived) {
        archived = ledger.archived();
        movedMs = simulation.timeline().nowMs();
      } else if (simulation.timeline().nowMs() - movedMs > Simulation.PATIENCE_MS) {
        throw new Violation(
            EVERY_EVENT_FINISHES,
            "beside %s, with an index of %,d bytes, a run stays at %s",
            plan,
            simulation.cluster().layout().indexBytes(),
            ledger);
      }
      simulation.timeline().runFor(500);
    }
  }

  private Ledger ledger() {
    return await(operator.admin().ledger(FLOWING_RUN));
  }

  private <T> T await(CompletableFuture<T> call) {
    simulation.demand(call::isDone, INTERNAL, () -> "a call never ends");
    return call.join();
  }
}
