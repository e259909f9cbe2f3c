package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * What a source promises for any order of calls, in every language.
 *
 * <p>A driver takes {@code next WAIT_MS}, which runs on a new thread, {@code done} for an event in
 * hand, and {@code stop}. {@code roam SEED} starts a thread that makes random calls, and closes the
 * source once that stops. Each verdict is given twice. The source is closed as the input ends.
 */
@Timeout(300)
@Tag("slow")
class SourceScenariosTest {
  private static final int LONG_MS = 600_000;
  private static final AtomicInteger RUNS = new AtomicInteger();

  private static Site site;
  private static Map<String, String> environment;

  private final int run = RUNS.incrementAndGet();

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    site = new Site(LocalCluster.start(folder, 3));
    environment = site.driverEnvironment(Role.WORKER);
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @ParameterizedTest
  @EnumSource
  void randomCallersStayWithinTheSlotsAndEachEventGetsOneOutcome(Language language)
      throws Exception {
    for (RandomCallers callers : RandomCallers.ALL) {
      callers.check(site, RUNS.incrementAndGet(), language.command("source"), environment);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void anEventThatWasClaimedAheadWaitsForItsSlot(Language language) throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver source = source(language, gateway.environment(), 1, LONG_MS, LONG_MS)) {
      gateway.grant("first", "second");
      source.send("next", LONG_MS);
      source.await("begin 1");
      source.send("next", 0);
      source.await("none");
      source.send("next", LONG_MS);
      source.send("done");
      source.await("begin 2");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aHungSourceLeavesItsEventsToOthersUntilItIsAskedAgain(Language language) throws Exception {
    int events = 4;
    int leaseMs = 1_000;
    put(site, events);
    try (Driver source = source(language, environment, 8, leaseMs, leaseMs)) {
      source.send("next", LONG_MS);
      source.await("begin");
      Thread.sleep(4L * leaseMs); // Time to take them back seven times.
      List<Claim> claims = claim(events);
      // A claim that was under way may have taken one again.
      assertThat(claims).allMatch(claim -> claim.grant().attempt() <= 4);
      claims.forEach(claim -> claim.giveBack().join());
      source.send("next", LONG_MS);
      source.await("begin", 2);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSourceWithoutALongestHoldGivesEvents(Language language) throws Exception {
    put(site, 1);
    try (Driver source = source(language, environment, 1, LONG_MS, 0)) {
      source.send("next", LONG_MS);
      source.await("begin");
      source.send("done");
      assertThat(source.await("outcome")).isEqualTo("0 OK");
    }
  }

  @ParameterizedTest
  @EnumSource
  void everyCallerHearsAFinalRefusalWhileAnEventIsInHand(Language language, @TempDir Path folder)
      throws Exception {
    try (Site own = new Site(LocalCluster.start(folder, 1));
        Driver source = source(language, own.driverEnvironment(Role.WORKER), 4, LONG_MS, LONG_MS)) {
      put(own, 1);
      source.send("next", LONG_MS);
      source.await("begin");
      source.send("next", LONG_MS);
      source.send("next", LONG_MS);
      own.cluster.formAnew();
      assertThat(source.await("refused", 2)).containsOnly("WRONG_CLUSTER");
      source.send("done");
      assertThat(source.await("outcome")).isIn("0 WRONG_CLUSTER", "0 UNKNOWN");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aPausedGatewayDelaysNeitherTheEndOfAWaitNorAStop(Language language) throws Exception {
    try (ScriptedLoops gateway = new ScriptedLoops();
        Driver source = source(language, gateway.environment(), 1, LONG_MS, LONG_MS)) {
      gateway.hearUntil("EV.TELL 1 ALIVE");
      gateway.pause();
      Thread.sleep(500); // Until a heartbeat is late.
      long startNanos = System.nanoTime();
      source.send("next", LONG_MS);
      source.send("next", 100);
      source.await("none");
      source.send("stop");
      source.await("none", 2);
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("the wait, against the timeout of 30 s")
          .isLessThan(Duration.ofSeconds(20));
    }
  }

  @Test
  void aSignalsHandlerMayRaiseOrCloseAtEveryStepOfPythonsCalls() throws Exception {
    Libraries.installPython();
    Map<String, String> variables = site.environment(Role.OPERATOR);
    variables.putAll(Libraries.INSTALLED);
    Path tests = Libraries.PY.resolve("tests");
    assertThat(
            Program.run(
                variables,
                Libraries.PYTHON,
                "-m",
                "unittest",
                "discover",
                tests,
                "signalled_source.py"))
        .containsPattern("Ran [1-9]");
  }

  private Driver source(
      Language language, Map<String, String> variables, int slots, int leaseMs, int holdMs)
      throws Exception {
    return Driver.start(language, "source", variables, run, slots, leaseMs, holdMs);
  }

  private void put(Site into, int events) {
    into.operator.admin().openRun(run, RunSettings.of(1)).join();
    for (int event = 0; event < events; event++) {
      assertThat(into.operator.put(run, event, 0, new byte[1]).join().saved()).isTrue();
    }
  }

  private List<Claim> claim(int count) {
    List<Claim> claims = new ArrayList<>();
    ClaimOptions options = ClaimOptions.of(Queue.READY).withRun(run).withMax(count);
    while (claims.size() < count) {
      claims.addAll(site.operator.claim(options.withWait(Duration.ofSeconds(20))).join());
    }
    return claims;
  }
}
