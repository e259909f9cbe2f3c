package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.client.Admin;
import org.evbuf.client.ClientOptions;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An order is held between its client and the gateway, and arrives after a later one. */
@Timeout(300)
@Tag("slow")
class LateOrdersTest {
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static final int LONG_MS = 120_000;
  private static Site site;
  private static Gateway gateway;

  private final int run = RUNS.incrementAndGet();
  private final Admin later = site.operator.admin();

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.start(folder, 3));
    ClientOptions patient =
        site.options(Role.OPERATOR).cluster().withDeadline(Duration.ofMillis(LONG_MS));
    gateway = site.gateway(GatewayOptions.of(patient, 0));
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @BeforeEach
  void open() throws IOException {
    try (Wire wire = Wire.to(gateway)) {
      assertThat(wire.call("EV.OPEN", run, 2, "RANGE-WIDTH", 1)).isEqualTo("+OK");
    }
  }

  @ParameterizedTest
  @CsvSource({"PYTHON, 0", "PYTHON, 1", "CPP, 0", "CPP, 1"})
  void theOrderOfALibraryThatWasKilledUndoesNothing(Language language, int passedCommands)
      throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Wire toGateway = Wire.to(gateway)) {
      proxy.setSoTimeout(LONG_MS);
      Map<String, String> environment =
          Map.of("EVBUF_GATEWAY", "127.0.0.1:" + proxy.getLocalPort());
      Object[] held;
      try (Driver operator = Driver.start(language, "operator", environment, run, 4);
          Wire fromLibrary = new Wire(proxy.accept())) {
        assertThat(fromLibrary.read()).asString().contains("SETNAME");
        assertThat(fromLibrary.read()).asString().contains("EV.CLUSTER");
        fromLibrary.write("+OK\r\n$1\r\na\r\n");
        held = ((List<?>) fromLibrary.read()).toArray();
        for (int i = 0; i < passedCommands; i++) {
          assertThat(toGateway.call(held)).isEqualTo("READY");
          fromLibrary.write("$5\r\nREADY\r\n");
          held = ((List<?>) fromLibrary.read()).toArray();
        }
        operator.signal("KILL");
        operator.awaitExit();
      }
      later.changeRun(run, RunChange.NONE.withQuarantineAfter(9)).join();
      toGateway.call(held);
      assertThat(record().settings().quarantineAfter()).isEqualTo(9);
    }
  }

  @Test
  void aMarkDoesNotBeginAfterItsClientsDeadline() throws Exception {
    try (Wire wire = Wire.to(gateway)) {
      assertThat(wire.call("EV.ORDER", "EV.INCOMPLETE", run, 5, 5)).isEqualTo("READY");
      Thread.sleep(100);
      put(5, 0);
      assertThat(wire.call("EV.PROCEED", 50)).isEqualTo("READY");
      assertThat(wire.ask("EV.PROCEED 0")).startsWith("-NO_MAJORITY ");
    }
    assertThat(later.ledger(run).join().filling()).isEqualTo(1);
  }

  @Test
  void aBareMarkThatWasGivenUpAndRepeatedSparesNewerEvents() throws Exception {
    try (Wire delayed = Wire.to(gateway);
        Wire repeated = Wire.to(gateway)) {
      assertThat(delayed.ask("PING")).as("the gateway has the connection").isEqualTo("+PONG");
      assertThat(repeated.call("EV.INCOMPLETE", run, 0, 9)).isEqualTo(0L);
      put(5, 0);
      delayed.call("EV.INCOMPLETE", run, 0, 9);
      assertThat(delayed.isAtEnd()).isTrue();
    }
    assertThat(later.ledger(run).join().filling()).isEqualTo(1);
  }

  @Test
  void soDoesABareTakeBackTheNextClaim() throws Exception {
    put(5, 0);
    put(5, 1);
    try (Wire delayed = Wire.to(gateway);
        Wire worker = Wire.to(gateway)) {
      assertThat(delayed.ask("PING")).as("the gateway has the connection").isEqualTo("+PONG");
      assertThat((List<?>) worker.call("EV.CLAIM", "WAIT", 30_000, "RUN", run)).hasSize(1);
      assertThat(later.takeBack(run, 5).join()).isPresent();
      assertThat((List<?>) worker.call("EV.CLAIM", "WAIT", 30_000, "RUN", run)).hasSize(1);
      assertThat(delayed.ask("EV.TAKEBACK " + run + " 5")).startsWith("-NO_MAJORITY Nothing");
      assertThat(later.ledger(run).join().claimed()).isEqualTo(1);
    }
  }

  @Test
  void aTakeBackSparesTheNextClaim() throws Exception {
    put(5, 0);
    put(5, 1);
    try (Wire wire = Wire.to(gateway);
        Wire worker = Wire.to(gateway)) {
      assertThat((List<?>) worker.call("EV.CLAIM", "WAIT", 30_000, "RUN", run)).hasSize(1);
      assertThat(wire.call("EV.ORDER", "EV.TAKEBACK", run, 5)).isEqualTo("READY");
      assertThat(later.takeBack(run, 5).join()).isPresent();
      assertThat((List<?>) worker.call("EV.CLAIM", "WAIT", 30_000, "RUN", run)).hasSize(1);
      assertThat(wire.call("EV.PROCEED", LONG_MS)).isEqualTo(0L);
      assertThat(later.ledger(run).join().claimed()).isEqualTo(1);
    }
  }

  @Test
  void ordersOfManyStepsAndGroupsEndWithTheirUsualReplies() throws Exception {
    for (int event = 0; event < 40; event++) {
      put(event, 0);
    }
    try (Wire wire = Wire.to(gateway)) {
      assertThat(order(wire, "EV.INCOMPLETE " + run + " 0 29")).isEqualTo("30");
      assertThat(order(wire, "EV.CLOSE " + run)).isEqualTo("+OK");
      assertThat(order(wire, "EV.DISCARD " + run + " CONFIRM")).isEqualTo("40");
    }
  }

  @Test
  void aNewOrderGivesUpTheOneBeforeAndMistakesAreRefused() throws Exception {
    try (Wire wire = Wire.to(gateway)) {
      assertThat(wire.ask("EV.PROCEED soon")).startsWith("-INVALID ");
      assertThat(wire.ask("EV.ORDER EV.ORDER EV.CLOSE 1")).startsWith("-INVALID ");
      assertThat(wire.ask("EV.ORDER EV.CLOSE"))
          .endsWith("Usage: EV.CLOSE run [LAST-EVENT event] [WAIT ms]");
      assertThat(wire.call("EV.ORDER", "EV.CLOSE", run)).isEqualTo("READY");
      assertThat(order(wire, "EV.EXPECT " + run + " 1 0 NO")).isEqualTo("+OK");
      assertThat(wire.ask("EV.PROCEED " + LONG_MS)).startsWith("-UNKNOWN ");
    }
    assertThat(record().state()).isEqualTo(RunRecord.State.OPEN);
  }

  @Test
  void aProceedThatIsResentOnANewConnectionIsNotRefused() throws Exception {
    try (Wire lost = Wire.to(gateway);
        Wire next = Wire.to(gateway)) {
      assertThat(order(lost, "EV.EXPECT " + run + " 1 0 NO")).isEqualTo("+OK");
      assertThat(next.ask("EV.PROCEED " + LONG_MS)).startsWith("-UNKNOWN ");
    }
    assertThat(record().leftOut()).isNotEmpty();
  }

  @Test
  void aFrozenGatewayDropsABareOrderWhoseClientHasHungUp() throws Exception {
    awaitIdle(0);
    String order = Wire.encode("EV.EXPECT", run, 1, 0, "NO");
    long receivedBytes = gateway.receivedBytes() + order.length();
    Phaser freeze = new Phaser(1);
    for (EventExecutor loop : gateway.loops) {
      freeze.register();
      loop.execute(
          () -> {
            freeze.arriveAndAwaitAdvance();
            freeze.arriveAndAwaitAdvance();
          });
    }
    freeze.arriveAndAwaitAdvance();
    try {
      try (Wire wire = Wire.to(gateway)) {
        wire.write(order);
      }
      later.expect(run, 1, 0, true).join();
    } finally {
      freeze.arrive();
    }
    awaitIdle(receivedBytes);
    assertThat(record().leftOut()).isEmpty();
  }

  @Test
  void aBareOrderThatArrivesWithoutItsHangUpUndoesNothing() throws Exception {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        Wire toGateway = Wire.to(gateway)) {
      assertThat(toGateway.ask("PING")).as("the gateway has the connection").isEqualTo("+PONG");
      try (Wire client = new Wire(new Socket(proxy.getInetAddress(), proxy.getLocalPort()))) {
        client.send("EV.EXPECT", run, 1, 0, "NO");
      }
      later.expect(run, 1, 0, true).join();
      try (Wire fromClient = new Wire(proxy.accept())) {
        toGateway.call(((List<?>) fromClient.read()).toArray());
      }
      assertThat(record().leftOut()).isEmpty();
    }
  }

  @Test
  void anOvertakenBareOrderEndsItsConnectionAndWorksOnANewOne() throws Exception {
    String order = "EV.CHANGE " + run + " QUARANTINE-AFTER ";
    try (Wire old = Wire.to(gateway)) {
      assertThat(old.ask(order + 5)).isEqualTo("+OK");
      assertThat(old.ask(order + 6)).isEqualTo("+OK");
      later.changeRun(run, RunChange.NONE.withQuarantineAfter(9)).join();
      assertThat(old.call("EV.CHANGE", run, "MAX-STOPPED", 0)).isEqualTo("+OK");

      old.write(
          Wire.encode("EV.CHANGE", run, "QUARANTINE-AFTER", 7) + Wire.encode("EV.CLOSE", run));
      assertThat(old.read()).asString().startsWith("-NO_MAJORITY Nothing was done");
      assertThat(old.isAtEnd()).isTrue();
    }
    assertThat(record().settings().quarantineAfter()).isEqualTo(9);
    assertThat(record().state()).isEqualTo(RunRecord.State.OPEN);
    String reply;
    do {
      try (Wire next = Wire.to(gateway)) {
        reply = next.ask(order + 7);
      }
    } while (reply.startsWith("-NO_MAJORITY"));
    assertThat(record().settings().quarantineAfter()).isEqualTo(7);
  }

  /** A command holds memory until it has ended, even if its connection has closed. */
  private static void awaitIdle(long receivedBytes) throws InterruptedException {
    while (gateway.receivedBytes() < receivedBytes
        || gateway.connections() > 0
        || gateway.heldBytes() > 0) {
      Thread.sleep(10);
    }
  }

  private static String order(Wire wire, String command) throws IOException {
    String reply = wire.ask("EV.ORDER " + command);
    while (reply.equals("READY")) {
      reply = wire.ask("EV.PROCEED " + LONG_MS);
    }
    return reply;
  }

  private void put(long event, int subdetector) throws IOException {
    try (Wire wire = Wire.to(gateway)) {
      assertThat(wire.call("EV.PUT", run, event, subdetector, "bytes")).isEqualTo("+SAVED");
    }
  }

  private RunRecord record() {
    return later.map().join().run(run).orElseThrow();
  }
}
