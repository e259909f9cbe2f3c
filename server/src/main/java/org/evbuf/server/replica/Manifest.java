package org.evbuf.server.replica;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.server.peer.RollbackDetector;
import org.evbuf.server.raft.Forks;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.Frame;

/** A checkpoint's table of contents. In formats 3 to 11, any number of {@link Fork}s follow it. */
public record Manifest(
    List<Extent> map,
    List<RollbackDetector.PeerSequence> sequences,
    List<Replica> replicas,
    Dropped dropped) {
  static final Codec<Manifest> CODEC = Codec.ofUnit(Manifest.class);

  @FormerComponents(before = 14)
  public Manifest(
      List<Extent> map, List<RollbackDetector.PeerSequence> sequences, List<Replica> replicas) {
    this(map, sequences, replicas, new Dropped(List.of(), 0, 0, 0));
  }

  /** A part of a group's {@link org.evbuf.server.raft.History}. */
  record Fork(int group, Forks.Fork fork) {
    static final Codec<Fork> CODEC = Codec.of(Fork.class);
  }

  public byte[] encode(int level) {
    return CODEC.at(level).encode(this);
  }

  /**
   * One replica.
   *
   * @param everHeld whether this node has ever held the group's state; if so, it never founds it
   *     again
   */
  public record Replica(
      int group, boolean everHeld, RaftState raft, List<Extent> chunks, List<Place> unapplied) {}

  /** See {@link DroppedEntries}, and {@link org.evbuf.protocol.DroppedPuts} for the counts. */
  public record Dropped(
      List<DroppedEntry> entries, long aboveReserveBytes, long freed, long freedMissed) {}

  record DroppedEntry(int group, Place place, int headBytes, Fates fates) {}

  /**
   * Where a record lies in the log.
   *
   * @param crc see {@link Frame#crc}; a checkpoint from before format 11 has none
   */
  record Place(long position, int length, Optional<Integer> crc) {
    @FormerComponents(before = 11)
    Place(long position, int length) {
      this(position, length, Optional.empty());
    }

    boolean matches(Frame frame) {
      return frame.length() == length && crc.map(own -> own == frame.crc()).orElse(true);
    }
  }
}
