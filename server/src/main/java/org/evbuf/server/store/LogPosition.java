package org.evbuf.server.store;

/**
 * A point in the log, between two batches.
 *
 * @param lsn how many bytes the log had taken by then
 * @param sequence how many promises it had taken
 */
record LogPosition(long lsn, long sequence) {
  static final LogPosition START = new LogPosition(0, 0);
}
