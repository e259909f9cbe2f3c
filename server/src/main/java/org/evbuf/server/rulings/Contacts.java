package org.evbuf.server.rulings;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** How one group's owner reaches those of other groups, and what it last heard from each. */
final class Contacts {
  /** An unanswered message is sent again after this, and then by every way. */
  static final int RESEND_MS = 150;

  /** A group that leaves three sends unanswered is silent. */
  static final int SILENT_MS = 400;

  /** A slow group has answered by then, and a failover is over. */
  static final int LONG_SILENT_MS = 1000;

  private static final int REDIAL_MS = 2000;

  private static final class Contact {
    long owner;
    Prospect prospect = Prospect.SILENT;
    long heardMs = Long.MIN_VALUE;
    long unansweredSinceMs = Long.MAX_VALUE;
    long detourUntilMs = Long.MIN_VALUE;
  }

  private final RulingHost host;
  private final int ownGroup;
  private final long ownNode;
  private final Map<Integer, Contact> byGroup = new HashMap<>();

  Contacts(RulingHost host, int ownGroup, long ownNode) {
    this.host = host;
    this.ownGroup = ownGroup;
    this.ownNode = ownNode;
  }

  RulingMessage.Sender self(Part part) {
    return new RulingMessage.Sender(part, ownGroup, ownNode, host.prospect());
  }

  void send(int group, RulingMessage message) {
    Contact contact = contactOf(group);
    List<Long> candidates = host.candidatesOf(group);
    long likeliest = contact.owner != 0 || candidates.isEmpty() ? contact.owner : candidates.get(0);
    if (likeliest != 0) {
      host.send(likeliest, group, message);
    }
    boolean answer = message.body() instanceof RulingMessage.Tell;
    if (answer ? host.nowMs() < contact.detourUntilMs : isUnansweredFor(group, RESEND_MS)) {
      host.waysTo(group).stream()
          .filter(node -> node != likeliest)
          .forEach(node -> host.send(node, group, message));
    }
    if (!answer) {
      if (isUnansweredFor(group, REDIAL_MS)) {
        candidates.forEach(host::onUnanswered);
      }
      contact.unansweredSinceMs = Math.min(contact.unansweredSinceMs, host.nowMs());
    }
  }

  /** A question that was passed on shows that the direct way has failed, perhaps for the answer. */
  void hear(RulingMessage message, boolean passedOn) {
    RulingMessage.Sender sender = message.from();
    Contact contact = contactOf(sender.group());
    if (passedOn && !(message.body() instanceof RulingMessage.Tell)) {
      contact.detourUntilMs = host.nowMs() + Want.LAPSE_MS;
    }
    contact.owner = sender.node();
    contact.prospect = sender.prospect();
    contact.heardMs = host.nowMs();
    contact.unansweredSinceMs = Long.MAX_VALUE;
  }

  boolean isSilent(int group) {
    return isUnansweredFor(group, SILENT_MS);
  }

  boolean isLongSilent(int group) {
    return isUnansweredFor(group, LONG_SILENT_MS);
  }

  boolean heardSince(int group, long timeMs) {
    return contactOf(group).heardMs >= timeMs;
  }

  Prospect prospectOf(int group) {
    return isSilent(group) ? Prospect.SILENT : contactOf(group).prospect;
  }

  boolean isUnansweredFor(int group, int ms) {
    return contactOf(group).unansweredSinceMs <= host.nowMs() - ms;
  }

  private Contact contactOf(int group) {
    return byGroup.computeIfAbsent(group, first -> new Contact());
  }
}
