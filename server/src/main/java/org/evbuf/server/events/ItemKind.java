package org.evbuf.server.events;

/** The first byte of each item of a group's checkpoint. */
enum ItemKind {
  COUNTERS,
  RUN,
  EVENT,
  FINISHED,
  FINISHED_LIST;

  static final ItemKind[] ALL = values();
}
