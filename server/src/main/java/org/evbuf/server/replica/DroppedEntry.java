package org.evbuf.server.replica;

import org.evbuf.server.events.Fate;

/**
 * An entry of puts or keeps that has left its replica's log unapplied, and is still on the disk.
 */
public final class DroppedEntry {
  public final int group;
  public final StoredEntry stored;

  /** When it was dropped, or the node started. */
  final long sinceMs;

  Fates fates;

  DroppedEntry(int group, StoredEntry stored, Fates fates, long sinceMs) {
    this.group = group;
    this.stored = stored;
    this.fates = fates;
    this.sinceMs = sinceMs;
  }

  /** Whether the group has shown to have the fragment or keep at this place. */
  public boolean isShown(int place) {
    return fates.each().get(place) == Fate.SAME;
  }

  /** Whether asking its group may yet tell more. */
  public boolean isOpen() {
    return fates.count(Fate.OPEN, Fate.ABSENT) > 0;
  }

  Manifest.DroppedEntry save() {
    return new Manifest.DroppedEntry(group, stored.place(), stored.valuesOffset, fates);
  }
}
