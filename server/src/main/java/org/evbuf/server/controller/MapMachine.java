package org.evbuf.server.controller;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.server.store.Image;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * A {@link ClusterMap} that checkpoints save: the controller's replicated state, and each node's
 * cache of it.
 */
public final class MapMachine extends Item implements StateMachine {
  /** Each salvage skips this many versions, past any that only the lost replicas knew. */
  private static final long VERSIONS_PER_GENERATION = 1L << 32;

  private final Image image;
  private ClusterMap map = ClusterMap.NONE;
  private byte @Nullable [] encoded;

  /**
   * As of the last checkpoint, since encoding a large map for each edit would hold up the event
   * loop.
   */
  private int savedBytes;

  public MapMachine(Segments segments) {
    image = new Image(segments);
  }

  public ClusterMap map() {
    return map;
  }

  public byte[] encoded() {
    if (encoded == null) {
      encoded = ClusterMap.CODEC.encode(map);
    }
    return encoded;
  }

  /** Takes the map if it is newer, and says whether it was. */
  public boolean adopt(ClusterMap newer) {
    if (newer.version() <= map.version()) {
      return false;
    }
    map = newer;
    encoded = null;
    image.touch(this);
    return true;
  }

  @Override
  public Reply apply(byte[] command, long valuesPosition) {
    return adopt(Edit.CODEC.decode(command).applyTo(map))
        ? new Reply.Done()
        : new Reply.Busy(Answer.NO_MAJORITY, "the map changed meanwhile");
  }

  @Override
  public void write(ByteBuf out) {
    savedBytes = encoded().length;
    out.writeBytes(encoded());
  }

  @Override
  public long digest() {
    return Arrays.hashCode(encoded());
  }

  @Override
  public Image image() {
    return image;
  }

  @Override
  public long imageBytes() {
    return savedBytes;
  }

  @Override
  public Stream<Item> items() {
    return Stream.of(this);
  }

  @Override
  public Item readItem(ByteBuf in) {
    int start = in.readerIndex();
    map = ClusterMap.CODEC.read(in);
    savedBytes = in.readerIndex() - start;
    encoded = null;
    return this;
  }

  @Override
  public void loaded() {}

  @Override
  public void received(StateMachine previous) {
    image.touch(this);
  }

  @Override
  public void salvage(long generation) {
    adopt(
        new ClusterMap(
            map.clusterId(),
            map.version() + VERSIONS_PER_GENERATION,
            map.shape(),
            map.nodes(),
            map.groups(),
            map.decks(),
            map.runs()));
  }

  @Override
  public void release() {
    image.release();
  }
}
