package org.evbuf.archive;

import io.jhdf.dataset.DatasetBase;
import java.nio.ByteBuffer;
import org.evbuf.protocol.Limits;

/** Reads values from a dataset of bytes that may be larger than the heap. */
final class DatasetWindow {
  /** Values lie in order, so a compressed chunk is unpacked once for many of them. */
  private static final int WINDOW_BYTES = Limits.MAX_FRAGMENT_BYTES;

  private final DatasetBase dataset;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowStart;

  DatasetWindow(DatasetBase dataset) {
    this.dataset = dataset;
  }

  /** Throws an unchecked exception if the dataset has no such part. */
  byte[] read(long start, int bytes) {
    if (bytes == 0) {
      return new byte[0];
    }
    if (start < windowStart || start + bytes > windowStart + window.limit()) {
      int size = (int) Math.min(WINDOW_BYTES, dataset.getSize() - start);
      window = dataset.getSliceDataBuffer(new long[] {start}, new int[] {size});
      windowStart = start;
    }
    ByteBuffer part = window.slice((int) (start - windowStart), bytes);
    byte[] value = new byte[bytes];
    part.get(value);
    return value;
  }
}
