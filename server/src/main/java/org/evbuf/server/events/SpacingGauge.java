package org.evbuf.server.events;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.SeenEvents;

/**
 * Estimates how far apart a run's event numbers are, from the last that began in one group. A group
 * gets its share of both the events and the numbers, so the gaps between its ordinals are the run's
 * spacing, whatever the range width. It is this replica's own, and is not saved.
 */
final class SpacingGauge {
  private static final int SAMPLE_EVENTS = 256;

  /** A mean over this many gaps evens out a random trigger. The median mean leaves out jumps. */
  private static final int GAPS_PER_MEAN = 16;

  private final LongArrayList newest = new LongArrayList();
  private int oldest;

  /** 0 once an event has begun since it was worked out. Most reports fall between two ranges. */
  private double spacing;

  void onBegun(long event) {
    spacing = 0;
    if (newest.size() < SAMPLE_EVENTS) {
      newest.add(event);
    } else {
      newest.set(oldest, event);
      oldest = (oldest + 1) % SAMPLE_EVENTS;
    }
  }

  /** The present spacing, with the weight of so many events. */
  SeenEvents estimate(Placement placement, long events) {
    if (newest.size() <= GAPS_PER_MEAN) {
      return SeenEvents.NONE;
    }
    spacing = spacing == 0 ? medianMean(placement) : spacing;
    return SeenEvents.of(events, spacing);
  }

  private double medianMean(Placement placement) {
    long[] ordinals = newest.longStream().map(placement::ordinalInSlot).sorted().toArray();
    double[] means = new double[(ordinals.length - 1) / GAPS_PER_MEAN];
    for (int i = 0; i < means.length; i++) {
      long distance = ordinals[(i + 1) * GAPS_PER_MEAN] - ordinals[i * GAPS_PER_MEAN];
      means[i] = distance < 0 ? Double.MAX_VALUE : (double) distance / GAPS_PER_MEAN;
    }
    Arrays.sort(means);
    return means[(means.length - 1) / 2];
  }
}
