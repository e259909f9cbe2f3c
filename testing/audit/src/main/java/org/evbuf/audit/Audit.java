package org.evbuf.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.evbuf.audit.check.Growth;
import org.evbuf.audit.clients.Endpoints;
import org.evbuf.audit.clients.FeatureLoad;
import org.evbuf.audit.clients.Load;
import org.evbuf.audit.clients.Traffic;
import org.evbuf.audit.cluster.Cluster;
import org.evbuf.audit.cluster.ExternalFaults;
import org.evbuf.audit.cluster.Fault;
import org.evbuf.audit.cluster.FaultScheduler;
import org.evbuf.audit.cluster.Gauges;
import org.evbuf.audit.cluster.Rollout;
import org.evbuf.audit.cluster.Shape;
import org.evbuf.audit.cluster.Stalled;
import org.evbuf.audit.cluster.Testbed;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.History;
import org.evbuf.protocol.BusySignal.Cause;
import org.jspecify.annotations.Nullable;

/**
 * One audit: a fresh cluster under load, rounds of faults in a seeded order, and then a drain.
 *
 * @param seconds rounds go on for this long, but the first is always finished
 */
record Audit(long seed, Shape shape, List<Fault> faults, int seconds, Set<Mode> modes) {
  enum Mode {
    /** Faults may last long, meet a full buffer, or have a crash follow them. */
    HARSH,
    /** Floods of puts go on through the faults and the repairs. */
    OVERLOAD,
    /** Most events are held for long, so that faults meet many live leases. */
    SLOW_WORKERS,
    /** Some filters are the client's worker loops. */
    WORKER_LOOPS,
    /** Every run has stand-ins, whatever the default. */
    STAND_INS,
    /** Further runs use stages, holds, spans, shares, head starts, blocks and shipping. */
    FARM_FEATURES,
    /** Spares node 0 all restarts, and judges the nodes' gauges. */
    SOAK
  }

  Report run(Path dir, Consumer<String> out) throws IOException, InterruptedException {
    boolean soak = modes.contains(Mode.SOAK);
    History history = new History();
    Gauges gauges = new Gauges();
    Consumer<String> notes =
        note -> out.accept("%7.1f s  %s".formatted(history.nowUs() / 1e6, note));
    Random random = new Random(seed);
    FeatureRound features = null;
    try (Cluster cluster = new Cluster(dir, shape);
        Load load = new Load(plainEndpoints(cluster), history, seed)) {
      cluster.form();
      SplittableRandom dice = new SplittableRandom(random.nextLong());
      Testbed bed = new Testbed(cluster, load, history, dice, soak ? 1 : 0, notes);
      try {
        if (modes.contains(Mode.STAND_INS)) {
          load.useStandIns();
        }
        bed.await("the first run", load::openFirstRun);
        load.start(modes.contains(Mode.SLOW_WORKERS));
        if (modes.contains(Mode.WORKER_LOOPS)) {
          load.startWorkerLoops();
        }
        load.set(Traffic.FLOOD, modes.contains(Mode.OVERLOAD));
        if (modes.contains(Mode.FARM_FEATURES)) {
          features = new FeatureRound(bed, dir, seed);
          features.start();
        }
        Thread.sleep(2000);
        if (shape.external().isEmpty()) {
          inflictRounds(bed, random, gauges, features);
        } else {
          new ExternalFaults(bed).watch(seconds);
        }
        notes.accept("draining");
        load.set(Traffic.FLOOD, false);
        bed.await("an empty buffer", load::drain);
        if (features != null) {
          features.drain();
        }
        bed.await("the busy signal to fall", () -> load.signals(Cause.NONE::equals));
        if (modes.contains(Mode.STAND_INS)) {
          notes.accept("stand-ins held " + load.eventsAtStandIns() + " events");
        }
      } catch (Stalled e) {
        history.add(new Entry.Stall(history.since(history.nowUs()), "" + e.getMessage()));
      } finally {
        if (features != null) {
          features.close();
        }
      }
    }
    List<Growth> growth = new ArrayList<>();
    if (soak) {
      gauges.series().forEach((gauge, samples) -> growth.add(Growth.of(gauge, samples)));
    }
    return Report.of(history.entries(), features == null ? List.of() : features.entries(), growth);
  }

  private Endpoints plainEndpoints(Cluster cluster) {
    Endpoints all = cluster.endpoints();
    return modes.contains(Mode.FARM_FEATURES) ? all.upToRun(FeatureLoad.FIRST_RUN - 1) : all;
  }

  private void inflictRounds(
      Testbed bed, Random random, Gauges gauges, @Nullable FeatureRound features)
      throws IOException, InterruptedException, Stalled {
    FaultScheduler scheduler = new FaultScheduler(bed, modes.contains(Mode.HARSH));
    List<Fault> round = new ArrayList<>(faults);
    Rollout rollout = new Rollout(bed, shape.upgradeTo());
    for (int i = 0;
        i < round.size() || !rollout.isOver() || bed.history().nowUs() < seconds * 1_000_000L;
        i++) {
      if (i % round.size() == 0) {
        Collections.shuffle(round, random);
      }
      rollout.step();
      scheduler.inflict(round.get(i % round.size()));
      rollout.requireEqualStates();
      gauges.sample(bed.cluster());
      if (features != null) {
        features.afterFault();
      }
    }
  }
}
