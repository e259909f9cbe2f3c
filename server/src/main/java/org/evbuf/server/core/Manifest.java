package org.evbuf.server.core;

import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.Extent;

/** A checkpoint's table of contents. */
record Manifest(List<Extent> map, List<Witnesses.Mark> marks, List<Replica> replicas) {
  static final Codec<Manifest> CODEC = Codec.of(Manifest.class);

  /**
   * One replica.
   *
   * @param everHeld whether this node has ever held the group's state; if so, it never founds it
   *     again
   */
  record Replica(
      int group, boolean everHeld, RaftState raft, List<Extent> chunks, List<Place> unapplied) {}

  /** Where a record lies in the log. */
  record Place(long position, int length) {}
}
