package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;

class RunTableTest {
  private static final RunTable.Form FORM = new RunTable.Form();

  @Test
  void itAgreesWithAMapInOrderOfInsertion() {
    Random random = new Random(1);
    Map<Long, RunRecord> model = new LinkedHashMap<>();
    RunTable table = RunTable.of(List.of());
    for (int edit = 0; edit < 200; edit++) {
      List<RunRecord> changed =
          random
              .longs(random.nextInt(12), 0, 1000)
              .mapToObj(run -> anyRecord(run << 22, random))
              .toList();
      changed.forEach(record -> model.put(record.run(), record));
      table = table.with(changed);

      assertThat(table).isEqualTo(List.copyOf(model.values()));
      assertThat(table.unclosed())
          .isEqualTo(model.values().stream().filter(run -> run.state() != State.CLOSED).toList());
      byte[] packed = FORM.pack(table);
      RunTable read = FORM.unpack(packed);
      assertThat(packed)
          .hasSize((int) table.encodedBytes())
          .isEqualTo(FORM.pack(List.copyOf(read)));
      assertThat(read).isEqualTo(table);
      assertThat(read.unclosed()).isEqualTo(table.unclosed());
      for (long run = 0; run < (1100L << 22); run += 1 << 21) {
        Optional<RunRecord> wanted = Optional.ofNullable(model.get(run));
        assertThat(table.find(run)).isEqualTo(read.find(run)).isEqualTo(wanted);
      }
    }
  }

  @Test
  void damagedBytesAreReadOrRefusedAsMalformed() {
    Random random = new Random(1);
    byte[] packed =
        FORM.pack(LongStream.range(0, 300).mapToObj(run -> anyRecord(run, random)).toList());
    int refused = 0;
    for (int round = 0; round < 1_000; round++) {
      byte[] damaged = packed.clone();
      damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      try {
        assertThat(FORM.unpack(damaged)).isNotEmpty();
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  @Test
  void aClosedRunIsFollowedOnlyWhenItHasChanged() {
    RunTable older =
        RunTable.of(List.of(record(1, State.CLOSED), record(2, State.OPEN), record(3, State.OPEN)));
    RunTable newer = older.with(List.of(record(3, State.CLOSED), record(4, State.CLOSED)));
    assertThat(newer.unclosedOrChangedSince(older))
        .extracting(RunRecord::run)
        .containsExactly(2L, 3L, 4L);
  }

  private static RunRecord anyRecord(long run, Random random) {
    return new RunRecord(
        run,
        RunSettings.of(1 + random.nextInt(40)).withRangeWidth(1L << (random.nextInt(3) * 20)),
        random.nextInt(3),
        State.values()[random.nextInt(3)],
        random.nextInt(100),
        random.nextBoolean() ? List.of() : LeftOutsTest.spansOf(new Random(random.nextInt(200))),
        Judges.NONE,
        anyProvenance(run, random));
  }

  private static Provenance anyProvenance(long run, Random random) {
    Provenance own =
        random.nextBoolean()
            ? Provenance.UNKNOWN
            : Provenance.of(run + new Random(random.nextInt(3)).nextLong());
    return random.nextInt(4) > 0
        ? own
        : own.replaying(new Provenance.Source(random.nextInt(1000), random.nextLong()));
  }

  private static RunRecord record(long run, State state) {
    return new RunRecord(run, RunSettings.of(1), 0, state, 1, List.of());
  }
}
