package org.evbuf.simulator;

import java.util.Collections;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.cluster.Layout;

/** What the models of load share. */
final class Models {
  static final long RUN = 1;

  /** Payloads and byte limits are this many times smaller than real ones. */
  static final int SHRINK = 16;

  private Models() {}

  /** A formed cluster of three replicas, with shrunken limits and {@link #RUN} open. */
  static Simulation start(long seed, int nodes, int groupsPerNode, RunSettings run) {
    return start(seed, nodes, groupsPerNode, run, 100);
  }

  static Simulation start(long seed, int nodes, int groupsPerNode, RunSettings run, int diskMb) {
    StoreSizes sizes = new StoreSizes(1 << 20, 16, 8 << 10, 512, 16 << 20, 16 << 10);
    ByteLimits limits = new ByteLimits(ByteLimits.DEFAULT.unitBytes() / SHRINK);
    ClusterMap.Shape shape = new ClusterMap.Shape(nodes, 3, groupsPerNode);
    Simulation simulation =
        new Simulation(seed, new Layout(shape, 1, diskMb, sizes, 256 << 20, limits), null);
    simulation.form();
    simulation.insist(() -> simulation.operator().openRun(RUN, run));
    return simulation;
  }

  /** Sorts the values. */
  static long percentile(List<Long> values, double percent) {
    Collections.sort(values);
    return values.get((int) (values.size() * percent / 100));
  }
}
