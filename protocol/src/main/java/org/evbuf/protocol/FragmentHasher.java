package org.evbuf.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Takes and checks a value's {@link Checksum}. Its hash is XXH3. An instance serves one thread. */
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

  public static int crc(byte[] value) {
    return crc(ByteBuffer.wrap(value));
  }

  private static int crc(ByteBuffer value) {
    CRC32C crc = new CRC32C();
    crc.update(value);
    return (int) crc.getValue();
  }

  public static Checksum checksum(byte[] value) {
    return Checksum.of(hash(value, 0, value.length), crc(value));
  }

  /** For a value that was just copied from {@code source}: hashes whichever is quicker. */
  public static boolean copyMatches(Checksum expected, byte[] value, ByteBuf source, int index) {
    Vectorised quick = vectorisedFor(value.length);
    long hash =
        quick != null && source.isDirect() && source.isContiguous()
            ? quick.hash(source, index, value.length)
            : hash(value, 0, value.length);
    return expected.equals(inForm(expected.hasCrc(), hash, ByteBuffer.wrap(value)));
  }

  public boolean matches(Checksum expected, ByteBuf values, int index, int length) {
    long hash = hash(values, index, length);
    return expected.equals(inForm(expected.hasCrc(), hash, values.nioBuffer(index, length)));
  }

  /** The value's checksum in the other form. If it doesn't match this one, nor will it that. */
  Checksum converted(Checksum given, ByteBuf values, int index, int length) {
    long hash = hash(values, index, length);
    Checksum withCrc = Checksum.of(hash, crc(values.nioBuffer(index, length)));
    Checksum bare = Checksum.ofHash(hash);
    Checksum other = given.hasCrc() ? bare : withCrc;
    boolean intact = given.equals(given.hasCrc() ? withCrc : bare);
    return intact ? other : new Checksum(~other.bits(), other.hasCrc());
  }

  private static Checksum inForm(boolean withCrc, long hash, ByteBuffer value) {
    return withCrc ? Checksum.of(hash, crc(value)) : Checksum.ofHash(hash);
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
