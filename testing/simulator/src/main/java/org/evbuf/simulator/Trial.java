package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;
import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.check.DroppedPutRule;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Workload;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a cluster, a load and faults drawn from it, and then the demand that everything
 * finishes.
 */
public final class Trial {
  private static final long FILL_RUN = 997;
  private static final long LAST_RUN = 1_000;

  /** Two runs of one seed give equal results. */
  public record Result(
      long digest,
      long steps,
      long simulatedMs,
      long savedEvents,
      Set<CoverageMark> reached,
      int lateCopyHoldersLost) {}

  /** The seed broke a promise, or made a node or a client throw. */
  public static final class Failure extends RuntimeException {
    private static final long serialVersionUID = 1;

    Failure(long seed, long atMs, Throwable cause) {
      super(
          "seed %d failed at %,d ms: %s\nReplay it: tools/simulate --trace %d"
              .formatted(seed, atMs, cause, seed),
          cause);
    }
  }

  private Trial() {}

  public static Result run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, trace, simulation -> {});
  }

  /** {@code watcher} gets the simulation before its first step. */
  public static Result run(
      long seed, @Nullable Consumer<String> trace, Consumer<Simulation> watcher) {
    SeededRandom random = new SeededRandom(seed);
    Simulation simulation =
        new Simulation(random.generator().nextLong(), Layout.draw(random), trace);
    simulation.timeline().trace("%s", simulation.cluster().layout());
    watcher.accept(simulation);
    int holdersLost;
    try {
      holdersLost = play(simulation, random);
    } catch (RuntimeException | StackOverflowError cause) {
      if (trace != null) {
        trace.accept(simulation.cluster().describe());
      }
      throw new Failure(seed, simulation.timeline().nowMs(), cause);
    }
    return new Result(
        simulation.timeline().digest(),
        simulation.timeline().stepsTaken(),
        simulation.timeline().nowMs(),
        simulation.checker().savedEvents(),
        simulation.coverage().reached(),
        holdersLost);
  }

  private static int play(Simulation simulation, SeededRandom random) {
    simulation.found();
    if (random.chance(0.1)) {
      new FormerCluster(simulation).play();
    }
    if (random.chance(0.8)) {
      simulation.awaitFullCopies();
    }
    DroppedPutRule droppedPuts =
        new DroppedPutRule(simulation.timeline(), simulation.cluster(), simulation.coverage());
    simulation.network().tap(droppedPuts);
    boolean idled = random.chance(0.04);
    if (idled) {
      idle(simulation, random);
    }
    Workload workload =
        new Workload(
            simulation.timeline(),
            random.fork(),
            role -> simulation.newClient(role, random.oneOf(300, 1_500, 5_000)),
            simulation.cluster().layout().sizes().segmentBytes() / 2,
            simulation.cluster().layout().mostTypedRuns());
    Faults faults = new Faults(simulation, workload);
    Runnable endFalseConditions =
        random.chance(0.5)
            ? simulation.network().distort(new FalseConditions(random.fork()))
            : () -> {};
    Timeline timeline = simulation.timeline();
    timeline.runFor(
        random.chance(0.2) ? random.between(15_000, 30_000) : random.between(3_000, 12_000));
    if (random.chance(0.02)) {
      int lullMs = random.between(90_000, 200_000);
      faults.holdOff(lullMs);
      workload.rest(true);
      timeline.runFor(lullMs);
      workload.rest(false);
      timeline.runFor(random.between(1_000, 5_000));
    }

    endFalseConditions.run();
    boolean healed = !idled && random.chance(0.5);
    faults.stop(!healed && random.chance(0.5));
    OperatorOnCall operator = new OperatorOnCall(simulation);
    if (faults.lostTheOnlyCopy()) {
      finishWhatIsLeft(simulation, workload);
      return 0;
    }
    boolean halfDead = !healed && random.chance(0.4);
    if (halfDead) {
      if (random.chance(0.3)) {
        fillBuffer(simulation, workload);
      }
      faults.sickenMinority();
    } else if (!healed) {
      faults.loseMinority();
    }
    if (idled || random.chance(halfDead ? 0.5 : 0.2)) {
      new ProgressUnderLoad(simulation, random.fork(), workload).demand();
    }
    finishAll(simulation, workload);
    if (healed || random.chance(0.3)) {
      operator.startAll();
      simulation.awaitFullCopies();
      simulation.awaitSpace();
      if (random.chance(0.1)) {
        new FullBufferDrain(simulation, random.fork()).demand(false);
      } else if (random.chance(0.1)) {
        new FullBufferDrain(simulation, random.fork()).demand(true);
      } else if (random.chance(0.1)) {
        workload.rest(true);
        timeline.runFor(FullBufferDrain.AFTERMATH_MS);
        DrainBesideStuckRuns.draw(simulation, random).demand();
      }
    }
    droppedPuts.check();
    return faults.holdersLost();
  }

  /** Minutes without a client. Restarts stop the groups' log time, while the clocks run on. */
  private static void idle(Simulation simulation, SeededRandom random) {
    simulation.timeline().runFor(random.between(90_000, 200_000));
    for (int restarts = random.between(1, 3); restarts > 0; restarts--) {
      SimNode node = random.pick(simulation.cluster().nodes());
      node.kill();
      simulation.timeline().runFor(random.between(100, 2_000));
      node.start();
      simulation.timeline().runFor(random.between(100, 8_000));
    }
  }

  /** The farm rests, while a run of its own takes whole events until one is refused. */
  private static void fillBuffer(Simulation simulation, Workload workload) {
    workload.rest(true);
    CheckedClient readout = simulation.newClient(Role.READOUT);
    simulation.insist(
        () -> simulation.operator().openRun(FILL_RUN, RunSettings.of(1).withRangeWidth(1)));
    long event = 0;
    while (simulation.await(readout.put(new Key(FILL_RUN, event, 0), new byte[12_000])).answer()
        == Answer.SAVED) {
      event++;
    }
    workload.rest(false);
  }

  /**
   * With one replica, a harmed disk holds up no event that still has its copy and its group. But
   * only the controller can resume a held run.
   */
  private static void finishWhatIsLeft(Simulation simulation, Workload workload) {
    Cluster cluster = simulation.cluster();
    workload.windDown();
    simulation.awaitCompleteEvents(
        simulation.timeline().nowUs(),
        key ->
            !simulation.majorityRule().lost(key)
                && simulation.majorityRule().hasAllVoters(cluster.groupOf(key.run(), key.event()))
                && (!workload.mayBeHeld(key.run())
                    || simulation.majorityRule().hasMajority(ClusterMap.CONTROLLER)));
  }

  private static void finishAll(Simulation simulation, Workload workload) {
    workload.windDown();
    simulation.demand(workload::woundDown, EVERY_EVENT_FINISHES, () -> "runs don't close");
    simulation.awaitFinished();
    workload.runs().forEach(simulation::awaitDrained);

    // Whether or not it was ever full, the buffer must now take writes.
    CheckedClient readout = simulation.newClient(Role.READOUT);
    simulation.insist(
        () -> simulation.operator().openRun(LAST_RUN, RunSettings.of(1).withRangeWidth(1)));
    for (int event = 0; event < 3; event++) {
      Key key = new Key(LAST_RUN, event, 0);
      simulation.insist(() -> readout.put(key, new byte[4_000]));
    }
    simulation.awaitFinished();
    for (SimNode node : simulation.cluster().upNodes()) {
      simulation.demand(
          () -> node.memory().heldBy(Use.PUTS) + node.memory().heldBy(Use.READS) == 0,
          INTERNAL,
          () -> node + " is idle, and still holds memory of its budget");
    }
  }
}
