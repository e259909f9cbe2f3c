package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.gateway.Libraries.BUILT;
import static org.evbuf.gateway.Libraries.CPP;
import static org.evbuf.gateway.Libraries.INSTALLED;
import static org.evbuf.gateway.Libraries.PY;
import static org.evbuf.gateway.Libraries.PYTHON;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.CredentialsFolder;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The C++ and Python libraries, built and installed as a user would, against real clusters. */
@Timeout(300)
@Tag("slow")
class LibrariesTest {
  private static final List<String> CPP_TESTS =
      List.of(
          "client_test",
          "connections_test",
          "ending_test",
          "link_test",
          "unclosed_test",
          "worker_test",
          "writer_test");
  private static final int SUBDETECTORS = 40;

  @TempDir Path folder;

  @BeforeAll
  static void install() throws Exception {
    Libraries.installPython();
    Libraries.compileAll(CPP_TESTS);
    Libraries.cmake(CPP.resolve("examples"), "examples", "-DCMAKE_BUILD_TYPE=Release");
  }

  static Stream<String> pythonTests() {
    return Stream.of(PY.resolve("tests").toFile().list((any, name) -> name.startsWith("test_")));
  }

  @ParameterizedTest
  @MethodSource("pythonTests")
  void pythonPassesItsOwnTestsOverTls(String file) throws Exception {
    assertThat(outputOverTls(PYTHON, "-m", "unittest", "discover", PY.resolve("tests"), file))
        .containsPattern("Ran [1-9]");
  }

  @ParameterizedTest
  @FieldSource("CPP_TESTS")
  void cppPassesItsOwnTestsOverTls(String test) throws Exception {
    assertThat(outputOverTls(Libraries.compile(test))).endsWith("passed\n");
  }

  private String outputOverTls(Object... command) throws Exception {
    Path other = folder.resolve("other");
    Credentials.generate(other, true, List.of());
    try (Site site = new Site(LocalCluster.startSecured(folder.resolve("cluster"), 3))) {
      Map<String, String> environment = environment(site, Role.OPERATOR);
      environment.put("EVBUF_OTHER_CA_FILE", other.resolve(Credentials.CA_FILE).toString());
      return Program.run(environment, command);
    }
  }

  @Test
  void aCppReadoutAndAPythonFilterRunThroughTheDeathOfANode() throws Exception {
    int events = 4000; // Far more than the nodes hold, so the readout can't finish early.
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      try (Program readout =
              new Program(
                  environment(site, Role.READOUT), example("readout"), 1, SUBDETECTORS, events);
          Program filter =
              new Program(environment(site, Role.WORKER), PYTHON, example("filter.py"), events)) {
        while (ledger(site).deleted() == 0 && filter.isRunning()) {
          Thread.sleep(10);
        }
        site.cluster.stop(0);
        boolean diedMidRun = readout.isRunning() && filter.isRunning();
        assertThat(readout.finish("")).startsWith("saved " + events * SUBDETECTORS + " fragments");
        assertThat(filter.finish("")).startsWith("finished " + events + " events");
        assertThat(diedMidRun).isTrue();
      }
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @Test
  void aPythonReadoutAndACppFilterWorkInTheirRolesOverTls() throws Exception {
    int events = 300;
    try (Site site = new Site(LocalCluster.startSecured(folder, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      Program.run(
          environment(site, Role.READOUT), PYTHON, example("readout.py"), 1, SUBDETECTORS, events);
      Program.run(environment(site, Role.WORKER), example("filter"), events);
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "source.py"})
  void aSourceFiltersARunToItsEnd(String example) throws Exception {
    int events = 300;
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      try (Program source = new Program(environment(site, Role.WORKER), command(example, 1))) {
        Program.run(environment(site, Role.READOUT), example("readout"), 1, SUBDETECTORS, events);
        site.operator.admin().closeRun(1).join();
        assertThat(source.finish("")).startsWith("finished " + events + " events");
      }
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"source", "source.py"})
  void aSourceOutlastsItsGateway(String example) throws Exception {
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      Gateway first = site.gateway(Role.WORKER);
      Map<String, String> environment = new HashMap<>(INSTALLED);
      environment.put("EVBUF_GATEWAY", "127.0.0.1:" + first.address().getPort());
      try (Program source = new Program(environment, command(example, 1))) {
        Map<String, String> readouts = environment(site, Role.READOUT);
        Program.run(readouts, example("readout"), 1, SUBDETECTORS, 100);
        while (ledger(site).deleted() < 99 && source.isRunning()) {
          Thread.sleep(10);
        }
        first.close();
        Thread.sleep(2_000); // An idle source asks twice a second whether its run has ended.
        assertThat(source.isRunning()).isTrue();

        site.gateway(site.options(Role.WORKER).withAddress(first.address()));
        site.operator.admin().closeRun(1).join();
        assertThat(source.finish("")).contains("finished 100 events");
      }
      assertEveryHundredthIsKept(site, 100, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"'', false", "'', true", ".py, false", ".py, true"})
  void aReadoutAndAFilterWorkOverAUnixSocketThroughARestart(String language, boolean secured)
      throws Exception {
    int events = 3000; // Far more than the nodes hold, so the readout can't finish early.
    Path nodes = folder.resolve("cluster");
    Path socket = folder.resolve("gateway");
    try (Site site =
        new Site(secured ? LocalCluster.startSecured(nodes, 3) : LocalCluster.start(nodes, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      GatewayOptions options = site.options(Role.OPERATOR).withSocket(socket);
      Gateway first = site.gateway(options);
      Map<String, String> environment = environment(site, Role.OPERATOR);
      environment.put("EVBUF_GATEWAY", socket.toString());
      try (Program readout =
          new Program(environment, command("readout" + language, 1, SUBDETECTORS, events))) {
        while (ledger(site).begun() == 0 && readout.isRunning()) {
          Thread.sleep(10);
        }
        first.close();
        site.gateway(options);
        Program.run(environment, command("filter" + language, events));
        assertThat(readout.finish("")).contains("the gateway at " + socket + ": ");
      }
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".py"})
  void aReadoutOutlastsItsGatewayAndALeftOutSubdetectorKeepsNoMoreEvents(String language)
      throws Exception {
    int events = 3000; // Far more than the nodes hold, so the readout can't finish early.
    try (Site site = new Site(LocalCluster.start(folder, 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS + 1)).join();
      Gateway first = site.gateway(Role.OPERATOR);
      try (Wire operator = Wire.to(first)) {
        assertThat(operator.call("EV.EXPECT", 1, SUBDETECTORS, 0, "NO")).isEqualTo("+OK");
      }
      Map<String, String> environment = new HashMap<>(INSTALLED);
      environment.put("EVBUF_GATEWAY", "127.0.0.1:" + first.address().getPort());
      try (Program readout =
          new Program(environment, command("readout" + language, 1, SUBDETECTORS, events))) {
        while (ledger(site).begun() == 0 && readout.isRunning()) {
          Thread.sleep(10);
        }
        first.close();
        assertThat(readout.isRunning()).isTrue();
        site.gateway(site.options(Role.READOUT).withAddress(first.address()));
        Program.run(environment(site, Role.WORKER), command("filter" + language, events));
        assertThat(readout.finish(""))
            .contains("keeps its fragments", "\nsaved " + events * SUBDETECTORS + " fragments");
      }
      assertEveryHundredthIsKept(site, events, events);
    }
  }

  @Test
  void readoutsThatKeepRunningFollowTheirCredentialsAsTheyAreReplaced() throws Exception {
    int events = 3000; // Far more than the nodes hold, so the readouts can't finish early.
    try (Site site = new Site(LocalCluster.startSecured(folder.resolve("cluster"), 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      Path set = site.cluster.credentialsFolder();
      Gateway gateway =
          site.gateway(site.options(Role.READOUT).withPatience(Duration.ofSeconds(3)));
      Map<String, String> environment = new HashMap<>(INSTALLED);
      environment.put("EVBUF_GATEWAY", "127.0.0.1:" + gateway.address().getPort());
      environment.put("EVBUF_CA_FILE", site.caFile().toString());
      environment.put(
          "EVBUF_PASSWORD_FILE", Credentials.passwordFileOf(set, Role.READOUT).toString());
      // Both put the same bytes.
      try (Program cpp = new Program(environment, command("readout", 1, SUBDETECTORS, events));
          Program python =
              new Program(environment, command("readout.py", 1, SUBDETECTORS, events))) {
        while (gateway.connections() < 2 || ledger(site).begun() < 100) {
          Thread.sleep(10);
        }
        for (Path step : CredentialsFolder.replace(set, folder.resolve("next"), List.of())) {
          Program.run(Map.of(), "cp", "-r", step.resolve("."), set);
          for (Role role : Role.values()) {
            Credentials wanted = Credentials.load(Credentials.fileOf(step, role));
            while (!site.cluster.credentials(role).caPem().equals(wanted.caPem())) {
              Thread.sleep(10);
            }
          }
        }
        while (gateway.counts().droppedConnections.sum() < 2) {
          Thread.sleep(10);
        }
        assertThat(cpp.isRunning() && python.isRunning()).isTrue();
        Program.run(environment(site, Role.WORKER), example("filter"), events);
        for (Program readout : List.of(cpp, python)) {
          assertThat(readout.finish("")).contains("saved " + events * SUBDETECTORS + " fragments");
        }
      }
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @Test
  void aReadoutThatIsKilledWhileItsTriggerIsPausedLeavesEveryEventWhole() throws Exception {
    int events = 3000; // Far more than the nodes hold, so the readout can't finish early.
    try (Site site = new Site(LocalCluster.start(folder.resolve("cluster"), 3))) {
      site.operator.admin().openRun(1, RunSettings.of(SUBDETECTORS)).join();
      Map<String, String> environment = environment(site, Role.READOUT);
      Object[] readout =
          command("triggered_readout", 1, SUBDETECTORS, events, 300, folder.resolve("progress"));
      try (Program killed = new Program(environment, readout)) {
        for (BusySignal signal = site.operator.busy().join();
            signal.cause() != BusySignal.Cause.FULL || signal.fillPermille() < 850;
            signal = site.operator.busy().join()) {
          assertThat(killed.isRunning()).isTrue();
          Thread.sleep(50);
        }
      }
      try (Program restarted = new Program(environment, readout);
          Program farm =
              new Program(environment(site, Role.WORKER), command("filter.py", events))) {
        assertThat(restarted.finish("")).contains("up to " + events);
        assertThat(farm.finish("")).startsWith("finished " + events + " events");
      }
      assertEveryHundredthIsKept(site, events, 0);
    }
  }

  @Test
  void theTriggeredReadoutRepeatsEventsThatAreLongFinished() throws Exception {
    try (Site site = new Site(LocalCluster.start(folder.resolve("cluster"), 1))) {
      site.operator.admin().openRun(1, RunSettings.of(1).withRetryWindowMs(1)).join();
      site.operator.put(1, 0, 0, new byte[1]).join();
      site.operator.claim(1, 0, ClaimOptions.of(Queue.READY)).join().orElseThrow().delete().join();
      while (site.operator.put(1, 0, 0, new byte[1]).join().saved()) {
        Thread.sleep(100);
      }
      Object[] readout = command("triggered_readout", 1, 1, 3, 1_000, folder.resolve("progress"));
      assertThat(Program.run(environment(site, Role.READOUT), readout)).contains("up to 3");
    }
  }

  private static Object[] command(String name, Object... arguments) {
    List<Object> words = new ArrayList<>(name.endsWith(".py") ? List.of(PYTHON) : List.of());
    words.add(example(name));
    words.addAll(List.of(arguments));
    return words.toArray();
  }

  private static void assertEveryHundredthIsKept(Site site, int events, int incomplete) {
    int kept = events / 100;
    assertThat(ledger(site))
        .isEqualTo(new Ledger(events, 0, 0, 0, kept, 0, events - kept, 0, incomplete, 0));
    List<Long> found = new ArrayList<>();
    while (found.size() < kept) {
      for (Claim claim : site.operator.claim(ClaimOptions.of(Queue.KEPT).withMax(kept)).join()) {
        found.add(claim.event());
        assertThat(claim.grant().stream()).isEqualTo("physics");
        assertThat(claim.fragments().join())
            .hasSize(SUBDETECTORS)
            .allSatisfy(fragment -> assertThat(fragment.value()).isEqualTo(digitised(fragment)));
      }
    }
    assertThat(found.stream().sorted())
        .containsExactlyElementsOf(LongStream.range(0, kept).map(i -> i * 100).boxed().toList());
  }

  private static byte[] digitised(Fragment key) {
    ByteBuffer words = ByteBuffer.allocate(2048).order(ByteOrder.LITTLE_ENDIAN);
    for (long word = key.event() + key.subdetector(); words.hasRemaining(); word++) {
      words.putLong(word);
    }
    return words.array();
  }

  private static Ledger ledger(Site site) {
    return site.operator.admin().ledger(1).join();
  }

  private static Map<String, String> environment(Site site, Role role) throws Exception {
    Map<String, String> environment = site.environment(role);
    environment.putAll(INSTALLED);
    return environment;
  }

  private static Path example(String name) {
    return (name.endsWith(".py") ? PY : BUILT).resolve("examples").resolve(name);
  }
}
