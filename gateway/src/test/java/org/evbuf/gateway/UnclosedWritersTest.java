package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.gateway.WriterSession.Settings;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A run's summary lists the writers that ended without a close, and no others. */
@Timeout(300)
@Tag("slow")
class UnclosedWritersTest {
  private static final AtomicInteger NUMBERS = new AtomicInteger();
  private static Site site;

  private final int run = NUMBERS.incrementAndGet();
  private Gateway gateway;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    site = new Site(LocalCluster.start(folder, LocalCluster.shapeOf(3), 128 << 20, false));
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @BeforeEach
  void openRun() throws Exception {
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    gateway = site.gateway(Role.READOUT);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void onlyTheKilledWriterIsListedAfterAGatewaysRestart(Language language) throws Exception {
    try (WriterSession closing = writer(language, "closing", 1);
        WriterSession exiting = writer(language, "exiting", 2);
        WriterSession idle = writer(language, "idle", 3);
        WriterSession killed = writer(language, "killed", 9)) {
      killed.put("main", 1, List.of(4L));
      killed.awaitOutcome(4);
      InetSocketAddress address = gateway.address();
      long closedNanos = System.nanoTime();
      gateway.close();
      gateway = site.gateway(Role.READOUT);
      List<UnclosedWriter> whileDown = listed();
      // They are listed 15 s after their last news, which may have been 4 s old.
      if (System.nanoTime() - closedNanos < TimeUnit.SECONDS.toNanos(11)) {
        assertThat(whileDown).isEmpty();
      }

      gateway = site.gateway(site.options(Role.READOUT).withAddress(address));
      // Each has been idle for over a second by now, and so has found its way back.
      assertThat(listed()).isEmpty();
      assertThat(closing.driver.finish()).isZero();
      exiting.driver.send("main", "abandon 1 5");
      assertThat(exiting.driver.awaitExit()).isZero();
      killed.driver.signal("KILL");
      killed.driver.awaitExit();
      assertThat(listed()).containsExactly(new UnclosedWriter("killed", Optional.of(9L)));
      idle.call("main", "unclosed " + run);
      assertThat(idle.driver.lines("unclosed")).containsExactly("1 killed 9");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aWriterThatDiesWithItsGatewayIsListed(Language language) throws Exception {
    try (Wire living = connect(site.gateway(Role.READOUT), "living", NUMBERS.incrementAndGet(), 1);
        WriterSession closing = writer(language, "closing", 1);
        WriterSession killed = writer(language, "killed", 9)) {
      assertThat(closing.driver.finish()).isZero();
      gateway.close(); // It reports nothing more, as if it had died.
      killed.driver.signal("KILL");
      long endNanos = System.nanoTime() + TimeUnit.MINUTES.toNanos(2);
      while (site.operator.admin().summary(run).join().unclosed() == 0
          && System.nanoTime() < endNanos) {
        Thread.sleep(100);
      }
      gateway = site.gateway(Role.READOUT);
      assertThat(listed()).extracting(UnclosedWriter::name).containsExactly("killed");
      assertThat(living.ask("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void aWriterThatComesBackIsTakenOffTheList() throws Exception {
    int writer = NUMBERS.incrementAndGet();
    try (Wire first = connect(gateway, "cut off", writer, 1)) {
      assertThat(
              first.ask(
                  "EV.OFFER "
                      + run
                      + " 0 0 18446744073709551614 0 x 7 0 x 18446744073709551615 1 x"))
          .startsWith("[+SAVED, +SAVED, -INVALID");
    }
    assertThat(listed()).containsExactly(new UnclosedWriter("cut off", Optional.of(-2L)));
    try (Wire second = connect(gateway, "cut off", writer, 2)) {
      assertThat(second.ask("EV.WRITER " + run + " " + writer + " 3")).startsWith("-INVALID");
      assertThat(listed()).isEmpty();
    }
  }

  @Test
  void aGatewayThatFindsAnOldConnectionDeadTooLateIsNotBelieved() throws Exception {
    int writer = NUMBERS.incrementAndGet();
    Wire old = connect(gateway, "moved", writer, 1);
    try (old;
        Wire moved = connect(site.gateway(Role.READOUT), "moved", writer, 2)) {
      assertThat(moved.call("EV.WRITER", run, writer, 2, "CLOSED")).isEqualTo("+OK");
    }
    assertThat(listed()).isEmpty();
  }

  private WriterSession writer(Language language, String name, long event) throws Exception {
    Map<String, String> environment =
        Map.of("EVBUF_GATEWAY", "127.0.0.1:" + gateway.address().getPort(), "EVBUF_NAME", name);
    WriterSession writer = new WriterSession(language, environment, run, Settings.USUAL);
    writer.put("main", 1, List.of(event));
    assertThat(writer.awaitOutcome(event)).isEqualTo("SAVED");
    return writer;
  }

  private Wire connect(Gateway to, String name, int writer, int connection) throws Exception {
    Wire wire = Wire.to(to);
    wire.call("CLIENT", "SETNAME", name);
    assertThat(wire.call("EV.WRITER", run, writer, connection)).isEqualTo("+OK");
    return wire;
  }

  /** Ends a writer of another run. Once that is listed, so is any that ended before it. */
  private List<UnclosedWriter> listed() throws Exception {
    int other = NUMBERS.incrementAndGet();
    site.operator.admin().openRun(other, RunSettings.of(1)).join();
    try (Wire wire = Wire.to(gateway)) {
      wire.call("EV.WRITER", other, other, 1);
    }
    while (site.operator.admin().summary(other).join().unclosed() == 0) {
      Thread.sleep(100);
    }
    return site.operator.admin().summary(run).join().unclosedWriters();
  }
}
