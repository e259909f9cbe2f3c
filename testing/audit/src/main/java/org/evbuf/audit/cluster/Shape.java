package org.evbuf.audit.cluster;

/**
 * The size of the audited cluster.
 *
 * @param capacity of each node, as the command line takes it
 */
public record Shape(int nodes, int replicas, String capacity) {
  public Shape {
    if (replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("--replicas must be 3 or 5, not " + replicas);
    }
    if (nodes < replicas || nodes > 16) {
      throw new IllegalArgumentException(
          "--nodes must be %d to 16, not %d".formatted(replicas, nodes));
    }
  }

  /** How many nodes may fail at once without breaking a promise. */
  int minority() {
    return replicas / 2;
  }

  /** Whether a node's replicas have somewhere else to go. */
  public boolean hasSpareNode() {
    return nodes > replicas;
  }
}
