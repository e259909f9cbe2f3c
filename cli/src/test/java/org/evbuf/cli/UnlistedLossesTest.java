package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.NodeSurvey;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

class UnlistedLossesTest {
  @Test
  void closedRunsAreMentionedOnceSomeMayBeLeftOut() {
    assertThat(UnlistedLosses.ofClosedRuns(withClosedRuns(Gap.LISTED_CLOSED_RUNS))).isEmpty();
    assertThat(UnlistedLosses.ofClosedRuns(withClosedRuns(Gap.LISTED_CLOSED_RUNS + 1)))
        .hasValueSatisfying(note -> assertThat(note).contains("run show"));
  }

  @Test
  void runsThatOnlyGroupsKnewAreNamed() {
    NodeSurvey after = new NodeSurvey(withClosedRuns(5), List.of(), List.of());

    assertThat(UnlistedLosses.ofForgottenRuns(withClosedRuns(3), after))
        .contains("salvaged group: 4, 5.", "is lost");
    assertThat(UnlistedLosses.ofForgottenRuns(after.map(), after)).doesNotContain("forgotten");
  }

  private static ClusterMap withClosedRuns(int count) {
    List<RunRecord> runs =
        LongStream.rangeClosed(1, count)
            .mapToObj(
                run ->
                    new RunRecord(
                        run,
                        RunSettings.of(1),
                        0,
                        RunRecord.State.CLOSED,
                        1,
                        List.of(),
                        Judges.NONE))
            .toList();
    return new ClusterMap(
        1, 1, new ClusterMap.Shape(1, 1, 1), List.of(), List.of(), List.of(new int[] {1}), runs);
  }
}
