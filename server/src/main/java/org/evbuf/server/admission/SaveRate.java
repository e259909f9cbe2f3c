package org.evbuf.server.admission;

import java.util.function.IntSupplier;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Ticks;

/**
 * How fast this node saves puts, beside all its other work. It is measured over the time in which
 * any put is here, so it is known before a burst. As in BBR, it falls only while the node is the
 * limit, and not the trigger, or a slow readout.
 */
final class SaveRate {
  /** Enough for a node never to idle while its answers bring further puts. */
  static final int QUEUE_MS = 600;

  /** Several commits, and at the full size about one range. */
  static final int SAMPLE_MS = 250;

  private static final double SAMPLE_WEIGHT = 0.25;

  /** A sample counts as at least this part of the rate, since one stall shows next to none. */
  private static final double LEAST_RATIO = 1.0 / 8;

  /** Below 1, since a commit takes longer when more is let in. */
  private static final double COMMIT_WEIGHT = 0.75;

  /** The log's memory and the links to peers hold so many windows. */
  private static final int MOST_WIDENING = 4;

  private static final class Sample {
    long ms;
    long bytes;
    long commitMs;
    long diskMs;
    int puts;
    long queuedBytes;
  }

  private final ByteLimits limits;
  private final IntSupplier syncMs;
  private Sample sample = new Sample();
  private long committedMs = Long.MIN_VALUE / 2;
  private double bytesPerMs;
  private double commitMs;
  private double lastCommitMs;
  private double leastCommitMs;
  private double diskMs;
  private double saturatedForMs;

  SaveRate(ByteLimits limits, IntSupplier syncMs) {
    this.syncMs = syncMs;
    this.limits = limits;
    bytesPerMs = (double) limits.putWindow() / QUEUE_MS;
  }

  /** The put has been at this node for {@code hereMs}, and for {@code inLogMs} in its log. */
  void onCommitted(int bytes, long hereMs, long inLogMs, long nowMs) {
    sample.ms += Math.min(hereMs, nowMs - committedMs);
    sample.bytes += bytes;
    sample.commitMs += inLogMs;
    sample.puts++;
    // A commit waits for the sync under way, and then for its own.
    long syncsMs = Math.min(inLogMs, 2L * syncMs.getAsInt());
    sample.diskMs += syncsMs;
    double fullQueueMs = Math.min(QUEUE_MS, limits.mostIntake() / bytesPerMs);
    sample.queuedBytes += hereMs - syncsMs > fullQueueMs / 3 ? bytes : 0;
    committedMs = nowMs;
  }

  void tick() {
    saturatedForMs = Math.max(0, saturatedForMs - Ticks.TICK_MS);
    if (sample.ms >= SAMPLE_MS) {
      double sampled = (double) sample.bytes / sample.ms;
      boolean queued = sample.queuedBytes > sample.bytes / 2;
      if (queued || sampled > bytesPerMs) {
        // By ratio, so that it follows a node that is robbed as quickly as one that recovers.
        bytesPerMs *= StrictMath.pow(Math.max(sampled / bytesPerMs, LEAST_RATIO), SAMPLE_WEIGHT);
      }
      double sampledCommitMs = (double) sample.commitMs / sample.puts;
      leastCommitMs = Math.min(sampledCommitMs, lastCommitMs);
      lastCommitMs = sampledCommitMs;
      commitMs += SAMPLE_WEIGHT * (sampledCommitMs - commitMs);
      diskMs += SAMPLE_WEIGHT * ((double) sample.diskMs / sample.puts - diskMs);
      saturatedForMs = queued ? QUEUE_MS + leastCommitMs : saturatedForMs;
      sample = new Sample();
    }
  }

  /**
   * Whether the node itself is the limit: most bytes of a sample have just queued here, for a third
   * of a window. Slow syncs don't count, since a slow disk may well take more at once. Every brake
   * but the busy signal needs this, and none can bring it about.
   */
  boolean saturated() {
    return saturatedForMs > 0;
  }

  double bytesPerMs() {
    return bytesPerMs;
  }

  /** How long a put usually stays in the log. */
  double commitMs() {
    return commitMs;
  }

  /** The same in the quicker of the last two samples, so that one stall doesn't count. */
  double leastCommitMs() {
    return leastCommitMs;
  }

  /**
   * By what factor the windows of the log and the workers are wider than on quick disks. What only
   * waits for a sync takes no processor or link meanwhile, so it comes on top.
   */
  double widening() {
    return Math.min(1 + bytesPerMs * diskMs / limits.putWindow(), MOST_WIDENING);
  }

  /**
   * The put bytes that all readouts together may have unanswered here. On slow disks the window
   * itself limits the rate, so it has room for a further wait for syncs, or the rate would take
   * many seconds to show.
   */
  double windowBytes() {
    double bytes = bytesPerMs * (QUEUE_MS + COMMIT_WEIGHT * commitMs + diskMs);
    double syncingBytes = (widening() - 1) * limits.putWindow();
    return Math.max(leastWindowBytes(), Math.min(bytes, limits.mostIntake() + syncingBytes));
  }

  int leastWindowBytes() {
    return limits.leastIntake();
  }
}
