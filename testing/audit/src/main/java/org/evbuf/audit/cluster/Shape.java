package org.evbuf.audit.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The size of the audited cluster.
 *
 * @param capacity of each node, as the command line takes it
 * @param external the nodes' addresses if someone else runs them, or else none
 * @param credentials the folder with those of external nodes
 * @param upgradeTo an unpacked release for the nodes to roll to
 */
public record Shape(
    int nodes,
    int replicas,
    String capacity,
    List<String> external,
    @Nullable Path credentials,
    @Nullable Path upgradeTo) {
  public Shape {
    if (replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("--replicas must be 3 or 5, not " + replicas);
    }
    if (nodes < replicas || nodes > 16) {
      throw new IllegalArgumentException(
          "--nodes must be %d to 16, not %d".formatted(replicas, nodes));
    }
  }

  /** Of nodes that the audit starts. */
  public Shape(int nodes, int replicas, String capacity) {
    this(nodes, replicas, capacity, List.of(), null, null);
  }

  /** How many nodes may fail at once without breaking a promise. */
  int minority() {
    return replicas / 2;
  }

  /** Whether a node's replicas have somewhere else to go. */
  public boolean hasSpareNode() {
    return nodes > replicas;
  }

  long capacityBytes() {
    Matcher size = Pattern.compile("([0-9]+)([MG])").matcher(capacity);
    if (!size.matches()) {
      throw new IllegalArgumentException("give a capacity such as 128M or 2G, not " + capacity);
    }
    return Long.parseLong(size.group(1)) << (size.group(2).equals("M") ? 20 : 30);
  }
}
