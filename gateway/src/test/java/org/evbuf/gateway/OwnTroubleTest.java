package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.ref.WeakReference;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.evbuf.client.ClientThreads;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway that runs out of memory, or loses a thread or a connection, on a real cluster. */
@Timeout(120)
class OwnTroubleTest {
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static final String HEADER = "*12290\r\n$7\r\nEV.MPUT\r\n";
  private static Site site;

  private final int run = RUNS.incrementAndGet();
  private final GatewayOptions options = site.options(Role.OPERATOR);

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    site = new Site(LocalCluster.start(folder, 1));
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "EV.SCAN %d 0 99999",
        "EV.SAMPLE %d",
        "EV.OLDEST %d FILLING",
        "EV.LEDGER %d",
        "EV.LEDGER %d 0 99999"
      })
  void aReadOfManyGroupsNeedsMemoryAndReturnsIt(String command) throws Exception {
    saveEvent(1, 10);
    try (Gateway gateway = Gateway.start(options);
        Wire wire = Wire.to(gateway)) {
      gateway.memory.take(options.memoryBytes());
      assertThat(wire.ask(command.formatted(run))).startsWith("-FULL OVERLOADED");
      gateway.memory.release(options.memoryBytes());
      assertThat(wire.call((Object[]) command.formatted(run).split(" "))).isInstanceOf(List.class);
      awaitHeldBytes(gateway, 0);
    }
  }

  @Test
  void aWaitingBatchThatIsCutOffAndSentAgainCountsOnceInTheRunsSummary() throws Exception {
    saveEvent(1, 10);
    String offer = "EV.OFFER " + run + " 100 7" + " 2 0 x".repeat(10);
    String encoded = Wire.encode((Object[]) offer.split(" "));
    try (Gateway gateway = Gateway.start(options);
        Wire cutOff = Wire.to(gateway);
        Wire wire = Wire.to(gateway)) {
      long floodBytes = options.memoryBytes() + MemoryBudget.RESERVE_BYTES / 2L;
      gateway.memory.take(floodBytes);
      deliver(gateway, cutOff, encoded.substring(0, encoded.length() - 3));
      deliver(gateway, wire, encoded);
      gateway.memory.release(floodBytes);
      assertThat(wire.read()).isEqualTo(Collections.nCopies(10, "+SAVED"));
      assertThat(awaitCountsWithDoubts()).isEqualTo(new RefusalCounts(0, 0, 100, 0, 7));
    }
  }

  @Test
  void batchesWaitInTurnAndAHolderThatPausesLetsOthersPass() throws Exception {
    saveEvent(1, 10);
    String smallBatch = Wire.encode((Object[]) ("EV.MPUT " + run + " 2 0 x".repeat(9)).split(" "));
    String start = fullBatch().substring(0, HEADER.length() + Inlet.START_BYTES);
    try (Gateway gateway = Gateway.start(options.withPatience(Duration.ofHours(1)));
        Wire silent = Wire.to(gateway);
        Wire large = Wire.to(gateway);
        Wire small = Wire.to(gateway)) {
      long allButOneBatch = options.memoryBytes() + (2L << 20);
      gateway.memory.take(allButOneBatch);
      deliver(gateway, silent, start);
      deliver(gateway, large, start);
      deliver(gateway, small, Wire.encode("PING") + smallBatch + Wire.encode("PING"));
      large.write(fullBatch().substring(start.length()));

      assertThat(small.read()).isEqualTo("+PONG");
      assertThat(small.read()).isEqualTo(Collections.nCopies(9, "+SAVED"));
      assertThat(small.read()).isEqualTo("+PONG");
      assertThat(large.read()).isEqualTo(Collections.nCopies(4096, "+SAVED"));
      silent.write(fullBatch().substring(start.length()));
      assertThat(silent.read()).isEqualTo(Collections.nCopies(4096, "+SAVED"));
      awaitHeldBytes(gateway, allButOneBatch);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchThatHasPausedIsClosedIfOthersOrItsOwnRestFindNoRoom(boolean goesOn) throws Exception {
    saveEvent(1, 10);
    int pausesAt = fullBatch().length() / 2;
    try (Gateway gateway = Gateway.start(options.withPatience(Duration.ofHours(1)));
        Wire paused = Wire.to(gateway);
        Wire other = Wire.to(gateway)) {
      long allButOneBatch = options.memoryBytes() + (3L << 20);
      gateway.memory.take(allButOneBatch);
      deliver(gateway, paused, fullBatch().substring(0, pausesAt));
      while (gateway.heldBytes() > allButOneBatch + (1 << 20)) {
        Thread.sleep(10);
      }
      gateway.memory.take(1 << 20);
      (goesOn ? paused : other).write(fullBatch().substring(goesOn ? pausesAt : 0));
      while (gateway.counts().droppedConnections.sum() == 0) {
        Thread.sleep(10);
      }
      gateway.memory.release(1 << 20);
      other.write(goesOn ? fullBatch() : "");
      assertThat(other.read()).isEqualTo(Collections.nCopies(4096, "+SAVED"));
      awaitHeldBytes(gateway, allButOneBatch);
    }
  }

  @Test
  void aPutThatPausesInsideAValueHoldsOnlyItsStartAndGoesOnWhole() throws Exception {
    saveEvent(1, 10);
    String value = "0123456789".repeat(50_000);
    String put = Wire.encode("EV.PUT", run, 2, 0, value);
    try (Gateway gateway = Gateway.start(options);
        Wire paused = Wire.to(gateway)) {
      long half = options.memoryBytes() / 2;
      gateway.memory.take(half);
      deliver(gateway, paused, put.substring(0, 10_000));
      while (gateway.heldBytes() > half + 20_000) {
        Thread.sleep(10);
      }
      paused.write(put.substring(10_000));
      assertThat(paused.read()).isEqualTo("+SAVED");
      assertThat(paused.call("EV.GET", run, 2, 0)).isEqualTo(value);
      awaitHeldBytes(gateway, half);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/stalled-senders-hold-what-they-sent.md",
      withExceptions = AssertionError.class)
  void theValuesOfAPausedPutMakeWayForAWholeOne() throws Exception {
    saveEvent(1, 10);
    String put = Wire.encode("EV.PUT", run, 2, 0, "x".repeat(500_000));
    try (Gateway gateway = Gateway.start(options);
        Wire paused = Wire.to(gateway);
        Wire whole = Wire.to(gateway)) {
      gateway.memory.take(options.memoryBytes() - 510_000);
      deliver(gateway, paused, put.substring(0, put.length() - 10));
      Thread.sleep(500);
      assertThat(whole.call("EV.PUT", run, 3, 0, "y".repeat(100_000))).isEqualTo("+SAVED");
    }
  }

  private String fullBatch() {
    return Wire.encode((Object[]) ("EV.MPUT " + run + " 1 0 x".repeat(4096)).split(" "));
  }

  @Test
  void aWholeBatchDoesNotWaitForHeadersToBeClosedInTurn() throws Exception {
    assertAWholeBatchPassesThreeThatStopAfter(HEADER);
  }

  @Test
  void norForBatchesThatStopAfterTheirStart() throws Exception {
    String words = "$1\r\n1\r\n".repeat(Inlet.START_BYTES).substring(0, Inlet.START_BYTES);
    assertAWholeBatchPassesThreeThatStopAfter(HEADER + words);
  }

  private void assertAWholeBatchPassesThreeThatStopAfter(String start) throws Exception {
    saveEvent(1, 10);
    try (Gateway gateway = Gateway.start(options);
        Wire first = Wire.to(gateway);
        Wire second = Wire.to(gateway);
        Wire third = Wire.to(gateway);
        Wire whole = Wire.to(gateway)) {
      gateway.memory.take(options.memoryBytes() + (2L << 20));
      deliver(gateway, first, start);
      deliver(gateway, second, start);
      deliver(gateway, third, start);
      whole.send((Object[]) ("EV.MPUT " + run + " 2 0 x".repeat(9)).split(" "));
      assertThat(whole.read()).isEqualTo(Collections.nCopies(9, "+SAVED"));
      assertThat(gateway.counts().droppedConnections.sum()).as("closed first").isLessThan(2);
    }
  }

  @Test
  void aBatchWithoutMemoryForItsKeysIsSavedOrRefusedAsOverloaded() throws Exception {
    String retryAndNewOnes = " 1 0 x" + " 2 0 x".repeat(9);
    String command = Wire.encode((Object[]) ("EV.MPUT " + run + retryAndNewOnes).split(" "));
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    try (Gateway gateway = Gateway.start(options);
        Wire wire = Wire.to(gateway)) {
      assertThat(wire.ask("EV.PUT " + run + " 1 0 x")).isEqualTo("+SAVED");
      long floodBytes = options.memoryBytes() + MemoryBudget.RESERVE_BYTES / 2L;
      gateway.memory.take(floodBytes);
      deliver(gateway, wire, command);
      gateway.memory.release(floodBytes);
      assertThat(wire.read())
          .asInstanceOf(InstanceOfAssertFactories.list(String.class))
          .hasSize(10)
          .startsWith("+SAVED")
          .allMatch(answer -> answer.equals("+SAVED") || answer.startsWith("-FULL OVERLOADED"));
    }
  }

  @Test
  void aSampleMetersItsFragmentsAndAListItsMissingSubdetectors() {
    saveEvent(1, 2 << 20);
    AtomicLong sampled = new AtomicLong();
    site.operator.metered(sampled::addAndGet).sample(run, 1, Selection.ALL, List.of()).join();
    assertThat(sampled.get()).isGreaterThan(2 << 20);

    int wide = RUNS.incrementAndGet();
    site.operator.admin().openRun(wide, RunSettings.of(4096)).join();
    for (long event = 0; event < 10; event++) {
      site.operator.put(wide, event, 0, new byte[1]).join();
    }
    AtomicLong listed = new AtomicLong();
    site.operator
        .metered(listed::addAndGet)
        .list(wide, HeldEvent.Listing.OLDEST_FILLING, 10)
        .join();
    assertThat(listed.get()).isGreaterThan(10L * 4095 * Integer.BYTES);
  }

  @Test
  void aClaimPassesTheLimitButIsGivenBackOnceTheReserveRunsLow() throws Exception {
    saveEvent(1, 10);
    try (Gateway gateway = Gateway.start(options);
        Wire wire = Wire.to(gateway)) {
      String claim = "EV.CLAIM WAIT 30000 LEASE 600000 RUN " + run;
      gateway.memory.take(options.memoryBytes() + MemoryBudget.RESERVE_BYTES / 4);
      assertThat(wire.ask(claim)).startsWith("-FULL OVERLOADED");
      gateway.memory.release(MemoryBudget.RESERVE_BYTES / 4);
      assertThat(wire.ask(claim)).contains("failed-workers, []");
      awaitHeldBytes(gateway, options.memoryBytes());
    }
  }

  @Test
  void aSessionDoesNotKeepItsLastClaimAlive() throws Exception {
    try (ClientPool cluster = new ClientPool(1, () -> new Script().client())) {
      Session session =
          new Session(
              cluster,
              null,
              null,
              "",
              options.cluster().credentials(),
              new MemoryBudget(0),
              new HashMap<>());
      WeakReference<Object> fragments = claimThrough(session);
      System.gc();
      assertThat(fragments.get()).isNull();
      session.close();
    }
  }

  @Test
  void aLoopsClaimCountsUntilItIsDone() throws Exception {
    saveEvent(1, 10);
    try (Gateway gateway = Gateway.start(options);
        Wire news = Wire.to(gateway);
        Wire teller = Wire.to(gateway)) {
      Object loop = openLoop(news, teller);
      List<?> claims = List.of();
      while (claims.isEmpty()) {
        claims = (List<?>) ((List<?>) news.call("EV.NEXT")).get(2);
      }
      awaitHeldBytes(gateway, ClaimedEvents.CLAIM_BYTES);
      teller.call("EV.TELL", loop, "DONE", Wire.mapOf(claims.get(0)).get("token"));
      awaitHeldBytes(gateway, 0);
    }
  }

  @Test
  void aClosedLoopGivesBackTheEventWhosePageWasBeingRead() throws Exception {
    saveEvent(2, 3 << 20);
    CompletableFuture<Object> page = new CompletableFuture<>();
    try (Gateway gateway =
            Gateway.start(options, threads -> withPage(page, threads.connect(options.cluster())));
        Wire teller = Wire.to(gateway)) {
      Object loop;
      try (Wire news = Wire.to(gateway)) {
        loop = openLoop(news, teller);
        while (page.getNumberOfDependents() == 0) {
          Thread.sleep(10);
        }
      }
      while (gateway.connections() > 1 || teller.call("EV.TELL", loop, "ALIVE").equals("+OK")) {
        Thread.sleep(10);
      }
      teller.call("EV.FILL"); // The client's thread has seen the close.
      page.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, ""));
      assertThat(teller.ask("EV.CLAIM WAIT 30000 WITH NONE RUN " + run))
          .contains("failed-workers, []");
    }
  }

  @Test
  void withoutItsClientsThreadItRefusesNoPutForGoodAndEnds() throws Exception {
    CompletableFuture<ClientThreads> used = new CompletableFuture<>();
    try (Gateway gateway =
            Gateway.start(
                options,
                threads -> {
                  used.complete(threads);
                  return threads.connect(options.cluster());
                });
        Wire wire = Wire.to(gateway)) {
      used.join().close();
      assertThat(wire.call("EV.PUT", run, 0, 0, "x")).asString().startsWith("-UNKNOWN");
      assertThatThrownBy(gateway::awaitClose).hasMessageContaining("lost one of its threads");
    }
  }

  private RefusalCounts awaitCountsWithDoubts() throws InterruptedException {
    RefusalCounts counts;
    do {
      Thread.sleep(10);
      counts = site.operator.admin().summary(run).join().refused();
    } while (counts.inDoubt() == 0);
    return counts;
  }

  /** Returns once the gateway has read all of it. */
  private static void deliver(Gateway gateway, Wire wire, String bytes) throws Exception {
    long allBytes = gateway.receivedBytes() + bytes.length();
    wire.write(bytes);
    while (gateway.receivedBytes() < allBytes) {
      Thread.sleep(10);
    }
    gateway.loops.forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
  }

  private void saveEvent(int subdetectors, int fragmentBytes) {
    site.operator.admin().openRun(run, RunSettings.of(subdetectors)).join();
    for (int each = 0; each < subdetectors; each++) {
      assertThat(site.operator.put(run, 0, each, new byte[fragmentBytes]).join().saved()).isTrue();
    }
  }

  private static WeakReference<Object> claimThrough(Session session) {
    CompletableFuture<Object> claims = new CompletableFuture<>();
    session.cancelOnClose(claims);
    claims.complete(new byte[1]);
    return new WeakReference<>(claims.join());
  }

  private Object openLoop(Wire news, Wire teller) throws Exception {
    Object loop = ((List<?>) news.call("EV.WORK", 1, "LEASE", 600_000, "RUN", run)).get(0);
    assertThat(teller.call("EV.TELL", loop, "ALIVE")).isEqualTo("+OK");
    return loop;
  }

  /** The client, but with this answer to each read of a page. */
  private static EvbufClient withPage(CompletableFuture<?> page, EvbufClient client) {
    return (EvbufClient)
        Proxy.newProxyInstance(
            EvbufClient.class.getClassLoader(),
            new Class<?>[] {EvbufClient.class},
            (proxy, method, arguments) ->
                method.getName().equals("readPage") ? page : method.invoke(client, arguments));
  }

  private static void awaitHeldBytes(Gateway gateway, long bytes) throws InterruptedException {
    while (gateway.heldBytes() != bytes) {
      Thread.sleep(10);
    }
  }
}
