package org.evbuf.server.support;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import java.security.MessageDigest;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.ValueDigest;
import org.evbuf.protocol.net.Digests;

/**
 * Takes the fingerprints that tell a repeat from a conflict: Polymur under a group's secret key.
 * Whoever lacks the key can't make two values collide, so neither it nor a fingerprint may reach a
 * client. Any thread may use it.
 *
 * <p>A large value's is taken from its SHA-256, so that a client can prove a repeat without sending
 * it. See journal/fingerprints.md.
 */
public final class Fingerprinter {
  private final long key;
  private final Hasher64 polymur;

  public Fingerprinter(long key) {
    this.key = key;
    polymur = Hashing.polymurHash2_0(/* tweak= */ 0, key);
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
      int length = rows.length(row);
      if (ValueDigest.isLarge(length)) {
        MessageDigest sha256 = Digests.newSha256();
        sha256.update(values.nioBuffer(at, length));
        column[row] = of(sha256.digest(), 0, Digests.BYTES);
      } else {
        column[row] = usable(hasher.hash(polymur, values, at, length));
      }
    }
    return column;
  }

  /** As far as they follow from a comparison: those of empty values, and of large ones. */
  public long[] ofDigests(FragmentTable rows, byte[] sha256s) {
    long[] column = new long[rows.count()];
    for (int row = 0, at = 0; row < column.length; row++) {
      int bytes = ValueDigest.sha256Bytes(rows.length(row));
      if (rows.length(row) == 0 || (bytes > 0 && at + bytes <= sha256s.length)) {
        column[row] = of(sha256s, at, bytes);
        at += bytes;
      }
    }
    return column;
  }

  private long of(byte[] bytes, int offset, int length) {
    return usable(polymur.hashBytesToLong(bytes, offset, length));
  }

  private static long usable(long hash) {
    return hash == FragmentTable.NO_FINGERPRINT ? 1 : hash;
  }
}
