package org.evbuf.client.core;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;

/** Who owns one group, as far as the client knows, and the questions that find out. */
final class OwnerSearch {
  /** Elections end within a few hundred milliseconds, and every millisecond of one is a stall. */
  private static final int EAGER_FOR_MS = 600;

  private static final int EAGER_GAP_MS = 30;
  private static final int MAX_GAP_MS = 250;
  private static final int SLOW_MS = 1_000;

  private final int group;

  private final long staleAfterMs;
  private final Peers peers;
  private final Directory directory;
  private final DialPacer pacer;
  private final Runnable onFound;

  /** When each node that has yet to answer was asked. */
  private final Map<Peer, Long> askedMs = new HashMap<>();

  private Peer owner;
  private long term;
  private boolean disowned;
  private long beganMs = Alarm.NEVER;
  private long nextRoundMs = Long.MIN_VALUE;

  /** {@code onFound} hears whenever there may be somewhere new to send. */
  OwnerSearch(
      int group,
      Peer guess,
      long timeoutMs,
      Peers peers,
      Directory directory,
      DialPacer pacer,
      Runnable onFound) {
    this.group = group;
    this.owner = guess;
    // A search ends with its calls, so under a short deadline it must doubt the map sooner.
    this.staleAfterMs = Math.min(EAGER_FOR_MS, timeoutMs / 2);
    this.peers = peers;
    this.directory = directory;
    this.pacer = pacer;
    this.onFound = onFound;
  }

  /** The last node thought to be the owner. */
  Peer owner() {
    return owner;
  }

  boolean found() {
    return !disowned && owner.usable() && !pacer.holds(owner);
  }

  /** Whether the owner is at most slow: under load even its pings may wait a while. */
  boolean ownerIsUp() {
    return !disowned && !owner.down() && owner.quietMs() < SLOW_MS;
  }

  String trouble() {
    return disowned
        ? "group " + group + " has no owner"
        : "group " + group + " was last owned by " + owner.trouble();
  }

  /** The node has just served the group. */
  void servedBy(Peer peer) {
    if (!peer.equals(owner) || disowned) {
      owner = peer;
      disowned = false;
      onFound.run();
    }
  }

  /** Weighs what a node says of the group's owner. */
  void hear(Peer from, Reply.Owner hint) {
    boolean itself = hint.address().equals(from.address);
    if (from.equals(owner) && !itself) {
      disowned = true;
    }
    // A node's word for itself counts even at an older term, which a salvaged group may have.
    if (!hint.address().isEmpty() && (hint.term() > term || (itself && !found()))) {
      term = hint.term();
      Peer named = peers.at(hint.address());
      named.vouchFor();
      directory.heardOfNode(hint.node(), from);
      servedBy(named);
    }
  }

  /** Asks the group's replicas if it is time to, and returns when it next will be. */
  long search(long nowMs) {
    if (pacer.holds(owner)) {
      pacer.await(owner, onFound);
      return Alarm.NEVER;
    }
    beganMs = Math.min(beganMs, nowMs);
    if (nowMs >= nextRoundMs) {
      long elapsedMs = nowMs - beganMs;
      long gapMs =
          elapsedMs < EAGER_FOR_MS
              ? Math.min(EAGER_GAP_MS, 10 + elapsedMs / 4)
              : Math.min(MAX_GAP_MS, elapsedMs / 8);
      nextRoundMs = nowMs + gapMs;
      List<String> replicas = directory.replicasOf(group);
      for (String address : replicas) {
        // While the owner may be merely slow, one follower's word will do.
        if (!found() || askedMs.values().stream().allMatch(sinceMs -> unanswered(sinceMs, nowMs))) {
          ask(peers.at(address), nowMs);
        }
      }
      ask(owner, nowMs);
      if (replicas.isEmpty() || (elapsedMs >= staleAfterMs && !found())) {
        directory.suspectStale();
      }
    }
    return nextRoundMs;
  }

  private static boolean unanswered(long askedMs, long nowMs) {
    return nowMs - askedMs > Request.AwaitOwner.WAIT_MS * 3 / 2;
  }

  /** Nothing is overdue any more, so the next search starts eagerly. */
  void rest() {
    beganMs = Alarm.NEVER;
  }

  /**
   * A node answers when it has news, and has one question at a time. An owner that is only slow
   * gets none.
   */
  private void ask(Peer peer, long nowMs) {
    Long sinceMs = askedMs.get(peer);
    if (sinceMs != null) {
      if (unanswered(sinceMs, nowMs)) {
        peer.poke();
      }
      return;
    }
    if (!peer.mayTry() || (peer.equals(owner) && found())) {
      return;
    }
    askedMs.put(peer, nowMs);
    peer.send(
        new Request.AwaitOwner(group, term),
        new Peer.Handler() {
          @Override
          public void onReply(Reply reply) {
            askedMs.remove(peer);
            if (reply instanceof Reply.Owner hint) {
              hear(peer, hint);
            } else if (Peer.isWrongCluster(reply) && !found()) {
              // The group is gone, and its calls are to hear that from the node.
              servedBy(peer);
            }
          }

          @Override
          public void onLost(Link.Ending ending, String reason) {
            askedMs.remove(peer);
          }
        });
  }
}
