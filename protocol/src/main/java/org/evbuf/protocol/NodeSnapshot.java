package org.evbuf.protocol;

import java.util.List;

/**
 * What a node tells its own process, for the metrics and the log. Unlike a report it is never sent.
 *
 * @param takesPart false if it was declared lost, or its disk can't be trusted
 * @param withoutOwner the groups, the controller's included, in which its replica knows no owner
 * @param stopped the groups, likewise, for which no node within its hearing has had an owner for
 *     three seconds
 * @param heard every node's last report if it leads the controller, and otherwise none
 * @param quarantinedEvents by the groups while it owned them, since the process started
 */
public record NodeSnapshot(
    NodeReport report,
    ClusterMap map,
    boolean takesPart,
    Waits waits,
    List<Integer> withoutOwner,
    List<Integer> stopped,
    List<Reply.Heard> heard,
    long quarantinedEvents) {

  /**
   * Waits since the process started.
   *
   * @param put of each message, from its arrival to its answer
   * @param claim of each event, from being ready to a filter's claim
   * @param turn the processor time of each turn of the node's loop
   */
  public record Waits(
      WaitHistogram put, WaitHistogram sync, WaitHistogram claim, WaitHistogram turn) {}

  /** The snapshot of a node that takes no part. */
  public static NodeSnapshot of(NodeReport report, ClusterMap map) {
    Waits none =
        new Waits(
            new WaitHistogram(), new WaitHistogram(), new WaitHistogram(), new WaitHistogram());
    return new NodeSnapshot(report, map, false, none, List.of(), List.of(), List.of(), 0);
  }
}
