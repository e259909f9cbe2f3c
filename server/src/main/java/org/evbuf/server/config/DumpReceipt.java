package org.evbuf.server.config;

import java.util.List;
import java.util.stream.Stream;

/**
 * Says that the events of these replicas, whose logs have ended, and these dropped entries are safe
 * in archive files. The files may not last, so it holds only for the node's next start.
 */
public record DumpReceipt(List<Replica> replicas, Dropped dropped) {
  public static final DumpReceipt NONE = new DumpReceipt(List.of(), new Dropped(List.of(), 0, 0));

  /** {@code fingerprint} is a hash of all the fragments that it has a copy of. */
  public record Replica(int group, long fingerprint) {}

  /** With the node's counts of what it had freed, which the dump has reported. */
  public record Dropped(List<Entry> entries, long freed, long freedMissed) {}

  public record Entry(int group, long digest) {}

  /** Takes that of other groups of the same node. */
  public DumpReceipt plus(DumpReceipt other) {
    return new DumpReceipt(
        Stream.concat(replicas.stream(), other.replicas.stream()).toList(),
        new Dropped(
            Stream.concat(dropped.entries.stream(), other.dropped.entries.stream()).toList(),
            Math.max(dropped.freed, other.dropped.freed),
            Math.max(dropped.freedMissed, other.dropped.freedMissed)));
  }
}
