package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FragmentHasherTest {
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
