package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.zip.CRC32C;

/** CRC32C, which guards everything on disk. */
public final class Checksums {
  private Checksums() {}

  public static int of(byte[] bytes) {
    return of(Unpooled.wrappedBuffer(bytes), 0, bytes.length);
  }

  public static int of(ByteBuf bytes, int index, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.nioBuffer(index, length));
    return (int) crc.getValue();
  }
}
