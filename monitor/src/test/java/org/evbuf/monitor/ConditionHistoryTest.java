package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusySignal.Cause;
import org.evbuf.protocol.RunRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionHistoryTest {
  @TempDir Path folder;
  private final ModelCluster cluster = new ModelCluster(5);
  private ConditionHistory history = new ConditionHistory(line -> {});
  private long nowMs = 1_000_000_000;

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      passUnwatched(1);
      history.update(nowMs, Diagnosis.of(cluster.sample()));
    }
  }

  private void passUnwatched(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.tick();
      nowMs += 1000;
    }
  }

  private void restart() throws IOException {
    Path path = folder.resolve("new/history-1.json");
    try (HistoryFile file = new HistoryFile(path)) {
      file.state.open = history.state.open;
      file.state.ended = history.state.ended;
      file.state.costs = history.state.costs;
      file.state.updatedMs = history.state.updatedMs;
      file.state.nodes = history.state.nodes;
      file.onChange();
    }
    try (HistoryFile file = new HistoryFile(path)) {
      history = new ConditionHistory(file.state, line -> {});
    }
  }

  private void fillUp() {
    cluster.busy = Cause.FULL;
    cluster.kept = 100_000;
    cluster.refusing = 10;
  }

  private void drain() {
    cluster.busy = Cause.NONE;
    cluster.kept = cluster.refusing = 0;
  }

  @Test
  void fullBufferIsOneRowWithItsCausesAndEachCostOnce() {
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, -1));
    pass(60);
    long startMs = nowMs + 1000;
    cluster.kept = 85_000;
    pass(30);
    fillUp();
    pass(20);
    drain();
    pass(20);
    List<Episode.Row> rows = history.episodes();
    assertThat(rows).hasSize(2);
    assertThat(rows.get(0).causes()).containsExactly("run 7 goes on without subdetector 4");
    assertThat(rows.get(0).startKnown()).isFalse();
    assertThat(rows.get(0).refusedFragments() + rows.get(0).deadMs()).isZero();
    assertThat(rows.get(1).startMs()).isEqualTo(startMs);
    assertThat(rows.get(1).refusedFragments()).isEqualTo(1_000);
    assertThat(rows.get(1).deadMs()).isEqualTo(20_000);
    assertThat(rows.get(1).causes().get(0)).startsWith("nothing is being archived");
  }

  @Test
  void aSlowFirstAnswerAfterAnOutageIsNoGapInTheWatch() {
    pass(5);
    cluster.busy = BusySignal.Cause.STOPPED;
    passUnwatched(5);
    history.update(nowMs, Diagnosis.unreachable(new EvbufException(Answer.NO_MAJORITY, "")));
    passUnwatched(4);
    cluster.busy = BusySignal.Cause.NONE;
    passUnwatched(3);
    pass(20);
    assertThat(history.episodes()).map(Episode.Row::deadMs).containsExactly(9_000L);
  }

  @Test
  void lostMajorityGetsThePutsThatClientsReportAfterwards() {
    pass(5);
    cluster.down.addAll(List.of(2, 3));
    pass(20);
    cluster.down.remove(2);
    cluster.electing = 1;
    pass(1);
    cluster.electing = 0;
    pass(9);
    cluster.unservedPuts = 4_000;
    pass(10);
    assertThat(history.episodes()).map(Episode.Row::refusedFragments).containsExactly(0L, 4_000L);
    assertThat(history.episodes().get(0).endMs()).as("a node is still down").isZero();
    cluster.down.clear();
    pass(10);
    assertThat(history.episodes()).as("that was only its tail").hasSize(1);
  }

  @Test
  void aStopHasItsDeadTimeThoughNoTriggerHasMadeTheNodesCountIt() {
    pass(5);
    cluster.down.addAll(List.of(2, 3, 4));
    cluster.busy = Cause.STOPPED;
    cluster.doubting = true;
    pass(12);
    cluster.down.clear();
    cluster.busy = Cause.NONE;
    pass(20);
    assertThat(history.episodes()).map(Episode.Row::deadMs).containsExactly(12_000L);
  }

  @Test
  void stopOfAllReadoutsIsARowButAPausedTriggerIsNotThat() {
    pass(20);
    long stopMs = nowMs;
    cluster.arriving = cluster.building = cluster.filtering = 0;
    pass(30);
    cluster.arriving = cluster.building = cluster.filtering = 200;
    pass(30);
    assertThat(history.episodes())
        .containsExactly(
            new Episode.Row(
                stopMs + 1000,
                true,
                stopMs + 31_000,
                List.of("no readout is sending to run 7"),
                0,
                0,
                false));
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.busy = Cause.OVERLOADED;
    pass(30);
    assertThat(history.episodes().get(0).causes())
        .containsExactly("the busy signal is up, as puts take too long");
  }

  @Test
  void whatAStallCostsWhileThePageIsFrozenIsARowOfItsOwn() {
    pass(5);
    fillUp();
    pass(2);
    passUnwatched(40);
    drain();
    passUnwatched(20);
    pass(10);
    assertThat(history.episodes()).map(Episode.Row::deadMs).containsExactly(40_000L, 2_000L);
    assertThat(history.episodes().get(0).causes().get(0)).contains("down or frozen");
  }

  @Test
  void whatCostsInAGapIsNotChargedToWhatIsFoundAfterIt() throws IOException {
    pass(5);
    restart();
    fillUp();
    passUnwatched(40);
    drain();
    passUnwatched(20);
    cluster.lacking[3] = 60;
    pass(10);
    assertThat(history.episodes()).map(Episode.Row::deadMs).containsExactly(0L, 40_000L);
  }

  @Test
  void aNodeThatFailsLaterIsNotDatedAtTheFirstOnesFailure() {
    pass(5);
    long firstMs = nowMs + 1000;
    cluster.down.add(2);
    pass(60);
    long secondMs = nowMs + 1000;
    cluster.down.add(4);
    pass(10);
    assertThat(history.episodes())
        .filteredOn(row -> row.causes().toString().contains("buffer4"))
        .map(Episode.Row::startMs)
        .containsExactly(secondMs);
    assertThat(history.episodes())
        .filteredOn(row -> row.causes().contains("node buffer2:7400 is down"))
        .map(Episode.Row::startMs)
        .containsExactly(firstMs);
  }

  @Test
  void aSecondSilentSubdetectorIsNotChargedToTheFirst() {
    pass(5);
    cluster.lacking[3] = 600;
    pass(60);
    cluster.lacking[3] = 0;
    cluster.lacking[1] = 60;
    pass(60);
    assertThat(causes())
        .anyMatch(cause -> cause.startsWith("subdetector 3 of run 7 is silent"))
        .anyMatch(cause -> cause.startsWith("subdetector 1 of run 7 is silent"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void nodesThatFailInTurnInOneEpisodeAreEachNamed(int secondsBetween) {
    pass(5);
    fillUp();
    for (int node : List.of(2, 4, 2, 4)) {
      cluster.down.add(node);
      pass(10);
      cluster.down.clear();
      pass(secondsBetween);
    }
    assertThat(causes())
        .filteredOn(cause -> cause.endsWith(" down"))
        .containsExactly("node buffer2:7400 is down", "node buffer4:7400 is down");
  }

  private List<String> causes() {
    return history.episodes().stream().flatMap(row -> row.causes().stream()).toList();
  }

  @Test
  void restartKeepsPastRowsAndTheStartAndCostsOfWhatGoesOn() throws IOException {
    pass(5);
    cluster.down.add(2);
    pass(10);
    cluster.down.clear();
    pass(30);
    fillUp();
    pass(10);
    List<Episode.Row> before = history.episodes();
    restart();
    assertThat(history.episodes()).hasSize(2).isEqualTo(before);
    passUnwatched(15);
    pass(5);
    Episode.Row row = history.episodes().get(0);
    assertThat(history.episodes()).hasSize(2);
    assertThat(List.of(row.startMs(), row.endMs(), row.deadMs(), row.refusedFragments()))
        .containsExactly(before.get(0).startMs(), 0L, 30_000L, 1_500L);
  }

  @Test
  void whatEndsOrCostsWhileNobodyWatchesIsNotDatedAtTheRestart() throws IOException {
    pass(5);
    cluster.down.add(2);
    pass(10);
    long lastSeenMs = nowMs;
    restart();
    cluster.down.clear();
    fillUp();
    passUnwatched(10);
    drain();
    passUnwatched(60);
    pass(1);
    List<Episode.Row> rows = history.episodes();
    assertThat(rows).map(Episode.Row::deadMs).containsExactly(10_000L, 0L);
    assertThat(rows.get(0).causes().get(0)).contains("server was down");
    assertThat(rows.get(1).endMs()).isEqualTo(lastSeenMs);
  }

  @Test
  void aPageWithOtherSeedsFindsItsClustersHistoryAndNoOther() throws IOException {
    pass(5);
    restart();
    Path histories = folder.resolve("new");
    Path file = histories.resolve("history-1.json");
    Files.writeString(histories.resolve("history-2.json"), "damaged");
    String name = Diagnosis.of(cluster.sample()).facts().cluster();
    assertThat(HistoryFolder.fileFor(histories, name, List.of("alias:7400"))).isEqualTo(file);
    assertThat(HistoryFolder.fileFor(histories, "", List.of("buffer3:7400"))).isEqualTo(file);
    assertThat(HistoryFolder.fileFor(histories, "other", List.of("far:7400"))).doesNotExist();
  }

  @Test
  void fileOfAnotherKindIsRefusedAndOneThatCannotBeSavedIsTold() throws IOException {
    Path notes = Files.writeString(folder.resolve("notes.txt"), "my notes");
    assertThatThrownBy(() -> new HistoryFile(notes))
        .hasMessageContaining("notes.txt is no history");
    HistoryFile file = new HistoryFile(notes.resolve("history.json"));
    file.onChange();
    file.close();
    assertThat(file.trouble()).contains("can't be saved", "notes.txt");
    assertThat(notes).hasContent("my notes");
  }
}
