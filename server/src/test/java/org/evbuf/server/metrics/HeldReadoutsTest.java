package org.evbuf.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

class HeldReadoutsTest {
  private static final ClusterMap MAP =
      ClusterMap.NONE.withRuns(
          List.of(new RunRecord(1, RunSettings.of(1), 0, RunRecord.State.OPEN, 1, List.of())));

  private final HeldReadouts held = new HeldReadouts();

  private void hear(HeldPut put, long nowMs) {
    held.hear(new Request.NoteRefusals(List.of(), List.of(put)), MAP, nowMs);
  }

  private void hear(RefusalCounts counts) {
    held.hear(new Request.NoteRefusals(List.of(new RefusalReport.OfRun(1, counts))), MAP, 0);
  }

  @Test
  void eachWordOfAnOpenRunCountsForItsOwnTime() {
    hear(new HeldPut(1, 5), 0);
    hear(new HeldPut(1, -1), 4_000);
    hear(new HeldPut(2, 0), 4_000);
    assertThat(held.lowest(HeldPut.COUNTS_FOR_MS)).containsExactly(new HeldPut(1, 5));
    assertThat(held.lowest(HeldPut.COUNTS_FOR_MS + 1_000)).containsExactly(new HeldPut(1, -1));
    assertThat(held.lowest(HeldPut.COUNTS_FOR_MS + 5_000)).isEmpty();
  }

  @Test
  void aRefusalWithoutItsEventMayBeOfAnyUnlessItIsFinal() {
    hear(new RefusalCounts(0, 0, 0, 1, 0));
    assertThat(held.lowest(0)).isEmpty();
    hear(new RefusalCounts(1, 0, 0, 0, 0));
    assertThat(held.lowest(0)).containsExactly(new HeldPut(1, 0));
  }
}
