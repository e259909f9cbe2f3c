package org.evbuf.client;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;

/**
 * The cluster at one moment.
 *
 * @param controller the id of the node that leads the controller, or 0 if none answered
 * @param nodes the last report of each node that has been heard; the map may have more nodes
 * @param unheard the nodes that run, but of which there is no recent report
 */
public record ClusterStatus(
    ClusterMap map, long controller, List<Reply.Heard> nodes, List<Unheard> unheard) {
  /** What the refusal of a status says of a seed that has joined no cluster. */
  public static final String NOT_JOINED = "is in no cluster yet";

  /** Why a node that runs doesn't report. */
  public enum Cause {
    /** Its disk is damaged or an older copy. */
    UNTRUSTED,
    /** It has other credentials, or another version. */
    INCOMPATIBLE,
    /** It answers the client, but doesn't reach the controller. */
    CUT_OFF
  }

  /** {@code reason} is what an incompatible or untrusted node has said, and otherwise empty. */
  public record Unheard(String address, Cause cause, String reason) {}

  /** One in which no silent node is known to run. */
  public ClusterStatus(ClusterMap map, long controller, List<Reply.Heard> nodes) {
    this(map, controller, nodes, List.of());
  }

  /** The addresses of nodes that run, but whose disks are damaged or older copies. */
  public List<String> untrusted() {
    return unheard.stream()
        .filter(node -> node.cause == Cause.UNTRUSTED)
        .map(Unheard::address)
        .toList();
  }
}
