package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.server.support.Fingerprinter;
import org.jspecify.annotations.Nullable;

/**
 * Judges whether a copy of a group's payload is intact. One that was saved without a CRC must also
 * have its fingerprint, which sees the damage that XXH3 is blind to.
 */
final class CopyChecker {
  private final FragmentHasher hasher = new FragmentHasher();
  private final FingerprintKey key;

  /** Made when first needed, which it never is for payloads with CRCs. */
  private @Nullable Fingerprinter fingerprinter;

  CopyChecker(FingerprintKey key) {
    this.key = key;
  }

  boolean isIntact(Checksum checksum, long fingerprint, ByteBuf values, int index, int length) {
    if (!hasher.matches(checksum, values, index, length)) {
      return false;
    } else if (checksum.hasCrc()
        || fingerprint == FragmentTable.NO_FINGERPRINT
        // The dump of a damaged checkpoint may have events without the key.
        || key.value == FingerprintKey.NONE) {
      return true;
    } else if (fingerprinter == null) {
      fingerprinter = new Fingerprinter(key.value);
    }
    return fingerprinter.of(values, index, length, hasher) == fingerprint;
  }
}
