package org.evbuf.simulator.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.Dice;
import org.evbuf.simulator.world.Timeline;

/** A small experiment: a trigger that fires in bursts, and the clients that serve it. */
public final class Workload {
  private final Timeline timeline;
  private final Dice dice;
  private final Operator operator;
  private final List<Readout> readouts = new ArrayList<>();
  private final List<Worker> workers = new ArrayList<>();
  private final List<Inspector> inspectors = new ArrayList<>();
  private final int meanGapMs;
  private final double lostShare;
  private final boolean deadReadout;
  private boolean stopped;

  /** Starts at once. */
  public Workload(
      Timeline timeline, Dice dice, Function<Role, CheckedClient> newClient, int windowBytes) {
    this.timeline = timeline;
    this.dice = dice;
    deadReadout = dice.chance(0.08);
    meanGapMs = deadReadout ? 30 : dice.spread(40, 300);
    lostShare = dice.oneOf(0, 2, 2, 10, 60) / 100.0;
    operator = new Operator(newClient.apply(Role.OPERATOR), dice, deadReadout);
    for (int i = 0; i < 2; i++) {
      readouts.add(new Readout(newClient.apply(Role.READOUT), dice, windowBytes, this::onSaved));
      inspectors.add(new Inspector(newClient.apply(Role.WORKER), dice));
      workers.add(new Worker(newClient.apply(Role.WORKER), dice, Queue.READY));
    }
    workers.add(new Worker(newClient.apply(Role.WORKER), dice, Queue.KEPT));
    operator.start();
    burst();
    changeShift(dice.oneOf(0, 30, 80) / 100.0);
  }

  /** The trigger stops, and the workers stop misbehaving. Every run is closed. */
  public void windDown() {
    stopped = true;
    readouts.forEach(Readout::stop);
    workers.forEach(Worker::behave);
    operator.stop();
  }

  /** Whether only the workers are still making calls. */
  public boolean woundDown() {
    return operator.idle() && readouts.stream().allMatch(Readout::idle);
  }

  public List<Long> runs() {
    return operator.opened().stream().map(run -> run.number).toList();
  }

  private void burst() {
    if (stopped) {
      return;
    }
    timeline.afterMs(dice.between(1, 2 * meanGapMs), this::burst);
    if (operator.taking().isEmpty()) {
      return;
    }
    Run run = dice.pick(operator.taking());
    for (int events = dice.spread(1, 8); events > 0; events--) {
      long event = run.trigger();
      for (int subdetector = 0; subdetector < run.settings.subdetectors(); subdetector++) {
        if (!dice.chance(lostShare) && !(deadReadout && subdetector == 0)) {
          readouts
              .get(subdetector % readouts.size())
              .put(new Key(run.number, event, subdetector), run.largestFragmentBytes, 0);
        }
      }
    }
    Run any = dice.pick(operator.opened());
    if (dice.chance(deadReadout ? 0.02 : 0.5)) {
      // A late fragment, a retry or a conflict, perhaps after the event's deletion or the run's
      // close.
      dice.pick(readouts).put(any.recentKey(dice), any.largestFragmentBytes, dice.oneOf(0, 0, 1));
    }
    if (dice.chance(0.2)) {
      dice.pick(inspectors).scan(any);
    }
  }

  private void onSaved(Key key) {
    if (dice.chance(0.2)) {
      dice.pick(inspectors).get(key);
    }
  }

  /** While the filters or the archiver rest, a backlog builds up and the buffer may fill. */
  private void changeShift(double restingShare) {
    if (!stopped) {
      boolean farmRests = dice.chance(restingShare);
      workers.forEach(worker -> worker.rest(farmRests || dice.chance(restingShare / 2)));
      timeline.afterMs(dice.between(1_000, 8_000), () -> changeShift(restingShare));
    }
  }
}
