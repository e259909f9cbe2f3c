package org.evbuf.cli;

import java.util.HashMap;
import java.util.Map;

/** Which copies have their fetched payloads on disk, which takes a checkpoint. */
final class SavedCopies<C> {
  /** A node with something to save begins a checkpoint within 5 s. */
  private static final long CHECKPOINT_MS = 6_000;

  private final Map<C, Long> fetchedMs = new HashMap<>();

  void onBehind(C copy) {
    fetchedMs.remove(copy);
  }

  /** It may never be seen saved, if it keeps fetching newer payloads. */
  void onFetched(C copy, long nowMs) {
    fetchedMs.putIfAbsent(copy, nowMs);
  }

  void onSaved(C copy) {
    fetchedMs.put(copy, -CHECKPOINT_MS);
  }

  boolean has(C copy, long nowMs) {
    Long sinceMs = fetchedMs.get(copy);
    return sinceMs != null && sinceMs <= nowMs - CHECKPOINT_MS;
  }
}
