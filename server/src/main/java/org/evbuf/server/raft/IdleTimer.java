package org.evbuf.server.raft;

/** Counts for how long a leader's group has lacked nothing while its node wrote nothing. */
final class IdleTimer {
  /** Once its node has written nothing for this long, a group that lacks nothing quiesces. */
  private static final int QUIESCE_TICKS = 160;

  private final RaftHost<?> host;
  private long sequence;
  private int ticks;

  IdleTimer(RaftHost<?> host) {
    this.host = host;
  }

  void tick(boolean lacksNothing) {
    ticks = lacksNothing && idleFor(0) ? Math.min(ticks + 1, 2 * QUIESCE_TICKS) : 0;
    sequence = host.latestSequence();
  }

  /** Whether heartbeats should say that they are about to slow down. */
  boolean announcing() {
    return idleFor(QUIESCE_TICKS);
  }

  /** Whether they have said so for long enough that no follower will time out. */
  boolean quiesced() {
    return idleFor(QUIESCE_TICKS + Leadership.QUORUM_TICKS);
  }

  private boolean idleFor(int leastTicks) {
    return ticks >= leastTicks && sequence == host.latestSequence();
  }
}
