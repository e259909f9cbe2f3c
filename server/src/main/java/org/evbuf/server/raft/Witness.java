package org.evbuf.server.raft;

import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/** What a restarted replica has heard from one other member, and how long ago. */
final class Witness {
  private static final int WAIT_TICKS = RollbackGuard.WAIT_S * Ticks.PER_SECOND;
  private static final int IN_TOUCH_TICKS = Ticks.PER_SECOND;

  private final long node;
  private @Nullable Summary latest;
  private @Nullable Position word;
  private int silentTicks;
  private int ticksOutOfTouch = IN_TOUCH_TICKS;

  Witness(long node) {
    this.node = node;
  }

  @Nullable Summary latest() {
    return latest;
  }

  /** Where its log ends, for as long as that binds the replica. */
  Position word() {
    return word == null ? Position.NONE : word;
  }

  /** Whether it has answered from a log that it still has. */
  boolean testified() {
    return latest != null && !latest.discarded();
  }

  /** Whether it has lately answered over its own link, as one that could take part. */
  boolean inTouch() {
    return ticksOutOfTouch < IN_TOUCH_TICKS;
  }

  boolean overdue() {
    return silentTicks >= WAIT_TICKS;
  }

  /**
   * Any answer since the restart bounds what was forgotten. So after the wait a word only sinks, or
   * the replica would chase its owner's newest entries.
   */
  void hear(Summary summary, boolean direct, boolean waiting) {
    latest = summary;
    // No commit counts on a member before its own log makes it a voter, and it can't be elected.
    Position last = summary.members().voters().contains(node) ? summary.last() : Position.NONE;
    // One that can never lead would hold up the group for as long as it answers.
    boolean couldLead = summary.trust() != Trust.DIVERGED && !summary.discarded();
    if (waiting || (couldLead && (word == null || word.compareTo(last) > 0))) {
      word = last;
    }
    if (couldLead) {
      silentTicks = 0;
      ticksOutOfTouch = direct ? 0 : ticksOutOfTouch;
    }
  }

  /** Silence says nothing about the witness while the replica itself is cut off. */
  void tick(boolean majorityInTouch) {
    ticksOutOfTouch = Math.min(ticksOutOfTouch + 1, IN_TOUCH_TICKS);
    if (majorityInTouch) {
      silentTicks = Math.min(silentTicks + 1, WAIT_TICKS);
    }
  }

  /** Counts earlier time as its silence, but leaves it a moment to answer. */
  void countAsSilent(int ticks) {
    silentTicks = Math.max(silentTicks, Math.min(ticks, WAIT_TICKS - IN_TOUCH_TICKS));
  }

  /** An operator's word stands in for the rest of its silence. */
  void giveUp() {
    silentTicks = WAIT_TICKS;
  }

  /** Its word binds no longer, unless it answers again. */
  void lapse() {
    word = null;
  }
}
