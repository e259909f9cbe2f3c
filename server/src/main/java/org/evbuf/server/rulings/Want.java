package org.evbuf.server.rulings;

/** A span on which a ruling is sought. */
final class Want {
  /** Whoever still needs the ruling by then asks anew. */
  static final int LAPSE_MS = 2000;

  final Rounds rounds;
  final long sinceMs;

  /** Whether the stand-in has agreed to take these ranges. */
  boolean agreed;

  /** Whether it has proposed HOME, which a later yes could not take back. */
  boolean declined;

  /** Whether a put waits for it. */
  private boolean urgent;

  private long sendAtMs;

  Want(Rounds rounds, long nowMs) {
    this.rounds = rounds;
    sinceMs = nowMs;
    sendAtMs = nowMs;
  }

  boolean urgent() {
    return urgent;
  }

  /** The home's prospect, as it counts for this span. */
  Prospect weigh(Prospect ofHome) {
    return urgent ? ofHome.inAHurry() : ofHome;
  }

  void hurry() {
    sendAtMs = urgent ? sendAtMs : sinceMs;
    urgent = true;
  }

  /** Whether its messages are to be sent now, for the first time or again. */
  boolean takeSend(long nowMs) {
    boolean due = nowMs >= sendAtMs;
    sendAtMs = due ? nowMs + Contacts.RESEND_MS : sendAtMs;
    return due;
  }

  boolean lapsed(long nowMs) {
    return nowMs - sinceMs >= LAPSE_MS;
  }
}
