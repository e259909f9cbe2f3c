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
  COUNTERS,
  EVENT,
  FINISHED_SPAN,
  /** An {@link #EVENT}, and then its result. */
  EVENT_WITH_RESULT,
  RETIRED_RUNS;

  static final ItemKind[] ALL = values();

  boolean isEvent() {
    return this == EVENT || this == EVENT_WITH_RESULT || this == UNTIMED_EVENT;
  }
}
