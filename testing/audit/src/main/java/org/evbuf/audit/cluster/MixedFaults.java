package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Traffic;

/**
 * Faults that overlap in a random order. Any number of nodes may be down, so no service is required
 * meanwhile. No data may be lost: all are back well before a restarted replica gives up on one.
 */
record MixedFaults(Testbed bed) {
  private static final int STEPS = 20;

  private enum Step {
    KILL,
    START,
    PAUSE,
    RESUME,
    ISOLATE,
    CUT_PAIR,
    CUT_ONE_WAY,
    HEAL,
    END_ALL
  }

  /** Each of the {@code forgetful} nodes is rolled back or emptied at some step. */
  void failOver(List<Integer> forgetful) throws IOException, InterruptedException {
    SplittableRandom random = bed.random();
    DiskFaults disks = new DiskFaults(bed);
    int[] backUpAt = random.ints(forgetful.size(), 0, STEPS / 2).toArray();
    int[] forgetAt = random.ints(forgetful.size(), STEPS / 2, STEPS).toArray();
    boolean wipe = random.nextInt(3) == 0;
    bed.load().set(Traffic.TRICKLE, true);
    if (random.nextBoolean()) {
      // Events that are deleted at once would hide a loss.
      bed.load().setFarm(Farm.SLOW);
    }
    for (int step = 0; step < STEPS; step++) {
      for (int i = 0; i < forgetful.size(); i++) {
        List<Integer> node = List.of(forgetful.get(i));
        if (step == backUpAt[i] && !wipe) {
          bed.note("    BACK_UP " + node);
          disks.backUp(node.get(0));
        } else if (step == forgetAt[i]) {
          bed.note((wipe ? "    WIPE " : "    ROLL_BACK ") + node);
          bed.cluster().destroy(node);
          if (!wipe) {
            disks.restore(node.get(0));
          }
          bed.cluster().start(node);
        }
      }
      take(Step.values()[random.nextInt(Step.values().length)], bed.pick(1, List.of()));
      Thread.sleep(random.nextInt(50, 1500));
    }
    take(Step.END_ALL, List.of());
    bed.load().set(Traffic.TRICKLE, false);
  }

  private void take(Step step, List<Integer> node) throws IOException, InterruptedException {
    Cluster cluster = bed.cluster();
    bed.note("    " + step + " " + node);
    switch (step) {
      case KILL -> cluster.kill(node);
      case START -> cluster.startAll();
      case PAUSE -> cluster.signal(node, "STOP");
      case RESUME -> cluster.signal(bed.allBut(List.of()), "CONT");
      case ISOLATE, CUT_PAIR, CUT_ONE_WAY ->
          new NetworkFaults(bed).partition(Fault.valueOf(step.name()), node.get(0));
      case HEAL -> cluster.network.heal();
      case END_ALL -> {
        cluster.network.heal();
        cluster.signal(bed.allBut(List.of()), "CONT");
        cluster.startAll();
      }
    }
  }
}
