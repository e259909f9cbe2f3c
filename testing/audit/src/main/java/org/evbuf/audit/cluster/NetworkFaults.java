package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.List;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.clients.Traffic;

/** Links that are cut or lag. */
record NetworkFaults(Testbed bed) {
  /** None comes if the node owns nothing, or lags too little to be unfit. */
  private static final long HANDOVER_PATIENCE_US = 5_000_000;

  void partition(Fault fault, int node) {
    Network network = bed.cluster().network;
    int nodes = bed.cluster().nodes.size();
    boolean coin = bed.random().nextBoolean();
    int partner = (node + bed.random().nextInt(1, nodes)) % nodes;
    int first = fault == Fault.ISOLATE && coin ? Network.CLIENTS : 0;
    for (int other = first; other < nodes; other++) {
      if (other != node && (fault != Fault.CUT_PAIR || other == partner)) {
        if (fault != Fault.CUT_ONE_WAY || coin) {
          network.cut(node, other);
        }
        if (fault != Fault.CUT_ONE_WAY || !coin) {
          network.cut(other, node);
        }
      }
    }
  }

  /** Returns the node or, while a handover is under way, perhaps its successor. */
  int lagNode(int node) throws IOException, InterruptedException {
    lag(node, bed.random().nextInt(30, 100));
    int successor = awaitHandover(node);
    return bed.random().nextBoolean() && successor >= bed.spared() ? successor : node;
  }

  void lagClients(int holdMs) throws InterruptedException {
    lag(Network.CLIENTS, bed.random().nextInt(40, 120));
    Thread.sleep(holdMs);
  }

  void endLag() {
    bed.cluster().network.heal();
    bed.load().set(Traffic.TRICKLE, false);
  }

  private void lag(int party, int lagMs) {
    bed.note("  the links lag by up to " + lagMs + " ms");
    // A full buffer commits no puts, and so would show nobody to be slow.
    bed.load().setFarm(Farm.RUNNING);
    bed.load().set(Traffic.TRICKLE, true);
    bed.cluster().network.lag(party, lagMs);
  }

  /** Returns the successor, or the node itself if no handover begins. */
  private int awaitHandover(int node) throws IOException, InterruptedException {
    int earlier = bed.cluster().successorsOf(node).size();
    long endUs = bed.history().nowUs() + HANDOVER_PATIENCE_US;
    while (bed.history().nowUs() < endUs) {
      List<Integer> successors = bed.cluster().successorsOf(node);
      if (successors.size() > earlier) {
        bed.note("  it hands a group to node " + successors.get(earlier));
        return successors.get(earlier);
      }
      Thread.sleep(10);
    }
    bed.note("  it hands nothing over");
    return node;
  }
}
