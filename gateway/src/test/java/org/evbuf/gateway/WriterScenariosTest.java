package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.evbuf.gateway.WriterSession.Settings;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Credentials;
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

/**
 * What a writer promises on a healthy cluster, in every language. Java's puts each have a future,
 * so it has no flush and raises nothing.
 */
@Timeout(300)
@Tag("slow")
class WriterScenariosTest {
  private static final Settings RAISING = new Settings(64 << 20, 50_000, false);
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static Site site;
  private static Map<String, String> environment;

  private int run;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    // Nothing is deleted, and on a quick machine the streams fill the smallest nodes.
    site = new Site(LocalCluster.start(folder, LocalCluster.shapeOf(3), 512 << 20, true));
    environment = site.driverEnvironment(Role.READOUT);
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @BeforeEach
  void openRun() {
    run = RUNS.incrementAndGet();
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
  }

  @ParameterizedTest
  @EnumSource
  void eachThreadsFragmentsGetTheirOwnOutcomes(Language language) throws Exception {
    saveAnotherValue(7);
    try (WriterSession writer = start(language, Settings.USUAL)) {
      writer.driver.send("first", "put 100", WriterSession.words(events(0, 100)));
      writer.put("second", 100, events(100, 200));
      writer.driver.await("outcome", 200);
      Map<Long, String> outcomes = new HashMap<>(writer.outcomes());
      assertThat(outcomes.remove(7L)).isEqualTo("CONFLICT");
      assertThat(outcomes.values()).hasSize(199).containsOnly("SAVED");
      assertThat(writer.driver.finish()).isZero();
    }
    assertThat(begun()).isEqualTo(200);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void everyThreadsFlushHearsOfEveryLossOnceAndNoPutHearsOfAnothers(Language language)
      throws Exception {
    saveAnotherValue(7);
    saveAnotherValue(8);
    try (WriterSession writer = start(language, RAISING)) {
      writer.put("first", 100, List.of(7L));
      writer.put("third", 100, List.of(8L));
      assertThat(writer.call("onlooker", "flush")).isEqualTo("LOST");
      assertThat(writer.put("second", 100, events(100, 200))).isEqualTo("OK");
      assertThat(writer.driver.lines("lost second")).isEmpty();
      assertThat(writer.call("first", "flush")).isEqualTo("LOST");
      assertThat(writer.call("first", "flush")).isEqualTo("OK");
      assertThat(writer.call("main", "close")).isEqualTo("LOST");
      for (String thread : List.of("onlooker", "first", "main")) {
        assertThat(writer.driver.lines("lost " + thread))
            .containsExactlyInAnyOrder("7 CONFLICT", "8 CONFLICT");
      }
    }
    assertThat(begun()).isEqualTo(102);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void thePutThatRaisesAnEarlierLossKeepsItsOwnFragment(Language language) throws Exception {
    saveAnotherValue(7);
    try (WriterSession writer = start(language, RAISING)) {
      writer.put("first", 100, List.of(7L));
      assertThat(writer.call("onlooker", "flush")).isEqualTo("LOST");
      writer.put("first", 100, List.of(8L, 9L));
      assertThat(writer.driver.lines("lost first")).containsExactly("7 CONFLICT");
      assertThat(writer.call("first", "close")).isEqualTo("OK");
    }
    assertThat(begun()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aLargePutAndAFlushEndWhileOtherThreadsKeepPutting(Language language) throws Exception {
    try (WriterSession writer = start(language, new Settings(20_000, 50_000, true))) {
      writer.driver.send("first", "stream", 1L << 20);
      writer.driver.send("second", "stream", 1L << 40);
      writer.driver.await("outcome", 500);
      assertThat(writer.put("main", 19_000, List.of(1L))).isEqualTo("OK");
      assertThat(writer.call("main", "flush")).isEqualTo("OK");
      assertThat(writer.outcomes()).containsEntry(1L, "SAVED");
      assertThat(writer.call("main", "close")).isEqualTo("OK");
      assertThat(writer.driver.await("done first")).isEqualTo("CLOSED");
      assertThat(writer.outcomes()).hasSize((int) begun());
    }
  }

  @ParameterizedTest
  @EnumSource
  void aProgramThatEndsWithoutACloseHasItsFragmentsSaved(Language language) throws Exception {
    try (WriterSession writer = start(language, Settings.USUAL)) {
      writer.driver.send("main", "abandon 2000", WriterSession.words(events(0, 100)));
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.outcomes().values()).hasSize(100).containsOnly("SAVED");
    }
    assertThat(begun()).isEqualTo(100);
  }

  @Test
  void putsOfJavasShutdownHooksAreSaved() throws Exception {
    List<Long> firsts = events(0, 100).stream().map(hook -> 10 * hook).toList();
    try (WriterSession writer = start(Language.JAVA, Settings.USUAL)) {
      // Each hook waits this long for its results, which must count against the deadline only once.
      writer.call("main", "dawdle 2000");
      writer.driver.send("main", "put-in-hooks 2000", WriterSession.words(firsts));
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.outcomes().values()).hasSize(1000).containsOnly("SAVED");
    }
    assertThat(begun()).isEqualTo(1000);
  }

  @Test
  void aJavaShutdownHookMayPutUnderItsCallbacksLock() throws Exception {
    try (WriterSession writer = start(Language.JAVA, Settings.USUAL)) {
      writer.put("main", 2, List.of(9L));
      writer.awaitOutcome(9);
      writer.driver.send("main", "put-in-hook-locked", WriterSession.words(events(0, 10)));
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.driver.lastLines())
          .doesNotContain("may be unsaved")
          .containsOnlyOnce("may not hear of its CONFLICT");
    }
    assertThat(begun()).isEqualTo(10);
  }

  @Test
  void aJavaShutdownHookMayPutAndJoinUnderALockWithoutAnOwner() throws Exception {
    try (WriterSession writer = start(Language.JAVA, Settings.USUAL)) {
      writer.driver.send("main", "put-in-hook-reading", WriterSession.words(events(0, 10)));
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.driver.lastLines()).doesNotContain("may be unsaved");
    }
    assertThat(begun()).isEqualTo(10);
  }

  @ParameterizedTest
  @EnumSource
  void anExitWaitsForASlowCallback(Language language) throws Exception {
    try (WriterSession writer = start(language, Settings.USUAL)) {
      writer.call("main", "dawdle 2500");
      writer.driver.send("main", "abandon 2000", WriterSession.words(events(0, 100)));
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.outcomes().values()).hasSize(100).containsOnly("SAVED");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void anExitReportsEachFragmentThatTimesOutEvenDuringAClose(Language language) throws Exception {
    for (String meanwhile : List.of("put 0", "close")) {
      try (ServerSocket silent = listen();
          WriterSession writer = startOn(silent, language, 1_500)) {
        writer.put("main", 100, events(0, 100));
        writer.driver.send("first", meanwhile);
        Thread.sleep(200);
        writer.driver.send("main", "exit");
        assertThat(writer.driver.awaitExit()).isZero();
        assertThat(writer.outcomes().values()).hasSize(100).containsOnly("UNKNOWN");
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aCloseEndsInAHandlerThatInterruptedALogLine(Language language) throws Exception {
    try (ServerSocket silent = listen();
        WriterSession writer = startOn(silent, language, 500)) {
      writer.driver.send("main", "log 100 7");
      assertThat(writer.driver.awaitExit()).isZero();
      assertThat(writer.outcomes()).isEqualTo(Map.of(7L, "UNKNOWN"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aForkedChildsWatchSaysBusy(Language language) throws Exception {
    try (WriterSession writer = start(language, Settings.USUAL)) {
      writer.call("main", "watch");
      assertThat(writer.driver.await("watch")).isEqualTo("clear");
      assertThat(writer.driver.await("child")).isEqualTo("busy");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aCloseInASignalHandlerEndsAndLeavesNoFragmentUnreported(Language language) throws Exception {
    int tries = language == Language.JAVA ? 1 : 8; // The signal lands at another step each time.
    for (int i = 0; i < tries; i++) {
      openRun();
      try (WriterSession writer = start(language, new Settings(1 << 20, 50_000, true))) {
        writer.driver.send("main", "stream", 0);
        writer.driver.await("outcome");
        writer.driver.signal("TERM");
        assertThat(writer.driver.awaitExit()).isZero();
        Map<Long, String> outcomes = writer.outcomes();
        long saved = outcomes.values().stream().filter("SAVED"::equals).count();
        long inDoubt = outcomes.values().stream().filter("UNKNOWN"::equals).count();
        assertThat(outcomes.keySet()).allMatch(event -> event < outcomes.size());
        assertThat(begun()).isBetween(saved, saved + inDoubt);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aWatchWithAnotherAuthoritySaysWhyItIsBusy(Language language, @TempDir Path other)
      throws Exception {
    assertThat(watch(language, Map.of())).isEqualTo("clear");
    Credentials.generate(other, true, List.of());
    Map<String, String> wrong =
        Map.of(
            "EVBUF_CA_FILE", other.resolve(Credentials.CA_FILE).toString(),
            "EVBUF_CREDENTIALS", Credentials.fileOf(other, Role.READOUT).toString());
    assertThat(watch(language, wrong))
        .startsWith("busy")
        .containsPattern("certificate|credentials");
  }

  @ParameterizedTest
  @EnumSource(names = {"CPP", "PYTHON"})
  void aWatchOrWriterWithoutItsAuthorityLogsWhatIsMissing(Language language) throws Exception {
    Map<String, String> absent = new HashMap<>(environment);
    absent.put("EVBUF_CA_FILE", "absent.pem");
    Map<String, String> unset = Map.of("EVBUF_GATEWAY", environment.get("EVBUF_GATEWAY"));
    for (Map<String, String> variables : List.of(absent, unset)) {
      try (WriterSession writer =
          new WriterSession(language, variables, run, new Settings(1000, 500, true))) {
        writer.put("main", 1, List.of(1L));
        writer.call("main", "watch");
        writer.call("main", "close");
        String missing = variables.getOrDefault("EVBUF_CA_FILE", "ca_file");
        assertThat(writer.driver.lines(""))
            .anyMatch(line -> line.contains("the watch says busy") && line.contains(missing))
            .anyMatch(line -> line.contains("keeps its fragments") && line.contains(missing));
      }
    }
  }

  private String watch(Language language, Map<String, String> changes) throws Exception {
    Map<String, String> variables = new HashMap<>(environment);
    variables.putAll(changes);
    try (WriterSession writer = new WriterSession(language, variables, run, Settings.USUAL)) {
      writer.call("main", "watch");
      return writer.driver.await("watch");
    }
  }

  private WriterSession start(Language language, Settings settings) throws Exception {
    return new WriterSession(language, environment, run, settings);
  }

  private static ServerSocket listen() throws Exception {
    return new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  }

  private WriterSession startOn(ServerSocket gateway, Language language, int timeoutMs)
      throws Exception {
    Map<String, String> variables = Map.of("EVBUF_GATEWAY", "127.0.0.1:" + gateway.getLocalPort());
    return new WriterSession(language, variables, run, new Settings(1 << 20, timeoutMs, true));
  }

  private void saveAnotherValue(long event) {
    assertThat(site.operator.put(run, event, 0, new byte[] {1}).join().saved()).isTrue();
  }

  private long begun() {
    return site.operator.admin().ledger(run).join().begun();
  }

  private static List<Long> events(long from, long to) {
    return LongStream.range(from, to).boxed().toList();
  }
}
