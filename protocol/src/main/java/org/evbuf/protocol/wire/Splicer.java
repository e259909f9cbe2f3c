package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;

/** Decides how the bytes of a {@code ByteBuf} component join the rest of an encoded value. */
public interface Splicer {
  Splicer COPYING =
      (out, part) -> {
        DeferredCopy.finish(DeferredBytes.copiesInto(part));
        out.writeBytes(part, part.readerIndex(), part.readableBytes());
      };

  /**
   * The part's readable bytes belong after what {@code out} now holds. They may be {@link
   * DeferredBytes}.
   */
  void splice(ByteBuf out, ByteBuf part);
}
