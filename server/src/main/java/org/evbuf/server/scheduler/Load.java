package org.evbuf.server.scheduler;

import java.util.function.DoubleSupplier;
import org.evbuf.server.support.ByteLimits;

/**
 * The one measure of a node's load: how long the payloads that enter its log have waited, as owner
 * or follower. That counts their time in the sender's queue, the network, the socket and this
 * node's own queue, so it rises whatever is short. See journal/one-measure-of-load.md.
 */
public final class Load {
  /**
   * At this wait, puts leave nothing over. A readout has 2 s, and the worst waits are 5 times it.
   */
  public static final int FULL_MS = 200;

  /** Nor do they with this share of the log's memory still to be written. */
  private static final double FULL_DISK_BACKLOG = 0.25;

  public static final double ROOM_TO_SPARE = 0.75;

  /** The wait follows the last 64 messages, or fewer large ones. */
  private static final double MESSAGE_WEIGHT = 1.0 / 64;

  /** One late sender can't raise it by more than this factor, so it takes many to raise it far. */
  private static final int MAX_RISE = 4;

  /** Between ranges it halves in a tenth of a second. */
  private static final double FADING_PER_TICK = 0.85;

  private final ByteLimits limits;
  private final DoubleSupplier diskBacklog;
  private double waitMs;
  private boolean sampled;

  public Load(ByteLimits limits, DoubleSupplier diskBacklog) {
    this.limits = limits;
    this.diskBacklog = diskBacklog;
  }

  public void onPayload(long waitedMs, int bytes) {
    double weight = Math.min(1, Math.max(MESSAGE_WEIGHT, (double) bytes / limits.loadSample()));
    waitMs += weight * (Math.min(waitedMs, Math.max(FULL_MS, MAX_RISE * waitMs)) - waitMs);
    sampled = true;
  }

  public void tick() {
    waitMs *= sampled ? 1 : FADING_PER_TICK;
    sampled = false;
  }

  public int waitMs() {
    return (int) waitMs;
  }

  /** What puts leave over for work that can wait: 1 on an idle node, and 0 on a saturated one. */
  public double room() {
    return Math.min(roomAt(waitMs), Math.max(0, 1 - diskBacklog.getAsDouble() / FULL_DISK_BACKLOG));
  }

  /**
   * Whether there is room even for the work that comes after workers: late copies and the scrub.
   */
  public boolean hasRoomToSpare() {
    return room() > ROOM_TO_SPARE;
  }

  /** The room of a node with this wait. */
  public static double roomAt(double waitMs) {
    return Math.max(0, 1 - waitMs / FULL_MS);
  }
}
