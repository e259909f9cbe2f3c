package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class FragmentHasherTest {
  /** The first eight bytes are those of the hash's public secret, and cancel the next eight. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/forged-values-pass-as-identical.md",
      withExceptions = AssertionError.class)
  void valuesThatWereMadeToCollideAreToldApart() {
    byte[] first = Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);
    byte[] second = first.clone();
    second[8] = 1;
    assertThat(FragmentHasher.hash(second, 0, 32)).isNotEqualTo(FragmentHasher.hash(first, 0, 32));
  }

  @Test
  void aValueHashedInPiecesHasTheHashOfTheWhole() {
    byte[] bytes = new byte[Limits.MAX_FRAGMENT_BYTES + 7];
    new Random(1).nextBytes(bytes);
    FragmentHasher hasher = new FragmentHasher();
    for (int length :
        new int[] {0, 1, 2048, 16_384, 16_385, 32_768, 100_001, Limits.MAX_FRAGMENT_BYTES}) {
      assertThat(hasher.hash(Unpooled.wrappedBuffer(bytes), 7, length))
          .as("%d bytes", length)
          .isEqualTo(FragmentHasher.hash(bytes, 7, length));
    }
  }
}
