package org.evbuf.audit.cluster;

import java.io.IOException;
import org.evbuf.audit.clients.Traffic;
import org.evbuf.protocol.BusySignal.Cause;

/** A node that goes on sending heartbeats, but can't do its work. */
record HalfDeadFaults(Testbed bed) {
  /** Past the longest stall that is allowed, so that a second one shows too. */
  private static final int HOLD_MS = 20_000;

  private static final int FOR_GOOD_MS = 3_600_000;

  void killDataLinks(int node) throws InterruptedException, Stalled {
    bed.await("a data link to kill", () -> bed.cluster().network.killDataLinks(node));
    endure();
  }

  void dropLargePackets(int node) throws InterruptedException, Stalled {
    boolean inward = bed.random().nextBoolean();
    bed.note(inward ? "  on their way to it" : "  on their way from it");
    Network network = bed.cluster().network;
    for (int other = Network.CLIENTS; other < bed.cluster().nodes.size(); other++) {
      network.dropLargePackets(inward ? other : node, inward ? node : other);
    }
    endure();
  }

  void deafenWhenFull(int node) throws InterruptedException, Stalled {
    bed.fill();
    for (int other = Network.CLIENTS; other < bed.cluster().nodes.size(); other++) {
      bed.cluster().network.cut(other, node);
    }
    endure();
  }

  void hangDisk(int node) throws IOException, InterruptedException, Stalled {
    Process tracer = bed.cluster().nodes.get(node).slowDisk(FOR_GOOD_MS);
    try {
      endure();
      if (!tracer.isAlive()) {
        throw new Stalled("strace or its node stopped by itself; see the log of node " + node);
      }
    } finally {
      tracer.destroy();
      tracer.waitFor();
    }
  }

  /** The room that the node had last must not hold the trigger up either. */
  private void endure() throws InterruptedException, Stalled {
    bed.endure(HOLD_MS);
    boolean overload = bed.load().set(Traffic.FLOOD, false);
    bed.await("the busy signal to fall", () -> bed.load().signals(Cause.NONE::equals));
    bed.load().set(Traffic.FLOOD, overload);
    bed.cluster().network.heal();
  }
}
