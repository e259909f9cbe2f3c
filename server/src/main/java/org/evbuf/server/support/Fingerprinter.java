package org.evbuf.server.support;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;

/**
 * Takes the fingerprints that tell a repeat from a conflict: Polymur under a group's secret key.
 * Whoever lacks the key can't make two values collide, so neither it nor a fingerprint may reach a
 * client. Any thread may use it. See journal/fingerprints.md.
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
      column[row] = usable(hasher.hash(polymur, values, at, rows.length(row)));
    }
    return column;
  }

  public long ofEmptyValue() {
    return usable(polymur.hashBytesToLong(new byte[0]));
  }

  private static long usable(long hash) {
    return hash == FragmentTable.NO_FINGERPRINT ? 1 : hash;
  }
}
