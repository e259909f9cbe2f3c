package org.evbuf.server.events;

/** The first byte of each item of a group's checkpoint. */
enum ItemKind {
  /** Formats 1 and 2 only. */
  UNTIMED_COUNTERS,
  RUN,
  /** Formats 1 and 2 only. */
  UNTIMED_EVENT,
  FINISHED,
  FINISHED_LIST,
  /** Formats 3 to 6 only. */
  COUNTERS,
  EVENT,
  FINISHED_SPAN,
  /** An {@link #EVENT}, and then its result. */
  EVENT_WITH_RESULT,
  RETIRED_RUNS,
  /** Formats 7 to 13 only. */
  COUNTERS_WITH_MAP,
  RECEIPTS,
  SALVAGE,
  GAP,
  RULINGS,
  /** Format 10 only, like the next. */
  BLOCK_TALLIES,
  BLOCK_TALLY,
  TALLIED_RUNS,
  PACKED_TALLY,
  FORGOTTEN_BLOCKS,
  DOUBTS,
  FINGERPRINT_KEY,
  COUNTERS_WITH_LEVEL,
  /** A {@link #PACKED_TALLY}, and then its tail. From level 15 on. */
  TALLY_WITH_TAIL;

  static final ItemKind[] ALL = values();

  boolean isCounters() {
    return this == COUNTERS_WITH_LEVEL
        || this == COUNTERS_WITH_MAP
        || this == COUNTERS
        || this == UNTIMED_COUNTERS;
  }

  boolean isOfBlocks() {
    return this == PACKED_TALLY
        || this == TALLY_WITH_TAIL
        || this == FORGOTTEN_BLOCKS
        || this == TALLIED_RUNS
        || this == BLOCK_TALLY
        || this == BLOCK_TALLIES;
  }

  boolean isEvent() {
    return this == EVENT || this == EVENT_WITH_RESULT || this == UNTIMED_EVENT;
  }
}
