package org.evbuf.protocol;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.wire.AtMost;

/**
 * What a run has cost the detector. The times are the controller's, in milliseconds since 1970.
 *
 * @param startedMs when it was opened; 0 if that wasn't recorded
 * @param stoppedMs when it was told to close; 0 if it is open, or if that wasn't recorded
 * @param busy between the two, or up to a second ago if it is open
 * @param eventSpacing how far apart its numbers were, to two digits; 0 if it had too few to tell
 * @param unclosed how many C++ and Python writers ended without a close
 * @param unclosedWriters the latest of them, oldest first
 */
public record RunSummary(
    long startedMs,
    long stoppedMs,
    BusyTime busy,
    RefusalCounts refused,
    long eventSpacing,
    int unclosed,
    List<UnclosedWriter> unclosedWriters) {
  public static final RunSummary UNRECORDED =
      new RunSummary(0, 0, BusyTime.NONE, RefusalCounts.NONE, 0, 0, List.of());

  /**
   * A writer that may have taken fragments which it never sent. Stored: don't change its
   * components.
   *
   * @param afterEvent the highest, unsigned, of which it is known to have saved a fragment
   */
  public record UnclosedWriter(
      @AtMost(ClientName.MAX_BYTES) String name, Optional<Long> afterEvent) {
    public UnclosedWriter {
      name = ClientName.of(name);
    }
  }
}
