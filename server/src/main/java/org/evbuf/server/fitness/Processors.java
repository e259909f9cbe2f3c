package org.evbuf.server.fitness;

import java.util.Optional;

/** The processors that a node may run on, as its operating system accounts for them. */
public interface Processors {
  /** The node then counts as getting all that it can use. */
  Processors UNKNOWN = Optional::empty;

  /**
   * Running totals, of which only differences mean anything.
   *
   * @param idleUs what was left unused, within any quota
   * @param busyUs what all programs have used
   * @param stolenUs what they wanted, and a virtual machine's host withheld
   * @param processUs what the node's process has used
   * @param loopUs what its event loop has used
   * @param queuedUs how long that loop has waited for a processor
   * @param quotaCores the present limit of its container, or infinity
   */
  record Times(
      long idleUs,
      long busyUs,
      long stolenUs,
      long processUs,
      long loopUs,
      long queuedUs,
      double quotaCores) {}

  /** Call it on the node's event loop. */
  Optional<Times> read();
}
