package org.evbuf.server.raft;

import org.evbuf.server.support.Ticks;

/** What a leader knows of one follower. */
final class Progress {
  /** A follower that misses three heartbeats is not counted on. */
  private static final int QUIET_TICKS = 8;

  /** More than a spare waits for its gathered entries. */
  static final int BEHIND_TICKS = 40;

  /** Long enough for a stalled link to have been dialled again. */
  private static final int STUCK_TICKS = 4 * Ticks.PER_SECOND;

  final long node;
  final LagMeter lag = new LagMeter();
  final IndexHistory matches = new IndexHistory();

  /** Times heartbeats, which wait for no disk. */
  private final LagMeter roundTrip = new LagMeter();

  /** The last entry sent. */
  long sent;

  /** Where sending last started over. Nothing before it is in flight. */
  long rewoundTo;

  /** The last entry that the follower has durably. */
  long match;

  /** Whether it has shown this leader that its log is the leader's, since it was last absent. */
  boolean agreed;

  /** Where the leader's log ended when it last did so, or when the leader began. */
  long agreedAt;

  /** Whether it gets new entries at once. See {@link FollowerChoice}. */
  boolean chosen = true;

  /** Entries up to here were committed before it was chosen, and go bare. */
  long bareThrough;

  PayloadStatus status = PayloadStatus.LATE;
  long lackingDigest;

  /** Until it has said, it may keep some. */
  DamagedShare damaged = DamagedShare.SOME;

  /** It durably holds every live payload of the entries up to here, but for those that are lost. */
  long completeThrough;

  /** The entry that made it a voter, or 0. See {@link #counted}. */
  long countsFrom;

  /** If it has asked to rejoin, it has acknowledged nothing beyond here. */
  long stoppedBy = Long.MAX_VALUE;

  /** Where the last state that it was sent ends. */
  long stateIndex;

  /** How many entries more than usual the log keeps for it, until it has caught up from there. */
  long extraEntries;

  long round;
  int attempt;
  int refusals;
  int silentTicks;
  int stalledTicks;
  int stuckTicks;
  int pausedTicks;
  int healthyTicks;
  int chosenTicks;

  /** It is chosen, and a spare would be quicker. */
  boolean late;

  /** How late it was last, fading. */
  double lateMs;

  Progress(long node, long lastIndex) {
    this.node = node;
    this.agreedAt = lastIndex;
    this.sent = lastIndex;
    this.rewoundTo = lastIndex;
  }

  /** Only the ticks that are {@code atItsPace} use up the leader's patience. */
  void tick(long leadersRound, long releasedIndex, boolean atItsPace) {
    if (atItsPace) {
      stuckTicks = match < releasedIndex ? Math.min(stuckTicks + 1, STUCK_TICKS) : 0;
      silentTicks = Math.min(silentTicks + 1, Leadership.QUORUM_TICKS);
    }
    pausedTicks = Math.max(pausedTicks - 1, 0);
    roundTrip.tick(round, leadersRound);
    matches.tick(match);
  }

  /** About how long it takes to get the last entries, be asked to stand, and ask for votes. */
  int takeOverTicks() {
    return Math.min(lag.lastTicks() + roundTripTicks(), BEHIND_TICKS);
  }

  /** 0 if it is too short to tell from the wait of an acknowledgement that isn't awaited. */
  int roundTripTicks() {
    return roundTrip.lastTicks() > Leadership.HEARTBEAT_TICKS ? roundTrip.lastTicks() : 0;
  }

  boolean live() {
    return silentTicks < Leadership.QUORUM_TICKS;
  }

  /** Whether it lacks entries, and has taken none for seconds. */
  boolean stuck() {
    return stuckTicks == STUCK_TICKS;
  }

  boolean keepsUp() {
    return silentTicks <= QUIET_TICKS && lag.ticks() <= BEHIND_TICKS;
  }

  /**
   * What counts toward a commit. Before it holds its own promotion it can't be elected, so after a
   * rollback it could not bring back what only it has.
   */
  long counted() {
    return match >= countsFrom ? match : 0;
  }

  /** See {@link PayloadHolders#filled}. */
  boolean filled() {
    return chosen && keepsUp() && completeThrough > 0 && completeThrough >= bareThrough;
  }

  void rewind(long index) {
    // A follower that keeps refusing the same entries has no room for them yet.
    refusals = index == rewoundTo ? refusals + 1 : 0;
    pausedTicks = refusals > 0 ? 2 : 0;
    attempt++;
    resumeAfter(index);
  }

  void resumeAfter(long index) {
    sent = index;
    rewoundTo = index;
  }
}
