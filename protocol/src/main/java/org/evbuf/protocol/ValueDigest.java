package org.evbuf.protocol;

import com.dynatrace.hash4j.hashing.HashStream64;
import java.security.MessageDigest;
import org.evbuf.protocol.net.Digests;
import org.jspecify.annotations.Nullable;

/**
 * What stands in for a value whose bytes are not sent. Length and hash can only show that it is not
 * the saved one, since a value can be made to have another's.
 *
 * @param hash that of {@link FragmentHasher}
 * @param sha256 proves a {@link #isLarge large} value to be the saved one. It is empty for the rest
 */
public record ValueDigest(int length, long hash, byte[] sha256) {
  /** Part of the disk format: fingerprints of longer values are taken from their SHA-256. */
  public static final int LARGE_BYTES = 256 << 10;

  private static final byte[] NONE = {};

  public ValueDigest {
    if (sha256.length != sha256Bytes(length)) {
      throw new IllegalArgumentException("a digest has a SHA-256 just if its value is large");
    }
  }

  public static ValueDigest of(byte[] value) {
    return new ValueDigest(
        value.length, FragmentHasher.hash(value, 0, value.length), sha256Of(value));
  }

  public static boolean isLarge(int length) {
    return length >= LARGE_BYTES;
  }

  /** The size of {@link #sha256} for a value of this length. */
  public static int sha256Bytes(int length) {
    return isLarge(length) ? Digests.BYTES : 0;
  }

  /** As {@link #sha256}. */
  public static byte[] sha256Of(byte[] value) {
    return isLarge(value.length) ? Digests.newSha256().digest(value) : NONE;
  }

  /** For a value that comes in pieces, and is not kept. */
  public static final class Builder {
    private final int length;
    private final HashStream64 hash = FragmentHasher.stream();
    private final @Nullable MessageDigest sha256;

    public Builder(int length) {
      this.length = length;
      sha256 = isLarge(length) ? Digests.newSha256() : null;
    }

    public void add(byte[] piece) {
      hash.putBytes(piece);
      if (sha256 != null) {
        sha256.update(piece);
      }
    }

    public ValueDigest build() {
      return new ValueDigest(length, hash.getAsLong(), sha256 == null ? NONE : sha256.digest());
    }
  }
}
