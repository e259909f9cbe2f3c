package org.evbuf.protocol;

/**
 * What a run has cost the detector. The times are the controller's, in milliseconds since 1970.
 *
 * @param startedMs when it was opened; 0 if that wasn't recorded
 * @param stoppedMs when it was told to close; 0 if it is open, or if that wasn't recorded
 * @param busy between the two, or up to a second ago if it is open
 * @param eventSpacing how far apart its numbers were, to two digits; 0 if it had too few to tell
 */
public record RunSummary(
    long startedMs, long stoppedMs, BusyTime busy, RefusalCounts refused, long eventSpacing) {
  public static final RunSummary UNRECORDED =
      new RunSummary(0, 0, BusyTime.NONE, RefusalCounts.NONE, 0);
}
