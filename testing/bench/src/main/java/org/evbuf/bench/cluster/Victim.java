package org.evbuf.bench.cluster;

import java.io.IOException;

/**
 * A node that the workload's faults can be applied to, here or on another machine. Faults go by
 * their place in the workload.
 */
public interface Victim {
  /** The steps of a fault, in their order. */
  enum Step {
    /** Only before a rollback. */
    COPY_DISK,
    BEGIN,
    END
  }

  String address();

  boolean running();

  /**
   * Returns when the step struck, in milliseconds since 1970 by the clock of the node's machine.
   */
  long apply(int fault, Step step) throws IOException, InterruptedException;
}
