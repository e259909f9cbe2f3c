package org.evbuf.server.core;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;

/** The replies that say that nothing was done. */
final class Refusals {
  static final Reply CHANGING_OWNER =
      new Reply.Busy(Answer.NO_MAJORITY, "the group is changing owner");
  static final Reply STARTING = new Reply.Busy(Answer.NO_MAJORITY, "the node is starting");
  static final Reply NO_ROOM =
      new Reply.Busy(Answer.FULL, "the group's disks can't keep up, or are full");
  static final Reply OVERLOADED =
      new Reply.Busy(Answer.FULL, "the node has too many calls under way");

  private Refusals() {}

  static Reply invalid(String message) {
    return new Reply.Refused(Answer.INVALID, message);
  }
}
