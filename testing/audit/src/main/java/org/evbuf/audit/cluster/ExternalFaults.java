package org.evbuf.audit.cluster;

import org.evbuf.audit.clients.Traffic;

/** Faults that someone else causes, such as power cuts. The audit only notes what it sees. */
public record ExternalFaults(Testbed bed) {
  private static final int LOOK_EVERY_MS = 500;

  /** By the end every node must be running again, or about to. */
  public void watch(int seconds) throws InterruptedException, Stalled {
    Cluster cluster = bed.cluster();
    bed.awaitService();
    // With many small calls, a cut at any moment falls just after some were acknowledged.
    bed.load().set(Traffic.TRICKLE, true);
    bed.note("ready for faults, for %d s".formatted(seconds));
    long endUs = bed.history().nowUs() + seconds * 1_000_000L;
    String last = "";
    while (bed.history().nowUs() < endUs) {
      String service = bed.load().probe(cluster.groups()) ? "every group" : "not every group";
      String seen = "%s saves and reads; silent nodes: %s".formatted(service, cluster.silent());
      if (!seen.equals(last)) {
        bed.note(seen);
      }
      last = seen;
      Thread.sleep(LOOK_EVERY_MS);
    }
    bed.load().set(Traffic.TRICKLE, false);
    bed.awaitCopies();
    bed.awaitService();
  }
}
