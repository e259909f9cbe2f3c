package org.evbuf.simulator;

import static org.evbuf.simulator.world.Violation.Rule.EVERY_EVENT_FINISHES;

import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Workload;
import org.evbuf.simulator.world.SeededRandom;
import org.jspecify.annotations.Nullable;

/**
 * One seed: a cluster, a load and faults drawn from it, and then the demand that everything
 * finishes.
 */
public final class Trial {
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
    SeededRandom random = new SeededRandom(seed);
    Simulation simulation =
        new Simulation(random.generator().nextLong(), Layout.draw(random), trace);
    simulation.timeline().trace("%s", simulation.cluster().layout());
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
    Workload workload =
        new Workload(
            simulation.timeline(),
            random.fork(),
            role -> simulation.newClient(role, random.oneOf(300, 1_500, 5_000)),
            simulation.cluster().layout().sizes().segmentBytes() / 2);
    Faults faults = new Faults(simulation, workload);
    simulation
        .timeline()
        .runFor(
            random.chance(0.2) ? random.between(15_000, 30_000) : random.between(3_000, 12_000));

    faults.stop();
    boolean healed = random.chance(0.5);
    if (!healed) {
      faults.loseMinority();
    }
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
    if (healed) {
      simulation.awaitFullCopies();
      simulation.awaitSpace();
    }
    return faults.holdersLost();
  }
}
