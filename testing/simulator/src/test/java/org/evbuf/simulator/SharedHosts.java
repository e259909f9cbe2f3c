package org.evbuf.simulator;

import java.util.List;
import java.util.SplittableRandom;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Timeline;

/**
 * Gives nodes the speeds of rented machines, whose hosts take CPU away for seconds at a time. The
 * tables are from the bursts in journal/measurements/five-hundred-nodes.md. A seed gives the same
 * speeds at the same times, whatever the nodes do.
 */
final class SharedHosts {
  private static final double[] QUANTILES = {0, 0.1, 0.25, 0.5, 0.75, 0.9, 0.97, 0.99, 1};

  /** The time to read a range at each quantile, against the median. */
  private static final double[] SLOWNESS = {0.7, 0.82, 0.9, 1, 1.08, 1.18, 1.28, 1.33, 1.48};

  private static final double[] STOLEN_CORES = {0, 0.02, 0.04, 0.09, 0.16, 0.23, 0.31, 0.37, 0.5};

  /** The share of its speed that a node loses with each stolen core. Fitted, not measured. */
  private static final double HARM = 1.8;

  private SharedHosts() {}

  static void start(long seed, Timeline timeline, List<SimNode> nodes, CpuCost cost) {
    SplittableRandom random = new SplittableRandom(seed);
    for (SimNode node : nodes) {
      double slowness = draw(SLOWNESS, random);
      steal(timeline, node, cost.times(slowness), random.split());
    }
  }

  private static void steal(
      Timeline timeline, SimNode node, CpuCost cost, SplittableRandom random) {
    node.setCost(cost.times(1 / (1 - HARM * draw(STOLEN_CORES, random))));
    timeline.afterMs(random.nextInt(1_000, 6_000), () -> steal(timeline, node, cost, random));
  }

  private static double draw(double[] values, SplittableRandom random) {
    double quantile = random.nextDouble();
    int i = 1;
    while (QUANTILES[i] < quantile) {
      i++;
    }
    double part = (quantile - QUANTILES[i - 1]) / (QUANTILES[i] - QUANTILES[i - 1]);
    return values[i - 1] + part * (values[i] - values[i - 1]);
  }
}
