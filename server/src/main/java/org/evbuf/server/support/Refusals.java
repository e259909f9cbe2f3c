package org.evbuf.server.support;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/** The replies that say that nothing was done. */
public final class Refusals {
  public static final Reply CHANGING_OWNER =
      new Reply.Busy(Answer.NO_MAJORITY, "the group is changing owner");
  public static final Reply STARTING = new Reply.Busy(Answer.NO_MAJORITY, "the node is starting");
  public static final Reply NO_ROOM =
      new Reply.Busy(Answer.FULL, "the group's disks can't keep up, or are full");
  public static final Reply OVERLOADED =
      new Reply.Busy(Answer.FULL, "the node has too many calls under way");

  public static final Reply PUT_UNSEEN =
      new Reply.Busy(Answer.UNKNOWN, "the node has too many calls under way");
  public static final Reply ORDER_LAPSED =
      new Reply.Busy(Answer.NO_MAJORITY, "the order waited too long at the group's owner");

  public static final Reply RETURN_CHECK =
      new Reply.Busy(
          Answer.NO_MAJORITY, "the node has been away, and first asks whether it missed a salvage");
  public static final Reply AWAITS_ORDERS =
      new Reply.Busy(
          Answer.NO_MAJORITY, "the group first takes up the orders that it may have missed");
  public static final Reply FORMER_LINEAGE =
      new Reply.Busy(Answer.NO_MAJORITY, "the node has yet to hear of the controller's salvage");

  private Refusals() {}

  /** A client repeats a refused call at the same node. Only a redirect makes it look elsewhere. */
  public static Reply elsewhere(Request request, Reply refusal) {
    return request instanceof Request.ToOwner || request instanceof Request.Locate
        ? new Reply.Owner(0, 0, "")
        : refusal;
  }

  public static Reply invalid(String message) {
    return new Reply.Refused(Answer.INVALID, message);
  }
}
