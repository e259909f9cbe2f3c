package org.evbuf.server.store;

/**
 * A point in the log, between two batches.
 *
 * @param lsn how many bytes the log had taken by then
 * @param mark how many promises it had taken
 */
record LogPosition(long lsn, long mark) {
  static final LogPosition START = new LogPosition(0, 0);
}
