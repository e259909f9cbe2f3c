package org.evbuf.archive;

/** How an archiver's files have ended. Any thread may call it. */
final class FileCounts {
  private Archiver.Totals totals = new Archiver.Totals(0, 0, 0, 0);
  private boolean lastFailed;
  private long diskFailures;

  synchronized void onStored(long events, long bytes) {
    lastFailed = false;
    totals = totals.plusFile(events, bytes);
  }

  synchronized void onFailed(boolean ofDisk) {
    lastFailed = true;
    totals = totals.plusFailure();
    diskFailures += ofDisk ? 1 : 0;
  }

  synchronized Archiver.Totals totals() {
    return totals;
  }

  synchronized boolean lastFailed() {
    return lastFailed;
  }

  /** How many files have failed in a way that any other would have. */
  synchronized long diskFailures() {
    return diskFailures;
  }
}
