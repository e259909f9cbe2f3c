package org.evbuf.server.admission;

import java.util.function.IntSupplier;
import org.evbuf.server.support.ByteLimits;

/**
 * How fast this node saves puts, beside all its other work. It is measured over the time in which
 * any put is on its way, so it is known before a burst. As in BBR, a sample lowers it only if the
 * node was the limit, and not the trigger, or a slow readout.
 */
final class SaveRate {
  /** Enough for a node never to idle while its answers bring further puts. */
  static final int QUEUE_MS = 600;

  /** Several commits, and at the full size about one range. */
  private static final int SAMPLE_MS = 250;

  private static final double SAMPLE_WEIGHT = 0.25;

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
  private boolean saturated;

  SaveRate(ByteLimits limits, IntSupplier syncMs) {
    this.syncMs = syncMs;
    this.limits = limits;
    bytesPerMs = (double) limits.putWindow() / QUEUE_MS;
  }

  /** The put was sent {@code sinceSentMs} ago. Of that it spent {@code inLogMs} in the log. */
  void onCommitted(int bytes, long sinceSentMs, long inLogMs, long nowMs) {
    sample.ms += Math.min(sinceSentMs, nowMs - committedMs);
    sample.bytes += bytes;
    sample.commitMs += inLogMs;
    sample.puts++;
    // A commit waits for the sync under way, and then for its own.
    long syncsMs = Math.min(inLogMs, 2L * syncMs.getAsInt());
    sample.diskMs += syncsMs;
    sample.queuedBytes += sinceSentMs - syncsMs > QUEUE_MS / 3 ? bytes : 0;
    committedMs = nowMs;
  }

  void tick() {
    if (sample.ms >= SAMPLE_MS) {
      double sampled = (double) sample.bytes / sample.ms;
      saturated = sample.queuedBytes > sample.bytes / 2;
      if (saturated || sampled > bytesPerMs) {
        // By ratio, so that it follows a node that is robbed as quickly as one that recovers.
        bytesPerMs *= StrictMath.pow(sampled / bytesPerMs, SAMPLE_WEIGHT);
      }
      double sampledCommitMs = (double) sample.commitMs / sample.puts;
      leastCommitMs = Math.min(sampledCommitMs, lastCommitMs);
      lastCommitMs = sampledCommitMs;
      commitMs += SAMPLE_WEIGHT * (sampledCommitMs - commitMs);
      diskMs += SAMPLE_WEIGHT * ((double) sample.diskMs / sample.puts - diskMs);
      sample = new Sample();
    }
  }

  /**
   * Whether most bytes of the last sample queued, in the network or at a node. Slow syncs don't
   * count, since a slow disk may well take more at once.
   */
  boolean saturated() {
    return saturated;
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
