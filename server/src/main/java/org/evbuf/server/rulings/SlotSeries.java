package org.evbuf.server.rulings;

import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Sorts a slot's rounds into rising series: each continues the nearest below it. A run that counts
 * in several series soon has one for each. Hashed numbers begin new ones without end.
 */
final class SlotSeries {
  private static final int MAX_SERIES = 256;

  private final NavigableMap<Long, Series> byRound = new TreeMap<>();

  /** Whether a series has passed this round within about that time, so that it is no news. */
  boolean hasJustPassed(long round, int ms) {
    Map.Entry<Long, Series> above = byRound.ceilingEntry(round);
    return above != null && above.getKey() - round <= above.getValue().roundsIn(ms);
  }

  /** Whether a series would come to this round within that time, or at its next step. */
  boolean foretells(long round, int ms) {
    Map.Entry<Long, Series> below = byRound.floorEntry(round);
    return below != null && round - below.getKey() <= 1 + below.getValue().roundsIn(ms);
  }

  /** Gives the series that is now at this round. */
  Series add(long round, long nowMs) {
    Map.Entry<Long, Series> below = byRound.floorEntry(round);
    Series series = below == null ? begin(round, nowMs) : below.getValue();
    byRound.remove(series.round());
    if (round > series.round()) {
      series.stepTo(round, nowMs);
    }
    byRound.put(round, series);
    return series;
  }

  private Series begin(long round, long nowMs) {
    if (byRound.size() == MAX_SERIES) {
      byRound.remove(
          Collections.min(byRound.values(), Comparator.comparingLong(Series::steppedMs)).round());
    }
    byRound.values().forEach(Series::doubt);
    return new Series(round, nowMs);
  }
}
