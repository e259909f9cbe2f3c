package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import org.evbuf.bench.record.Conditions.Change;

/**
 * How far each node and group had come, from before the cluster formed to the end.
 *
 * @param holdings by the node's address
 * @param copies by group
 */
public record Milestones(
    Map<String, List<Change<Holding>>> holdings, Map<Integer, List<Change<Copies>>> copies) {
  public static final Milestones UNKNOWN = new Milestones(Map.of(), Map.of());

  /** What a node has in the groups that it owns. */
  public enum Holding {
    /** It has yet to be warm, with all its groups whole. */
    FORMING,
    NOTHING,
    EVENTS,
    /** A ready event has waited for 2 s or more. */
    BACKLOG
  }

  /** The {@code voters} are addresses, and those last known while the group has no owner. */
  public record Copies(boolean lacking, List<String> voters) {}
}
