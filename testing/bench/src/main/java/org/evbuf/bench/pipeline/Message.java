package org.evbuf.bench.pipeline;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Tag;

/** All that the pipeline's links carry. */
sealed interface Message {
  Codec<Message> CODEC = Codec.of(Message.class);

  /** Opens a link, and keeps its path in use. The node sends it back. */
  @Tag(1)
  record Hello(int workers) implements Message {}

  /** A readout's fragments of one range, to the owner. */
  @Tag(2)
  record Put(long id, int group, ByteBuf payload) implements Message {}

  /** From the owner to a follower. */
  @Tag(3)
  record Copy(long id, ByteBuf payload) implements Message {}

  /** The answer to a put or a copy. */
  @Tag(4)
  record Saved(long id) implements Message {}

  /** To a worker. */
  @Tag(5)
  record Event(ByteBuf payload) implements Message {}
}
