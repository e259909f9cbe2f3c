package org.evbuf.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;

/** A small experiment: a trigger that fires in bursts, and the clients that serve it. */
public final class Workload {
  private static final long HALF_BUILT_RUN = 100;
  private static final int SURGE_GAP_MS = 25;
  private static final int SURGE_FRAGMENT_BYTES = 40;

  private final Timeline timeline;
  private final SeededRandom random;
  private final Operator operator;
  private final List<Readout> readouts = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final List<Inspector> inspectors = new ArrayList<>();
  private final int meanGapMs;
  private final double lostShare;
  private final boolean deadReadout;
  private boolean behaving;
  private boolean resting;
  private boolean stopped;

  /** Starts at once. */
  public Workload(
      Timeline timeline,
      SeededRandom random,
      Function<Role, CheckedClient> newClient,
      int windowBytes,
      int mostTypedRuns) {
    this.timeline = timeline;
    this.random = random;
    deadReadout = random.chance(0.08);
    meanGapMs = deadReadout ? 30 : random.spread(40, 300);
    lostShare = random.oneOf(0, 2, 2, 10, 60) / 100.0;
    boolean usesStages = random.chance(0.4);
    boolean usesTypes = random.chance(0.4);
    operator =
        new Operator(
            newClient.apply(Role.OPERATOR),
            random,
            deadReadout,
            usesStages,
            usesTypes ? mostTypedRuns : 0);
    for (int i = 0; i < 2; i++) {
      readouts.add(new Readout(newClient.apply(Role.READOUT), random, windowBytes, this::onSaved));
      inspectors.add(new Inspector(newClient.apply(Role.WORKER), random));
      workers.add(new Worker(newClient.apply(Role.WORKER), random, Queue.READY));
    }
    workers.add(new Worker(newClient.apply(Role.ARCHIVER), random, Queue.KEPT));
    if (usesStages) {
      workers.add(new Worker(newClient.apply(Role.WORKER), random, Queue.READY, Run.SECOND_STAGE));
    }
    if (usesTypes) {
      workers.forEach(Worker::chooseTypes);
    }
    operator.start();
    Run halfBuilt = Run.halfBuilt(HALF_BUILT_RUN);
    operator.open(halfBuilt, () -> beginEvent(halfBuilt));
    burst();
    changeShift(random.oneOf(0, 30, 80) / 100.0);
  }

  /** While it rests the trigger is silent, and the workers claim nothing. */
  public void rest(boolean resting) {
    this.resting = resting;
    workers.forEach(worker -> worker.rest(resting));
  }

  /** See {@link Worker#claimAlike}. */
  public void claimAlike(boolean steady) {
    workers.forEach(worker -> worker.claimAlike(steady));
  }

  /** The workers stop misbehaving and resting, and the trigger goes on. */
  public void behave() {
    behaving = true;
    workers.forEach(Worker::behave);
  }

  /** The trigger stops, and the workers stop misbehaving. Every run is closed. */
  public void windDown() {
    stopped = true;
    readouts.forEach(Readout::stop);
    behave();
    operator.stop();
  }

  /** Adds a stream of small events, so that many puts are under way at once. */
  public void surge(int durationMs) {
    if (!stopped && durationMs > 0 && !operator.taking().isEmpty()) {
      trigger(random.pick(operator.taking()), SURGE_FRAGMENT_BYTES);
      timeline.afterMs(SURGE_GAP_MS, () -> surge(durationMs - SURGE_GAP_MS));
    }
  }

  /** Whether only the workers are still making calls. */
  public boolean woundDown() {
    return operator.idle() && readouts.stream().allMatch(Readout::idle);
  }

  public List<Long> runs() {
    return operator.opened().stream().map(run -> run.number).toList();
  }

  public boolean mayBeHeld(long run) {
    return operator.mayHold(run);
  }

  /** The operator holds and resumes runs by this client, until the undo is run. */
  public Runnable holdAndResumeBy(CheckedClient client) {
    return operator.holdAndResumeBy(client);
  }

  private void burst() {
    if (stopped) {
      return;
    }
    timeline.afterMs(random.between(1, 2 * meanGapMs), this::burst);
    if (resting || operator.taking().isEmpty()) {
      return;
    }
    Run run = random.pick(operator.taking());
    for (int events = random.spread(1, 8); events > 0; events--) {
      trigger(run, run.largestFragmentBytes);
    }
    Run any = random.pick(operator.opened());
    if (random.chance(deadReadout ? 0.02 : 0.5)) {
      // A late fragment, a retry or a conflict, perhaps after the event's deletion or the run's
      // close.
      random
          .pick(readouts)
          .put(any.recentKey(random), any.largestFragmentBytes, random.oneOf(0, 0, 1));
    }
    if (random.chance(0.2)) {
      random.pick(inspectors).scan(any);
    }
  }

  private void trigger(Run run, int largestBytes) {
    long event = run.trigger();
    TriggerTypes types = run.settings.types();
    int type = Run.typeOf(types, event);
    for (int subdetector = 0; subdetector < run.settings.subdetectors(); subdetector++) {
      if (types.admit(type, subdetector)
          && !random.chance(lostShare)
          && !(deadReadout && subdetector == 0)) {
        readouts
            .get(subdetector % readouts.size())
            .put(new Key(run.number, event, subdetector), largestBytes, 0);
      }
    }
  }

  /**
   * These events outlive the faults however well the farm keeps up, so their late copies are due.
   */
  private void beginEvent(Run run) {
    if (!behaving) {
      for (int events = resting ? 0 : random.between(1, 3); events > 0; events--) {
        readouts.get(0).put(new Key(run.number, run.trigger(), 0), run.largestFragmentBytes, 0);
      }
      timeline.afterMs(random.between(1, 1_000), () -> beginEvent(run));
    }
  }

  private void onSaved(Key key) {
    if (random.chance(0.2)) {
      random.pick(inspectors).get(key);
    }
  }

  /** While the filters or the archiver rest, a backlog builds up and the buffer may fill. */
  private void changeShift(double restingShare) {
    if (!behaving) {
      boolean farmRests = resting || random.chance(restingShare);
      workers.forEach(worker -> worker.rest(farmRests || random.chance(restingShare / 2)));
      timeline.afterMs(random.between(1_000, 8_000), () -> changeShift(restingShare));
    }
  }
}
