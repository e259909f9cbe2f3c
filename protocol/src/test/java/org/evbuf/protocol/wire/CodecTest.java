package org.evbuf.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.evbuf.protocol.Role;

class CodecTest {
  sealed interface Shape {}

  @Tag(1)
  record Dot() implements Shape {}

  @Tag(2)
  record Circle(int radius) implements Shape {
    Circle {
      if (radius < 0) {
        throw new IllegalArgumentException("a negative radius");
      }
    }
  }

  record Sample(
      boolean flag,
      Role role,
      long number,
      String text,
      byte[] bytes,
      int[] ints,
      List<Shape> shapes) {}

  record Widened(long width, boolean flag, List<Long> ids, String added) {
    Widened {
      if (width == 0) {
        throw new IllegalArgumentException("no width");
      }
    }

    @FormerComponents(before = 4)
    Widened(int width, boolean flag, List<Long> ids) {
      this(width, flag, ids, "default");
    }
  }

  record TwiceWidened(int first, int second, int third) {
    @FormerComponents(before = 4)
    TwiceWidened(int first) {
      this(first, -1);
    }

    @FormerComponents(before = 5)
    TwiceWidened(int first, int second) {
      this(first, second, -1);
    }
  }

  record Holder(List<Widened> all) {}

  private static final Codec<Sample> CODEC = Codec.of(Sample.class);
  private static final Sample SAMPLE =
      new Sample(
          true,
          Role.WORKER,
          -2,
          "é",
          new byte[] {9},
          new int[] {3},
          List.of(new Dot(), new Circle(5)));

  @Example
  void theLayoutIsTheDocumentedOne() {
    String expected =
        "01 01 fffffffffffffffe 00000002c3a9 0000000109 0000000100000003 00000002 01 0200000005";
    assertThat(HexFormat.of().formatHex(CODEC.encode(SAMPLE))).isEqualTo(expected.replace(" ", ""));
  }

  @Example
  void aChangedRecordIsReadInBothItsFormsAndWrittenInTheNew() {
    Codec<Holder> codec = Codec.of(Holder.class);
    String former = "00000040 01 000000010000000000000007".replace(" ", "");
    String current = "fc 0000010000000000 00 00000000 0000000178".replace(" ", "");
    Widened wide = new Widened(1L << 40, false, List.of(), "x");

    assertThat(codec.decode(HexFormat.of().parseHex("00000002" + former + current)).all)
        .containsExactly(new Widened(64, true, List.of(7L), "default"), wide);
    assertThat(HexFormat.of().formatHex(codec.encode(new Holder(List.of(wide)))))
        .isEqualTo("00000001" + current);
    assertMalformed(Widened.class, "000000000100000000", "no width");
    assertMalformed(Widened.class, "0000004001", "malformed Widened");
    assertMalformed(Widened.class, "", "malformed Widened");
  }

  @Example
  void aRecordThatChangedTwiceIsReadInAllItsForms() {
    Codec<TwiceWidened> codec = Codec.of(TwiceWidened.class);

    assertThat(List.of("00000001", "fc0000000100000002", "fb000000010000000200000003"))
        .map(hex -> codec.decode(HexFormat.of().parseHex(hex)))
        .containsExactly(new TwiceWidened(1), new TwiceWidened(1, 2), new TwiceWidened(1, 2, 3));
  }

  @Property(seed = "1", tries = 300)
  void valuesComeBackEqual(
      @ForAll boolean flag,
      @ForAll Role role,
      @ForAll long number,
      @ForAll String text,
      @ForAll byte[] bytes,
      @ForAll int[] ints) {
    Sample sample = new Sample(flag, role, number, text, bytes, ints, SAMPLE.shapes);
    assertThat(CODEC.decode(CODEC.encode(sample))).usingRecursiveComparison().isEqualTo(sample);
  }

  @Example
  void theSizeIsExactEvenForBrokenUnicode() {
    Codec<String> codec = Codec.of(String.class);
    for (String text :
        List.of("😀", "\ud83d", "\ude00", "\ud83dé", "\ud83d\ud83d\ude00", "\ude00\ud83d")) {
      ByteBuf out = Unpooled.buffer();
      codec.write(out, text);
      assertThat(out.readableBytes()).isEqualTo(codec.size(text)).isEqualTo(4 + out.getInt(0));
    }
  }

  @Example
  void everyTruncationAndAnyExtraByteIsMalformed() {
    byte[] whole = CODEC.encode(SAMPLE);
    for (int length = 0; length <= whole.length + 1; length++) {
      byte[] other = Arrays.copyOf(whole, length);
      if (length != whole.length) {
        assertThatThrownBy(() -> CODEC.decode(other)).isInstanceOf(MalformedException.class);
      }
    }
  }

  @Example
  void badTagsCountsConstantsAndValuesAreMalformed() {
    assertMalformed(Shape.class, "03", "unknown message tag");
    assertMalformed(Shape.class, "ff", "unknown message tag");
    assertMalformed(Shape.class, "02ffffffff", "a negative radius");
    assertMalformed(int[].class, "7fffffff00000000", "exceeds the bytes that follow");
    assertMalformed(byte[].class, "ffffffff", "exceeds the bytes that follow");
    assertMalformed(Role.class, "7f", "malformed Role");
  }

  @Example
  void writingABufferLeavesItUnread() {
    ByteBuf value = Unpooled.wrappedBuffer(new byte[] {1, 2, 3}).skipBytes(1);
    assertThat(Codec.of(ByteBuf.class).encode(value)).containsExactly(0, 0, 0, 2, 2, 3);
    assertThat(value.readableBytes()).isEqualTo(2);
  }

  private static void assertMalformed(Class<?> type, String hex, String message) {
    assertThatThrownBy(() -> Codec.of(type).decode(HexFormat.of().parseHex(hex)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining(message);
  }
}
