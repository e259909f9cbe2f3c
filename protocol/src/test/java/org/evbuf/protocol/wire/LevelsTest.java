package org.evbuf.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The same messages as two releases declare them, of which the second brings level 15. */
@SuppressWarnings({"SameNameButDifferent", "UnusedNestedClass", "UnusedVariable"})
class LevelsTest {
  private interface Old {
    Codec<Message> CODEC = Codec.ofUnit(Message.class, new Release("1.0", 14, 14));

    enum Colour {
      RED,
      GREEN
    }

    sealed interface Message {}

    @Tag(1)
    record Paint(long id, Colour colour, List<Spot> spots) implements Message {}

    record Spot(int x) {}
  }

  private interface New {
    Codec<Message> CODEC = Codec.ofUnit(Message.class, new Release("2.0", 14, 15));

    enum Colour {
      RED,
      GREEN,
      @Since(15)
      BLUE
    }

    sealed interface Message {}

    @Tag(1)
    record Paint(
        long id,
        @Since(15) @Usually("MATT") String finish,
        Colour colour,
        List<Spot> spots,
        @Since(value = 15, droppable = true) long tookMs)
        implements Message {
      static final String MATT = "matt";
    }

    record Spot(int x, @Since(15) int y) {}

    @Tag(2)
    @Since(15)
    record Erase(long id) implements Message {}

    @Tag(3)
    record Blanks(@Since(15) Extras extras) implements Message {}

    record Extras(
        boolean flag,
        Colour colour,
        String text,
        long[] numbers,
        List<Spot> spots,
        Optional<Spot> spot) {}
  }

  private static final Old.Paint OLD = new Old.Paint(7, Old.Colour.GREEN, List.of(new Old.Spot(3)));

  private static New.Paint paint(String finish, New.Colour colour, int y, long tookMs) {
    return new New.Paint(7, finish, colour, List.of(new New.Spot(3, y)), tookMs);
  }

  @Test
  void atTheOlderLevelTheNewerReleaseWritesAndReadsTheSameBytes() {
    New.Paint same = paint("matt", New.Colour.GREEN, 0, 0);
    assertThat(New.CODEC.at(14).encode(same)).isEqualTo(Old.CODEC.encode(OLD));
    assertThat(New.CODEC.at(15).decode(Old.CODEC.encode(OLD))).isEqualTo(same);
  }

  @Test
  void unlessToldOtherwiseAReleaseWritesItsOlderLevelWithoutTheGauges() {
    assertThat(New.CODEC.encode(paint("matt", New.Colour.GREEN, 0, 99)))
        .isEqualTo(Old.CODEC.encode(OLD));
  }

  @Test
  void whatALevelAddedIsKeptAtItAndThrowsBelowIt() {
    for (New.Message message :
        List.of(
            paint("gloss", New.Colour.RED, 0, 5),
            paint("matt", New.Colour.BLUE, 0, 5),
            paint("matt", New.Colour.RED, 4, 5),
            new New.Erase(7))) {
      assertThat(New.CODEC.decode(New.CODEC.at(15).encode(message))).isEqualTo(message);
      assertThatThrownBy(() -> New.CODEC.at(14).encode(message))
          .isInstanceOf(LevelException.class)
          .hasMessageEndingWith("needs level 15, and can't be written at level 14");
    }
  }

  @Test
  void aComponentThatALevelLacksReadsAsBlank() {
    byte[] bytes = {Codec.markOf(14), 3};
    New.Blanks read = (New.Blanks) New.CODEC.decode(bytes);
    assertThat(read.extras())
        .usingRecursiveComparison()
        .isEqualTo(
            new New.Extras(false, New.Colour.RED, "", new long[0], List.of(), Optional.empty()));
    assertThat(New.CODEC.at(14).encode(read)).isEqualTo(bytes);
  }

  @Test
  void aReleaseRefusesAUnitOfALevelThatItLacks() {
    byte[] newer = New.CODEC.at(15).encode(paint("matt", New.Colour.RED, 0, 0));
    assertThatThrownBy(() -> Old.CODEC.decode(newer))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("release 1.0 (level 14) lacks level 15");
  }

  @Test
  void aLaterLevelsTagsAndConstantsAreMalformedAtAnEarlierOne() {
    byte[] erase = New.CODEC.at(15).encode(new New.Erase(7));
    erase[0] = Codec.markOf(14);
    assertThatThrownBy(() -> New.CODEC.decode(erase)).isInstanceOf(MalformedException.class);

    byte[] blue = Old.CODEC.encode(OLD);
    blue[2 + Long.BYTES] = (byte) New.Colour.BLUE.ordinal();
    assertThatThrownBy(() -> New.CODEC.decode(blue)).isInstanceOf(MalformedException.class);
  }

  record Entry(int level, @Since(15) int extra) implements Leveled {}

  @Test
  void aLeveledUnitKeepsItsOwnLevelAndPassesNoLowerLink() {
    Codec<Entry> codec = Codec.ofUnit(Entry.class, new Release("2.0", 14, 15));
    assertThat(codec.at(15).encode(new Entry(14, 0))).containsExactly(Codec.markOf(14));
    assertThat(codec.decode(codec.encode(new Entry(15, 3)))).isEqualTo(new Entry(15, 3));
    assertThatThrownBy(() -> codec.at(14).encode(new Entry(15, 0)))
        .isInstanceOf(LevelException.class);
    assertThat(codec.decode(new byte[] {0})).isEqualTo(new Entry(Release.NO_LEVEL, 0));
  }

  @Test
  void aUnitFromBeforeLevelsIsStillRead() {
    byte[] marked = Old.CODEC.encode(OLD);
    assertThat(New.CODEC.at(15).decode(Arrays.copyOfRange(marked, 1, marked.length)))
        .isEqualTo(paint("matt", New.Colour.GREEN, 0, 0));
  }
}
