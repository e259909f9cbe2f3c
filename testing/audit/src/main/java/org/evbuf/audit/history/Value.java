package org.evbuf.audit.history;

import java.util.zip.CRC32C;

/**
 * A fragment as the history remembers it. The audit's bytes are random, so a CRC tells them apart.
 */
public record Value(Key key, int length, int checksum) {
  public static Value of(Key key, byte[] bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return new Value(key, bytes.length, (int) crc.getValue());
  }

  @Override
  public String toString() {
    return "%s=%d:%08x".formatted(key, length, checksum);
  }
}
