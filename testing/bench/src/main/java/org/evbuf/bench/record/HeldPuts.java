package org.evbuf.bench.record;

/** The first puts at one place that were {@code slow}, {@code unsaved} or both. */
public record HeldPuts(Place place, long count, long slow, long unsaved, int longestMs) {
  static final long SLOW_US = 1_000_000;

  /** {@code second} is that in which they were due. */
  public record Place(int second, int group, Holdup holdup) {
    public static final int UNKNOWN_GROUP = -1;

    /** Of which a run has only a few for each second. */
    Place vague() {
      return new Place(second, UNKNOWN_GROUP, new Holdup(holdup.stage(), "", 0));
    }
  }

  /** The same puts, as held up by the load's own machine. */
  public HeldPuts ofLoad() {
    return at(new Place(place.second, place.group, new Holdup(Holdup.Stage.LOAD, "", 0)));
  }

  HeldPuts at(Place other) {
    return new HeldPuts(other, count, slow, unsaved, longestMs);
  }

  HeldPuts plus(HeldPuts more) {
    return new HeldPuts(
        place,
        count + more.count,
        slow + more.slow,
        unsaved + more.unsaved,
        Math.max(longestMs, more.longestMs));
  }
}
