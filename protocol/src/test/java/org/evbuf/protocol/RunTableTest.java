package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;

class RunTableTest {
  @Test
  void itAgreesWithAMapInOrderOfInsertion() {
    Random random = new Random(1);
    Map<Long, RunRecord> model = new LinkedHashMap<>();
    RunTable table = RunTable.of(List.of());
    for (int edit = 0; edit < 200; edit++) {
      List<RunRecord> changed =
          random
              .longs(random.nextInt(4), 0, 100)
              .mapToObj(run -> record(run, State.values()[random.nextInt(3)]))
              .toList();
      changed.forEach(record -> model.put(record.run(), record));
      table = table.with(changed);

      assertThat(table).isEqualTo(List.copyOf(model.values()));
      assertThat(table.unclosed())
          .isEqualTo(model.values().stream().filter(run -> run.state() != State.CLOSED).toList());
      assertThat(table.encodedBytes())
          .isEqualTo(model.values().stream().mapToLong(Codec.of(RunRecord.class)::size).sum());
      long run = random.nextInt(100);
      assertThat(table.find(run)).isEqualTo(Optional.ofNullable(model.get(run)));
    }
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

  private static RunRecord record(long run, State state) {
    return new RunRecord(run, RunSettings.of(1), 0, state, 1, List.of());
  }
}
