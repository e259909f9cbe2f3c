package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Ticks;
import org.jspecify.annotations.Nullable;

/** What a restarted replica has heard from one other member, and how long ago. */
final class Witness {
  /** An order that the map doesn't go on to record ends with the operator's command. */
  private static final int ORDER_TICKS = 30 * Ticks.PER_SECOND;

  private static final int IN_TOUCH_TICKS = Ticks.PER_SECOND;

  private final long node;
  private @Nullable Summary latest;
  private @Nullable Position word;
  private int givenUpTicks;
  private int silentTicks = IN_TOUCH_TICKS;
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

  /** Whether it has answered, and knows of no membership of the group that is newer than this. */
  boolean knowsNothingAfter(Membership members) {
    return latest != null && latest.mapsMembersIndex() <= members.index();
  }

  /** Whether it has lately answered, be it through another. */
  boolean answers() {
    return silentTicks < IN_TOUCH_TICKS;
  }

  /** Whether it has lately answered over its own link, as one that could take part. */
  boolean inTouch() {
    return ticksOutOfTouch < IN_TOUCH_TICKS;
  }

  boolean givenUp() {
    return givenUpTicks > 0;
  }

  /**
   * Any answer since the restart bounds what was forgotten. So after the wait a word only sinks, or
   * the replica would chase its owner's newest entries.
   */
  void hear(Summary summary, boolean direct, boolean waiting) {
    latest = summary;
    silentTicks = 0;
    givenUpTicks = 0;
    // No commit counts on a member before its own log makes it a voter, and it can't be elected.
    Position last = summary.members().voters().contains(node) ? summary.last() : Position.NONE;
    // One that can never lead would hold up the group for as long as it answers.
    boolean couldLead = summary.trust() != Trust.DIVERGED && !summary.discarded();
    if (waiting || (couldLead && (word == null || word.compareTo(last) > 0))) {
      word = last;
    }
    if (couldLead) {
      ticksOutOfTouch = direct ? 0 : ticksOutOfTouch;
    }
  }

  void tick() {
    ticksOutOfTouch = Math.min(ticksOutOfTouch + 1, IN_TOUCH_TICKS);
    silentTicks = Math.min(silentTicks + 1, IN_TOUCH_TICKS);
    givenUpTicks = Math.max(givenUpTicks - 1, 0);
  }

  /** Only on its own word or an operator's: no length of silence says that it holds nothing. */
  void giveUp() {
    givenUpTicks = ORDER_TICKS;
  }

  /** Its word binds no longer, unless it answers again. */
  void lapse() {
    word = null;
  }
}
