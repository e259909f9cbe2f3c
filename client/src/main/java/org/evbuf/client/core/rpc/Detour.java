package org.evbuf.client.core.rpc;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * Finds a link through another node to one that its peers hear and this client can't reach, and
 * later the way back to a direct one. No call goes on either until the node has answered on it, so
 * a failed attempt puts nothing in doubt. What it answers is a large probe, since a path may pass
 * handshakes and pings and nothing larger.
 */
final class Detour implements Link.Listener {
  /** A node that has died is replaced sooner, and its clients then ask about it no more. */
  private static final int FIRST_QUESTION_MS = 1_000;

  private static final int QUESTION_GAP_MS = 500;

  /**
   * How long a peer must have heard the node. One that has restarted is reached directly by then,
   * and one that most clients can't reach has lent its groups.
   */
  private static final int HEARD_FOR_MS = 2_000;

  /** How long a new link has to prove itself and be taken, and how often a direct one is tried. */
  private static final int TRIAL_MS = 5_000;

  /**
   * How long direct links must prove themselves after one has stalled. If there is no detour by
   * then, one that carries only small calls is better than none.
   */
  private static final int DOUBT_MS = 10_000;

  private final NodeConnection node;
  private final ClientContext context;
  private final ConnectionPool connections;
  private final Link.Dialer dialer;
  private final CoalescingTimer timer;

  /** Since when no direct link has worked. */
  private long troubleSinceMs = CoalescingTimer.NEVER;

  private long heardSinceMs = CoalescingTimer.NEVER;
  private long askedMs = Long.MIN_VALUE / 2;
  private long triedMs;
  private long stalledMs = Long.MIN_VALUE / 2;

  /** The peer whose last word was that it hears the node. */
  private @Nullable NodeConnection witness;

  private @Nullable Link trial;
  private boolean trialIsDirect;
  private boolean trialAnswered;

  /** The node's latest link through a peer. */
  private @Nullable Link taken;

  Detour(
      NodeConnection node, ClientContext context, ConnectionPool connections, Link.Dialer dialer) {
    this.node = node;
    this.context = context;
    this.connections = connections;
    this.dialer = dialer;
    timer = new CoalescingTimer(context.loop, this::askAPeer);
  }

  boolean inUse() {
    return taken != null && node.uses(taken);
  }

  /** A dial has failed, or the node has been silent since this time. */
  void onTrouble(long sinceMs) {
    troubleSinceMs = Math.min(troubleSinceMs, sinceMs);
    if (!inUse()) {
      if (trialIsDirect) {
        endTrial();
      }
      timer.fireBy(Math.max(troubleSinceMs + FIRST_QUESTION_MS, askedMs + QUESTION_GAP_MS));
    }
  }

  /** A link has gone silent, perhaps at a large packet, and not at its probe. */
  void onStall() {
    stalledMs = context.nowMs();
  }

  /** Whether a new link must begin with a probe, so that it is silent if it would stall again. */
  boolean doubtsPath() {
    return context.nowMs() - stalledMs < DOUBT_MS;
  }

  /** The node has been heard. A change of links loses nothing while it owes no prompt answer. */
  void onHeard(boolean owesAnswers) {
    if (!inUse()) {
      onNeedless();
    } else if (trial == null && context.nowMs() - triedMs >= TRIAL_MS) {
      tryLink(node.address);
    } else if (trial != null && trialAnswered && !owesAnswers) {
      takeTrial(trial);
    }
  }

  /** The direct way shows no fault. */
  void onNeedless() {
    troubleSinceMs = CoalescingTimer.NEVER;
    heardSinceMs = CoalescingTimer.NEVER;
  }

  private boolean needed() {
    return context.nowMs() - FIRST_QUESTION_MS >= troubleSinceMs
        && !inUse()
        && !node.denies()
        && !context.closed();
  }

  private void askAPeer() {
    NodeConnection peer = needed() && trial == null ? choosePeer() : null;
    witness = null;
    askedMs = context.nowMs();
    if (peer != null) {
      boolean complains = askedMs - QUESTION_GAP_MS >= heardSinceMs && !node.connecting();
      peer.send(new Request.Hears(node.address, context.client, complains), new Question(peer));
    }
  }

  private @Nullable NodeConnection choosePeer() {
    if (witness != null) {
      return witness;
    }
    // If no node answers, all may be slow, and more links would only slow them further.
    boolean mayDial = connections.anyHeardSince(troubleSinceMs);
    List<NodeConnection> peers =
        connections.peersOf(node).stream()
            .filter(peer -> peer.mayForward() && (mayDial || peer.linked()))
            .toList();
    return peers.isEmpty() ? null : peers.get(context.random.nextInt(peers.size()));
  }

  private void onHeardBy(NodeConnection peer) {
    heardSinceMs = Math.min(heardSinceMs, context.nowMs());
    if (context.nowMs() - heardSinceMs < HEARD_FOR_MS) {
      witness = peer;
      node.allowRedial();
      node.probe();
      onTrouble(troubleSinceMs);
    } else if (trial == null) {
      tryLink(peer.address);
    }
  }

  private void tryLink(String address) {
    if (context.closed()) {
      return;
    }
    Link link = dialer.dial(address, this);
    trial = link;
    trialIsDirect = address.equals(node.address);
    trialAnswered = false;
    triedMs = context.nowMs();
    Request first = trialIsDirect ? Request.Locate.PING : new Request.Forward(node.address);
    link.send(Call.CODEC, new Call(1, context.clusterId, address, first));
    link.send(Call.CODEC, new Call(2, context.clusterId, Request.Probe.LARGE));
    link.flush();
    context.loop.schedule(
        TRIAL_MS,
        () -> {
          if (link.equals(trial)) {
            endTrial();
          }
        });
  }

  private void takeTrial(Link link) {
    trial = null;
    taken = trialIsDirect ? null : link;
    node.switchTo(link);
  }

  void endTrial() {
    if (trial != null) {
      trial.close();
      trial = null;
    }
  }

  @Override
  public void onFrame(Link link, ByteBuf frame) {
    if (!link.equals(trial)) {
      node.onFrame(link, frame);
      return;
    }
    Response response = Response.CODEC.decode(frame);
    Reply reply = response.reply();
    // A slow probe draws signs of life. An unasked Busy says that this is another node.
    if (response.id() == Response.UNASKED && !(reply instanceof Reply.Busy)) {
      return;
    }
    if (reply instanceof Reply.Probed) {
      onProven(link);
    } else if (!(reply instanceof Reply.Owner)) {
      endTrial();
    }
  }

  private void onProven(Link link) {
    if (trialIsDirect && inUse()) {
      trialAnswered = true;
      node.probe();
    } else if (needed()) {
      takeTrial(link);
    } else {
      endTrial();
    }
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {
    trial = link.equals(trial) ? null : trial;
    node.onClosed(link, ending, reason);
  }

  private final class Question extends QueryHandler {
    Question(NodeConnection peer) {
      super(peer);
    }

    @Override
    public void onAnswer(Reply reply) {
      if (RetryingCall.expect(Reply.Count.class, reply).count() == 0) {
        heardSinceMs = CoalescingTimer.NEVER;
      } else if (needed()) {
        onHeardBy(connection);
      }
    }

    /** Another is asked if the trouble goes on. */
    @Override
    public void onFailure(Answer answer, String why) {}
  }
}
