package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every command, against a real cluster. Each test uses a run of its own, and drains it. */
class CommandsTest {
  private static final String LAST_EVENT = "18446744073709551615";
  private static final String BINARY = "\0\377\r\n$-1\r\n";

  private static Site site;
  private static Gateway gateway;
  private Wire wire;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.start(folder, 3));
    gateway = site.gateway(Role.OPERATOR);
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @BeforeEach
  void connect() throws IOException {
    wire = Wire.to(gateway);
  }

  @AfterEach
  void disconnect() throws IOException {
    wire.close();
  }

  @Test
  void anEventGoesFromItsPutsToTheArchive() throws IOException {
    wire.write(
        Wire.encode("EV.OPEN", 1, 2)
            + Wire.encode("EV.PREPARE", 1)
            + Wire.encode("EV.MPUT", 1, LAST_EVENT, 0, BINARY, LAST_EVENT, 1, ""));
    assertThat(List.of(wire.read(), wire.read(), wire.read()))
        .containsExactly("+OK", "+OK", List.of("+SAVED", "+SAVED"));

    Map<Object, Object> claim = claim("EV.CLAIM", "WAIT", 20_000, "WITH", 1);
    assertThat(claim)
        .containsEntry("event", LAST_EVENT)
        .containsEntry("attempt", 1L)
        .containsEntry("incomplete", "NO")
        .containsEntry("fragments", List.of(1L, ""));
    Object token = claim.get("token");
    assertThat(wire.call("EV.READ", 1, LAST_EVENT, token)).isEqualTo(List.of(0L, BINARY, 1L, ""));
    assertThat(wire.call("EV.RENEW", 1, LAST_EVENT, token)).isEqualTo("+OK");
    assertThat(wire.call("EV.KEEP", 1, LAST_EVENT, token, "../x"))
        .asString()
        .startsWith("-INVALID");
    assertThat(wire.call("EV.KEEP", 1, LAST_EVENT, token, "muons")).isEqualTo("+OK");
    assertThat(wire.call("EV.CLAIM")).isEqualTo(List.of());

    Map<Object, Object> kept = claim("EV.CLAIM", "KEPT", "WAIT", 20_000);
    assertThat(kept).containsEntry("stream", "muons");
    delete(kept);
    assertThat(Wire.mapOf(wire.call("EV.LEDGER", 1)))
        .containsEntry("begun", 1L)
        .containsEntry("archived", 1L);
    assertThat(wire.call("EV.GAPS", 1, 0, LAST_EVENT)).isEqualTo(List.of());
  }

  @Test
  void typesAreChosenAsTheyAreDeclaredWithAKeywordEach() throws IOException {
    wire.call("EV.OPEN", 977, 1, "TYPE", "calib=0", "TYPE", "cosmic=0");
    wire.call("EV.PUT", 977, "5:calib", 0, "a");
    assertThat((List<?>) wire.call("EV.SAMPLE", 977, "TYPE", "calib", "TYPE", "cosmic")).hasSize(1);
    assertThat(wire.call("EV.CLAIM", "RUN", 977, "EVENT", 5, "TYPE", "cosmic"))
        .isEqualTo(List.of());
    delete(claim("EV.CLAIM", "TYPE", "calib", "TYPE", "cosmic", "WAIT", 20_000));
  }

  @Test
  void pastTheRetryWindowTheWinningDeleteIsFinished() throws IOException {
    wire.call("EV.OPEN", 60, 1, "RETRY-WINDOW", 1);
    wire.call("EV.PUT", 60, 5, 0, "a");
    Object token = claim("EV.CLAIM", "WAIT", 20_000).get("token");
    Object ok = wire.call("EV.DELETE", 60, 5, token);
    assertThat(ok).asString().endsWith("OK");
    Object repeat;
    do {
      repeat = wire.call("EV.DELETE", 60, 5, token);
    } while (repeat.equals(ok));
    assertThat(repeat).asString().startsWith("-FINISHED ");
  }

  @Test
  void aFrozenWorkerLosesItsEventThoughItsConnectionStaysOpen() throws IOException {
    wire.call("EV.OPEN", 2, 1);
    wire.call("EV.PUT", 2, 5, 0, "a");
    try (Wire frozen = Wire.to(gateway)) {
      List<?> claims = (List<?>) frozen.call("EV.CLAIM", "LEASE", 200, "WAIT", 20_000);
      Object token = Wire.mapOf(claims.get(0)).get("token");
      Map<Object, Object> second = claim("EV.CLAIM", "WAIT", 20_000);
      for (String verb : List.of("EV.READ", "EV.RENEW", "EV.RELEASE", "EV.DELETE", "EV.KEEP")) {
        assertThat(frozen.call(verb, 2, 5, token)).asString().startsWith("-STALE_TOKEN ");
      }
      delete(second);
    }
  }

  @Test
  void aClaimNamesTheWorkersThatReleasedItButNotThoseThatGaveItBack() throws IOException {
    wire.call("EV.OPEN", 70, 1);
    wire.call("EV.PUT", 70, 5, 0, "a");
    Object token = claim("EV.CLAIM", "WAIT", 20_000, "WORKER", 11).get("token");
    assertThat(wire.call("EV.RELEASE", 70, 5, token)).isEqualTo("+OK");
    token = claim("EV.CLAIM", "WAIT", 20_000, "WORKER", 12).get("token");
    assertThat(wire.call("EV.GIVEBACK", 70, 5, token)).isEqualTo("+OK");
    Map<Object, Object> third = claim("EV.CLAIM", "WAIT", 20_000);
    assertThat(third).containsEntry("failed-workers", List.of(11L));
    delete(third);
  }

  @Test
  void gatheredActionsAreAnsweredAndFenced() throws IOException {
    assertThat(wire.ask("EV.OPEN 71 1")).isEqualTo("+OK");
    assertThat(wire.ask("EV.PUT 71 5 0 x")).isEqualTo("+SAVED");
    Object token = claim("EV.CLAIM", "WAIT", 20_000).get("token");
    assertThat(wire.call("EV.GATHER", "ev.renew", 71, 5, token)).isEqualTo("+OK");
    assertThat(wire.ask("EV.GATHER EV.READ 71 5 " + token)).startsWith("-INVALID");
    assertThat(wire.call("EV.GATHER", "EV.DELETE", 71, 5, token)).isEqualTo("+OK");
    assertThat(wire.ask("EV.GATHER EV.KEEP 71 5 " + token + " muons")).startsWith("-STALE_TOKEN");
  }

  @Test
  void aRetryWindowOfFiveMinutesHoldsInFullIfItIsAskedFor() throws IOException {
    assertThat(wire.ask("EV.OPEN 905 1 RETRY-WINDOW 300000")).isEqualTo("+OK");
    RunSettings settings = site.operator.admin().map().join().run(905).orElseThrow().settings();
    assertThat(settings.shortestRetryWindowMs()).isGreaterThanOrEqualTo(300_000);
  }

  @Test
  void runControlShowsInClaimsAndRefusals() throws IOException {
    assertThat(
            wire.ask(
                "EV.OPEN 3 3 RANGE-WIDTH 8 FULL-AFTER 9000 RETRY-WINDOW 70000"
                    + " QUARANTINE-AFTER 4 INCOMPLETE-AFTER 600000"))
        .isEqualTo("+OK");
    assertThat(site.operator.admin().runs().join())
        .anyMatch(run -> run.settings().equals(new RunSettings(3, 8, 600_000, 9000, 70_000, 4)));
    assertThat(wire.ask("EV.CHANGE 3")).startsWith("-INVALID a keyword is missing");
    assertThat(wire.ask("EV.CHANGE 3 QUARANTINE-AFTER 2"))
        .startsWith("-INVALID")
        .contains("must be 3 to");
    assertThat(wire.ask("EV.CHANGE 3 quarantine-after 5 MAX-STOPPED 0")).isEqualTo("+OK");
    assertThat(site.operator.admin().runs().join())
        .anyMatch(
            run -> run.settings().equals(new RunSettings(3, 8, 600_000, 9000, 70_000, 5, 0, 0)));
    assertThat(wire.ask("EV.DISCARD 3")).startsWith("-INVALID").contains("needs CONFIRM");
    assertThat(wire.ask("EV.DISCARD 3 CONFIRM")).startsWith("-INVALID run 3 is not closed");
    assertThat(wire.ask("EV.EXPECT 3 1 2 NO UNTIL 9")).startsWith("-INVALID unknown keyword");
    assertThat(wire.ask("EV.EXPECT 3 1 0 NO through 0")).isEqualTo("+OK");
    assertThat(wire.ask("EV.EXPECT 3 2 0 NO")).isEqualTo("+OK");
    assertThat(wire.ask("EV.PUT 3 1 0 a")).isEqualTo("+SAVED");
    assertThat(wire.ask("EV.PUT 3 1 0 b")).startsWith("-CONFLICT ");
    assertThat(wire.call("EV.INCOMPLETE", 3, 0, 9)).isEqualTo(1L);
    assertThat(wire.ask("EV.PUT 3 1 1 a")).startsWith("-EVENT_CLOSED ");
    Map<Object, Object> claim = claim("EV.CLAIM", "WAIT", 20_000);
    assertThat(claim)
        .containsEntry("incomplete", "MARKED")
        .containsEntry("missing", List.of(1L))
        .containsEntry("left-out", List.of(2L));
    delete(claim);
    assertThat(wire.ask("EV.CLOSE 3")).isEqualTo("+OK");
    assertThat(wire.ask("EV.PUT 3 2 0 a")).startsWith("-RUN_CLOSED ");
  }

  @Test
  void aScanResumesPastTheLastSubdetectorAndEndsAtTheLastKey() throws IOException {
    wire.call("EV.OPEN", 4, 4096);
    wire.call("EV.MPUT", 4, 7, 4095, "a", LAST_EVENT, 0, "b", LAST_EVENT, 4095, "c");
    assertThat(wire.ask("EV.SCAN 4 0 9")).isEqualTo("[[8, 0], [[7, 4095, a]]]");
    assertThat(wire.ask("EV.SCAN 4 8 9")).isEqualTo("[[], []]");
    assertThat(wire.ask("EV.SCAN 4 8 " + LAST_EVENT + " WITH 0,1"))
        .isEqualTo("[[%s, 1], [[%s, 0, b]]]", LAST_EVENT, LAST_EVENT);
    assertThat(wire.call("EV.SCAN", 4, LAST_EVENT, LAST_EVENT, "FROM", 1).toString())
        .isEqualTo("[[], [[%s, 4095, c]]]", LAST_EVENT);
  }

  @Test
  void aClaimBringsAnEventOfTheLargestFragments() throws IOException {
    String largest = "g".repeat(4 << 20);
    wire.call("EV.OPEN", 5, 2);
    assertThat(
            wire.call("EV.MPUT", 5, 1, 0, largest, 1, 1, largest, 2, 0, largest + "g").toString())
        .startsWith("[+SAVED, +SAVED, -INVALID ");
    Map<Object, Object> claim = claim("EV.CLAIM", "WAIT", 20_000);
    assertThat(claim.get("fragments").equals(List.of(0L, largest, 1L, largest))).isTrue();
    delete(claim);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          EV.PUT 99 1 0 a                     | -INVALID.*99.*
          EV.PUT 1 1 0                        | -INVALID bytes is missing. Usage: EV.PUT run.*
          EV.PUT 1 1 0 a b                    | -INVALID too many arguments.*
          EV.PUT 4294967296 1 0 a             | -INVALID run must be 0 to 4294967295, not .*
          EV.GET 1 18446744073709551616 0     | -INVALID event must be 0 to 18446744073709551615.*
          EV.GET 1 -1 0                       | -INVALID event must be .*
          EV.MPUT 1 1 0 a 2 x b               | -INVALID subdetector must be .*
          EV.READ 1 1 0                       | -INVALID token must be 1 to .*
          EV.CLAIM COUNT 257                  | -INVALID .*256.*
          EV.CLAIM LEASE 1                    | -INVALID .*100.*
          EV.CLAIM WITH 1,,2                  | -INVALID subdetector must be .*
          EV.CLAIM SOON                       | -INVALID unknown keyword .SOON.*
          EV.OPEN 50 0                        | -INVALID subdetectors must be 1 to 4096, not 0
          AUTH secret                         | -INVALID this gateway was started without cred.*
          HELLO 4                             | -NOPROTO .*
          FLUSHALL                            | -ERR unknown command .FLUSHALL.*
          """)
  void aBadCommandIsRefusedWithItsCause(String command, String pattern) throws IOException {
    assertThat(wire.ask(command)).matches(pattern);
    assertThat(wire.ask("PING")).isEqualTo("+PONG");
  }

  @Test
  void helloHasTheFieldsThatTheProtocolRequires() throws IOException {
    assertThat(wire.ask("HELLO 2")).matches(".server, evbuf, version, \\d.*, proto, 2.");
  }

  @Test
  void infoSaysThatTheGatewayIsReady() throws IOException {
    assertThat(wire.ask("info").lines()).contains("loading:0");
    assertThat(wire.ask("INFO persistence server").lines()).contains("loading:0");
  }

  @Test
  void redisCliPutsBinaryValuesAndPipes() throws Exception {
    Program.require("redis-cli", "redis-cli", "--version");
    assertThat(redisCli("EV.OPEN 6 3\nEV.PUT 6 1 2 a\nEV.PUT 6 1 2 b\n"))
        .startsWith("OK\nSAVED\nCONFLICT ");
    assertThat(redisCli(BINARY, "-x", "EV.PUT", 6, 1, 0)).isEqualTo("SAVED\n");
    assertThat(redisCli("", "EV.GET", 6, 1, 0)).isEqualTo(BINARY + "\n");
    assertThat(redisCli(Wire.encode("EV.PUT", 6, 2, 0, BINARY).repeat(1000), "--pipe"))
        .contains("errors: 0, replies: 1000");
    assertThat(redisCli("EV.GET 6 1 1\nEV.LEDGER 6\n", "-3", "--no-raw"))
        .contains("(nil)\n", "1# \"begun\" => (integer) 2");
  }

  @Test
  void theManualGivesEveryCommandAsHelpDoes() throws IOException {
    String manual =
        (Files.readString(Path.of("../docs/gateway.md")) + Files.readString(Path.of("README.md")))
            .replace("\\|", "|");
    for (Object usage : (List<?>) wire.call("EV.HELP")) {
      assertThat(manual).contains("`" + usage.toString().substring(1) + "`");
    }
  }

  private static String redisCli(String input, Object... arguments) throws Exception {
    List<Object> words = new ArrayList<>(List.of("redis-cli", "-p", gateway.address().getPort()));
    words.addAll(List.of(arguments));
    try (Program cli = new Program(Map.of(), words.toArray())) {
      return cli.finish(input);
    }
  }

  private Map<Object, Object> claim(Object... command) throws IOException {
    List<?> claims = (List<?>) wire.call(command);
    assertThat(claims.size()).isOne();
    return Wire.mapOf(claims.get(0));
  }

  private void delete(Map<Object, Object> claim) throws IOException {
    assertThat(wire.call("EV.DELETE", claim.get("run"), claim.get("event"), claim.get("token")))
        .isEqualTo("+OK");
  }
}
