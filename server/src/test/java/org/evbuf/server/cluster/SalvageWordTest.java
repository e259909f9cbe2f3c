package org.evbuf.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As node 1 of three sees it. */
class SalvageWordTest {
  private final LineageSeals seals = new LineageSeals(() -> List.of("secret"));
  private final SalvageWord word = new SalvageWord(seals);

  private static ClusterMap mapAt(int level) {
    List<ClusterMap.Node> nodes =
        LongStream.rangeClosed(1, 3)
            .mapToObj(
                id -> new ClusterMap.Node(id, "node" + id, "zone" + id, false, false, 0, false, 0))
            .toList();
    return new ClusterMap(
            7, 1, new ClusterMap.Shape(3, 3, 1), nodes, List.of(), List.of(), List.of())
        .raisedTo(level, level);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15})
  void noAnswerRefutesASeal(int level) {
    ClusterMap map = mapAt(level);
    word.onLaterLineage(map, seals.nextId(map, 0));
    word.onAnswers(map, 1, Set.of("node2", "node3"));

    assertThat(word.proves(map)).isTrue();
  }

  @Test
  void aWordWithoutASealCountsForNothing() {
    ClusterMap map = mapAt(15);

    assertThat(word.onLaterLineage(map, 1)).isFalse();
    assertThat(word.proves(map) || word.doubts(map)).isFalse();
  }

  @Test
  void beforeLevel15ItStandsUntilAllHaveAnswered() {
    ClusterMap map = mapAt(14);
    assertThat(word.onLaterLineage(map, 1)).isTrue();
    word.onAnswers(map, 1, Set.of("node2"));
    assertThat(word.doubts(map)).isTrue();

    word.onAnswers(map, 1, Set.of("node2", "node3"));
    assertThat(word.proves(map) || word.doubts(map)).isFalse();
  }
}
