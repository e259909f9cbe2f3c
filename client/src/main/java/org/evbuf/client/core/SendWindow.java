package org.evbuf.client.core;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.evbuf.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the put bytes that are unanswered at one node within the credit that its replies give. So a
 * backlog waits in the client, which can still refuse a put without doubt. Of all the node's
 * groups, the oldest batch goes first.
 */
final class SendWindow {
  /** One group's batches. */
  interface Sender {
    /** The batch that it would send next through this window, if any. */
    @Nullable Errand next(SendWindow window);

    void send(Errand next);
  }

  private final Set<Sender> senders = new LinkedHashSet<>();
  private final Alarm drain;
  private long creditBytes = Limits.STANDING_CREDIT_BYTES;
  private long sentBytes;

  SendWindow(Loop loop) {
    drain = new Alarm(loop, this::drain);
  }

  /** Sends the sender's batches, at once or as credit comes, until it has no next one. */
  void offer(Sender sender) {
    senders.add(sender);
    drain();
  }

  void onCredit(int bytes) {
    if (bytes > 0) {
      creditBytes = bytes;
      drainSoon();
    }
  }

  void take(int bytes) {
    sentBytes += bytes;
  }

  void giveBack(int bytes) {
    sentBytes -= bytes;
    drainSoon();
  }

  private void drainSoon() {
    if (!senders.isEmpty()) {
      drain.ringSoon();
    }
  }

  private void drain() {
    while (true) {
      Sender first = null;
      Errand oldest = null;
      for (Iterator<Sender> each = senders.iterator(); each.hasNext(); ) {
        Sender sender = each.next();
        Errand next = sender.next(this);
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
      first.send(oldest);
    }
  }
}
