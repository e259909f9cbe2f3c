package org.evbuf.bench.record;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.evbuf.bench.workload.BenchException;

/** Histograms of waits in microseconds, and their form in a record. */
public final class Waits {
  /** A longer wait counts as this long. */
  static final long LONGEST_US = 1L << 30;

  private Waits() {}

  public static byte[] encode(Histogram waits) {
    ByteBuffer buffer = ByteBuffer.allocate(waits.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), waits.encodeIntoCompressedByteBuffer(buffer));
  }

  /** An empty histogram that takes any wait. */
  public static Histogram none() {
    return new Histogram(3);
  }

  /** Adds the encoded histograms up. They keep their own precision, which is the same for all. */
  public static Histogram sum(Stream<byte[]> encoded) {
    return encoded
        .map(Waits::decode)
        .reduce(
            (sum, more) -> {
              sum.add(more);
              return sum;
            })
        .orElseGet(Waits::none);
  }

  private static Histogram decode(byte[] encoded) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), LONGEST_US);
    } catch (DataFormatException e) {
      throw new BenchException("a record holds a damaged histogram", e);
    }
  }
}
