package org.evbuf.client;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;

/**
 * The cluster at one moment.
 *
 * @param controller the id of the node that leads the controller, or 0 if none answered
 * @param nodes the last report of each node that has been heard; the map may have more nodes
 * @param untrusted the addresses of nodes that run, but whose disks are damaged or older copies
 */
public record ClusterStatus(
    ClusterMap map, long controller, List<Reply.Heard> nodes, List<String> untrusted) {
  /** One in which no node is known to distrust its disk. */
  public ClusterStatus(ClusterMap map, long controller, List<Reply.Heard> nodes) {
    this(map, controller, nodes, List.of());
  }
}
