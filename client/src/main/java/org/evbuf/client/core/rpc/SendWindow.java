package org.evbuf.client.core.rpc;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the put bytes that are unanswered at one node within the credit that its replies give, and
 * sends them no faster than the link takes them. So a backlog waits in the client, which can still
 * refuse a put without doubt. Of all the node's groups, the oldest batch goes first.
 */
public final class SendWindow {
  /** One group's batches. */
  public interface Sender {
    /** The batch that it would send next through this window, if any. */
    @Nullable RetryingCall next(SendWindow window);

    void send(RetryingCall next);
  }

  private static final int LINK_POLL_MS = 1;

  public final ComparisonAge comparisonAge = new ComparisonAge();

  private final Set<Sender> senders = new LinkedHashSet<>();
  private final Loop loop;
  private final LinkQueue link;
  private final CoalescingTimer drain;
  private long creditBytes = Limits.STANDING_CREDIT_BYTES;
  private long sentBytes;
  private boolean awaitsLink;

  SendWindow(Loop loop, LinkQueue link) {
    this.loop = loop;
    this.link = link;
    drain = new CoalescingTimer(loop, this::drain);
  }

  /** Sends the sender's batches, at once or as credit comes, until it has no next one. */
  public void offer(Sender sender) {
    senders.add(sender);
    drain();
  }

  void onCredit(int bytes) {
    if (bytes > 0) {
      creditBytes = bytes;
      drainSoon();
    }
  }

  void onFlushed() {
    if (awaitsLink) {
      drainSoon();
    }
  }

  /** Whether batches queue because the node sheds, or because the link takes them too slowly. */
  public boolean congested() {
    return link.slow() || comparisonAge.shedding(loop.nowMs());
  }

  public void take(int bytes) {
    sentBytes += bytes;
  }

  public void giveBack(int bytes) {
    sentBytes -= bytes;
    drainSoon();
  }

  private void drainSoon() {
    if (!senders.isEmpty()) {
      drain.fireSoon();
    }
  }

  private void drain() {
    awaitsLink = false;
    while (true) {
      Sender first = null;
      RetryingCall oldest = null;
      for (Iterator<Sender> each = senders.iterator(); each.hasNext(); ) {
        Sender sender = each.next();
        RetryingCall next = sender.next(this);
        if (next == null) {
          each.remove();
        } else if (oldest == null || next.deadlineMs < oldest.deadlineMs) {
          first = sender;
          oldest = next;
        }
      }
      if (first == null || oldest == null || sentBytes >= creditBytes) {
        return;
      }
      if (link.full()) {
        awaitsLink = true;
        drain.fireBy(loop.nowMs() + LINK_POLL_MS);
        return;
      }
      first.send(oldest);
    }
  }
}
