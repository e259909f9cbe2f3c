package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main job, typed by hand. Each test has a run of its own and leaves nothing to claim. */
class MainJobIT {
  private static final String LAST_EVENT = "18446744073709551615";

  @TempDir static Path folder;
  private static Cluster cluster;
  private static int httpPort;

  @BeforeAll
  static void start() throws Exception {
    httpPort = Ports.freeBlock();
    cluster = new Cluster(folder, "--nodes 3 --http-port " + httpPort);
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void anEventGoesFromReadoutToFilter() throws Exception {
    byte[] largest = new byte[Limits.MAX_FRAGMENT_BYTES];
    new Random(1).nextBytes(largest);
    Files.write(folder.resolve("largest"), largest);
    String event = "1 " + LAST_EVENT;

    cluster.evbuf("run open 1 --subdetectors 2").ok();
    assertThat(cluster.evbuf("put " + event + " 0 largest").ok().out()).isEqualTo("SAVED");
    cluster.evbuf("claim --wait 0s").exits(Exit.NOTHING, "no event to claim");
    put(event + " 1", "").ok();
    put(event + " 1", "").ok();
    put(event + " 1", "other").exits(Exit.FAILED, "CONFLICT").exits(1, Answer.CONFLICT.advice());
    assertThat(cluster.evbuf("get " + event + " 0").ok().bytes()).isEqualTo(largest);
    assertThat(cluster.evbuf("get " + event + " 1").ok().bytes()).isEmpty();
    assertThat(cluster.evbuf("scan 1 0 " + LAST_EVENT).ok().out().lines())
        .containsExactly(
            "run 1 event " + LAST_EVENT + " subdetector 0 bytes 4194304",
            "run 1 event " + LAST_EVENT + " subdetector 1 bytes 0");

    JsonNode claim = claim("--lease 30s --wait 5s");
    assertThat(held(claim)).startsWith(event + " ");
    assertThat(claim.get("attempt").asInt()).isOne();
    assertThat(claim.get("missing")).isEmpty();
    cluster.evbuf("read " + held(claim) + " --out read").ok();
    assertThat(folder.resolve("read/1-" + LAST_EVENT + "-0.bin")).hasBinaryContent(largest);
    cluster.evbuf("renew " + held(claim)).ok();
    cluster.evbuf("delete " + held(claim)).ok();
    cluster.evbuf("get " + event + " 0").exits(Exit.NOTHING, "no such fragment");

    assertThat(cluster.evbuf("run close 1").ok().out()).startsWith("run 1 is closed");
    JsonNode late = put("1 5 0 --json", "late").exits(Exit.FAILED, "RUN_CLOSED").json();
    assertThat(late.get("answer").asText()).isEqualTo("RUN_CLOSED");
    assertThat(cluster.evbuf("run list").ok().out()).containsPattern("(?m)^1 +closed +2$");
    JsonNode ledger = cluster.evbuf("run show 1 --json").ok().json().get("ledger");
    assertThat(ledger.get("begun").asInt()).isEqualTo(ledger.get("deleted").asInt()).isOne();
  }

  @Test
  void anOperatorFindsAStuckEventAndAFilterKeepsItWithAResult() throws Exception {
    cluster.evbuf("run open 70 --subdetectors 2").ok();
    put("70 5 0", "x").ok();
    put("70 5 1", "y").ok();
    put("70 6 0", "z").ok();
    assertThat(cluster.evbuf("sample 70 --subdetectors 1").ok().out())
        .isEqualTo("run 70 event 5 subdetector 1 bytes 1");
    cluster.evbuf("claim --run 71-79 --wait 0s").exits(Exit.NOTHING, "no event to claim");
    JsonNode stuck = claim("--run 70 --event 5");
    assertThat(cluster.evbuf("run oldest 70").ok().out())
        .containsPattern("(?m)^6 +\\S+s +1$")
        .containsPattern("(?m)^5 +\\S+s +filter ");
    cluster.evbuf("take-back 70 5").ok();
    cluster.evbuf("delete " + held(stuck)).exits(Exit.FAILED, "STALE_TOKEN");
    Files.write(folder.resolve("bits"), new byte[] {1, -1});
    cluster
        .evbuf(
            "keep " + held(claim("--run 70")) + " --stream HLT.Mu20 --stream express --result bits")
        .ok();
    JsonNode kept = claim("--kept --run 70");
    assertThat(kept.get("stream").asText()).isEqualTo("HLT.Mu20,express");
    assertThat(kept.get("result").asText()).isEqualTo("01ff");
    cluster.evbuf("delete " + held(kept)).ok();
    assertThat(
            cluster
                .evbuf("run ledger 70 --from 1 --to 9 --json")
                .ok()
                .json()
                .get("finished_through")
                .asInt())
        .isEqualTo(5);
    cluster.evbuf("run close 70").ok();
    cluster.evbuf("delete " + held(claim("--run 70"))).ok();
  }

  @Test
  void aWorkerThatOutsleptItsLeaseCanDoNothing() throws Exception {
    cluster.evbuf("run open 2 --subdetectors 1").ok();
    put("2 7 0", "x").ok();
    JsonNode stale = claim("--lease 1s --wait 30s");
    JsonNode fresh = claim("--wait 30s");
    assertThat(fresh.get("attempt").asInt()).isEqualTo(stale.get("attempt").asInt() + 1);
    assertThat(fresh.get("token").asLong()).isGreaterThan(stale.get("token").asLong());
    for (String verb : new String[] {"read", "renew", "release", "delete", "keep"}) {
      cluster.evbuf(verb + " " + held(stale)).exits(Exit.FAILED, "STALE_TOKEN");
    }
    cluster.evbuf("release " + held(fresh)).ok();
    cluster.evbuf("delete " + held(claim("--wait 5s"))).ok();
  }

  @Test
  void halfBuiltEventsGoOnWhenMarkedOrWhenTheirSubdetectorIsLeftOut() throws Exception {
    cluster.evbuf("run open 3 --subdetectors 2").ok();
    put("3 1 0", "x").ok();
    assertThat(cluster.evbuf("mark-incomplete 3 0 9").ok().out()).isEqualTo("marked 1 event");
    JsonNode marked = claim("--wait 5s");
    assertThat(marked.get("missing")).hasToString("[1]");
    cluster.evbuf("delete " + held(marked)).ok();

    cluster.evbuf("run leave-out 3 1 --from 10").ok();
    assertThat(cluster.evbuf("run put-back 3 1 --from 20").ok().out())
        .contains("subdetector 1 is left out from event 10 to 19");
    put("3 15 0", "x").ok();
    JsonNode without = claim("--wait 30s");
    assertThat(without.get("left_out")).hasToString("[1]");
    cluster.evbuf("delete " + held(without)).ok();
  }

  @Test
  void aKeptEventReachesTheArchiveAndIsReplayed() throws Exception {
    cluster.evbuf("run open 4 --subdetectors 1").ok();
    put("4 7 0", "x").ok();
    cluster.evbuf("keep " + held(claim("--wait 5s")) + " --stream muons").ok();
    JsonNode kept = claim("--kept");
    assertThat(kept.get("stream").asText()).isEqualTo("muons");
    cluster.evbuf("release " + held(kept)).ok();

    cluster.shell.mark("archive", "tape");
    // No file can be moved there.
    Files.createFile(folder.resolve("tape/run-4"));
    Shell.Job archiver =
        cluster.shell.background(
            "archive --out archive --file-time 100ms --run 3-4 --stream jets, muons --move-to tape");
    await()
        .atMost(Shell.PATIENCE)
        .until(
            () ->
                cluster.evbuf("run show 4 --json").ok().json().at("/ledger/archived").asInt() == 1);
    archiver.process().destroy();
    assertThat(archiver.finish().out()).isEqualTo("archived 1 event (1B) in 1 file");
    assertThat(archiver.process().exitValue()).isOne();
    try (Stream<Path> files = Files.walk(folder.resolve("archive"))) {
      assertThat(files.map(Path::toString)).anyMatch(name -> name.matches(".*muons.*\\.h5"));
    }

    cluster.evbuf("run open 904 --subdetectors 1").ok();
    assertThat(cluster.evbuf("replay 904 archive").ok().out())
        .isEqualTo("replayed 1 event (1B, 0 incomplete) from 1 file");
    assertThat(cluster.evbuf("get 904 7 0").ok().out()).isEqualTo("x");
    cluster.evbuf("delete " + held(claim("--run 904 --wait 5s"))).ok();
  }

  @Test
  void refusalsNameTheirCause() throws Exception {
    cluster.evbuf("run open 5 --subdetectors 2").ok();
    cluster.evbuf("run open 5 --subdetectors 3").exits(Exit.FAILED, "INVALID");
    put("5 1 2", "x").exits(Exit.FAILED, "INVALID").exits(Exit.FAILED, "subdetector");
    put("99 1 0", "x").exits(Exit.FAILED, "INVALID").exits(Exit.FAILED, "99");
    put("5 1 0", "x".repeat(Limits.MAX_FRAGMENT_BYTES + 1)).exits(Exit.FAILED, "4194304");
    cluster.evbuf("run show 99").exits(Exit.FAILED, "INVALID");
    cluster.evbuf("claim --lease 1ms").exits(Exit.FAILED, "INVALID");
    cluster.evbuf("node drain nowhere:1").exits(Exit.FAILED, "has no node nowhere:1");
    cluster.evbuf("node drain " + cluster.address(0)).exits(Exit.FAILED, "Add a node first");
    cluster.evbuf("cluster start --dir c --nodes 5").exits(Exit.FAILED, "--nodes 3, not 5");
    assertThat(cluster.evbuf("cluster salvage --yes").ok().out()).contains("nothing to salvage");
  }

  @Test
  void twoNodesCannotOpenOneFolder() throws Exception {
    cluster.evbuf("node --dir c/node0 --listen " + cluster.address(9)).exits(Exit.FAILED, "in use");
    assertThat(cluster.start()).as("nodes that had stopped").isZero();
  }

  @Test
  void theClusterCanBeWatched() throws Exception {
    assertThat(cluster.evbuf("status --json").ok().json().at("/facts/nodes")).hasSize(3);
    assertThat(fetch("http://127.0.0.1:" + (httpPort + 2) + "/metrics")).contains("evbuf_");

    assertThat(fetch("http://127.0.0.1:" + httpPort + "/targets"))
        .contains("127.0.0.1:" + (httpPort + 2));

    Shell.Job watch = cluster.shell.background("status --watch");
    Shell.Job web = cluster.shell.background("web --port 0 --history history.json");
    cluster.shell.mark("watched");
    Shell.Job archiver =
        cluster.shell.background("archive --out watched --http-port " + (cluster.port + 6));
    awaitHealthy(cluster.port + 6);
    archiver.process().destroy();
    archiver.process().waitFor();
    await().atMost(Shell.PATIENCE).until(() -> web.outSoFar().endsWith("\n"));
    assertThat(fetch(web.outSoFar().replaceAll(".* ", "").strip())).contains("<title>");
    await()
        .atMost(Shell.PATIENCE)
        .until(() -> watch.outSoFar().lines().filter(line -> line.startsWith("NODE")).count() > 1);
    watch.process().destroy();
    web.process().destroy();
  }

  @Test
  void thePageKeepsItsHistoryWithOtherSeeds(@TempDir Path state) throws Exception {
    try (Shell shell = new Shell(state)) {
      shell.environment.putAll(cluster.shell.environment);
      shell.environment.put("XDG_STATE_HOME", state.toString());
      for (String seed : List.of("127.0.0.1:" + cluster.port, "localhost:" + (cluster.port + 1))) {
        long startMs = System.currentTimeMillis();
        Shell.Job web = shell.background("web --port 0 --connect " + seed);
        await()
            .atMost(Shell.PATIENCE)
            .until(() -> histories(state).anyMatch(file -> file.lastModified() > startMs));
        web.process().destroy();
        web.process().waitFor();
      }
    }
    assertThat(histories(state)).hasSize(1);
  }

  private static Stream<File> histories(Path state) throws IOException {
    File folder = Files.createDirectories(state.resolve("evbuf")).toFile();
    return Stream.of(folder.listFiles((any, name) -> name.endsWith(".json")));
  }

  @Test
  void theGatewayTakesPuts() throws Exception {
    cluster.evbuf("run open 6 --subdetectors 2").ok();
    Shell.Job gateway =
        cluster.shell.background(
            "gateway --port " + (cluster.port + 8) + " --http-port " + (cluster.port + 7));
    await().atMost(Shell.PATIENCE).until(() -> gateway.outSoFar().contains("listening"));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.port + 8)) {
      String put = "*5 $6 EV.PUT $1 6 $1 1 $1 0 $5 hello ".replace(" ", "\r\n");
      socket.getOutputStream().write(put.getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(6)).asString(UTF_8).isEqualTo("+SAVED");
      socket.getOutputStream().write(put.replace("hello", "other").getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(11)).asString(UTF_8).endsWith("CONFLICT");
      await()
          .atMost(Shell.PATIENCE)
          .ignoreExceptions()
          .untilAsserted(
              () ->
                  assertThat(fetch("http://127.0.0.1:" + (cluster.port + 7) + "/metrics"))
                      .contains(
                          "evbuf_gateway_connections 1.0",
                          "evbuf_gateway_errors_total{answer=\"CONFLICT\"} 1.0"));
    }
    awaitHealthy(cluster.port + 7);
    gateway.process().destroy();
    assertThat(cluster.evbuf("get 6 1 0").ok().out()).isEqualTo("hello");
  }

  @Test
  void aTerminatedGatewayReportsItsLastRefusals() throws Exception {
    cluster.evbuf("run open 16 --subdetectors 1").ok();
    cluster.evbuf("run close 16").ok();
    int port = Ports.freeBlock();
    Shell.Job gateway = cluster.shell.background("gateway --port " + port);
    await().atMost(Shell.PATIENCE).until(() -> gateway.outSoFar().contains("listening"));
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      String put = "*5 $6 EV.PUT $2 16 $1 1 $1 0 $4 late ".replace(" ", "\r\n");
      socket.getOutputStream().write(put.getBytes(UTF_8));
      assertThat(socket.getInputStream().readNBytes(11)).asString(UTF_8).isEqualTo("-RUN_CLOSED");
      gateway.process().destroy();
    }
    gateway.finish();
    awaitOneRefusalInTheSummary(16);
  }

  @Test
  void aShutdownHooksRefusalsAreReported() throws Exception {
    cluster.evbuf("run open 117 --subdetectors 1").ok();
    cluster.evbuf("run close 117").ok();
    Files.writeString(
        folder.resolve("Late.java"),
        """
        class Late {
          public static void main(String[] args) {
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
              var client = org.evbuf.client.EvbufClient.connect(args[0]);
              System.out.println(client.put(117, 1, 0, new byte[3]).join().answer());
            }));
          }
        }
        """);
    String java = System.getProperty("java.home") + "/bin/java";
    String jars = Shell.installation().resolve("clients/java") + "/*";
    assertThat(cluster.shell.run(java, "-cp", jars, "Late.java", cluster.address(0)).ok().out())
        .isEqualTo("RUN_CLOSED");
    awaitOneRefusalInTheSummary(117);
  }

  private static void awaitOneRefusalInTheSummary(long run) throws Exception {
    try (EvbufClient client = cluster.connect()) {
      await().until(() -> client.admin().summary(run).join().refused().closed(), n -> n == 1);
    }
  }

  @Test
  void theClientJarsAloneAreEnoughForAProgram() throws Exception {
    cluster.evbuf("run open 7 --subdetectors 2").ok();
    Files.writeString(
        folder.resolve("Readout.java"),
        """
        class Readout {
          public static void main(String[] args) {
            try (var client = org.evbuf.client.EvbufClient.connect(args[0])) {
              System.out.println(client.put(7, 1, 0, new byte[3]).join().answer());
            }
          }
        }
        """);
    String java = System.getProperty("java.home") + "/bin/java";
    Path jars = Shell.installation().resolve("clients/java");
    assertThat(
            cluster
                .shell
                .run(java, "-cp", jars + "/*", "Readout.java", cluster.address(0))
                .ok()
                .out())
        .isEqualTo("SAVED");
    assertThat(jars).isDirectoryNotContaining("regex:.*/(evbuf-server|jackson|picocli)[^/]*");
  }

  private static Shell.Result put(String key, String value) throws Exception {
    return cluster.shell.evbuf("put " + key + " -", value.getBytes(UTF_8));
  }

  private static JsonNode claim(String options) throws Exception {
    return cluster.evbuf("claim --json " + options).ok().json();
  }

  private static String held(JsonNode claim) {
    return claim.get("run") + " " + claim.get("event") + " " + claim.get("token");
  }

  private static void awaitHealthy(int port) {
    await()
        .atMost(Shell.PATIENCE)
        .ignoreExceptions()
        .until(() -> fetch("http://127.0.0.1:" + port + "/health").equals("ok\n"));
  }

  private static String fetch(String url) throws Exception {
    try (var body = URI.create(url).toURL().openStream()) {
      return new String(body.readAllBytes(), UTF_8);
    }
  }
}
