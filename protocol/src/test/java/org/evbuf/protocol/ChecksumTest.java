package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChecksumTest {
  private static final Codec<Fragments> OLDER = Codec.of(Fragments.class).at(14);
  private static final Codec<Fragments> NEWER = OLDER.at(Checksum.CRC_LEVEL);
  private static final int BLIND_BYTE = 8;

  private final FragmentHasher hasher = new FragmentHasher();

  /** It begins as XXH3's secret does. From 17 to 240 bytes, that hides the next eight. */
  private static byte[] awkward(int length) {
    return Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), length);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 16, 17, 32, 128, 129, 240, 241, 2048})
  void itSeesEveryFlippedBit(int length) {
    byte[] value = awkward(length);
    Checksum saved = FragmentHasher.checksum(value);
    assertThat(hasher.matches(saved, Unpooled.wrappedBuffer(value), 0, length)).isTrue();

    for (int bit = 0; bit < Byte.SIZE * length; bit++) {
      byte[] copy = value.clone();
      copy[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(hasher.matches(saved, Unpooled.wrappedBuffer(copy), 0, length)).isFalse();
      assertThat(FragmentHasher.copyMatches(saved, copy, Unpooled.wrappedBuffer(copy), 0))
          .isFalse();
    }
  }

  @Test
  void valuesThatEndInTheirOwnCrcAreToldApart() {
    SplittableRandom random = new SplittableRandom(1);
    byte[] first = endingInItsCrc(random);
    byte[] second = endingInItsCrc(random);

    assertThat(FragmentHasher.crc(first)).isEqualTo(FragmentHasher.crc(second));
    assertThat(FragmentHasher.checksum(first).agreesWith(FragmentHasher.checksum(second)))
        .isFalse();
  }

  @Test
  void eachLevelIsWrittenItsOwnForm() {
    byte[] value = awkward(32);
    Checksum withCrc = FragmentHasher.checksum(value);
    Checksum bare = Checksum.ofHash(FragmentHasher.hash(value, 0, value.length));

    assertThat(withCrc.agreesWith(bare)).isTrue();
    for (Checksum given : new Checksum[] {withCrc, bare}) {
      assertThat(sent(OLDER, given, value).checksum(0)).isEqualTo(bare);
      assertThat(sent(NEWER, given, value).checksum(0)).isEqualTo(withCrc);
      assertThat(sent(NEWER, given, value).type(0)).isEqualTo(Limits.MAX_TYPES);
    }
  }

  @Test
  void anOlderReaderIsShownDamageThatItsHashIsBlindTo() {
    byte[] value = awkward(32);
    Checksum saved = FragmentHasher.checksum(value);
    long hash = FragmentHasher.hash(value, 0, value.length);
    value[BLIND_BYTE] ^= 1;

    assertThat(FragmentHasher.hash(value, 0, value.length)).isEqualTo(hash);
    assertThat(sent(OLDER, saved, value).checksum(0)).isNotEqualTo(Checksum.ofHash(hash));
  }

  @Test
  void aWrongHashStaysWrongWithACrc() {
    byte[] value = awkward(32);
    Checksum wrong = Checksum.ofHash(FragmentHasher.hash(value, 0, value.length) ^ 1);

    assertThat(sent(NEWER, wrong, value).checksum(0)).isNotEqualTo(FragmentHasher.checksum(value));
  }

  private static FragmentTable sent(Codec<Fragments> codec, Checksum checksum, byte[] value) {
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, 1, 2, Limits.MAX_TYPES, value.length, checksum);
    return codec.decode(codec.encode(new Fragments(table, Unpooled.wrappedBuffer(value)))).rows();
  }

  private static byte[] endingInItsCrc(SplittableRandom random) {
    byte[] body = new byte[100];
    random.nextBytes(body);
    return ByteBuffer.allocate(body.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(body)
        .putInt(FragmentHasher.crc(body))
        .array();
  }
}
