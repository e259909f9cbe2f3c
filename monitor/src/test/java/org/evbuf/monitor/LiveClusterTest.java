package org.evbuf.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The diagnosis of real nodes, with a readout and a worker that a test can stop. */
@Timeout(120)
@Tag("slow")
class LiveClusterTest {
  private static final int SUBDETECTORS = 8;
  private static final int READOUTS_TAKING_TURNS = 10;

  private LocalCluster cluster;
  private EvbufClient client;
  private EvbufClient observer;
  private Poller readout;
  private Poller worker;
  private Monitor monitor;
  private long nextEvent;
  private volatile boolean oneReadoutOfSubdetector5Stopped;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(folder, 3);
    ClientOptions options = ClientOptions.of(cluster.addresses());
    client = EvbufClient.connect(options);
    observer = EvbufClient.connect(options.withCredentials(cluster.credentials(Role.OBSERVER)));
    monitor = new Monitor(observer);
    client.admin().openRun(7, RunSettings.of(SUBDETECTORS)).get();
    readout = new Poller("readout", 10, this::putEvent);
    worker = new Poller("worker", 1, this::filterEvents);
  }

  @AfterEach
  void stop() {
    readout.close();
    worker.close();
    client.close();
    observer.close();
    cluster.close();
  }

  private void putEvent() {
    long event = nextEvent++;
    for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
      boolean itsTurn = subdetector == 5 && event % READOUTS_TAKING_TURNS == 0;
      if (!(itsTurn && oneReadoutOfSubdetector5Stopped)) {
        String name = "crate-" + subdetector + "-" + event % READOUTS_TAKING_TURNS;
        client.relay().put(name, 7, event, subdetector, new byte[100], result -> {});
      }
    }
  }

  private void filterEvents() {
    ClaimOptions options =
        ClaimOptions.of(Queue.READY).withRun(7).withMax(64).withWait(Duration.ofMillis(100));
    List<Claim> claims = client.claim(options).exceptionally(failure -> List.of()).join();
    claims.stream().map(Claim::delete).toList().forEach(CompletableFuture::join);
  }

  private Summary await(String phrase) throws InterruptedException {
    Summary summary = monitor.next();
    for (int tries = 0; tries < 100 && !SummaryText.of(summary).contains(phrase); tries++) {
      Thread.sleep(250);
      summary = monitor.next();
    }
    assertThat(SummaryText.of(summary)).contains(phrase);
    return summary;
  }

  @Test
  void namesEachFaultInTurn() throws Exception {
    assertThat(await("Data is flowing at").facts().nodes()).hasSize(3);
    try (NodeEndpoint endpoint =
            NodeEndpoint.start(
                cluster.node(0)::snapshot, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN);
        InputStream metrics = URI.create(endpoint.url()).toURL().openStream()) {
      assertThat(new String(metrics.readAllBytes(), UTF_8))
          .contains("evbuf_healthy 1.0", "evbuf_events{run=\"7\"")
          .containsPattern("evbuf_sync_wait_seconds_count [1-9]");
    }

    oneReadoutOfSubdetector5Stopped = true;
    await("subdetector 5 of run 7 is silent (readout crate-5-0 fell silent after event");
    oneReadoutOfSubdetector5Stopped = false;
    await("stuck without subdetector 5");

    worker.close();
    Summary noFarm = await("no worker claims events");
    assertThat(noFarm.state()).isEqualTo(Summary.State.STOPPED);
    assertThat(noFarm.facts().fill().secondsUntilBusy()).isPositive();

    cluster.stop(2);
    await("node " + cluster.address(2) + " is down");
    await("repair needs a node in another zone");

    cluster.stop(1);
    await("the controller is down");
    await("busy       yes (stopped)");
    assertThat(await("lack a majority").state()).isEqualTo(Summary.State.STOPPED);

    cluster.stop(0);
    await("the cluster is down or cut off");
  }

  @Test
  void namesAFailingArchiverUntilItSucceeds() throws Exception {
    readout.close();
    worker.close();
    client.admin().openRun(8, RunSettings.of(1)).get();
    client.put(8, 0, 0, new byte[1]).get();
    claimOne(Queue.READY).keep().get();
    claimOne(Queue.KEPT).release().get();
    await("an archiver fails to write its events (1 kept event waiting");
    claimOne(Queue.KEPT).delete().get();
    while (monitor.next().sentence().contains("archiver fails")) {
      Thread.sleep(250);
    }
    List<NodeSnapshot> nodes =
        IntStream.range(0, 3).mapToObj(i -> cluster.node(i).snapshot()).toList();
    assertThat(nodes).filteredOn(node -> node.heard().size() == 3).hasSize(1);
    assertThat(nodes).anyMatch(node -> node.waits().put().sumMs() > 0);
  }

  @Test
  void namesAQuarantineThoughAnArchiverHasTakenTheEvent() throws Exception {
    readout.close();
    worker.close();
    client
        .admin()
        .openRun(8, new RunSettings(1, 64, 0, 0, 300_000, 3).withRetryWindowGivingWay(true))
        .get();
    client.put(8, 0, 0, new byte[1]).get();
    ClaimOptions filter =
        ClaimOptions.of(Queue.READY).withRun(8).withMax(1).withWait(Duration.ofMillis(100));
    // Only a worker that finishes other events can have one quarantined.
    for (long turn = 1; client.admin().ledger(8).get().quarantined() == 0; turn++) {
      client.put(8, turn % 64, 0, new byte[1]).get();
      for (Claim claim : client.claim(filter.withWorker(1 + turn % 3)).get()) {
        (claim.event() == 0 ? claim.release() : claim.delete()).get();
      }
      Thread.sleep(100);
    }
    claimOne(Queue.KEPT).delete().get();
    Summary summary = await("1 event was quarantined");
    while (summary.facts().ledger().quarantined() > 0
        || summary.facts().recent().quarantined() == 0) {
      Thread.sleep(250);
      summary = monitor.next();
    }
    assertThat(summary.findings())
        .map(Finding::text)
        .anyMatch(text -> text.contains("(event 0 of run 8)"));
    assertThat(summary.facts().recent().failedClaims()).isPositive();
  }

  @Test
  void namesAFarmThatClaimsEveryEventAndFinishesNone() throws Exception {
    await("Data is flowing at");
    worker.close();
    ClaimOptions greedy =
        ClaimOptions.of(Queue.READY)
            .withMax(64)
            .withLease(Duration.ofMinutes(10))
            .withWait(Duration.ofMillis(100));
    worker =
        new Poller("worker", 1, () -> client.claim(greedy).join().forEach(Claim::stopRenewing));
    while (client.admin().ledger(7).get().claimed() == 0) {
      Thread.sleep(50);
    }
    Thread.sleep(1000L * Series.SECONDS); // The span over which the status judges.
    assertThat(await("no worker finishes events").state()).isEqualTo(Summary.State.STOPPED);
  }

  @Test
  void namesARunThatTheFarmDoesNotClaim() throws Exception {
    client.admin().openRun(8, RunSettings.of(1)).get();
    client.put(8, 0, 0, new byte[1]).get();
    await("no worker claims events of run 8");
    claimOne(Queue.READY).delete().get();
    while (monitor.next().sentence().contains("run 8")) {
      Thread.sleep(250);
    }
    client.put(8, 1, 0, new byte[1]).get();
    await("no worker claims events of run 8");
  }

  @Test
  void namesPutsThatAClientReportsAsFailed() throws Exception {
    readout.close();
    await("The buffer is idle");
    readout = new Poller("readout", 500, () -> client.relay().countGivenUp(7, 1, 1));
    assertThat(await("that reached no owner or got no answer").losing()).isTrue();
  }

  @Test
  void nodesBeforeTheirFirstClusterAreNotCalledDown() throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.stop(node);
    }
    cluster.wipe(0);
    cluster.restart(0);
    try (Browser browser = new Browser();
        EvbufClient fresh =
            EvbufClient.connect(
                ClientOptions.of(List.of(cluster.address(0))).withDeadline(Duration.ofSeconds(1)));
        StatusPage page =
            StatusPage.start(fresh, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN)) {
      browser.driver.get(page.url());
      browser.await("#findings", "the nodes that answer are in no cluster yet");
    }
  }

  @Test
  void namesAReadoutThatIsLate() throws Exception {
    readout.close();
    client.admin().openRun(8, RunSettings.of(2)).get();
    Executor later = CompletableFuture.delayedExecutor(800, TimeUnit.MILLISECONDS);
    readout =
        new Poller(
            "readout",
            10,
            () -> {
              long event = nextEvent++;
              client.relay().put("prompt", 8, event, 0, new byte[1], result -> {});
              later.execute(
                  () -> client.relay().put("tardy", 8, event, 1, new byte[1], result -> {}));
            });
    await("readout tardy of run 8 is ");
  }

  @Test
  void aHoldersNameOutlastsItsOwner() throws Exception {
    client.admin().openRun(8, RunSettings.of(1).withRangeWidth(1)).get();
    int events = 24;
    for (int event = 0; event < events; event++) {
      client.put(8, event, 0, new byte[1]).get();
      assertThat(client.claim(8, event, ClaimOptions.of(Queue.READY).withName("farm17:88")).get())
          .isPresent();
    }
    cluster.stop(2);
    assertThat(client.admin().oldestClaimed(8, events).get())
        .map(event -> event.holder().orElseThrow().name())
        .hasSize(events)
        .containsOnly("farm17:88");
  }

  @Test
  void namesAWorkerThatSitsOnALongLease() throws Exception {
    client.admin().openRun(8, RunSettings.of(1)).get();
    client.put(8, 0, 0, new byte[1]).get();
    ClaimOptions options =
        ClaimOptions.of(Queue.READY)
            .withRun(8)
            .withWorker(4711)
            .withName("farm17:88")
            .withLease(Duration.ofMinutes(10))
            .withWait(Duration.ofSeconds(30));
    client.claim(options).get().get(0).stopRenewing();
    await("worker farm17:88 has held");
  }

  @Test
  void namesAWorkerThatHoardsEventsOnShortLeases() throws Exception {
    client.admin().openRun(8, RunSettings.of(1)).get();
    ClaimOptions greedy =
        ClaimOptions.of(Queue.READY)
            .withRun(8)
            .withWorker(4711)
            .withName("farm17:88")
            .withMax(64)
            .withLease(Duration.ofSeconds(1))
            .withWait(Duration.ofMillis(100));
    AtomicLong events = new AtomicLong();
    Poller hoarder =
        new Poller(
            "hoarder",
            10,
            () -> {
              client.put(8, events.getAndIncrement(), 0, new byte[1]).join();
              client.claim(greedy).join().forEach(Claim::stopRenewing);
            });
    try (hoarder) {
      String phrase = "worker farm17:88 claims events of run 8 and doesn't finish them";
      assertThat(SummaryText.of(await(phrase))).doesNotContain("claims events of run 7");
      assertThat(SummaryText.of(new Monitor(observer).next())).contains(phrase);
    }
  }

  private Claim claimOne(Queue queue) throws Exception {
    return client
        .claim(ClaimOptions.of(queue).withRun(8).withWait(Duration.ofSeconds(30)))
        .get()
        .get(0);
  }

  @Test
  void pageMovesOnToAClusterFormedAnewAndNamesBoth(@TempDir Path folder) throws Exception {
    ClientOptions options = ClientOptions.of(cluster.addresses());
    try (Browser browser = new Browser();
        ClusterFollower follower = new ClusterFollower(() -> EvbufClient.connect(options));
        StatusPage page =
            StatusPage.start(
                follower,
                NodeEndpointTest.LOOPBACK,
                NodeEndpointTest.OPEN,
                folder.resolve("history.json"))) {
      browser.driver.get(page.url());
      browser.await("header", "Data is flowing at");
      String former = ClusterMap.nameOf(cluster.node(0).map().clusterId());
      cluster.formAnew();
      browser.await("#notice", former);
      browser.await("#notice", ClusterMap.nameOf(cluster.node(0).map().clusterId()));
      browser.await("#runs", "No run is open");
    }
  }

  @Test
  void pageNamesTheSubdetectorOfAStoppedReadout() throws Exception {
    try (Browser browser = new Browser();
        StatusPage page =
            StatusPage.start(observer, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN)) {
      browser.driver.get(page.url());
      browser.await("header", "Data is flowing at");
      oneReadoutOfSubdetector5Stopped = true;
      browser.await("header", "subdetector 5 of run 7 is silent");
      assertThat(browser.texts(".lacking")).contains("5");
      assertThat(browser.errors()).isEmpty();
    }
  }
}
