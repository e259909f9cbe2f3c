package org.evbuf.server.support;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;

/** The replies that say that nothing was done. */
public final class Refusals {
  public static final Reply CHANGING_OWNER =
      new Reply.Busy(Answer.NO_MAJORITY, "the group is changing owner");
  public static final Reply STARTING = new Reply.Busy(Answer.NO_MAJORITY, "the node is starting");
  public static final Reply NO_ROOM =
      new Reply.Busy(Answer.FULL, "the group's disks can't keep up, or are full");
  public static final Reply OVERLOADED =
      new Reply.Busy(Answer.FULL, "the node has too many calls under way");

  public static final Reply ORDER_LAPSED =
      new Reply.Busy(Answer.NO_MAJORITY, "the order waited too long at the group's owner");

  private Refusals() {}

  public static Reply invalid(String message) {
    return new Reply.Refused(Answer.INVALID, message);
  }
}
