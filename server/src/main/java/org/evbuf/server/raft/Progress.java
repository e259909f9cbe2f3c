package org.evbuf.server.raft;

/** What a leader knows of one follower. */
final class Progress {
  final long node;

  /** The last entry sent. */
  long sent;

  /** Where sending last started over. Nothing before it is in flight. */
  long rewoundTo;

  /** The last entry that the follower has durably. */
  long match;

  /** The last entry that counts toward a majority: as {@link #match}, while it is whole. */
  long counted;

  boolean whole;
  long round;
  int attempt;
  int refusals;
  int silentTicks;
  int stalledTicks;
  int pausedTicks;
  int healthyTicks;

  Progress(long node, long lastIndex) {
    this.node = node;
    this.sent = lastIndex;
    this.rewoundTo = lastIndex;
  }

  boolean live() {
    return silentTicks < Leadership.QUORUM_TICKS;
  }

  void rewind(long index) {
    // A follower that keeps refusing the same entries has no room for them yet.
    refusals = index == rewoundTo ? refusals + 1 : 0;
    pausedTicks = refusals > 0 ? 2 : 0;
    attempt++;
    sent = index;
    rewoundTo = index;
  }
}
