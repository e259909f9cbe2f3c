package org.evbuf.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Admin;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** The controller answers late, and the step after it never does. */
class AdminDeadlineTest {
  private static final int DEADLINE_MS = 5_000;

  private final FakeCluster cluster = new FakeCluster(3);

  @Test
  void aLossThatNoNodeConfirmsIsInDoubtAtTheDeadline() {
    CompletableFuture<?> result =
        withLateMap(
            3_000,
            request ->
                request instanceof Request.Status
                    ? new Reply.Reports(1, 1, List.of())
                    : lossRecorded(request),
            admin -> admin.declareLost(List.of(3L)));

    assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("too few nodes have saved");
  }

  @Test
  void aLossAfterWhichNoStatusComesIsInDoubtAtTheDeadline() {
    CompletableFuture<?> result =
        withLateMap(4_000, this::lossRecorded, admin -> admin.declareLost(List.of(3L)));

    assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("UNKNOWN");
  }

  @Test
  void aControllerThatHadNoTimeToAnswerKeepsItsWait() {
    CompletableFuture<?> result =
        withLateMap(
            4_700,
            request -> request instanceof Request.FetchMap ? null : FakeNode.SILENCE,
            admin -> admin.declareLost(List.of(3L)));

    assertThat(cluster.received(Request.TryCommit.class)).isNotEmpty();
    assertThat(cluster.received(Request.EndControllersWait.class)).isEmpty();
    assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("NO_MAJORITY");
  }

  @Test
  void aSurveyTakesNoNodeForGoneThatHadNoTimeToAnswer() {
    CompletableFuture<?> result =
        withLateMap(
            4_700,
            request -> request instanceof Request.Describe ? FakeNode.SILENCE : null,
            Admin::survey);

    assertThat(cluster.received(Request.Describe.class)).isNotEmpty();
    assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("NO_MAJORITY");
  }

  @Test
  void groupsThatDoNotSayWhetherTheyNeedAZoneFailTheCallAtItsDeadline() {
    ClusterMap map = cluster.map;
    List<ClusterMap.Node> out = map.nodes().stream().map(node -> node.takenOut(1, 1)).toList();
    cluster.map =
        new ClusterMap(
            9, map.version(), map.shape(), out, map.groups(), map.groupLists(), map.runs());

    CompletableFuture<?> result =
        withLateMap(
            3_000,
            request -> request instanceof Request.AskIfOutNeeded ? FakeNode.SILENCE : null,
            admin -> admin.groupsNeeding(""));

    assertThat(cluster.received(Request.AskIfOutNeeded.class)).isNotEmpty();
    assertThatThrownBy(() -> result.getNow(null)).hasMessageContaining("NO_MAJORITY");
  }

  private Reply lossRecorded(Request request) {
    if (request instanceof Request.DeclareLost) {
      return new Reply.Map(ClusterMap.CODEC.encode(cluster.map));
    }
    return request instanceof Request.Status || request instanceof Request.Describe
        ? FakeNode.SILENCE
        : null;
  }

  private CompletableFuture<?> withLateMap(
      int lateMs, Function<Request, Reply> script, Function<Admin, CompletableFuture<?>> call) {
    for (FakeNode node : cluster.nodes) {
      node.script = script;
      node.freeze();
      cluster.loop.schedule(lateMs, node::thaw);
    }
    CompletableFuture<?> result = call.apply(cluster.client().admin());
    cluster.loop.pass(DEADLINE_MS + 200);
    return result;
  }
}
