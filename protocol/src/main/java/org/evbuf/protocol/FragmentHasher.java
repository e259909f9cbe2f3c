package org.evbuf.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * The hash that guards a value from readout to worker against damage, though not against forgery.
 * It is no CRC, because fragments that end in their own CRC all share one. An instance serves one
 * thread.
 */
public final class FragmentHasher {
  private static final Hasher64 XXH3 = Hashing.xxh3_64();

  /** Larger values are hashed in pieces, so that the scratch buffer never grows beyond this. */
  private static final int SCRATCH_BYTES = 16 << 10;

  /** Java is as quick over a shorter value. */
  private static final int MIN_VECTORISED_BYTES = 512;

  /** A quicker way to the same hashes, for any thread. */
  public interface Vectorised {
    long hash(byte[] value, int offset, int length);

    /** The buffer is direct, and in one piece. */
    long hash(ByteBuf values, int index, int length);
  }

  private static volatile @Nullable Vectorised vectorised;

  /** Made when first needed, since every replica has a hasher. */
  private byte[] scratch = {};

  /** For the transport, which loads native code. */
  public static void use(Vectorised code) {
    vectorised = code;
  }

  private static @Nullable Vectorised vectorisedFor(int length) {
    return length < MIN_VECTORISED_BYTES ? null : vectorised;
  }

  public static long hash(byte[] value, int offset, int length) {
    Vectorised quick = vectorisedFor(length);
    return quick != null
        ? quick.hash(value, offset, length)
        : XXH3.hashBytesToLong(value, offset, length);
  }

  /** For a value that was just copied from {@code source}: hashes whichever is quicker. */
  public static long hashOfCopy(byte[] value, ByteBuf source, int index) {
    Vectorised quick = vectorisedFor(value.length);
    return quick != null && source.isDirect() && source.isContiguous()
        ? quick.hash(source, index, value.length)
        : hash(value, 0, value.length);
  }

  /** For a value that comes in pieces, and is not kept. */
  public static HashStream64 stream() {
    return XXH3.hashStream();
  }

  public long hash(ByteBuf values, int index, int length) {
    Vectorised quick = vectorisedFor(length);
    if (quick != null && values.isDirect() && values.isContiguous()) {
      return quick.hash(values, index, length);
    }
    return hash(XXH3, values, index, length);
  }

  /** Its buffer, for a caller's own hash. Each call of this class may overwrite it. */
  public byte[] scratch() {
    if (scratch.length == 0) {
      scratch = new byte[SCRATCH_BYTES];
    }
    return scratch;
  }

  /** With any function, which reads an array quicker than a buffer. */
  public long hash(Hasher64 function, ByteBuf values, int index, int length) {
    byte[] scratch = scratch();
    if (length <= SCRATCH_BYTES) {
      values.getBytes(index, scratch, 0, length);
      return function.hashBytesToLong(scratch, 0, length);
    }
    HashStream64 stream = function.hashStream();
    for (int done = 0; done < length; done += SCRATCH_BYTES) {
      int piece = Math.min(SCRATCH_BYTES, length - done);
      values.getBytes(index + done, scratch, 0, piece);
      stream.putBytes(scratch, 0, piece);
    }
    return stream.getAsLong();
  }
}
