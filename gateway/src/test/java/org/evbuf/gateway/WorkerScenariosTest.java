package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * What a worker loop promises, in every language.
 *
 * <p>An event's fragment lists its handler's steps: {@code sleep=MS}, {@code wait} for the command
 * {@code go}, {@code stall=MS} the whole process, {@code die} or {@code throw}. The verdict is to
 * delete, unless they end in {@code keep=RESULT_BYTES} or {@code none}. The outcome's callback has
 * steps too. A driver also takes {@code stop} and {@code fork}, and stops as its input ends. With
 * {@code SOURCE_THREADS} in its environment, so many threads of its own ask a source instead.
 */
@Timeout(300)
@Tag("slow")
class WorkerScenariosTest {
  private static final int LEASE_MS = 1_500;
  private static final int HOLD_MS = 600_000;
  private static final AtomicInteger RUNS = new AtomicInteger();

  private static Site healthy;
  private static Map<String, String> healthyEnvironment;

  private final int run = RUNS.incrementAndGet();
  private Site site = healthy;
  private Map<String, String> environment = healthyEnvironment;
  private int events;
  private int sourceThreads;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    healthy = new Site(LocalCluster.start(folder, 3));
    healthyEnvironment = healthy.driverEnvironment(Role.WORKER);
  }

  @AfterAll
  static void stop() {
    healthy.close();
  }

  @ParameterizedTest
  @EnumSource
  void aBlockedCallbackBoundsWhatIsHeldAndCostsNoLease(Language language) throws Exception {
    put(20, "delete");
    try (Driver worker =
        Driver.start(language, "worker", environment, run, 2, LEASE_MS, HOLD_MS, "wait")) {
      worker.await("begin", 6);
      Thread.sleep(2 * LEASE_MS);
      assertThat(worker.lines("begin")).hasSize(6);
      worker.send("go");
      assertEachFinishedAtItsFirstTry(worker);
    }
  }

  @ParameterizedTest
  @EnumSource
  void slowHandlersKeepTheirClaimsAndAreFinishedAfterAStop(Language language) throws Exception {
    put(10, "wait");
    try (Driver worker = worker(language, 3, LEASE_MS, HOLD_MS)) {
      worker.await("begin", 3);
      Thread.sleep(2 * LEASE_MS);
      worker.send("stop");
      worker.await("stopping");
      worker.send("go");
      assertThat(worker.finish()).isZero();
      assertThat(worker.lines("begin")).hasSize(3);
      assertThat(worker.lines("outcome")).hasSize(3).allMatch(line -> line.endsWith(" OK"));
    }
    assertThat(claim(Queue.READY, 7)).allMatch(claim -> claim.grant().failedWorkers().isEmpty());
  }

  @ParameterizedTest
  @EnumSource
  void eventsThatWereClaimedAheadOfHungHandlersGoToOthers(Language language) throws Exception {
    put(20, "sleep=5");
    put(10, "wait");
    Thread.sleep(200); // Until they are a backlog.
    try (Driver worker = worker(language, 2, 60_000, HOLD_MS)) {
      worker.await("outcome", 20);
      worker.await("begin", 22);
      assertThat(claim(Queue.READY, 8)).allMatch(claim -> claim.grant().failedWorkers().isEmpty());
      worker.send("go");
      assertThat(worker.finish()).isZero();
      assertThat(worker.lines("outcome")).hasSize(22).allMatch(line -> line.endsWith(" OK"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aFailedHandlerOrVerdictReleasesAndNoVerdictLetsTheLeaseEnd(Language language)
      throws Exception {
    put(1, "wait throw");
    put(1, "wait keep=20000");
    put(1, "wait none");
    try (Driver worker = worker(language, 3, 30_000, HOLD_MS)) {
      worker.await("begin", 3);
      worker.send("stop");
      worker.await("stopping");
      worker.send("go");
      assertThat(worker.finish()).isZero();
      assertThat(worker.lines("error")).contains("0");
      // Java's handler fails as it makes the verdict, and the outcome is that of the release.
      assertThat(worker.lines("outcome"))
          .containsExactlyInAnyOrder("0 OK", language == Language.JAVA ? "1 OK" : "1 INVALID");
    }
    assertThat(claim(Queue.READY, 2))
        .allMatch(claim -> claim.event() < 2 && claim.grant().failedWorkers().size() == 1);
    assertThat(ledger().claimed()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void aHungHandlerLosesItsClaimAfterTheLongestHold(Language language) throws Exception {
    put(1, "wait");
    try (Driver worker = worker(language, 1, 300, 600)) {
      worker.await("begin");
      assertThat(claim(Queue.READY, 1)).hasSize(1);
      worker.send("go");
      assertThat(worker.await("outcome")).isEqualTo("0 STALE_TOKEN");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aPausedWorkerLosesItsClaimsAndTakesNoMore(Language language) throws Exception {
    put(2, "wait");
    try (Driver worker = worker(language, 8, LEASE_MS, HOLD_MS)) {
      worker.await("begin", 2);
      worker.signal("STOP");
      assertThat(claim(Queue.READY, 2)).allMatch(claim -> claim.grant().attempt() == 2);
      put(1, "delete");
      Thread.sleep(200);
      assertThat(claim(Queue.READY, 1)).allMatch(claim -> claim.grant().attempt() == 1);
      worker.signal("CONT");
      worker.send("go");
      assertThat(worker.await("outcome", 2)).allMatch(line -> line.endsWith(" STALE_TOKEN"));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWorkerThatStallsPastItsLeaseFinishesItsEvents(Language language) throws Exception {
    put(4, "sleep=50");
    put(1, "stall=1200");
    put(4, "sleep=50");
    try (Driver worker = worker(language, 9, 500, HOLD_MS)) {
      awaitLedger(ledger -> ledger.deleted() + ledger.quarantined() == events);
      assertThat(ledger().quarantined()).isZero();
      assertThat(worker.finish()).isZero();
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDeadlyEventGoesToQuarantineAlone(Language language) throws Exception {
    try (Wire operator = Wire.to(site.gateway(Role.OPERATOR))) {
      assertThat(operator.call("EV.OPEN", run, 1, "QUARANTINE-AFTER", 3)).isEqualTo("+OK");
    }
    save(3, "sleep=60");
    save(1, "sleep=30 die");
    save(8, "sleep=60");
    for (long left = events; left > 0; ) {
      try (Driver worker = worker(language, 16, 500, HOLD_MS)) {
        Ledger last =
            awaitLedger(
                ledger -> !worker.isRunning() || ledger.deleted() + ledger.quarantined() == events);
        left = events - last.deleted() - last.quarantined();
      }
    }
    assertThat(ledger().deleted()).isEqualTo(events - 1);
    assertThat(claim(Queue.KEPT, 1)).extracting(Claim::event).containsExactly(3L);
  }

  @ParameterizedTest
  @EnumSource
  void keepsThatWaitForRoomKeepTheirClaims(Language language, @TempDir Path folder)
      throws Exception {
    try (Site full = new Site(LocalCluster.start(folder, 3))) {
      site = full;
      environment = full.driverEnvironment(Role.WORKER);
      put(24, "wait keep=16000");
      try (Driver worker = worker(language, events, LEASE_MS, HOLD_MS)) {
        worker.await("begin", events);
        fillUp(run + 1_000);
        worker.send("go");
        // Past a client's deadline, and then a lease.
        Thread.sleep(5_000 + LEASE_MS + 500);
        assertThat(ledger().claimed()).as("keeps that wait").isPositive();
        for (int archived = 0; archived < events; archived++) {
          assertThat(claim(Queue.KEPT, 1).get(0).delete().join().ok()).isTrue();
        }
        assertEachFinishedAtItsFirstTry(worker);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void claimsAndVerdictsOutliveTheGateway(Language language) throws Exception {
    put(2, "wait");
    put(2, "sleep=5000");
    Gateway first = site.gateway(Role.WORKER);
    int port = first.address().getPort();
    environment = new HashMap<>(Map.of("EVBUF_GATEWAY", "127.0.0.1:" + port));
    try (Driver worker = worker(language, 4, 3_000, HOLD_MS)) {
      worker.await("begin", 4);
      first.close();
      worker.send("go");
      site.gateway(GatewayOptions.of(site.options(Role.WORKER).cluster(), port));
      assertEachFinishedAtItsFirstTry(worker);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void claimsOutliveAResetOfTheGatewaysMachine(Language language) throws Exception {
    put(2, "wait");
    try (Host host = new Host(site.gateway(Role.WORKER))) {
      environment = Map.of("EVBUF_GATEWAY", "127.0.0.1:" + host.port());
      try (Driver worker = worker(language, 2, 10_000, HOLD_MS)) {
        worker.await("begin", 2);
        Thread.sleep(300); // Until it waits for news again.
        host.reset();
        worker.send("go");
        awaitLedger(ledger -> ledger.claimed() == 0);
        assertEachFinishedAtItsFirstTry(worker);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aStallLengthensTheLeaseAlthoughItsLoopIsLost(Language language) throws Exception {
    put(1, "wait");
    try (Host host = new Host(site.gateway(Role.WORKER))) {
      environment = Map.of("EVBUF_GATEWAY", "127.0.0.1:" + host.port());
      try (Driver worker = worker(language, 2, LEASE_MS, HOLD_MS)) {
        worker.await("begin");
        worker.signal("STOP");
        host.reset();
        Thread.sleep(3 * LEASE_MS);
        worker.signal("CONT");
        worker.await("begin", 2);
        assertThat(site.operator.admin().oldestClaimed(run, 1).join())
            .singleElement()
            .matches(event -> event.holder().orElseThrow().leaseLeftMs() > 2 * LEASE_MS)
            .matches(event -> event.holder().orElseThrow().name().matches(".+:[0-9]+"));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aKeepThatFindsEvenTheGatewaysReserveTakenCostsNoLease(Language language) throws Exception {
    put(1, "wait keep=16000");
    Gateway gateway = site.gateway(Role.WORKER);
    environment = Map.of("EVBUF_GATEWAY", "127.0.0.1:" + gateway.address().getPort());
    try (Driver worker = worker(language, 1, LEASE_MS, HOLD_MS)) {
      worker.await("begin");
      int allBytes = site.options(Role.WORKER).memoryBytes() + MemoryBudget.RESERVE_BYTES / 2;
      gateway.memory.take(allBytes);
      worker.send("go");
      Thread.sleep(2 * LEASE_MS);
      assertThat(worker.lines("outcome")).isEmpty();
      gateway.memory.release(allBytes);
      assertEachFinishedAtItsFirstTry(worker);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aKeepGoesThroughThoughTheGatewayHasNoMemoryLeft(Language language) throws Exception {
    put(1, "wait keep=16000");
    Gateway gateway = site.gateway(Role.WORKER);
    environment = Map.of("EVBUF_GATEWAY", "127.0.0.1:" + gateway.address().getPort());
    try (Driver worker = worker(language, 1, LEASE_MS, HOLD_MS)) {
      worker.await("begin");
      int allBytes = site.options(Role.WORKER).memoryBytes();
      gateway.memory.take(allBytes);
      worker.send("go");
      worker.await("outcome");
      gateway.memory.release(allBytes);
      assertEachFinishedAtItsFirstTry(worker);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aForkedChildEndsAndLeavesTheLoopToItsParent(Language language) throws Exception {
    put(4, "wait");
    try (Driver worker = worker(language, 2, 30_000, HOLD_MS)) {
      worker.await("begin", 2);
      worker.send("fork");
      assertThat(worker.await("child")).isEqualTo("0");
      worker.send("go");
      assertEachFinishedAtItsFirstTry(worker);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSourceRenewsAndFinishesWhatItGaveOutAfterAStop(Language language) throws Exception {
    sourceThreads = 3;
    slowHandlersKeepTheirClaimsAndAreFinishedAfterAStop(language);
  }

  @ParameterizedTest
  @EnumSource
  void aSourceRenewsOnlyForTheLongestHold(Language language) throws Exception {
    sourceThreads = 1;
    aHungHandlerLosesItsClaimAfterTheLongestHold(language);
  }

  @ParameterizedTest
  @EnumSource
  void aSourceTakesNoOtherEventToQuarantine(Language language) throws Exception {
    sourceThreads = 1;
    aDeadlyEventGoesToQuarantineAlone(language);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aSourceOutlivesTheGateway(Language language) throws Exception {
    sourceThreads = 4;
    claimsAndVerdictsOutliveTheGateway(language);
  }

  @ParameterizedTest
  @EnumSource
  void oneThreadTakesEachEventOfASourceOnce(Language language) throws Exception {
    sourceThreads = 1;
    put(200, "delete");
    try (Driver source = worker(language, 16, 30_000, HOLD_MS)) {
      assertEachFinishedAtItsFirstTry(source);
    }
  }

  @ParameterizedTest
  @EnumSource
  void eventsThatASourceIsNotAskedForOutlastTheLongestHoldUnharmed(Language language)
      throws Exception {
    sourceThreads = 1;
    put(4, "wait");
    try (Driver source = worker(language, 8, LEASE_MS, 2 * LEASE_MS)) {
      long begun = Long.parseLong(source.await("begin"));
      Thread.sleep(4 * LEASE_MS);
      source.send("stop");
      assertThat(claim(Queue.READY, 4))
          .allMatch(claim -> claim.grant().failedWorkers().isEmpty() == (claim.event() != begun));
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSourcesCloseReleasesTheEventsThatLackAVerdict(Language language) throws Exception {
    sourceThreads = 1;
    put(2, "none");
    try (Driver source = worker(language, 4, 60_000, HOLD_MS)) {
      source.await("begin", 2);
      assertThat(source.finish()).isZero();
      assertThat(source.lines("outcome")).containsExactlyInAnyOrder("0 OK", "1 OK");
    }
    assertThat(claim(Queue.READY, 2)).allMatch(claim -> claim.grant().failedWorkers().size() == 1);
  }

  @ParameterizedTest
  @EnumSource
  void aSourceRaisesTheRefusalThatStoppedIt(Language language) throws Exception {
    sourceThreads = 1;
    try (Driver source = worker(language, 1, 1, HOLD_MS)) {
      assertThat(source.await("refused")).isEqualTo("INVALID");
    }
  }

  private Driver worker(Language language, int slots, int leaseMs, int holdMs) throws Exception {
    Map<String, String> variables = new HashMap<>(environment);
    if (sourceThreads > 0) {
      variables.put("SOURCE_THREADS", String.valueOf(sourceThreads));
    }
    return Driver.start(language, "worker", variables, run, slots, leaseMs, holdMs, "nothing");
  }

  private void assertEachFinishedAtItsFirstTry(Driver worker) throws InterruptedException {
    assertThat(worker.await("outcome", events))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, events).mapToObj(event -> event + " OK").toList());
    assertThat(worker.finish()).isZero();
    assertThat(worker.lines("begin")).hasSize(events);
  }

  private void put(int count, String steps) {
    if (events == 0) {
      site.operator.admin().openRun(run, RunSettings.of(1)).join();
    }
    save(count, steps);
  }

  private void save(int count, String steps) {
    for (int i = 0; i < count; i++) {
      assertThat(site.operator.put(run, events++, 0, steps.getBytes(UTF_8)).join().saved())
          .isTrue();
    }
  }

  /**
   * A node that has just refused new events may regain a segment at any time, and take them again.
   * So this also uses up its reserves, three segments more, by completing events.
   */
  private void fillUp(int otherRun) throws InterruptedException {
    site.operator.admin().openRun(otherRun, RunSettings.of(2)).join();
    putUntilRefused(otherRun, 0);
    putUntilRefused(otherRun, 1);
  }

  private void putUntilRefused(int otherRun, int subdetector) throws InterruptedException {
    byte[] value = new byte[200_000];
    long event = 0;
    for (int refusals = 0; refusals < 30; ) {
      if (site.operator.put(otherRun, event, subdetector, value).join().saved()) {
        event++;
        refusals = 0;
      } else {
        refusals++;
        Thread.sleep(100);
      }
    }
  }

  /** Waits for so many of the run's events, and holds them. */
  private List<Claim> claim(Queue queue, int count) {
    List<Claim> claims = new ArrayList<>();
    ClaimOptions options = ClaimOptions.of(queue).withRun(run).withWait(Duration.ofSeconds(20));
    while (claims.size() < count) {
      List<Claim> more = site.operator.claim(options.withMax(count - claims.size())).join();
      assertThat(more).isNotEmpty();
      claims.addAll(more);
    }
    return claims;
  }

  private Ledger ledger() {
    return site.operator.admin().ledger(run).join();
  }

  private Ledger awaitLedger(Predicate<Ledger> wanted) throws InterruptedException {
    Ledger ledger = ledger();
    while (!wanted.test(ledger)) {
      Thread.sleep(20);
      ledger = ledger();
    }
    return ledger;
  }
}
