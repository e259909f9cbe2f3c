package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.dynatrace.hash4j.hashing.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.Limits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class NativeXxh3Test {
  @Test
  @EnabledOnOs(OS.LINUX)
  void aBusyThreadHashesValuesOfAnySizeAsJavaDoes() {
    assertThat(NativeXxh3.load()).isTrue();
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 1_000; i++) {
      byte[] value = new byte[i % 10 == 0 ? 32 << 10 : random.nextInt(40_000)];
      random.nextBytes(value);
      long expected = FragmentHasher.stream().putBytes(value).getAsLong();
      ByteBuf source = Transport.ALLOCATOR.directBuffer().writeZero(i).writeBytes(value);

      assertEquals(expected, FragmentHasher.hash(value, 0, value.length));
      assertThat(FragmentHasher.copyMatches(Checksum.ofHash(expected), value, source, i)).isTrue();
      source.release();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theNativeCodeGivesJavasHashes() {
    assertThat(NativeXxh3.load()).isTrue();
    byte[] bytes = new byte[Limits.MAX_FRAGMENT_BYTES + 64];
    new Random(1).nextBytes(bytes);
    ByteBuf direct = Unpooled.directBuffer().writeBytes(bytes);
    FragmentHasher hasher = new FragmentHasher();
    IntStream.concat(IntStream.range(0, 5000), IntStream.of(100_001, Limits.MAX_FRAGMENT_BYTES))
        .forEach(
            length -> {
              int at = 1 + length % 63;
              long expected = Hashing.xxh3_64().hashBytesToLong(bytes, at, length);
              assertThat(FragmentHasher.hash(bytes, at, length)).isEqualTo(expected);
              assertThat(hasher.hash(direct, at, length)).isEqualTo(expected);
              assertThat(hasher.hash(direct.slice(at, length).asReadOnly(), 0, length))
                  .isEqualTo(expected);
            });
    direct.release();
  }
}
