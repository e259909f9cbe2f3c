package org.evbuf.server.support;

import org.evbuf.protocol.Limits;
import org.evbuf.protocol.net.MemoryBudget;

/**
 * The bytes that may be in a node's windows and credits, and in its {@link MemoryBudget}. All are
 * multiples of one unit, so that the simulator, whose disks are a thousand times smaller, reaches
 * them too.
 */
public record ByteLimits(int unitBytes) {

  public static final ByteLimits DEFAULT = new ByteLimits(1 << 20);

  /** The size of the node's budget. It reserves the largest frame for each use. */
  public long budgetBytes() {
    return 2L * MemoryBudget.Use.values().length * scaled(Limits.MAX_FRAME_BYTES);
  }

  /** The put bytes that may be uncommitted: room for whole ranges to pass without a wait. */
  public int putWindow() {
    return 24 * unitBytes;
  }

  /** Less than the node's window, so that one group that stalls can't block the others. */
  public int groupPutWindow() {
    return 16 * unitBytes;
  }

  /** The least window of a node's intake, so that it can speed up again. */
  public int leastIntake() {
    return 4 * unitBytes;
  }

  /** The greatest. Links may pass their shares a little, and what they bring must fit in memory. */
  public int mostIntake() {
    return (int) (budgetBytes() / 4);
  }

  /** How far one batch may take a link past its credit. */
  public int creditOverrun() {
    return scaled(Limits.MAX_BATCH_BYTES);
  }

  /** The payload that an idle node may have promised to workers and not yet sent. */
  public int workerWindow() {
    return 16 * unitBytes;
  }

  /** A node's load follows about this many bytes of its latest payloads: a fifth of a range. */
  public int loadSample() {
    return 2 * unitBytes;
  }

  /** A client's link with less unread than this is not counted. */
  public int backloggedReplies() {
    return unitBytes / 16;
  }

  /**
   * Past this much unread, only links that have read all of theirs get more payloads. A client that
   * has as much all by itself has its calls refused.
   */
  public int crowdedReplies() {
    return 16 * unitBytes;
  }

  /** Past this much unsent on a link that is passed on, the link that feeds it is not read from. */
  public int forwardedLink() {
    return unitBytes;
  }

  /** Entries of this size make a round without waiting for more. */
  public int round() {
    return 2 * unitBytes;
  }

  /** The entries that one follower may leave unacknowledged, unless more are uncommitted. */
  public int followerWindow() {
    return groupPutWindow();
  }

  /** Small, so that reading one takes a follower a fraction of a turn. */
  public int appendMessage() {
    return unitBytes;
  }

  /**
   * A spare gets its entries early once their payloads come to this much, as it applies them in one
   * turn.
   */
  public int spareBatch() {
    return 4 * unitBytes;
  }

  /** With no more than this uncommitted, a change of follower costs too little to mind. */
  public int worthResending() {
    return unitBytes / 8;
  }

  /** A link to a peer that has less than one message queued always takes bulk data. */
  public int idleBulkLink() {
    return appendMessage();
  }

  /** One link may hold a whole range. */
  public int maxBulkLink() {
    return 12 * unitBytes;
  }

  /** How many entries' digests a log keeps from before a member left. */
  public int trailEntries() {
    return Math.max(256, scaled(1024));
  }

  private int scaled(int defaultBytes) {
    return (int) ((long) defaultBytes * unitBytes / DEFAULT.unitBytes);
  }
}
