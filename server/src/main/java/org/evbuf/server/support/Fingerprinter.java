package org.evbuf.server.support;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.net.Digests;

/**
 * Takes the fingerprints that tell a repeat from a conflict: NH and then Polymur, under a group's
 * secret key. Whoever lacks the key can't make two values collide, so neither it nor a fingerprint
 * may reach a client. Any thread may use it. See journal/decisions/fingerprints.md.
 */
public final class Fingerprinter {
  /** Polymur alone is quicker over a shorter value. */
  private static final int MIN_COMPRESSED_BYTES = 512;

  private final long key;
  private final NhCompressor compressor;
  private final Hasher64 polymur;

  public Fingerprinter(long key) {
    this.key = key;
    LongBuffer secret = expand(key, NhCompressor.BLOCK_WORDS + 1);
    compressor = new NhCompressor(secret);
    polymur = Hashing.polymurHash2_0(/* tweak= */ 0, secret.get());
  }

  /** SHA-256 of the key and a counter. */
  private static LongBuffer expand(long key, int words) {
    ByteBuffer secret = ByteBuffer.allocate(words * Long.BYTES);
    while (secret.hasRemaining()) {
      byte[] counted =
          ByteBuffer.allocate(2 * Long.BYTES).putLong(key).putLong(secret.position()).array();
      byte[] digest = Digests.hash(counted);
      secret.put(digest, 0, Math.min(digest.length, secret.remaining()));
    }
    return secret.flip().asLongBuffer();
  }

  public long key() {
    return key;
  }

  /** One for each row. The hasher lends its buffer. */
  public long[] ofValues(Fragments fragments, FragmentHasher hasher) {
    FragmentTable rows = fragments.rows();
    ByteBuf values = fragments.values();
    long[] column = new long[rows.count()];
    for (int row = 0, at = values.readerIndex(); row < column.length; at += rows.length(row++)) {
      column[row] = of(values, at, rows.length(row), hasher);
    }
    return column;
  }

  public long of(ByteBuf values, int index, int length, FragmentHasher hasher) {
    return usable(
        length < MIN_COMPRESSED_BYTES
            ? hasher.hash(polymur, values, index, length)
            : polymur.hashBytesToLong(
                compressor.compress(values, index, length, hasher.scratch())));
  }

  public long ofEmptyValue() {
    return usable(polymur.hashBytesToLong(new byte[0]));
  }

  private static long usable(long hash) {
    return hash == FragmentTable.NO_FINGERPRINT ? 1 : hash;
  }
}
