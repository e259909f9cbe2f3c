package org.evbuf.server.replica;

import org.evbuf.protocol.ElectionStages;
import org.evbuf.server.raft.Phase;
import org.evbuf.server.raft.RaftGroup;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/** Notes when one replica reaches each stage of an election. */
final class ElectionStopwatch {
  private static final long NOT_YET = Long.MAX_VALUE;

  private long heardMs = NOT_YET;
  private long stoodMs = NOT_YET;
  private long preVotedMs = NOT_YET;
  private long wonMs = NOT_YET;
  private boolean handedOver;
  private long servedTerm;

  void onTimeoutNow() {
    handedOver = true;
  }

  /** Call at the end of every turn. Gives the stages once, when the replica begins to serve. */
  @Nullable ElectionStages observe(int group, RaftGroup<?> raft, boolean serving, long nowMs) {
    Phase phase = raft.phase();
    if (raft.term() == servedTerm && phase == Phase.LEADER) {
      return null;
    } else if (phase == Phase.FOLLOWER) {
      if (raft.leader() != 0) {
        restart(nowMs - (long) raft.silentTicks() * Ticks.TICK_MS);
      }
      return null;
    }
    stoodMs = Math.min(stoodMs, nowMs);
    preVotedMs = phase == Phase.PRE_CANDIDATE ? NOT_YET : Math.min(preVotedMs, nowMs);
    wonMs = phase == Phase.LEADER ? Math.min(wonMs, nowMs) : NOT_YET;
    if (!serving) {
      return null;
    }
    long beganMs = handedOver ? stoodMs : Math.min(heardMs, stoodMs);
    ElectionStages stages =
        new ElectionStages(
            group,
            raft.term(),
            beganMs,
            handedOver,
            (int) (stoodMs - beganMs),
            (int) (preVotedMs - beganMs),
            (int) (wonMs - beganMs),
            (int) (nowMs - beganMs));
    servedTerm = raft.term();
    restart(NOT_YET);
    return stages;
  }

  private void restart(long leaderHeardMs) {
    heardMs = leaderHeardMs;
    stoodMs = NOT_YET;
    preVotedMs = NOT_YET;
    wonMs = NOT_YET;
    handedOver = false;
  }
}
