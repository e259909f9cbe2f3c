package org.evbuf.server.store;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/**
 * The largest checkpoint that a node may have to write. A restart may bring back a group's index as
 * it was at any time since the last durable checkpoint, so each counts at its largest since then.
 */
public final class IndexReserve {
  private final Int2LongOpenHashMap present = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap sinceCut = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap sinceDurable = new Int2LongOpenHashMap();
  private long presentBytes;
  private long reservedBytes;

  /** Begins a survey, which must {@link #add} every state. */
  public void recount() {
    present.clear();
    presentBytes = 0;
  }

  /** Adds to what a checkpoint of the group's state takes, once its log is applied. */
  public void add(int group, long bytes) {
    presentBytes += bytes;
    long groupBytes = present.addTo(group, bytes) + bytes;
    sinceCut.put(group, Math.max(groupBytes, sinceCut.get(group)));
    long growth = Math.max(0, groupBytes - sinceDurable.get(group));
    sinceDurable.addTo(group, growth);
    reservedBytes += growth;
  }

  void onCut() {
    sinceCut.clear();
    sinceCut.putAll(present);
  }

  void onDurable() {
    sinceDurable.clear();
    sinceDurable.putAll(sinceCut);
    reservedBytes = sinceCut.values().longStream().sum();
  }

  long presentBytes() {
    return presentBytes;
  }

  long reservedBytes() {
    return reservedBytes;
  }
}
