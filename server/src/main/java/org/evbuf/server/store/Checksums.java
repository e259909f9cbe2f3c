package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.zip.CRC32C;

/** CRC32C, which guards everything on disk. */
public final class Checksums {
  /** Copying this much costs less than making a view of it. */
  private static final int SCRATCH_BYTES = 2 << 10;

  private static final FastThreadLocal<Checksums> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected Checksums initialValue() {
          return new Checksums();
        }
      };

  private final CRC32C crc = new CRC32C();
  private final byte[] scratch = new byte[SCRATCH_BYTES];

  private Checksums() {}

  public static int of(ByteBuf bytes, int index, int length) {
    return OF_THREAD.get().compute(bytes, index, length);
  }

  private int compute(ByteBuf bytes, int index, int length) {
    crc.reset();
    if (length <= SCRATCH_BYTES) {
      bytes.getBytes(index, scratch, 0, length);
      crc.update(scratch, 0, length);
    } else {
      crc.update(bytes.nioBuffer(index, length));
    }
    return (int) crc.getValue();
  }
}
