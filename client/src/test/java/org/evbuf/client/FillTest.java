package org.evbuf.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What running a fill takes, on a cluster whose roles are enforced. Each test has its own runs. */
@Timeout(120)
class FillTest {
  private static final ClaimOptions READY =
      ClaimOptions.of(Queue.READY).withWait(Duration.ofSeconds(60));
  private static final ClaimOptions KEPT =
      ClaimOptions.of(Queue.KEPT).withWait(Duration.ofSeconds(60));

  private static HealthyCluster cluster;
  private static EvbufClient operator;
  private static EvbufClient worker;
  private static EvbufClient archiver;
  private static EvbufClient observer;
  private static long lastRun;

  private final long run = open();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    cluster = HealthyCluster.start(folder);
    operator = cluster.connect(Role.OPERATOR);
    worker = cluster.connect(Role.WORKER);
    archiver = cluster.connect(Role.ARCHIVER);
    observer = cluster.connect(Role.OBSERVER);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static long open() {
    return operator.admin().openRun(++lastRun, RunSettings.of(2).withRangeWidth(4)).join().run();
  }

  private static void put(long run, long first, long last, int... subdetectors) {
    List<CompletableFuture<PutResult>> puts = new ArrayList<>();
    for (long event = first; event <= last; event++) {
      for (int subdetector : subdetectors) {
        puts.add(operator.put(run, event, subdetector, new byte[] {(byte) event}));
      }
    }
    assertThat(puts).allMatch(put -> put.join().answer() == Answer.SAVED);
  }

  private Claim claim(long event) {
    return worker.claim(run, event, READY.withWorker(42)).join().orElseThrow();
  }

  private static byte[] resultOf(long event) {
    byte[] result = new byte[Limits.MAX_RESULT_BYTES];
    new Random(event).nextBytes(result);
    return result;
  }

  @Test
  void refusalsReachTheSummaryThoughSeveralThreadsCloseAtOnce() {
    operator.admin().closeRun(run).join();
    for (int round = 1; round <= 10; round++) {
      EvbufClient readout = cluster.connect(Role.READOUT);
      assertThat(readout.put(run, round, 0, new byte[1]).join().answer())
          .isEqualTo(Answer.RUN_CLOSED);
      Stream.generate(
              () -> CompletableFuture.runAsync(readout::close, task -> new Thread(task).start()))
          .limit(4)
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(operator.admin().summary(run).join().refused().closed()).isEqualTo(round);
    }
  }

  @Test
  void aFarmOfOneRunKeepsItsResultsAndLeavesOtherRunsAlone() {
    long physics = open();
    put(physics, 0, 39, 0, 1);
    List<String> streams = List.of("HLT.Mu20", "calibration");
    Set<Long> archived = new HashSet<>();
    WorkerLoop farm =
        worker.work(
            WorkOptions.of(Queue.READY, 32).withRun(run),
            claim -> Verdict.keep(streams, resultOf(claim.event())));
    try (farm) {
      put(run, 0, 99, 0, 1);
      while (archived.size() < 100) {
        for (Claim kept : archiver.claim(KEPT.withMax(64).withRuns(run, physics)).join()) {
          assertThat(kept.run()).isEqualTo(run);
          assertThat(kept.grant().streams()).isEqualTo(streams);
          assertThat(kept.grant().result()).isEqualTo(resultOf(kept.event()));
          assertThat(kept.delete().join().ok()).isTrue();
          archived.add(kept.event());
        }
      }
    }
    assertThat(observer.admin().ledger(physics).join().ready()).isEqualTo(40);
    assertThat(worker.claim(READY.withRun(run).withWait(Duration.ZERO)).join()).isEmpty();
    assertThat(worker.claim(READY.withRun(physics)).join().get(0).grant().attempt()).isEqualTo(1);
  }

  @Test
  void aRefusedKeepLeavesTheClaimAndTheFirstThatWorksWins() {
    put(run, 1, 1, 0, 1);
    Claim claim = claim(1);
    for (String name :
        List.of(
            "..",
            "a/b",
            ".a",
            "a.",
            "a.h5",
            "a.H5,b",
            "_default",
            "a,",
            "a,,b",
            "x".repeat(65),
            "a,".repeat(16) + "a")) {
      assertThat(claim.keep(name).join().answer()).as(name).isEqualTo(Answer.INVALID);
    }
    assertThat(claim.keep(List.of(), new byte[Limits.MAX_RESULT_BYTES + 1]).join().message())
        .contains("at most 16384 bytes");
    assertThat(claim.keep(List.of(), new byte[] {1}).join().ok()).isTrue();
    assertThat(claim.keep(List.of("late"), new byte[] {2}).join().ok()).isTrue();
    assertThat(worker.claim(run, 1, READY).join()).isEmpty();
    Grant kept = archiver.claim(run, 1, KEPT).join().orElseThrow().grant();
    assertThat(kept.streams()).isEmpty();
    assertThat(kept.result()).containsExactly(1);
  }

  @Test
  void theBooksShowWhatIsStuckUntilAnOperatorClearsIt() {
    Admin books = observer.admin();
    assertThat(books.ledger(run, 0, -1).join().finishedThrough()).isEmpty();
    put(run, 10, 49, 0, 1);
    put(run, 50, 52, 0);
    Claim stuck = claim(30);
    LongStream.range(10, 45)
        .filter(event -> event != 30)
        .forEach(event -> claim(event).delete().join());
    assertThat(books.ledger(run, 20, 50).join())
        .extracting(
            SpanLedger::begun,
            SpanLedger::filling,
            SpanLedger::ready,
            SpanLedger::claimed,
            SpanLedger::finished,
            SpanLedger::uncertain)
        .containsExactly(31L, 1L, 5L, 1L, 24L, 0L);
    assertThat(books.ledger(run, 0, -1).join().finishedThrough()).contains(29L);
    assertThat(books.ledger(run, 31, 40).join().finishedThrough()).contains(40L);
    assertThat(books.oldestFilling(run, 2).join())
        .hasSize(2)
        .allSatisfy(event -> assertThat(event.missing()).containsExactly(1));
    assertThat(books.oldestClaimed(run, 10).join())
        .singleElement()
        .returns(30L, HeldEvent::event)
        .returns(42L, event -> event.holder().orElseThrow().worker());

    assertThatThrownBy(() -> books.takeBack(run, 30).join()).hasMessageContaining("DENIED");
    assertThatThrownBy(() -> worker.admin().takeBack(run, 30).join())
        .hasMessageContaining("DENIED");
    assertThat(operator.admin().takeBack(run, 30).join().orElseThrow().token())
        .isEqualTo(stuck.token());
    assertThat(operator.admin().takeBack(run, 30).join()).isEmpty();
    assertThat(stuck.delete().join().answer()).isEqualTo(Answer.STALE_TOKEN);
    Claim again = claim(30);
    assertThat(again.grant().failedWorkers()).isEmpty();
    again.delete().join();
    assertThat(books.ledger(run, 0, -1).join().finishedThrough()).contains(44L);
  }

  @Test
  void anObserverSamplesTheNewestCompleteEventsAndClaimsNothing() {
    assertThat(observer.sample(run, 3, Selection.ALL).join()).isEmpty();
    put(run, 0, 29, 0, 1);
    put(run, 30, 33, 0);
    operator.admin().markIncomplete(run, 30, 31).join();
    claim(29).delete().join();
    claim(28);
    List<Sample> samples = observer.sample(run, 6, Selection.of(1)).join();
    assertThat(samples).extracting(Sample::event).containsExactly(28L, 27L, 26L, 25L, 24L, 23L);
    assertThat(samples.get(1).fragments().get(0).value()).containsExactly(27);
    assertThat(claim(27).grant().attempt()).isEqualTo(1);
    assertThatThrownBy(() -> observer.claim(run, 26, READY).join()).hasMessageContaining("DENIED");
  }
}
