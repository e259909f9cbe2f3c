package org.evbuf.server.raft;

import static it.unimi.dsi.fastutil.HashCommon.murmurHash3;

import java.util.zip.CRC32C;

/**
 * An entry's digest stands for the whole log up to it. Its index and term don't, since a machine
 * that is restored from a snapshot uses both again.
 */
public final class Digests {
  private Digests() {}

  /** A put's command has the hashes of its values, so those count too. */
  public static long after(long previous, long term, byte[] content) {
    CRC32C crc = new CRC32C();
    crc.update(content);
    return murmurHash3(murmurHash3(previous + term) + (int) crc.getValue());
  }

  /** That of a generation's start, and of whatever was stored before format 12. */
  public static long ofPosition(long index, long term) {
    return murmurHash3(murmurHash3(index) + term);
  }
}
