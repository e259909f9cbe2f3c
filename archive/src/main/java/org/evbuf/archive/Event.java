package org.evbuf.archive;

import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Grant;

/** A claimed event, with all its fragments read. */
record Event(Claim claim, List<Fragment> fragments) {
  /** With a full file before it, this still fits the one Java array that a dataset must be. */
  private static final long MAX_BYTES = 1L << 30;

  /** What the file's tables, and our memory, spend on each subdetector of each event. */
  private static final int CELL_BYTES = 64;

  Event {
    // The event is deleted on the strength of the file, so it must be all there.
    Grant grant = claim.grant();
    int accounted = fragments.size() + grant.missing().length + grant.leftOut().length;
    if (accounted != grant.subdetectors()) {
      throw new IllegalArgumentException(
          "only " + accounted + " of its " + grant.subdetectors() + " subdetectors are known");
    }
    if (payloadBytes(fragments) > MAX_BYTES) {
      throw new IllegalArgumentException("it is larger than 1 GiB");
    }
  }

  Grant grant() {
    return claim.grant();
  }

  long payloadBytes() {
    return payloadBytes(fragments);
  }

  private static long payloadBytes(List<Fragment> fragments) {
    return fragments.stream().mapToLong(fragment -> fragment.value().length).sum();
  }

  /** What it counts toward a file's size; never 0, so that empty fragments fill a file too. */
  long weightBytes() {
    return payloadBytes() + (long) CELL_BYTES * (grant().subdetectors() + 8);
  }
}
