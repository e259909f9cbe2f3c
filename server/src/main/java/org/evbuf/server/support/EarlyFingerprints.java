package org.evbuf.server.support;

import java.util.concurrent.ConcurrentMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Request;
import org.jspecify.annotations.Nullable;

/**
 * A put's fingerprints, taken as it arrives, where that spares the deciding thread. Only that
 * thread knows the group's key, so these go by the one that the group's last put turned out to
 * need.
 */
public final class EarlyFingerprints {
  private final ConcurrentMap<Integer, Fingerprinter> lastByGroup;
  private final int group;
  private final @Nullable Fingerprinter used;
  private final long @Nullable [] column;

  public EarlyFingerprints(
      Request.Put put, ConcurrentMap<Integer, Fingerprinter> lastByGroup, FragmentHasher hasher) {
    this.lastByGroup = lastByGroup;
    group = put.group();
    used = lastByGroup.get(group);
    column = used == null ? null : used.ofValues(put.fragments(), hasher);
  }

  /** Takes them anew if the key was another. The fragments are the put's. */
  public long[] by(Fingerprinter needed, Fragments fragments, FragmentHasher hasher) {
    if (column != null && used != null && used.key() == needed.key()) {
      return column;
    }
    lastByGroup.put(group, needed);
    return needed.ofValues(fragments, hasher);
  }
}
