package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Each of 500 nodes owns one group, and answers in 2 ms. */
class PreconnectTest {
  private final FakeCluster cluster = new FakeCluster(500);

  @Test
  void nodesAreDialledAFewAtATimeUntilAllAreLinked() {
    CompletableFuture<Void> prepared = cluster.client().prepare(RUN);
    cluster.loop.pass(10);
    assertThat(cluster.nodes).filteredOn(FakeNode::linked).hasSizeBetween(8, 50);

    cluster.loop.await(prepared);
    assertThat(cluster.nodes).allMatch(node -> node.dials == 1);
  }

  @Test
  void everyGroupOfANodeIsAskedAbout() {
    ClusterMap map = cluster.map;
    List<ClusterMap.Group> groups = new ArrayList<>(map.groups());
    groups.set(2, new ClusterMap.Group(2, groups.get(1).target(), groups.get(1).members()));
    cluster.map =
        new ClusterMap(
            map.clusterId(),
            map.version(),
            map.shape(),
            map.nodes(),
            groups,
            map.groupLists(),
            map.runs());
    cluster.elect(2, cluster.node(1));
    cluster.loop.await(cluster.client().prepare(RUN));

    assertThat(cluster.node(1).received(Request.Locate.class))
        .extracting(Request.Locate::group)
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void clientsBeginWithDifferentNodes() {
    List<CompletableFuture<Void>> prepared =
        List.of(cluster.client().prepare(RUN), cluster.client().prepare(RUN));
    cluster.loop.pass(3);

    assertThat(prepared).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.nodes)
        .filteredOn(node -> !node.received(Request.Locate.class).isEmpty())
        .hasSizeGreaterThan(Preconnect.NODES_AT_ONCE);
  }

  @Test
  void theDeadlineIsForEachNode() {
    EvbufClient client = cluster.client(options -> options.withDeadline(Duration.ofMillis(100)));
    long startMs = cluster.loop.nowMs();
    cluster.loop.await(client.prepare(RUN));

    assertThat(cluster.loop.nowMs() - startMs).isGreaterThan(100);
  }

  @Test
  void groupsWithoutOwnersFailItInAboutOneDeadline() {
    cluster.nodes.subList(100, 400).forEach(FakeNode::kill);
    long startMs = cluster.loop.nowMs();

    assertThatThrownBy(() -> cluster.loop.await(cluster.client().prepare(RUN)))
        .hasMessageContaining("NO_MAJORITY");
    assertThat(cluster.loop.nowMs() - startMs).isBetween(5_000L, 6_000L);
  }
}
