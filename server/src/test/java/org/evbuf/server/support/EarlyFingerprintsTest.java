package org.evbuf.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

class EarlyFingerprintsTest {
  private final FragmentHasher hasher = new FragmentHasher();
  private final ConcurrentMap<Integer, Fingerprinter> lastByGroup = new ConcurrentHashMap<>();

  /** Stored fingerprints depend on these, so a new version of the library must give the same. */
  @Test
  void fingerprintsAreThoseOfFormat14() {
    Fingerprinter fingerprinter = new Fingerprinter(7);

    assertThat(fingerprinter.ofValues(zeros(0, 100, 20_000), hasher))
        .containsExactly(-7837408384893730096L, -1749442016837586216L, -1674032933571260531L);
  }

  @Test
  void theyAreTakenOnArrivalOnceTheKeyIsKnown() {
    Fingerprinter needed = new Fingerprinter(7);
    long[] expected = needed.ofValues(zeros(100), hasher);
    assertThat(arrive().by(needed, zeros(100), hasher)).isEqualTo(expected);

    assertThat(arrive().by(needed, Fragments.NONE, hasher)).isEqualTo(expected);
  }

  @Test
  void thoseOfAnotherKeyAreNotUsed() {
    long[] former = arrive().by(new Fingerprinter(7), zeros(100), hasher);
    Fingerprinter needed = new Fingerprinter(8);

    assertThat(arrive().by(needed, zeros(100), hasher))
        .isEqualTo(needed.ofValues(zeros(100), hasher))
        .isNotEqualTo(former);
  }

  private EarlyFingerprints arrive() {
    return new EarlyFingerprints(new Request.Put(1, 1, zeros(100)), lastByGroup, hasher);
  }

  private static Fragments zeros(int... lengths) {
    byte[] table = new byte[lengths.length * FragmentTable.ROW_BYTES];
    int bytes = 0;
    for (int row = 0; row < lengths.length; bytes += lengths[row++]) {
      FragmentTable.setRow(table, row, row, 0, lengths[row], 0);
    }
    return new Fragments(table, Unpooled.wrappedBuffer(new byte[bytes]));
  }
}
