package org.evbuf.audit.history;

import org.evbuf.protocol.Answer;

/** Which answers refuse a call for lack of room. */
public final class Refusals {
  private Refusals() {}

  /** Compares by name, because the audit also runs on releases that lack OVERLOADED. */
  public static boolean noRoom(Answer answer) {
    return answer == Answer.FULL || answer.name().equals("OVERLOADED");
  }
}
