package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real nodes, the status and the history name what events wait for. */
@Timeout(180)
@Tag("slow")
class LiveStagesTest {
  private final ConditionHistory history = new ConditionHistory(line -> {});
  private LocalCluster cluster;
  private EvbufClient client;
  private Monitor monitor;
  private long nextEvent;

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    cluster = LocalCluster.start(folder, 3);
    client = EvbufClient.connect(ClientOptions.of(cluster.addresses()));
    monitor = new Monitor(client);
  }

  @AfterEach
  void stop() {
    client.close();
    cluster.close();
  }

  private Summary await(LongConsumer onEvent, Predicate<String> wanted)
      throws InterruptedException {
    long untilNs = System.nanoTime() + Duration.ofSeconds(90).toNanos();
    Summary summary;
    do {
      onEvent.accept(nextEvent++);
      Thread.sleep(20);
      summary = monitor.next();
      history.update(System.currentTimeMillis(), summary);
    } while (!wanted.test(SummaryText.of(summary)) && System.nanoTime() < untilNs);
    assertThat(SummaryText.of(summary)).matches(wanted);
    return summary;
  }

  private void put(long event) {
    client.put(7, event, 0, new byte[1]).join();
  }

  private List<Claim> claim(ClaimOptions options) {
    return client.claim(options.withRun(7).withMax(64).withWait(Duration.ofMillis(100))).join();
  }

  @Test
  void aHeldStageIsNamedAndSoIsOneWithoutAWorker() throws Exception {
    client
        .admin()
        .openRun(7, RunSettings.of(1).withStages(List.of("hlt1", "hlt2")).withHold("hlt2", true))
        .get();
    LongConsumer firstStage =
        event -> {
          put(event);
          claim(ClaimOptions.of(Queue.READY))
              .forEach(claim -> claim.pass("hlt2", new byte[0]).join());
        };
    await(firstStage, text -> text.contains("run 7 is held at hlt2 ("));
    client.admin().resume(7, "").get();
    Summary summary =
        await(firstStage, text -> text.contains("no worker claims stage hlt2 of run 7"));
    assertThat(summary.advice()).contains("Start a worker for stage hlt2 of run 7.");
  }

  @Test
  void aTypeWithoutAWorkerIsNamedAndOnlyAReadoutThatMissesItsOwnTypeIsSilent() throws Exception {
    client.admin().openRun(7, RunSettings.of(TriggerTypes.parse("physics=0", "calib=0-1"))).get();
    try (EvbufClient pulser =
        EvbufClient.connect(ClientOptions.of(cluster.addresses()).withName("pulser"))) {
      for (; nextEvent < 10; nextEvent++) {
        client.put(7, nextEvent, 0, "calib", new byte[1]).join();
        pulser.put(7, nextEvent, 1, "calib", new byte[1]).join();
      }
      LongConsumer physics =
          event -> {
            client.put(7, event, 0, "physics", new byte[1]).join();
            claim(ClaimOptions.of(Queue.READY).withTypes(List.of("physics")))
                .forEach(claim -> claim.delete().join());
          };
      Summary summary =
          await(physics, text -> text.contains("no worker claims type calib of run 7 (10 events"));
      assertThat(summary.advice()).contains("Start a worker for type calib of run 7.");
      assertThat(SummaryText.of(summary)).contains("calib, 0 filling, 10 ready", "2 ok");

      await(
          event -> client.put(7, event, 0, "calib", new byte[1]).join(),
          text -> text.contains("readout pulser fell silent after event 9"));
    }
  }

  @Test
  void aStreamWithoutAnArchiverIsNamed() throws Exception {
    client.admin().openRun(7, RunSettings.of(1)).get();
    await(
        event -> {
          put(event);
          for (Claim claim : claim(ClaimOptions.of(Queue.READY))) {
            claim.keep(claim.event() == 0 ? "muons" : "physics").join();
            if (claim.event() > 0) {
              client
                  .claim(7, claim.event(), ClaimOptions.of(Queue.KEPT))
                  .join()
                  .ifPresent(kept -> kept.delete().join());
            }
          }
        },
        text -> text.contains("evbuf archive --stream muons"));
  }

  @Test
  void aHeldRunAtItsShareIsToldToResumeAndNotToAddNodes() throws Exception {
    client.admin().openRun(7, RunSettings.of(1).withMaxFillPercent(10).withHold("", true)).get();
    Summary summary =
        await(
            event -> client.relay().put("crate", 7, event, 0, new byte[100_000], result -> {}),
            text -> text.contains("as run 7 has used up its share"));
    assertThat(SummaryText.of(summary))
        .contains("evbuf run resume 7", "--max-fill 20%")
        .doesNotContain("add nodes", "the trigger stops in");
  }

  @Test
  void aDeadReadoutOfTheOnlySubdetectorIsNamed() throws Exception {
    client.admin().openRun(7, RunSettings.of(1)).get();
    await(
        event -> client.relay().put("crate-" + event % 2, 7, event, 0, new byte[1], result -> {}),
        text -> nextEvent > 100);
    await(
        event -> client.relay().put("crate-0", 7, event, 0, new byte[1], result -> {}),
        text -> text.contains("readout crate-1 fell silent after event 99 of run 7"));
  }

  @Test
  void theHistoryKeepsTheNameOfAReadoutThatHasComeBack() throws Exception {
    client.admin().openRun(7, RunSettings.of(2)).get();
    LongConsumer tracker =
        event -> client.relay().put("tracker", 7, event, 0, new byte[1], result -> {});
    LongConsumer both =
        tracker.andThen(
            event -> client.relay().put("calo", 7, event, 1, new byte[1], result -> {}));
    await(both, text -> nextEvent > 100);
    await(
        tracker,
        text -> text.contains("readout calo fell silent") && text.contains("events stuck"));
    await(both, text -> !text.contains("silent"));
    assertThat(history.episodes())
        .flatMap(Episode.Row::causes)
        .anyMatch(cause -> cause.contains("is silent (readout calo fell silent"));
  }
}
