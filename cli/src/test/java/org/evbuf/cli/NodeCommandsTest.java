package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.cli.Losses.Loss;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.Monitor;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.node.Node;
import org.evbuf.server.node.NodeOptions;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Operators' commands, on nodes that come back at other addresses, in other zones, or never. */
@Tag("slow")
class NodeCommandsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final int EVENTS = 12;
  private static final String ROTS = "the fragment that rots";

  private final int port = Ports.freeBlock();
  private final Map<Integer, Node> nodes = new HashMap<>();
  @TempDir Path folder;

  @AfterEach
  void stop() {
    nodes.values().forEach(Node::close);
  }

  /** The survivor is neither in the map nor named. Only an empty node has heard from it. */
  @Test
  void salvageFindsASurvivorAtANewAddress() throws IOException {
    form(3);
    try (EvbufClient client = EvbufClient.connect(address(0))) {
      client.admin().openRun(1, RunSettings.of(1).withRangeWidth(1)).join();
      assertThat(LongStream.range(0, EVENTS))
          .allMatch(event -> client.put(1, event, 0, new byte[100]).join().saved());
    }
    assertThat(evbuf("cluster wait", 0)).isEqualTo(Exit.OK);
    stop();
    start("node2", 4, "zone2", List.of(address(0)));
    start("new", 0, "zone0", List.of(address(4)));
    await().atMost(PATIENCE).until(() -> nodes.get(0).map().clusterId() != 0);

    assertThat(evbuf("cluster salvage --yes --timeout 20s", 0)).isEqualTo(Exit.OK);

    try (EvbufClient client =
        EvbufClient.connect(ClientOptions.of(address(0)).withDeadline(PATIENCE))) {
      assertThat(LongStream.range(0, EVENTS))
          .allMatch(event -> client.get(1, event, 0).join().isPresent());
    }
  }

  @Test
  @ExpectedToFail(value = "journal/bugs/wait-is-silent.md", withExceptions = AssertionError.class)
  void theWaitSaysWhatItAwaitsAfterASalvageLeavesTooFewZones() throws IOException {
    form(3);
    assertThat(evbuf("cluster wait", 0)).isEqualTo(Exit.OK);
    nodes.remove(1).close();
    nodes.remove(2).close();
    await()
        .atMost(PATIENCE)
        .until(() -> evbuf("cluster salvage --yes --timeout 20s", 0) == Exit.OK);

    String printed = Printed.by("cluster wait --wait 10s --connect " + address(0), "");

    // One line says why it gave up. The node's log is among the others.
    assertThat(printed.lines())
        .filteredOn(line -> line.startsWith("evbuf: "))
        .hasSizeGreaterThan(1);
  }

  @Test
  void salvageKeepsTheDoubtOfAnUnansweredOrder() {
    SalvageCommand.Outcome outcome =
        SalvageCommand.salvage(
            List.of(new Loss(1, List.of(), "n", true, 1, 1)),
            List.of(),
            loss ->
                CompletableFuture.failedFuture(new EvbufException(Answer.UNKNOWN, "no answer")));

    assertThat(outcome.text()).contains("group 1 may or may not have been salvaged");
    assertThat(outcome.exitCode()).isEqualTo(Exit.IN_DOUBT);
  }

  @Test
  void salvageListsTheEventsThatMayBeGone() {
    Gap gap = new Gap(1, 0, 0, 70, new Placement(7, 64, 1), 0);

    SalvageCommand.Outcome outcome =
        SalvageCommand.salvage(
            List.of(new Loss(1, List.of(), "n", true, 1, 1)),
            List.of(),
            loss -> CompletableFuture.completedFuture(List.of(gap)));

    assertThat(outcome.text()).contains("70-127, 128-191");
  }

  @Test
  void aDrainDoesNotCallANodeEmptyThatHasEventsSetAside() {
    List<NodeReport> up = List.of(LossesTest.outdated(1, 0), LossesTest.outdated(2, 0));

    assertThatThrownBy(() -> DrainCommand.requireNothingSetAside(up, Set.of(2L)))
        .hasMessageContaining("don't empty n2");
  }

  /** A survivor that is merely stopped is listed as gone. */
  @Test
  void salvageDoesNotSayToEmptyAnyDisk() {
    Loss loss = new Loss(1, List.of("stopped"), "heir", true, 1, 0);

    assertThat(SalvageCommand.warning(List.of(loss), List.of()))
        .contains("evbuf dump")
        .doesNotContainIgnoringCase("empty");
  }

  @Test
  void salvageNamesTheNodesThatItWillShutOut() {
    Loss controller = new Loss(0, List.of("buf1:7400"), "heir", true, 0, 0);

    assertThat(SalvageCommand.warning(List.of(controller), List.of("buf1:7400", "buf9:7400")))
        .containsSubsequence("SHUTS OUT", "buf1:7400, buf9:7400", "Dump it");
  }

  @Test
  void salvageGoesNoFurtherWithoutTheController() {
    List<Loss> losses =
        IntStream.range(0, 3).mapToObj(id -> new Loss(id, List.of(), "n", true, 1, 0)).toList();

    SalvageCommand.Outcome outcome =
        SalvageCommand.salvage(
            losses,
            List.of("buf1:7400"),
            loss -> CompletableFuture.failedFuture(new EvbufException(Answer.INVALID, "no")));

    assertThat(outcome.refused()).extracting(SalvageCommand.Refused::group).containsExactly(0);
    assertThat(outcome.shutOut()).isEmpty();
  }

  @Test
  void salvageSaysWhatItDidBesideWhatWasRefused() {
    List<Loss> losses =
        IntStream.range(0, 3).mapToObj(id -> new Loss(id, List.of(), "n", true, 1, 0)).toList();

    SalvageCommand.Outcome outcome =
        SalvageCommand.salvage(
            losses,
            List.of(),
            loss ->
                loss.group() == 1
                    ? CompletableFuture.failedFuture(
                        new EvbufException(Answer.INVALID, "it has a majority"))
                    : CompletableFuture.completedFuture(List.of()));

    assertThat(outcome.salvaged()).extracting(Loss::group).containsExactly(0, 2);
    assertThat(outcome.text())
        .contains("salvaged 2 groups", "group 1 was not salvaged: it has a majority");
    assertThat(outcome.exitCode()).isEqualTo(Exit.FAILED);
  }

  @Test
  void theWaitLastsWhileTwoCopiesShareAZone() throws IOException {
    form(3);
    restart(2, "zone1");
    try (EvbufClient client = EvbufClient.connect(address(0))) {
      RestartSafety safety = new RestartSafety(client.admin());
      await()
          .atMost(PATIENCE)
          .untilAsserted(
              () ->
                  assertThat(safety.obstacle(client.admin().status().join()))
                      .contains("group 0 has two copies in zone zone1"));
    }

    restart(2, "zone2");
    assertThat(evbuf("cluster wait", 0)).isEqualTo(Exit.OK);
  }

  @Test
  void aStartDoesNotWaitForANodeThatWasDeclaredLost() throws IOException, InterruptedException {
    form(3);
    nodes.get(2).close();
    assertThat(evbuf("node declare-lost --yes --timeout 20s " + address(2), 0)).isEqualTo(Exit.OK);
    restart(2, "zone2");
    await().atMost(PATIENCE).until(() -> nodes.get(2).report().replicas().isEmpty());

    try (EvbufClient client =
        EvbufClient.connect(ClientOptions.of(address(0)).withDeadline(Duration.ofSeconds(1)))) {
      assertThat(new Formation(client.admin(), addresses(3), PATIENCE, () -> {}).awaitMembers())
          .extracting(NodeReport::address)
          .containsExactly(address(0), address(1));
    }
  }

  @Test
  void anAddressThatIsDeclaredLostMeansTheDiskThatWasReplaced() throws IOException {
    form(3);
    long old = nodes.get(2).report().id();
    nodes.get(2).close();
    // In a zone that has a copy already, it can't take the old one's place.
    start("empty", 2, "zone1", addresses(3));
    await().atMost(PATIENCE).until(() -> nodes.get(0).map().nodes().size() == 4);

    await()
        .atMost(PATIENCE)
        .until(() -> evbuf("node declare-lost --yes --timeout 20s " + address(2), 0) == Exit.OK);
    // The order is repeated while the replacement is being restarted.
    nodes.get(2).close();
    assertThat(evbuf("node declare-lost --yes --timeout 20s " + address(2), 0))
        .isEqualTo(Exit.FAILED);

    assertThat(nodes.get(0).map().nodes())
        .filteredOn(ClusterMap.Node::lost)
        .extracting(ClusterMap.Node::id)
        .containsExactly(old);
  }

  @Test
  void aDrainNamesWhatItCannotReadAndEndsOnceThatIsDeleted() throws IOException {
    startAll(2);
    assertThat(evbuf("cluster init --replicas 1 --groups-per-node 1", 0, 1)).isEqualTo(Exit.OK);
    try (EvbufClient client = EvbufClient.connect(address(0))) {
      client.admin().openRun(7, RunSettings.of(1)).join();
      assertThat(client.put(7, 42, 0, ROTS.getBytes(ISO_8859_1)).join().saved()).isTrue();
    }
    stop();
    int holder = rot("node0") ? 0 : 1;
    assertThat(rot("node1")).isEqualTo(holder == 1);
    startAll(2);

    try (EvbufClient client =
        EvbufClient.connect(ClientOptions.of(address(0)).withDeadline(PATIENCE))) {
      assertThatThrownBy(client.get(7, 42, 0)::join).hasMessageContaining("DAMAGED");
      DrainCommand drain = new DrainCommand();
      drain.words = List.of(address(holder));
      assertThatThrownBy(() -> drain.run(client))
          .hasMessageContainingAll("don't stop " + address(holder), "run 7 event 42");
      assertThat(new RestartSafety(client.admin()).obstacle(client.admin().status().join()))
          .hasValueSatisfying(why -> assertThat(why).contains("run 7 event 42"));

      Claim claim = client.claim(7, 42, ClaimOptions.of(Queue.READY)).join().orElseThrow();
      assertThat(claim.delete().join().ok()).isTrue();
    }
    assertThat(evbuf("node drain " + address(holder), 0)).isEqualTo(Exit.OK);
  }

  @Test
  void aDrainOfAStoppedNodeNamesItsDiskAndFailsUntilThatIsAccepted() throws IOException {
    form(4);
    assertThat(evbuf("node drain " + address(3), 0)).isEqualTo(Exit.OK);
    nodes.get(3).close();
    assertThat(evbuf("node declare-lost --yes " + address(3), 0)).isEqualTo(Exit.OK);
    String drain = "node drain %s --json --connect %s".formatted(address(3), address(0));
    String unseen = "\"unseen\":[\"%s\"]".formatted(address(3));

    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(Printed.by(drain, "")).contains(unseen));
    assertThat(Printed.by(drain, "")).contains(unseen, "don't empty").endsWith("exit 1");
    assertThat(Printed.by(drain + " --accept-unseen " + address(2), ""))
        .contains("none of the nodes to drain")
        .endsWith("exit 2");
    assertThat(Printed.by(drain + " --accept-unseen " + address(3), ""))
        .contains(unseen)
        .endsWith("exit 0");
  }

  @Test
  void nodesMayBeRestartedInTurnBesideAnUnreadableFragment() throws IOException {
    form(3);
    try (EvbufClient client = EvbufClient.connect(address(0))) {
      client.admin().openRun(7, RunSettings.of(1)).join();
      assertThat(client.put(7, 42, 0, ROTS.getBytes(ISO_8859_1)).join().saved()).isTrue();
    }
    assertThat(evbuf("cluster wait", 0)).isEqualTo(Exit.OK);
    stop();
    for (int i = 0; i < 3; i++) {
      assertThat(rot("node" + i)).isTrue();
    }
    startAll(3);

    try (EvbufClient client =
        EvbufClient.connect(ClientOptions.of(address(0)).withDeadline(PATIENCE))) {
      Monitor monitor = new Monitor(client);
      await().atMost(PATIENCE).until(() -> monitor.next().sentence().contains("run 7 event 42"));
      assertThat(evbuf("cluster wait --wait 40s", 0)).isEqualTo(Exit.OK);

      nodes.get(2).close();
      assertThat(evbuf("cluster wait --wait 3s", 0)).isEqualTo(Exit.FAILED);
      start("node2", 2, "zone2", addresses(3));
      assertThat(evbuf("cluster wait --wait 1m", 0)).isEqualTo(Exit.OK);
    }
  }

  /** Both have seen the nodes in no cluster, and each names another first. */
  @Test
  void twoInitsFormOneCluster() throws IOException, InterruptedException {
    startAll(3);
    try (EvbufClient client = EvbufClient.connect(address(0))) {
      List<Formation> formations =
          Stream.of(addresses(3), List.of(address(2), address(1), address(0)))
              .map(named -> new Formation(client.admin(), named, PATIENCE, () -> {}))
              .toList();
      List<List<NodeReport>> seen = new ArrayList<>();
      for (Formation formation : formations) {
        seen.add(formation.awaitNodes());
      }
      ClusterMap.Shape shape = new ClusterMap.Shape(3, 3, 1);

      assertThat(formations.get(0).formOnce(seen.get(0), shape)).isTrue();
      assertThat(formations.get(1).formOnce(seen.get(1), shape)).isFalse();
      formations.get(1).awaitReady(seen.get(1));
    }
  }

  @Test
  void theFounderIsASeedWhicheverNodeIsNamedFirst() throws IOException {
    for (int i = 0; i < 3; i++) {
      start("node" + i, i, "zone" + i, List.of(address(1)));
    }

    assertThat(evbuf("cluster init --groups-per-node 1", 0, 1, 2)).isEqualTo(Exit.OK);
  }

  /** Nodes 0 to 2 are the seeds, and 2 is down. */
  @Test
  void initsThatNameDifferentNodesChooseOneFounder() throws IOException {
    for (int i : List.of(0, 1, 3, 4)) {
      start("node" + i, i, "zone" + i, addresses(3));
    }
    for (int named : List.of(0, 1, 4)) {
      SeedSurvey seeds = survey(3, named);

      assertThat(seeds.obstacle()).isEmpty();
      assertThat(seeds.founder()).contains(address(0));
    }
  }

  /** Each init reaches a majority, and the seed that both reach has yet to hear of the first. */
  @Test
  void aMajorityWithoutTheFirstSeedFormsNothing() throws IOException {
    for (int i = 1; i < 3; i++) {
      start("node" + i, i, "zone" + i, addresses(3));
    }

    assertThat(evbuf("cluster init --replicas 1 --wait 1s --timeout 3s", 1, 2))
        .isEqualTo(Exit.FAILED);

    assertThat(nodes.values()).allMatch(node -> node.map().clusterId() == 0);
    assertThat(survey(1, 2).obstacle().orElseThrow()).contains(address(0));
  }

  @Test
  void seedsThatDisagreeOnTheFirstFormNothing() throws IOException {
    start("node0", 0, "zone0", addresses(2));
    for (int i = 1; i < 3; i++) {
      start("node" + i, i, "zone" + i, List.of(address(1), address(2)));
    }

    assertThat(evbuf("cluster init --replicas 1 --wait 1s", 0)).isEqualTo(Exit.FAILED);

    assertThat(nodes.values()).allMatch(node -> node.map().clusterId() == 0);
    assertThat(survey(0).obstacle().orElseThrow()).contains("the same --seeds");
  }

  /** To each init the other seed is silent, as it would be across a cut. */
  @Test
  void initsThatReachDifferentSeedsFormOneClusterAtMost() throws IOException, InterruptedException {
    List<Long> clusters = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      start("node" + i, i, "zone" + i, addresses(2));
      ClientOptions options = ClientOptions.of(address(i)).withDeadline(Duration.ofSeconds(5));
      try (EvbufClient client = EvbufClient.connect(options)) {
        Formation formation =
            new Formation(client.admin(), List.of(address(i)), Duration.ofSeconds(5), () -> {});
        formation.formOnce(formation.awaitNodes(), new ClusterMap.Shape(1, 1, 1));
        clusters.add(client.admin().describe(address(i)).join().clusterId());
      } catch (Failure refused) {
        assertThat(nodes.get(i).map().clusterId()).isZero();
      }
      nodes.remove(i).close();
    }

    assertThat(clusters.stream().distinct()).hasSizeLessThan(2);
  }

  /** The nodes listen on addresses, and know their seeds by names. */
  @Test
  void initNeedNotResolveTheSeedsNames() throws IOException, InterruptedException {
    for (int i = 0; i < 3; i++) {
      start("node" + i, i, "zone" + i, List.of(name(0), name(1), name(2)));
    }

    assertThat(formWithoutNames(1)).isTrue();

    await().atMost(PATIENCE).until(() -> nodes.get(2).map().clusterId() != 0);
  }

  @Test
  void initNeedNotResolveTheNameOfTheOnlyNode() throws IOException, InterruptedException {
    start("node0", 0, "zone0", List.of(name(0)));

    assertThat(formWithoutNames(0)).isTrue();
  }

  /** The seed that is down counts once, though it has two names. */
  @Test
  void oneNodeMaySpellTheSeedsOtherwise() throws IOException {
    start("node0", 0, "zone0", addresses(3));
    start("node1", 1, "zone1", List.of(name(0), name(1), name(2)));

    assertThat(evbuf("cluster init --replicas 1 --groups-per-node 1", 0, 1)).isEqualTo(Exit.OK);
  }

  /** Each seed takes itself for the first. */
  @Test
  void spellingsThatSortOtherwiseNeedEverySeed() throws IOException {
    for (int i = 0; i < 3; i++) {
      int own = i;
      start(
          "node" + i,
          i,
          "zone" + i,
          IntStream.range(0, 3)
              .mapToObj(seed -> seed == own ? address(seed) : name(seed))
              .toList());
      if (i == 1) {
        assertThat(survey(0, 1).obstacle().orElseThrow()).contains("the same --seeds");
      }
    }

    assertThat(IntStream.range(0, 3).mapToObj(this::survey))
        .allSatisfy(seeds -> assertThat(seeds.obstacle()).isEmpty())
        .extracting(seeds -> seeds.founder().orElseThrow().replace("localhost", "127.0.0.1"))
        .satisfies(founders -> assertThat(founders.stream().distinct()).hasSize(1));
    assertThat(evbuf("cluster init --groups-per-node 1", 0, 1, 2)).isEqualTo(Exit.OK);
  }

  /** Forms a cluster from a machine that reaches nothing by a {@link #name}. */
  private boolean formWithoutNames(int named) throws InterruptedException {
    try (EvbufClient client = EvbufClient.connect(address(named))) {
      InvocationHandler withoutNames =
          (proxy, method, args) ->
              args != null && args[0] instanceof String to && to.startsWith("localhost")
                  ? CompletableFuture.failedFuture(
                      new EvbufException(Answer.NO_MAJORITY, "unknown host"))
                  : method.invoke(client.admin(), args);
      Admin admin =
          (Admin)
              Proxy.newProxyInstance(
                  Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, withoutNames);
      Formation formation = new Formation(admin, List.of(address(named)), PATIENCE, () -> {});
      return formation.formOnce(formation.awaitNodes(), new ClusterMap.Shape(1, 1, 1));
    }
  }

  private SeedSurvey survey(int... named) {
    ClientOptions options = ClientOptions.of(address(named[0])).withDeadline(Duration.ofSeconds(3));
    try (EvbufClient client = EvbufClient.connect(options)) {
      Map<String, NodeReport> reports = new HashMap<>();
      IntStream.of(named).forEach(place -> reports.put(address(place), nodes.get(place).report()));
      return new SeedSurvey(client.admin(), reports);
    }
  }

  /** Whether the stopped node had a copy. */
  private boolean rot(String disk) throws IOException {
    Path data = folder.resolve(disk).resolve("data");
    int at = Files.readString(data, ISO_8859_1).indexOf(ROTS);
    if (at >= 0) {
      try (FileChannel file = FileChannel.open(data, StandardOpenOption.WRITE)) {
        file.write(ByteBuffer.allocate(1), at);
      }
    }
    return at >= 0;
  }

  private void form(int count) throws IOException {
    startAll(count);
    assertThat(evbuf("cluster init --groups-per-node 1", IntStream.range(0, count).toArray()))
        .isEqualTo(Exit.OK);
  }

  private void startAll(int count) throws IOException {
    for (int i = 0; i < count; i++) {
      start("node" + i, i, "zone" + i, addresses(count));
    }
  }

  private void restart(int place, String zone) throws IOException {
    nodes.get(place).close();
    start("node" + place, place, zone, addresses(3));
  }

  private void start(String disk, int place, String zone, List<String> seeds) throws IOException {
    NodeOptions options =
        NodeOptions.of(folder.resolve(disk), StoreSizes.MIN_CAPACITY_BYTES, address(place));
    nodes.put(place, Node.start(options.withZone(zone).withSeeds(seeds)));
  }

  private int evbuf(String command, int... places) {
    String seeds = String.join(",", IntStream.of(places).mapToObj(this::address).toList());
    String[] args = (command + " --connect " + seeds).split(" ");
    return Main.commandLine(args).execute(args);
  }

  private List<String> addresses(int count) {
    return IntStream.range(0, count).mapToObj(this::address).toList();
  }

  private String name(int place) {
    return "localhost:" + (port + place);
  }

  private String address(int place) {
    return "127.0.0.1:" + (port + place);
  }
}
