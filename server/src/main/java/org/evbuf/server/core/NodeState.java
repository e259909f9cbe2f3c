package org.evbuf.server.core;

import java.util.List;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.replica.Replica;

/**
 * A node under one identity. It ends when its disk turns out to be untrustworthy, or is emptied.
 */
interface NodeState {
  void onPacket(Packet packet);

  void onCall(Link link, Call call);

  void onClosed(Link link);

  void tick(long number);

  /** Ends the turn, and returns the state for the next: this one, as a rule. */
  NodeState flush();

  NodeReport report();

  ClusterMap map();

  /** Whether a client that has puts to send is connected. */
  default boolean hasReadouts() {
    return false;
  }

  default NodeSnapshot snapshot() {
    return NodeSnapshot.of(report(), map());
  }

  /** See {@link NodeCore#replicas}. */
  default List<Replica> replicas() {
    return List.of();
  }

  /** See {@link NodeCore#putMs}. */
  default int putMs() {
    return 0;
  }

  /** See {@link NodeCore#dueMs}. */
  default long dueMs() {
    return Long.MAX_VALUE;
  }
}
