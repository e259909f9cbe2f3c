package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.interactions.Actions;

@Timeout(60)
@Tag("slow")
class StatusPageTest {
  private final Semaphore answering = new Semaphore(1, true);
  private Browser browser;
  private StatusPage page;
  private volatile Summary summary;

  @BeforeEach
  void startBrowser() {
    browser = new Browser();
  }

  @AfterEach
  void stop() {
    if (page != null) {
      page.close();
    }
    if (browser != null) {
      browser.close();
    }
  }

  private Summary ask() throws InterruptedException {
    answering.acquire();
    answering.release();
    return summary;
  }

  private void open(ModelCluster cluster) throws IOException, InterruptedException {
    open(cluster, null);
  }

  private void open(ModelCluster cluster, HistoryFile file)
      throws IOException, InterruptedException {
    summary = Diagnosis.of(cluster.sample());
    page =
        new StatusPage(onMove -> this::ask, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN, file);
    browser.driver.get(page.url());
    browser.await("#headline", summary.headline());
  }

  @Test
  void followsTheClusterAndAdmitsWhenItsServerIsGone() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    cluster.zoneOf = node -> "<img src=x onerror=alert(" + node + ")>";
    open(cluster);
    assertThat(browser.texts("#rates b")).containsExactly("1,000", "1,000", "0");
    assertThat(browser.texts(".node i")).hasSize(5).contains("<img src=x onerror=alert(3)>");
    assertThat(browser.texts("img")).isEmpty();

    cluster.lacking[17] = 60;
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, -1), new RunRecord.LeftOut(5, 0, 9));
    cluster.down.add(2);
    cluster.ready = 30_000;
    summary = cluster.diagnose();
    browser.await("header", "subdetector 17 of run 7 is silent");
    assertThat(browser.texts(".lacking")).containsExactly("17");
    assertThat(browser.texts(".left-out")).containsExactly("4");
    assertThat(browser.texts(".node[data-condition=DOWN] b")).containsExactly("buffer2:7400");
    browser.await("#rates .line[d*=L]", "");
    browser.screenshot("page-5-nodes");
    assertThat(browser.errors()).isEmpty();

    page.close();
    browser.await("header", "no news from its server");
    assertThat(browser.texts("#state")).containsExactly("unknown");
  }

  @Test
  void aRealRunShowsItsStagesHoldsSpansShareStreamsAndBlocks(@TempDir Path folder)
      throws Exception {
    try (LocalCluster cluster = LocalCluster.start(folder, 3);
        EvbufClient client = EvbufClient.connect(String.join(",", cluster.addresses()))) {
      RunSettings settings =
          RunSettings.of(1)
              .withStages(List.of("hlt1", "hlt2"))
              .withHold("hlt2", true)
              .withClaimAfterMs(1_000)
              .withMaxFillPercent(30)
              .withHeadStartMs(60_000)
              .withPartialStreams(List.of(PartialStream.parse("tla=none")))
              .withBlockSize(100);
      client.admin().openRun(7, settings).join();
      assertThat(client.put(7, 1, 0, new byte[1]).join().saved()).isTrue();
      ClaimOptions patiently = ClaimOptions.of(Queue.READY).withWait(Duration.ofMinutes(1));
      assertThat(client.claim(patiently).join().get(0).pass("hlt2", new byte[0]).join().ok())
          .isTrue();
      client.admin().keep(7, new KeptSpan(500, 599, "supernova")).join();
      client.admin().closeBlock(7, 2).join();

      Monitor monitor = new Monitor(client);
      page =
          new StatusPage(
              onMove -> monitor::next, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN, null);
      browser.driver.get(page.url());
      browser.await(".run .note", "hlt1: 0 ready, 0 claimed · hlt2: 1 ready, 0 claimed");
      browser.await(".run .note", "blocks of 100: 3 closed");
      assertThat(browser.texts(".run .note").get(1))
          .contains(
              "held at hlt2",
              "claimed after 1 s",
              "of its 30% share used",
              "head start of 60 s",
              "stream tla needs none")
          .containsPattern("keeps 500.*599.*supernova");
      assertThat(SummaryText.of(new Monitor(client).next()))
          .containsPattern("blocks +of 100, 3 closed")
          .containsPattern("keeps +500.*599.*supernova");
      browser.screenshot("page-farm");

      client.admin().closeRun(7).join();
      browser.await(".run .note", "blocks of 100: all closed");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aServersNodesShareABlockUnderItsName() throws Exception {
    ModelCluster cluster = new ModelCluster(24);
    cluster.nodesPerServer = 8;
    open(cluster);
    assertThat(browser.texts(".block h3"))
        .map(name -> name.toLowerCase(Locale.ROOT))
        .containsExactly("buffer1", "buffer2", "buffer3");
    assertThat(browser.texts(".block:first-child .node")).hasSize(8);
  }

  @Test
  void aPageWhosePollsHaveEndedSaysThatItIsBroken() throws Exception {
    page =
        new StatusPage(
            onMove ->
                () -> {
                  throw new StackOverflowError();
                },
            NodeEndpointTest.LOOPBACK,
            NodeEndpointTest.OPEN,
            null);
    assertThat(page.broken()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void countsThatNoOwnerGivesAreUnknown() throws Exception {
    ModelCluster cluster = new ModelCluster(3);
    cluster.kept = 220;
    open(cluster);
    assertThat(browser.texts("#backlog b")).containsExactly("0", "0", "660");
    assertThat(browser.texts(".run .note").get(0)).endsWith("0 held in quarantine");
    cluster.down.addAll(List.of(2, 3));
    summary = cluster.diagnose();
    browser.await("header", "lack a majority");
    assertThat(browser.texts("#backlog b")).containsExactly("unknown", "unknown", "unknown");
    assertThat(browser.texts(".run .note").get(0)).contains("unknown");
    assertThat(SummaryText.of(summary)).contains("open, counts unknown");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void groupsThatWaitAfterARestartAreNotWhole() throws Exception {
    ModelCluster cluster = new ModelCluster(3);
    cluster.down.add(3);
    cluster.trust.put(1, NodeReport.Trust.WAITING);
    cluster.trust.put(2, NodeReport.Trust.WAITING);
    open(cluster);
    assertThat(browser.texts("#copies")).containsExactly("0 of 3 groups have all their replicas");
    assertThat(browser.texts("#repair")).containsExactly("3 waiting after a restart");
  }

  @Test
  void anOutagesDeadTimeIsALowerBoundAndARestartedPageHasItsRowsAtOnce(@TempDir Path folder)
      throws Exception {
    ModelCluster cluster = new ModelCluster(3);
    HistoryFile file = new HistoryFile(folder.resolve("history.json"));
    ConditionHistory before = new ConditionHistory(file.state, line -> {});
    before.update(1_000, cluster.diagnose());
    before.update(2_000, Diagnosis.unreachable(new EvbufException(Answer.NO_MAJORITY, "")));
    cluster.busy = BusySignal.Cause.STOPPED;
    before.update(3_000, cluster.diagnose());

    answering.acquire();
    page =
        new StatusPage(onMove -> this::ask, NodeEndpointTest.LOOPBACK, NodeEndpointTest.OPEN, file);
    browser.driver.get(page.url());
    browser.await("header", "Waiting for the first sample");
    browser.await(".costs", "at least 2 s dead time");
    assertThat(browser.driver.findElement(By.id("no-conditions")).isDisplayed()).isFalse();
  }

  @Test
  void headlineAndTileAgreeAndRefusalsReadAsARate() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    open(cluster);
    cluster.lateCopyBytes = 20_000_000;
    for (int rate : List.of(300, 400, 500)) {
      cluster.arriving = rate;
      cluster.tick();
      summary = cluster.diagnose();
      String shown = Words.number(5 * rate);
      browser.await("header", "flowing at " + shown);
      assertThat(browser.texts("#rates b").get(0)).isEqualTo(shown);
    }
    cluster.refusing = 8;
    cluster.tick();
    summary = cluster.diagnose();
    browser.await("header", "Under 1% of puts are refused");
    assertThat(browser.texts("#rates .note").get(0)).startsWith("40 fragments/s refused");
    assertThat(browser.texts("#late-copies"))
        .containsExactly("100 MB awaits its last copy, the oldest for 4 s");
    assertThat(browser.texts("#repair")).containsExactly("Nothing to repair");
  }

  @Test
  void pastConditionsAndTheLastFiguresSurviveAReloadWhileTheClusterIsDown() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    open(cluster);
    cluster.kept = 100_000;
    cluster.refusing = 70;
    summary = cluster.diagnose();
    browser.await(".lasting .cause", "the buffer is full");
    cluster.kept = cluster.refusing = 0;
    cluster.tick();
    summary = cluster.diagnose();
    browser.await("#state", "flowing");

    summary = Diagnosis.unreachable(new EvbufException(Answer.NO_MAJORITY, "Connection refused"));
    browser.await("#state", "unknown");
    browser.driver.navigate().refresh();
    browser.await("#findings", "the cluster is down or cut off: no node answers");
    assertThat(browser.texts("#conditions li"))
        .singleElement()
        .asString()
        .containsPattern(
            "\\d\\d:\\d\\d:\\d\\d, goes on700 refusals, counting each resend.*no node answers");
    assertThat(browser.texts("#rates b")).startsWith("1,000");
    assertThat(browser.texts("#clock").get(0)).containsPattern("\\d\\d:\\d\\d:\\d\\d");
    assertThat(
            measure(
                "const [r, g] = getComputedStyle(document.querySelector('header')).backgroundColor.match(/\\d+/g); return r - g"))
        .as("how red the header is")
        .isGreaterThan(100);
    browser.resize(1920, 1080);
    browser.screenshot("page-down");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void listsEveryReadoutTheWorstFirstAndItsNameAsText() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    open(cluster);
    ModelReadouts readouts = new ModelReadouts();
    cluster.lacking[17] = 60;
    readouts.all.get(173).name = "<img src=x onerror=alert(1)>";
    readouts.all.get(173).silentMs = 9_000;
    readouts.all.get(301).lagMs = 800;
    summary = readouts.diagnose(cluster);
    browser.await("#readout-tally", "1 silent · 1 late · 398 ok");
    assertThat(browser.texts("#readout-rows tr:nth-child(2) td"))
        .containsExactly(
            "crate301:1",
            "late",
            "7",
            "30",
            "200",
            "200 kB/s",
            "599205",
            "0 ms ago",
            "800 ms",
            "0");
    assertThat(browser.texts("[data-readout=SILENT] td:first-child"))
        .containsExactly("<img src=x onerror=alert(1)>");
    assertThat(browser.texts("img")).isEmpty();
    browser.screenshot("page-readouts");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void incompleteEventsAreCalledALoss() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    open(cluster);
    cluster.lacking[17] = 60;
    summary = cluster.diagnose();
    browser.await("header", "Events are incomplete");
    assertThat(browser.texts("#state")).containsExactly("losing data");
  }

  @Test
  void everyLossOfPhysicsIsRedAndSaysWhatToDo() throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    open(cluster);
    String green = colour();
    cluster.overdue = List.of(new NodeReport.Overdue(4711, "", 12, 90_000, true));
    summary = cluster.diagnose();
    browser.await("#findings li", "evbuf take-back 7 12");
    String amber = colour();

    cluster.overdue = List.of();
    cluster.down.addAll(List.of(2, 3));
    summary = cluster.diagnose();
    browser.await("header", "40% of puts are refused");
    assertThat(browser.texts("#state")).as("a writer may resend").containsExactly("held up");
    String red = colour();
    assertThat(List.of(green, amber, red)).doesNotHaveDuplicates();

    cluster.down.clear();
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.busy = BusySignal.Cause.FULL;
    cluster.strand(17);
    cluster.filling = 91_000;
    cluster.sinceCompleteMs = 180_000;
    cluster.tick();
    summary = cluster.diagnose();
    browser.await("#findings li", "evbuf run leave-out 7 17");
    assertThat(colour()).isEqualTo(red);
    assertThat(browser.texts("#fill b")).containsExactly("91%", "20%");
    assertThat(browser.texts("#fill .note").get(0)).startsWith("Busy (full)");
    assertThat(browser.errors()).isEmpty();
  }

  private String colour() {
    return browser.driver.findElement(By.tagName("header")).getCssValue("border-left-color");
  }

  @Test
  void historyOutlastsItsServerAndReadsOnAPhone(@TempDir Path folder) throws Exception {
    ModelCluster cluster = new ModelCluster(5);
    browser.resize(360, 740);
    open(cluster, new HistoryFile(folder.resolve("history.json")));
    cluster.busy = BusySignal.Cause.FULL;
    cluster.kept = 100_000;
    cluster.refusing = 70;
    summary = cluster.diagnose();
    browser.await(".costs", "2 s dead time · 700 refusals, counting each resend");
    List<String> rows = browser.texts("#conditions li");
    page.close();

    open(cluster, new HistoryFile(folder.resolve("history.json")));
    assertThat(browser.texts("#conditions li")).hasSize(1).isEqualTo(rows);
    browser.screenshot("page-phone");
    assertThat(measure("return document.querySelector('.cause').offsetWidth")).isGreaterThan(300);
    assertThat(measure("return document.querySelector('.cause').getBoundingClientRect().bottom"))
        .isLessThan(740);
    assertThat(measure("return document.body.scrollWidth")).isLessThanOrEqualTo(360);
    page.close();
    page = null;
  }

  @Test
  void nodesAndFillStayOnTheFirstScreenWhileTwoNodesAreDead() throws Exception {
    ModelCluster cluster = new ModelCluster(7);
    cluster.down.addAll(List.of(2, 3));
    cluster.busy = BusySignal.Cause.STOPPED;
    cluster.diagnose();
    browser.resize(1920, 1080);
    open(cluster);
    String bottom = "return document.querySelector('%s').getBoundingClientRect().bottom";
    browser.screenshot("page-two-dead");
    assertThat(measure(bottom.formatted("#nodes"))).isLessThan(1080);
    browser.resize(360, 740);
    assertThat(browser.texts("#vitals").get(0)).startsWith("5 of 7 nodes up · fullest node 0%");
    assertThat(measure(bottom.formatted("#vitals"))).isLessThan(740);
  }

  @Test
  void clusterThatHangsDoesNotStayGreen() throws Exception {
    open(new ModelCluster(5));
    answering.acquire();
    browser.await("header", "The cluster has stopped answering.");
    assertThat(browser.texts("#state")).containsExactly("unknown");
  }

  @Test
  void wallDisplayIsFilledWithLargeType() throws Exception {
    browser.resize(1920, 1080);
    open(new ModelCluster(5));
    assertThat(measure("return document.querySelector('.middle').getBoundingClientRect().bottom"))
        .isBetween(1050.0, 1080.0);
    assertThat(measure("return document.querySelector('header').offsetWidth")).isGreaterThan(1870);
    String sizes =
        "return Math.min(...[...document.querySelectorAll('%s')].map(e => parseFloat(getComputedStyle(e).fontSize)))";
    assertThat(measure(sizes.formatted("h1, .readings b"))).isGreaterThan(34);
    assertThat(measure(sizes.formatted("body *"))).isGreaterThan(14);
  }

  private double measure(String script) {
    return ((Number) browser.driver.executeScript(script)).doubleValue();
  }

  @Test
  void anUnfitNodeIsShownWithItsReason() throws Exception {
    ModelCluster cluster = new ModelCluster(30);
    cluster.unfit.put(4, Fitness.Reason.SLOW_LINK);
    open(cluster);
    assertThat(browser.texts("#node-trouble li").get(0))
        .contains("buffer4:7400", "unfit · follow only: slow link");
  }

  @Test
  void fiveHundredNodesFitOneScreenAndTheTroubledStandOut() throws Exception {
    ModelCluster cluster = new ModelCluster(500);
    cluster.zoneOf = node -> "rack-" + (1 + node % 25);
    cluster.ready = 35_000;
    cluster.down.add(137);
    cluster.syncMs.put(402, 240);
    for (int node = 11; node < 500; node += 61) {
      cluster.repairPendingBytes.put(node, 900_000_000L);
    }
    browser.resize(1920, 1080);
    open(cluster);
    assertThat(browser.texts(".node")).hasSize(500);
    assertThat(browser.texts("#node-legend > span"))
        .containsExactly("✕1 down", "S1 slow", "R9 repairing", "489 ok");
    assertThat(browser.texts("#node-trouble li").get(0))
        .isEqualTo("buffer137:7400 in rack-13: down");
    assertThat(browser.texts("#repair").get(0)).contains("8.1 GB to copy");
    new Actions(browser.driver)
        .moveToElement(browser.driver.findElement(By.cssSelector(".node[data-condition=SLOW]")))
        .perform();
    browser.await("#node-detail", "buffer402:7400 in rack-3: slow");
    browser.screenshot("page-500-nodes");
    assertThat(browser.driver.executeScript("return document.body.scrollHeight <= innerHeight"))
        .isEqualTo(true);

    browser.resize(400, 1800);
    browser.screenshot("page-narrow");
    assertThat(browser.driver.executeScript("return document.body.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    assertThat(browser.errors()).isEmpty();
  }
}
