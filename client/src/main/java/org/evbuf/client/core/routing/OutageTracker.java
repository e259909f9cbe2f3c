package org.evbuf.client.core.routing;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Outage;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * Times how long one group has had no owner that the client can reach, and ends the calls that
 * don't wait for one. An owner that is slow, but answers pings, is no outage.
 */
public final class OutageTracker {
  /** Most elections end sooner. A longer wait would hold up the replies behind an offer's. */
  private static final int OFFER_WAIT_MS = 100;

  /**
   * An outage that hasn't been seen for this long is forgotten: the client was idle or paused, or
   * the group has an owner. A node that only seems to be one for a moment doesn't end it.
   */
  private static final int LAPSE_MS = 1_000;

  /**
   * An owner that has lost its majority keeps the calls in its log unanswered, and may have no
   * follower left to say so. So one that is this late is asked whether it still owns the group.
   */
  private static final int ASK_OWNER_MS = 500;

  /** Where all answers are late, such questions would outnumber the puts. So they wait longer. */
  private static final int MAX_ASK_OWNER_MS = 2_000;

  private static final long NEVER_SEEN = Long.MIN_VALUE / 2;

  private final int group;
  private final GroupSender sender;
  private final Set<GroupSender> stopped;
  private long beganMs;
  private long seenMs = NEVER_SEEN;

  /** As {@link #seenMs}, but it outlasts the outage. */
  private long lastSeenMs = NEVER_SEEN;

  private long askedMs = NEVER_SEEN;

  /** The node whose last reply was that it can't serve the group yet. */
  private @Nullable NodeConnection unready;

  private CompletableFuture<?> search = CompletableFuture.completedFuture(null);

  /** The sender is added to {@code stopped} while its group is. */
  OutageTracker(int group, GroupSender sender, Set<GroupSender> stopped) {
    this.group = group;
    this.sender = sender;
    this.stopped = stopped;
  }

  public @Nullable Outage current() {
    return lacksOwner() && sender.context.nowMs() - seenMs <= LAPSE_MS
        ? new Outage(group, seenMs - beganMs)
        : null;
  }

  /** Whether the latest outage took over half the time of a call with this deadline. */
  public boolean tookMostTimeOf(long deadlineMs) {
    long timeoutMs = sender.context.timeoutMs();
    return lastSeenMs - Math.max(beganMs, deadlineMs - timeoutMs) > timeoutMs / 2;
  }

  boolean isStopped() {
    Outage outage = current();
    return outage != null && outage.stopped();
  }

  public boolean lacksOwner() {
    return !sender.locator.ownerIsUp() || sender.locator.owner().equals(unready);
  }

  void onReply(NodeConnection from, Reply reply) {
    boolean serves = !(reply instanceof Reply.Busy busy && busy.ifItLasts() == Answer.NO_MAJORITY);
    unready = serves ? null : from;
    if (serves && !(reply instanceof Reply.Owner || reply instanceof Reply.InDoubt)) {
      seenMs = NEVER_SEEN;
    }
  }

  /** Call regularly while the sender has calls, with when the oldest in flight was sent. */
  void sweep(long nowMs, long oldestSentMs) {
    if (!lacksOwner()) {
      long lateMs = Math.min(3 * sender.context.rtt.usualMs(), MAX_ASK_OWNER_MS);
      // A node that loses a group no longer says that it is stuck.
      if (nowMs - Math.max(oldestSentMs, askedMs) >= Math.max(ASK_OWNER_MS, lateMs)
          && !sender.locator.owner().window.isStuck(group)) {
        askedMs = nowMs;
        locate();
      }
      return;
    }
    beganMs = nowMs - seenMs > LAPSE_MS ? nowMs : beganMs;
    seenMs = nowMs;
    lastSeenMs = nowMs;
    if (isStopped()) {
      stopped.add(sender);
    }
  }

  void giveUpOffers() {
    if (outlastsElection() && sender.giveUpOffers()) {
      locate(); // A sender without calls would stop looking for the owner.
    }
  }

  /** Ends a new call if it is an offer that would wait in vain, and returns whether it did. */
  boolean turnsAway(RetryingCall call) {
    if (!call.isOffer() || !outlastsElection() || call.mayMove()) {
      return false;
    }
    call.giveUp(sender.locator.trouble());
    locate();
    return true;
  }

  boolean outlastsElection() {
    Outage outage = current();
    return outage != null && outage.ms() >= OFFER_WAIT_MS;
  }

  private void locate() {
    if (search.isDone()) {
      SingleCall<Reply> call =
          SingleCall.query(new Request.Locate(group), sender.context.deadlineMs(), reply -> reply);
      search = call.result;
      sender.submit(call);
    }
  }
}
