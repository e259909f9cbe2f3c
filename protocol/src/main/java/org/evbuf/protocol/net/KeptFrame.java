package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;

/** A frame whose bytes last for as long as any slice of it is retained, as an I/O thread's do. */
public final class KeptFrame extends WrappedByteBuf {
  public KeptFrame(ByteBuf frame) {
    super(frame);
  }
}
