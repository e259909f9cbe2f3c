package org.evbuf.bench.record;

import org.evbuf.protocol.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The ordinary claims, which are recorded as one bit: an event's first in its queue, complete, read
 * intact, and settled by its holder.
 */
public enum PlainClaim {
  DELETED,
  KEPT,
  ARCHIVED;

  /** What the claim comes down to, or null if it is not ordinary. */
  public static @Nullable PlainClaim of(ClaimRecord claim) {
    if (claim.attempt() != 1
        || claim.missing().length > 0
        || claim.quarantined()
        || !claim.intact()
        || !claim.settles()) {
      return null;
    } else if (claim.queue() == Queue.KEPT) {
      return ARCHIVED;
    }
    return claim.ending() == ClaimRecord.Ending.KEEP ? KEPT : DELETED;
  }
}
