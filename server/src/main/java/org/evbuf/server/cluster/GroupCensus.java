package org.evbuf.server.cluster;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.Limits;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.ControllerReplica;
import org.evbuf.server.replica.Replicas;

/**
 * Asks the controller, once after a restart, how many groups there are. The node can have forgotten
 * nothing of a group that is laid out later, so it needn't wait for that one's other founders. The
 * count is taken before the node's report is, which may itself bring new groups about.
 */
public final class GroupCensus {
  private final long boot;
  private final PeerTable peers;
  private final Restart restart;
  private final Replicas replicas;

  /** By node: the first confirmed count of its last start, since an answer may be lost. */
  private final Map<Long, PeerMessage.GroupCount> given = new HashMap<>();

  public GroupCensus(long boot, PeerTable peers, Restart restart, Replicas replicas) {
    this.boot = boot;
    this.peers = peers;
    this.restart = restart;
    this.replicas = replicas;
  }

  /** The question, until it has been answered. It goes ahead of a report, in the same packet. */
  List<PeerMessage> question() {
    return counted() ? List.of() : List.of(new PeerMessage.CountGroups(boot));
  }

  /** For the controller's owner, before it takes its own report. */
  void askSelf() {
    if (!counted()) {
      answerIfController(boot, this::onCount);
    }
  }

  private boolean counted() {
    return !restart.mayHaveForgotten(Limits.MAX_GROUPS);
  }

  public void onAsk(long from, PeerMessage.CountGroups ask) {
    answerIfController(ask.boot(), count -> peers.send(from, firstFor(from, count)));
  }

  private PeerMessage.GroupCount firstFor(long node, PeerMessage.GroupCount count) {
    return given.merge(node, count, (first, later) -> first.boot() == later.boot() ? first : later);
  }

  public void onCount(PeerMessage.GroupCount count) {
    if (count.boot() == boot) {
      restart.onGroupsCounted(count.groups());
    }
  }

  /** A deposed owner may know too few groups, so a round must confirm it. */
  private void answerIfController(long askersBoot, Consumer<PeerMessage.GroupCount> answer) {
    ControllerReplica own = replicas.controller();
    Leadership<?> leadership = own.leadership();
    if (leadership != null && own.serving()) {
      int groups = own.records().map().groups().size();
      leadership.confirmRead(
          confirmed -> {
            if (confirmed) {
              answer.accept(new PeerMessage.GroupCount(askersBoot, groups));
            }
          });
    }
  }
}
