package org.evbuf.client.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Denials;
import org.evbuf.protocol.net.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 0 to 2 are the seeds, and nodes 3 and 4 miss the forming anew. */
class SeedCheckTest {
  private static final int OLD_GROUP = 3;
  private static final long NEW_CLUSTER = -8;
  private static final ClaimOptions NOW = ClaimOptions.of(Queue.READY).withWait(Duration.ZERO);

  enum Call {
    GET(client -> client.get(FakeCluster.RUN, new FakeCluster(5).firstEventOf(OLD_GROUP), 0)),
    CLAIM(client -> client.claim(NOW)),
    WAITING_CLAIM(client -> client.claim(NOW.withWait(Duration.ofMillis(100)))),
    BUSY(EvbufClient::busy),
    MAP(client -> client.admin().map());

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final Function<EvbufClient, CompletableFuture<?>> start;

    Call(Function<EvbufClient, CompletableFuture<?>> start) {
      this.start = start;
    }
  }

  enum Links {
    RESET_WHEN_USED(FakeNode::forgetLinks),
    MUTE(FakeNode::muteLinks);

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    final Consumer<FakeNode> end;

    Links(Consumer<FakeNode> end) {
      this.end = end;
    }
  }

  private final FakeCluster cluster = new FakeCluster(5);

  SeedCheckTest() {
    Reply idle =
        new Reply.Signal(
            new BusySignal(BusySignal.Cause.NONE, 0), false, new byte[0], 1, List.of());
    cluster.nodes.forEach(
        node -> node.script = request -> request instanceof Request.AwaitBusy ? idle : null);
  }

  static Stream<Arguments> callsAndLinks() {
    return Stream.of(Call.values())
        .flatMap(call -> Stream.of(Links.values()).map(links -> Arguments.of(call, links)));
  }

  @ParameterizedTest
  @MethodSource("callsAndLinks")
  void noCallAfterAPauseIsAnsweredByTheOldNodes(Call call, Links links) {
    EvbufClient client = cluster.client();
    cluster.loop.await(call.start.apply(client));
    cluster.loop.pass(20_000);
    formAnew(links);
    cluster.node(OLD_GROUP).offer(1);

    assertThat(answerTo(call, client)).isEqualTo(Answer.WRONG_CLUSTER);
    assertThat(cluster.received(Request.Claim.class)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Links.class)
  void norIsAPut(Links links) {
    EvbufClient client = pausedReadout(3);
    formAnew(links);

    assertThat(put(client)).isEqualTo(Answer.WRONG_CLUSTER);
    assertThat(cluster.received(Request.Put.class)).hasSize(1);
  }

  @Test
  void aNewClientPutsNothingUntilMostSeedsOrNodesHaveAnsweredForItsCluster() {
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.node(4).script = request -> new Reply.Refused(Answer.WRONG_CLUSTER, "another");
    EvbufClient client = cluster.client();
    assertThat(put(client)).isEqualTo(Answer.NO_MAJORITY);
    assertThat(cluster.received(Request.Put.class)).isEmpty();

    cluster.node(4).script = request -> null;
    assertThat(put(client)).isEqualTo(Answer.SAVED);
  }

  static Stream<Function<EvbufClient, CompletableFuture<?>>> callsOnRuns() {
    return Stream.of(
        Call.GET.start,
        Call.CLAIM.start,
        client -> client.get(FakeCluster.RUN + 1, 0, 0),
        client -> client.admin().oldestFilling(FakeCluster.RUN, 1),
        client -> client.admin().hasEnded(FakeCluster.RUN, Queue.READY),
        client -> client.admin().summary(FakeCluster.RUN),
        client -> client.admin().discardRun(FakeCluster.RUN),
        client -> client.admin().closeRun(FakeCluster.RUN));
  }

  @ParameterizedTest
  @MethodSource("callsOnRuns")
  void norDoesItReadUntilThen(Function<EvbufClient, CompletableFuture<?>> call) {
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.node(4).script = request -> new Reply.Refused(Answer.WRONG_CLUSTER, "another");
    CompletableFuture<?> read = call.apply(cluster.client());
    cluster.loop.pass(60_000);
    assertThat(read).isCompletedExceptionally();
    assertThatThrownBy(read::join).hasMessageContaining("may be left from a former one");
  }

  @Test
  void butItDoesOnceTheSurvivorsAreItsSeeds() {
    cluster.node(0).kill();
    cluster.node(1).kill();
    cluster.node(4).kill();
    EvbufClient client =
        cluster.client(options -> ClientOptions.of(List.of(cluster.node(2).address)));
    assertThat(answerTo(Call.GET, client)).isEqualTo(Answer.OK);
  }

  @Test
  void aSignOfLifeDoesNotTakeBackASeedsRefusal() {
    EvbufClient client = pausedReadout(3);
    for (FakeNode seed : cluster.nodes.subList(0, 3)) {
      seed.script = request -> new Reply.Refused(Answer.WRONG_CLUSTER, "another");
    }
    cluster.node(1).freeze();
    cluster.node(2).kill();
    cluster.loop.schedule(20, cluster.node(0)::showLife);
    cluster.loop.schedule(40, cluster.node(1)::thaw);

    assertThat(put(client)).isEqualTo(Answer.WRONG_CLUSTER);
    assertThat(cluster.received(Request.Put.class)).hasSize(1);
  }

  @Test
  void aClientThatKeepsCallingOnlyTheOldNodesNoticesToo() {
    EvbufClient client = pausedReadout(3);
    assertThat(put(client)).isEqualTo(Answer.SAVED);
    formAnew(Links.RESET_WHEN_USED);
    for (int i = 0; i < 30; i++) {
      put(client);
      cluster.loop.pass(100);
    }
    assertThat(put(client)).isEqualTo(Answer.WRONG_CLUSTER);
  }

  @Test
  void aClientWithManySeedsPingsHalfOfThem() {
    FakeCluster large = new FakeCluster(20);
    EvbufClient client = clientOfAllNodes(large);
    putEvery100Ms(large, client, 300);
    int before = large.received(Request.Locate.class).size();

    assertThat(putEvery100Ms(large, client, 150)).containsOnly(Answer.SAVED);

    // A round every eight beats.
    assertThat(large.received(Request.Locate.class).size() - before).isBetween(90, 100);
  }

  @Test
  void itPingsOnlyTheSeedsThatItLacksAndOnTheBeat() {
    FakeCluster large = new FakeCluster(20);
    EvbufClient client = clientOfAllNodes(large);
    putEvery100Ms(large, client, 300);
    List<Long> pingedMs = new ArrayList<>();
    for (FakeNode node : large.nodes) {
      var usual = node.script;
      node.script =
          request -> {
            if (request instanceof Request.Locate) {
              pingedMs.add(large.loop.nowMs());
            }
            return usual.apply(request);
          };
    }

    for (int i = 0; i < 150; i++) {
      large.loop.await(client.put(FakeCluster.RUN, large.firstEventOf(1 + i % 8), 0, new byte[1]));
      large.loop.pass(100);
    }

    assertThat(pingedMs).hasSizeBetween(18, 30).allMatch(ms -> ms % ClientContext.BEAT_MS < 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 9})
  void silentOnesAmongManySeedsDelayNoPut(int silent) {
    FakeCluster large = new FakeCluster(20);
    EvbufClient client = clientOfAllNodes(large);
    putEvery100Ms(large, client, 300);
    large.nodes.subList(20 - silent, 20).forEach(FakeNode::freeze);

    for (int i = 0; i < 100; i++) {
      long startMs = large.loop.nowMs();
      assertThat(putEvery100Ms(large, client, 1)).containsOnly(Answer.SAVED);
      assertThat(large.loop.nowMs() - startMs).isLessThan(120);
    }
  }

  @Test
  void aBareMajorityOfManySeedsIsNoticedInTime() {
    FakeCluster large = new FakeCluster(20);
    EvbufClient client = clientOfAllNodes(large);
    putEvery100Ms(large, client, 300);
    formAnew(large.nodes.subList(9, 20), Links.RESET_WHEN_USED);

    assertThat(putEvery100Ms(large, client, 40).subList(30, 40)).containsOnly(Answer.WRONG_CLUSTER);
  }

  /** Its greetings are accepted, as repeated ones would stand in for pings. */
  private static EvbufClient clientOfAllNodes(FakeCluster large) {
    large.nodes.forEach(
        node ->
            node.script =
                request -> request.equals(Request.FetchMap.GREETING) ? new Reply.Done() : null);
    return large.client(
        options -> ClientOptions.of(large.nodes.stream().map(node -> node.address).toList()));
  }

  private static List<Answer> putEvery100Ms(FakeCluster large, EvbufClient client, int count) {
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      answers.add(
          large
              .loop
              .await(client.put(FakeCluster.RUN, large.firstEventOf(1), 0, new byte[1]))
              .answer());
      large.loop.pass(100);
    }
    return answers;
  }

  @Test
  void aSilentSeedDoesNotDelayThePutAfterAPause() {
    EvbufClient client = pausedReadout(3);
    cluster.node(0).freeze();
    assertThat(timePut(client)).isLessThan(20);
  }

  @Test
  void theOnlySeedsSilenceDelaysItLittle() {
    EvbufClient client = pausedReadout(1);
    cluster.node(0).freeze();
    assertThat(timePut(client)).isLessThan(300);
  }

  @Test
  void theSilenceOfAllSeedsDelaysOnlyTheFirstPut() {
    EvbufClient client = pausedReadout(3);
    cluster.nodes.subList(0, 3).forEach(FakeNode::freeze);
    assertThat(timePut(client)).isLessThan(1_100);
    for (int i = 0; i < 200; i++) {
      assertThat(timePut(client)).isLessThan(20);
      cluster.loop.pass(100);
    }
  }

  @Test
  void silentSeedsDelayNoCallOnAClaim() {
    EvbufClient client = pausedReadout(3);
    cluster.node(OLD_GROUP).offer(cluster.firstEventOf(OLD_GROUP));
    Claim claim = cluster.loop.await(client.claim(NOW.withManualRenewal())).get(0);
    cluster.nodes.subList(0, 2).forEach(FakeNode::freeze);
    cluster.loop.pass(4_000);

    long startMs = cluster.loop.nowMs();
    cluster.loop.await(claim.read(Selection.ALL));
    assertThat(cluster.loop.await(claim.delete()).answer()).isEqualTo(Answer.OK);
    assertThat(cluster.loop.nowMs() - startMs).isLessThan(20);
  }

  @Test
  void seedsThatStaySilentDelayLaterPutsLittle() {
    EvbufClient client = pausedReadout(3);
    cluster.nodes.subList(0, 2).forEach(FakeNode::freeze);
    timePut(client);
    for (int i = 0; i < 5; i++) {
      cluster.loop.pass(4_000);
      assertThat(timePut(client)).isLessThan(300);
    }
  }

  @Test
  void soDoSeedsThatTheMapShowsAsLost() {
    ClusterMap map = cluster.map;
    List<ClusterMap.Node> nodes =
        map.nodes().stream()
            .map(node -> node.id() <= cluster.node(1).id ? node.declaredLost() : node)
            .toList();
    cluster.map =
        new ClusterMap(
            map.clusterId(),
            map.version(),
            map.shape(),
            nodes,
            map.groups(),
            map.groupLists(),
            map.runs());
    EvbufClient client = pausedReadout(3);
    cluster.nodes.subList(0, 2).forEach(FakeNode::freeze);
    assertThat(timePut(client)).isLessThan(300);
  }

  @Test
  void seedsThatWereSilentAreStillHeardOnceFormedAnew() {
    assertHeardOnceFormedAnewAfter(2_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 4_003, 4_007, 4_011, 4_016, 4_021})
  void soAreThoseThatWereSilentForLonger(int silentMs) {
    assertHeardOnceFormedAnewAfter(silentMs);
  }

  private void assertHeardOnceFormedAnewAfter(int silentMs) {
    EvbufClient client = pausedReadout(3);
    cluster.nodes.subList(0, 3).forEach(FakeNode::freeze);
    timePut(client);
    cluster.loop.pass(silentMs);
    formAnew(Links.MUTE);
    cluster.nodes.forEach(FakeNode::thaw);

    assertThat(put(client)).isEqualTo(Answer.WRONG_CLUSTER);
  }

  @ParameterizedTest
  @MethodSource("callsAndLinks")
  void noCallIsAnsweredByTheOldNodesIfTheNewOnesHaveOtherCredentials(Call call, Links links) {
    EvbufClient client = cluster.client();
    cluster.loop.await(call.start.apply(client));
    cluster.loop.pass(20_000);
    replaceCredentials(3, links);
    cluster.node(OLD_GROUP).offer(1);

    assertThat(answerTo(call, client)).isEqualTo(Answer.DENIED);
    assertThat(cluster.received(Request.Claim.class)).isEmpty();
  }

  @Test
  void putsAreDeniedOnlyWhileMostSeedsAndNodesHaveOtherCredentials() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(3, Links.RESET_WHEN_USED);
    for (int i = 0; i < 100; i++) {
      assertThat(put(client)).isEqualTo(Answer.DENIED);
      cluster.loop.pass(100);
    }
    assertThat(cluster.received(Request.Put.class)).hasSize(1);

    cluster.nodes.forEach(node -> node.denies = false);
    cluster.loop.pass(1_000);
    assertThat(put(client)).isEqualTo(Answer.SAVED);
  }

  @Test
  void putsThatWereDeniedKeepNoCredit() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(3, Links.RESET_WHEN_USED);
    for (int i = 0; i < 100; i++) {
      client.put(FakeCluster.RUN, cluster.firstEventOf(1), 0, new byte[20_000], result -> {});
      cluster.loop.pass(100);
    }
    cluster.nodes.forEach(node -> node.denies = false);
    cluster.loop.pass(10_000);

    var large = client.put(FakeCluster.RUN, cluster.firstEventOf(1), 0, new byte[100_000]);
    cluster.loop.pass(1_000);
    assertThat(large).isCompletedWithValueMatching(result -> result.answer() == Answer.SAVED);
  }

  @Test
  void seedsOfAnotherReleaseAndClusterStopPutsButNotForGood() {
    EvbufClient client = pausedReadout(3);
    cluster.nodes.forEach(node -> node.refusal = Link.Ending.MISMATCHED);
    replaceCredentials(3, Links.RESET_WHEN_USED);
    assertThat(put(client)).isEqualTo(Answer.NO_MAJORITY);
    assertThat(cluster.received(Request.Put.class)).hasSize(1);
  }

  @Test
  void seedsWithOtherCredentialsThatAreAMinorityOfTheNodesAreOnlyDown() {
    EvbufClient client = pausedReadout(3);
    for (FakeNode seed : cluster.nodes.subList(0, 2)) {
      seed.forgetLinks();
      seed.denies = true;
    }
    for (int i = 0; i < 100; i++) {
      assertThat(timePut(client)).isLessThan(20);
      cluster.loop.pass(100);
    }
  }

  @Test
  void noPutIsSavedByOldNodesThatOutnumberANewClusterWithOtherCredentials() {
    FakeCluster seven = new FakeCluster(7);
    EvbufClient client = seven.client();
    long event = seven.firstEventOf(OLD_GROUP);
    seven.loop.await(client.put(FakeCluster.RUN, event, 0, new byte[1]));
    for (FakeNode seed : seven.nodes.subList(0, 3)) {
      seed.breakLinks();
      formAnewWithOtherCredentials(seed);
    }
    seven.loop.pass(20_000);

    assertThat(seven.loop.await(client.put(FakeCluster.RUN, event, 1, new byte[1])).answer())
        .isEqualTo(Answer.DENIED);
  }

  @Test
  void norWhileASeedOfTheNewClusterIsSilent() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(2, Links.RESET_WHEN_USED);
    assertThat(put(client)).isEqualTo(Answer.DENIED);
    cluster.node(0).denies = false;
    cluster.node(0).freeze();
    for (int i = 0; i < 10; i++) {
      cluster.loop.pass(2_000);
      assertThat(put(client)).isEqualTo(Answer.DENIED);
    }
  }

  @Test
  void norWhileASeedOfTheNewClusterIsDown() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(2, Links.RESET_WHEN_USED);
    assertThat(put(client)).isEqualTo(Answer.DENIED);
    cluster.node(0).kill();
    cluster.loop.pass(20_000);
    assertThat(put(client)).isEqualTo(Answer.DENIED);

    cluster.node(0).denies = false;
    cluster.node(0).revive();
    cluster.loop.pass(20_000);
    assertThat(put(client)).isEqualTo(Answer.SAVED);
  }

  @Test
  void norAreANewClientsFirstPutsIfOneSeedIsOld() {
    replaceCredentials(2, Links.RESET_WHEN_USED);

    assertThat(put(cluster.client())).isEqualTo(Answer.DENIED);
    assertThat(cluster.received(Request.Put.class)).isEmpty();
  }

  @Test
  void seedsThatLeftInDifferentWaysAreCountedTogether() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(1, Links.RESET_WHEN_USED);
    cluster.node(1).script = request -> new Reply.Refused(Answer.WRONG_CLUSTER, "another");

    assertThat(put(client)).isEqualTo(Answer.DENIED);
  }

  @Test
  void seedsOfAVersionThatNamesNoClusterMayHaveLeft() {
    EvbufClient client = pausedReadout(3);
    replaceCredentials(2, Links.RESET_WHEN_USED);
    cluster.nodes.forEach(node -> node.denial = reason -> reason);

    assertThat(put(client)).isEqualTo(Answer.DENIED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOnlySeedWithOutdatedCredentialsIsOnlyDown(boolean emptied) {
    EvbufClient client = pausedReadout(1);
    cluster.node(0).breakLinks();
    cluster.node(0).denies = true;
    if (emptied) {
      cluster.node(0).denial = reason -> Denials.naming(0, reason);
    }

    assertThat(timePut(client)).isLessThan(20);
  }

  @Test
  void seedsThatAnswerPutsAreNotPinged() {
    EvbufClient client = cluster.client();
    for (int i = 0; i < 200; i++) {
      long event = cluster.firstEventOf(1 + i % 5);
      cluster.loop.await(client.put(FakeCluster.RUN, event, 0, new byte[1]));
      cluster.loop.pass(50);
    }
    assertThat(cluster.received(Request.Locate.class)).isEmpty();
  }

  private EvbufClient pausedReadout(int seeds) {
    List<String> addresses = cluster.nodes.stream().limit(seeds).map(node -> node.address).toList();
    EvbufClient client = cluster.client(options -> ClientOptions.of(addresses));
    assertThat(put(client)).isEqualTo(Answer.SAVED);
    cluster.loop.pass(20_000);
    return client;
  }

  private void formAnew(Links links) {
    formAnew(cluster.nodes.subList(0, 3), links);
  }

  private static void formAnew(List<FakeNode> seeds, Links links) {
    for (FakeNode seed : seeds) {
      links.end.accept(seed);
      seed.script = request -> new Reply.Refused(Answer.WRONG_CLUSTER, "another");
      seed.handshakeMs = 300;
    }
  }

  private void replaceCredentials(int nodes, Links links) {
    for (FakeNode node : cluster.nodes.subList(0, nodes)) {
      links.end.accept(node);
      formAnewWithOtherCredentials(node);
    }
  }

  private static void formAnewWithOtherCredentials(FakeNode node) {
    node.denies = true;
    node.denial = reason -> Denials.naming(NEW_CLUSTER, reason);
  }

  private Answer answerTo(Call call, EvbufClient client) {
    return cluster.loop.await(
        call.start
            .apply(client)
            .handle(
                (value, failure) ->
                    failure == null ? Answer.OK : EvbufException.of(failure).answer()));
  }

  private long timePut(EvbufClient client) {
    long startMs = cluster.loop.nowMs();
    assertThat(put(client)).isEqualTo(Answer.SAVED);
    return cluster.loop.nowMs() - startMs;
  }

  private Answer put(EvbufClient client) {
    long event = cluster.firstEventOf(OLD_GROUP);
    return cluster.loop.await(client.put(FakeCluster.RUN, event, 0, new byte[1])).answer();
  }
}
