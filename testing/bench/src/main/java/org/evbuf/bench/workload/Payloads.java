package org.evbuf.bench.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.evbuf.protocol.Limits;

/** Every fragment's size and bytes, from its key and the seed. Any thread may use it. */
public final class Payloads {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final Workload.Size size;
  private final double[] meanBytes;
  private final TypePlan types;
  private final LogNormal spread;
  private final KeyedRandom sizes;
  private final KeyedRandom giants;
  private final KeyedRandom contents;

  Payloads(Workload.Size size, int subdetectors, TypePlan types, KeyedRandom random) {
    this.types = types;
    this.size = size;
    meanBytes = new double[subdetectors];
    double sum = 0;
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      meanBytes[subdetector] = StrictMath.pow(subdetector + 1, -size.zipf());
      sum += meanBytes[subdetector];
    }
    double unitBytes = size.mean() * subdetectors / sum;
    Arrays.setAll(meanBytes, subdetector -> meanBytes[subdetector] * unitBytes);
    spread = new LogNormal(size.sigma());
    sizes = random.fork("sizes");
    giants = random.fork("giants");
    contents = random.fork("contents");
  }

  /** One number for a fragment of a run. */
  static long key(int index, int subdetector) {
    return (long) index * Limits.MAX_SUBDETECTORS + subdetector;
  }

  /** Over all events, giants aside. */
  public double meanBytes(int subdetector) {
    return meanBytes[subdetector] * types.meanSizeFactor(subdetector);
  }

  public boolean isGiant(int index, int subdetector) {
    return giants.chance(key(index, subdetector), size.giantFraction());
  }

  public int length(int index, int subdetector) {
    if (isGiant(index, subdetector)) {
      return size.giantBytes();
    }
    double bytes =
        meanBytes[subdetector]
            * types.sizeFactor(index)
            * spread.factor(sizes.bits(key(index, subdetector)));
    return (int) Math.min(Limits.MAX_FRAGMENT_BYTES, Math.round(bytes));
  }

  public byte[] value(int index, int subdetector) {
    byte[] value = new byte[length(index, subdetector)];
    long word = contents.bits(key(index, subdetector));
    long step = step(index, subdetector);
    int at = 0;
    for (; at <= value.length - Long.BYTES; at += Long.BYTES) {
      WORDS.set(value, at, word);
      word += step;
    }
    for (long last = word; at < value.length; at++, last >>>= Byte.SIZE) {
      value[at] = (byte) last;
    }
    return value;
  }

  /** The bytes of a conflicting put. They differ in one bit, which is the hardest to notice. */
  public byte[] rival(int index, int subdetector) {
    byte[] value = value(index, subdetector);
    if (value.length == 0) {
      return new byte[1];
    }
    value[sizes.below(~key(index, subdetector), value.length)] ^= 1;
    return value;
  }

  /** Whether these are the fragment's bytes. It allocates nothing. */
  public boolean matches(int index, int subdetector, byte[] value) {
    if (value.length != length(index, subdetector)) {
      return false;
    }
    long word = contents.bits(key(index, subdetector));
    long step = step(index, subdetector);
    long differences = 0;
    int at = 0;
    for (; at <= value.length - Long.BYTES; at += Long.BYTES) {
      differences |= (long) WORDS.get(value, at) ^ word;
      word += step;
    }
    for (long last = word; at < value.length; at++, last >>>= Byte.SIZE) {
      differences |= value[at] ^ (byte) last;
    }
    return differences == 0;
  }

  /**
   * A fragment's words rise by this from a random first one. So each depends on all of the key and
   * on its place, at the cost of one addition. It is odd, so that no word comes twice.
   */
  private long step(int index, int subdetector) {
    return contents.bits(~key(index, subdetector)) | 1;
  }
}
