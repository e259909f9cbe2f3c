package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RecentCounts.OfStage;
import org.evbuf.protocol.RecentCounts.StageId;
import org.evbuf.protocol.Stages;
import org.evbuf.server.metrics.CountHistory;
import org.junit.jupiter.api.Test;

/** A node counts the events that enter and leave each stage, by the second. */
class StagePassagesTest extends GroupFixture {
  private final CountHistory history = new CountHistory(localMs);
  private RunSurvey survey = new RunSurvey(machine, 1);

  private List<OfStage> afterASecond() {
    localMs += 1_000;
    history.tick(
        localMs,
        () -> new long[RecentCounts.Count.KINDS],
        () -> {
          Map<StageId, long[]> passages = new HashMap<>();
          survey.movePassagesTo(passages);
          return passages;
        });
    return history.recent(localMs).stages();
  }

  private static long[][] of(List<OfStage> stages, int stage) {
    StageId id = new StageId(RUN, stage);
    return stages.stream().filter(each -> each.id().equals(id)).findAny().orElseThrow().decode();
  }

  @Test
  void onlyAVerdictTakesAnEventOutOfItsStage() {
    for (long event = 1; event <= 3; event++) {
      fill(event);
    }
    afterASecond();
    claim(1, 3);
    act(1, Action.Kind.DELETE);
    act(2, Action.Kind.KEEP);
    act(3, Action.Kind.GIVE_BACK);

    List<OfStage> stages = afterASecond();

    assertThat(of(stages, 0)[1]).containsExactly(3, 0);
    assertThat(of(stages, 0)[0]).containsExactly(0, 2);
    assertThat(of(stages, Stages.ARCHIVE)[0]).containsExactly(1, 0);
  }

  @Test
  void aNewOwnerCountsNothingAgainAndAQuietStageIsDropped() {
    fill(1);
    survey = new RunSurvey(machine, 1);
    assertThat(afterASecond()).isEmpty();
    fill(2);
    for (int second = 0; second < RecentCounts.SECONDS; second++) {
      assertThat(afterASecond()).hasSize(1);
    }
    assertThat(afterASecond()).isEmpty();
  }
}
