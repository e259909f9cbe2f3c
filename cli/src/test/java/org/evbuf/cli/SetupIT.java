package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Getting a cluster going, and the ways in which that goes wrong. */
class SetupIT {
  @TempDir Path folder;
  private final int port = Ports.freeBlock();
  private Shell shell;

  @BeforeEach
  void open() {
    shell = new Shell(folder);
  }

  @AfterEach
  void close() {
    shell.close();
  }

  @Test
  void nodesStartedByHandFormOneClusterOnceTheirZonesDiffer() throws Exception {
    shell.evbuf("credentials --out keys").ok();
    shell.evbuf("credentials --out keys").exits(Exit.FAILED, "exists");
    String seeds = String.join(",", IntStream.range(0, 3).mapToObj(this::address).toList());
    shell.environment.put("EVBUF_CONNECT", seeds);
    shell.environment.put("EVBUF_CREDENTIALS", "keys/operator.credentials");
    String common = " --capacity 128M --credentials keys/node.credentials --seeds " + seeds;
    shell.background("node --dir n0 --zone a --listen " + address(0) + common);
    shell.background("node --dir n1 --listen " + address(1) + common);
    Shell.Job third = shell.background("node --dir n2 --listen " + address(2) + common);
    shell.evbuf("cluster init").exits(Exit.FAILED, "3 replicas need nodes in as many zones");

    third.process().destroy();
    third.finish();
    shell.background("node --dir n2 --zone c --listen " + address(2) + common);
    assertThat(shell.evbuf("cluster init").ok().out()).contains("is ready, with 3 nodes");
    shell.evbuf("run open 1 --subdetectors 1").ok();
    assertThat(shell.evbuf("cluster init").ok().out()).contains("was formed before");

    String readout = " --credentials keys/readout.credentials";
    shell.evbuf("put 1 1 0 -" + readout).ok();
    shell.evbuf("claim" + readout).exits(Exit.FAILED, "DENIED");
    shell.evbuf("run close 1 --credentials keys/worker.credentials").exits(Exit.FAILED, "DENIED");
    shell
        .evbuf("archive --out kept --credentials keys/worker.credentials")
        .exits(Exit.FAILED, "credentials --upgrade");
    shell.evbuf("cluster salvage --yes" + readout).exits(Exit.FAILED, "DENIED");
    shell.evbuf("get 1 1 0 --credentials keys/node.credentials").exits(Exit.USAGE, "not a node's");
    shell.environment.remove("EVBUF_CREDENTIALS");
    shell.evbuf("status").exits(Exit.FAILED, "DENIED");
  }

  @Test
  void aStartThatFailsLeavesNoNodeAndNoData() throws Exception {
    String start = "cluster start --dir c --capacity 128M --port " + port;
    try (var unused = new ServerSocket(port + 1, 1, InetAddress.getLoopbackAddress())) {
      shell.evbuf(start).exits(Exit.FAILED, "can't listen on " + address(1));
    }
    try (var unused = new ServerSocket(port + 6, 1, InetAddress.getLoopbackAddress())) {
      shell.evbuf(start + " --http-port " + (port + 5)).exits(Exit.FAILED, "node 1 exited");
    }
    assertNothingLeft();

    Shell.Job interrupted = shell.background(start);
    await()
        .atMost(Shell.PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> Files.exists(folder.resolve("c/node2.log")));
    interrupted.process().destroy();
    interrupted.finish();
    assertNothingLeft();
  }

  @Test
  void aFirstStartThatIsInterruptedKeepsWhatWasSavedMeanwhile() throws Exception {
    String start = "cluster start --dir c --nodes 1 --capacity 128M --port " + port;
    Shell.Job interrupted = shell.background(start);
    String pid = String.valueOf(interrupted.process().pid());
    await()
        .atMost(Shell.PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> Files.exists(folder.resolve("c/node0/lock")));
    shell.run("kill", "-STOP", pid).ok();
    shell.environment.put("EVBUF_CONNECT", address(0));
    shell.evbuf("cluster init --replicas 1").ok();
    shell.evbuf("run open 1 --subdetectors 1").ok();
    shell.evbuf("put 1 42 0 -", new byte[] {7}).ok();

    interrupted.process().destroy();
    shell.run("kill", "-CONT", pid).ok();
    interrupted.finish();

    shell.evbuf(start).ok();
    assertThat(shell.evbuf("get 1 42 0").ok().bytes()).containsExactly(7);
    shell.evbuf("cluster stop --dir c").ok();
  }

  @Test
  void aNodeThatCannotStartLeavesTheOthersServing() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 3")) {
      cluster.evbuf("run open 1 --subdetectors 1").ok();
      cluster.shell.evbuf("put 1 1 0 -", new byte[] {42}).ok();
      cluster.evbuf("cluster wait").ok();

      cluster.evbuf("cluster stop --dir c").ok();
      try (var unused = new ServerSocket(cluster.port + 2, 1, InetAddress.getLoopbackAddress())) {
        cluster
            .evbuf("cluster start --dir c")
            .exits(Exit.FAILED, "can't listen on " + cluster.address(2));
      }
      assertThat(cluster.evbuf("get 1 1 0 --timeout 1m").ok().bytes()).containsExactly(42);

      cluster.evbuf("cluster stop --dir c").ok();
      shell.run("truncate", "--size=100M", "c/node2/data").ok();
      assertThat(cluster.evbuf("cluster start --dir c").exits(Exit.FAILED, "node 2 exited").err())
          .contains("2 of 3 nodes running")
          .doesNotContain("leave the capacity out");
      assertThat(cluster.evbuf("get 1 1 0 --timeout 1m").ok().bytes()).containsExactly(42);
    }
  }

  @Test
  void stopSignalsOnlyItsOwnNodesAndKeepsTheirData() throws Exception {
    try (Cluster cluster = new Cluster(folder, "--nodes 1")) {
      cluster.evbuf("run open 1 --subdetectors 1").ok();
      cluster.shell.evbuf("put 1 1 0 -", new byte[] {42}).ok();
      Files.createDirectory(folder.resolve("copy"));
      Files.copy(folder.resolve("c/cluster.json"), folder.resolve("copy/cluster.json"));
      assertThat(shell.evbuf("cluster stop --dir copy").ok().out()).isEqualTo("stopped 0 nodes");

      Files.createSymbolicLink(folder.resolve("link"), Path.of("c"));
      assertThat(shell.evbuf("cluster stop --dir link").ok().out()).isEqualTo("stopped 1 node");
      assertThat(cluster.start()).isOne();
      assertThat(cluster.evbuf("get 1 1 0").ok().bytes()).containsExactly(42);
    }
  }

  @Test
  void aNodeWithALongCommandLineIsListedAndStopped() throws Exception {
    shell.environment.put("EVBUF_JAVA_OPTS", Shell.QUICK_JVM + " -Dnote=" + "x".repeat(5_000));
    String start = "cluster start --dir c --nodes 1 --capacity 128M --json --port " + port;
    try {
      assertThat(shell.evbuf(start).ok().json().findValues("pid")).hasSize(1);
    } finally {
      assertThat(shell.evbuf("cluster stop --dir c").ok().out()).isEqualTo("stopped 1 node");
    }
  }

  @Test
  void inspectFindsAFlippedBit() throws Exception {
    String value = "the bytes of a fragment";
    try (Cluster cluster = new Cluster(folder, "--nodes 1")) {
      cluster.evbuf("run open 1 --subdetectors 1").ok();
      cluster.shell.evbuf("put 1 1 0 -", value.getBytes(ISO_8859_1)).ok();
      // A later write, so that the damage can't pass for a torn tail.
      cluster.evbuf("put 1 2 0 -").ok();
      cluster.evbuf("run close 1").ok();
      shell.evbuf("inspect c/node0").exits(Exit.FAILED, "in use");
    }
    assertThat(shell.evbuf("inspect c/node0").ok().out())
        .containsPattern("(?m)^1 +0 +2 +0 +0 +0$")
        .contains("INTACT");

    Path data = folder.resolve("c/node0/data");
    byte[] bytes = Files.readAllBytes(data);
    bytes[new String(bytes, ISO_8859_1).indexOf(value)] ^= 1;
    Files.write(data, bytes);
    assertThat(shell.evbuf("inspect c/node0 --json").exits(Exit.FAILED, "").json().get("damage"))
        .hasToString("\"wrong bytes in 1 fragment\"");
    shell.evbuf("inspect c").exits(Exit.FAILED, "holds no node's data");
  }

  @Test
  void mistakesAreNamedAndChangeNothing() throws Exception {
    shell.evbuf("status").exits(Exit.USAGE, "--connect HOST:PORT or EVBUF_CONNECT");
    shell.environment.put("EVBUF_CONNECT", address(0));
    shell.evbuf("status --timeout 200ms").exits(Exit.FAILED, "NO_MAJORITY");
    shell.evbuf("status --connect nocolon").exits(Exit.USAGE, "nocolon");
    shell.evbuf("status --credentials absent").exits(Exit.FAILED, "absent");
    shell.evbuf("stats").exits(Exit.USAGE, "status");
    shell.evbuf("put 1 1 0 absent").exits(Exit.FAILED, "absent");
    shell.evbuf("get 4294967296 1 0").exits(Exit.USAGE, "0 to 4294967295");
    shell.evbuf("scan 1 9 3").exits(Exit.USAGE, "FIRST (9) is after LAST (3)");
    shell.evbuf("claim --lease 30").exits(Exit.USAGE, "such as 500ms, 30s");
    shell.evbuf("run open 1 --subdetectors 0").exits(Exit.USAGE, "1 to 4096, not 0");
    shell.evbuf("node --dir n").exits(Exit.FAILED, "needs a capacity");
    shell.evbuf("node --dir n --capacity 1M").exits(Exit.USAGE, "at least 128 MiB");
    shell.evbuf("node --dir n --capacity 1000T").exits(Exit.FAILED, "doesn't fit");
    shell.evbuf("cluster start --dir n --nodes 2").exits(Exit.USAGE, "3 replicas need");
    shell.evbuf("cluster stop --dir n").exits(Exit.FAILED, "no cluster was started in n");
    assertThat(folder.resolve("n")).doesNotExist();
  }

  @Test
  void theTarballKnowsItsVersionAndCompletesItsCommands() throws Exception {
    Path link = folder.resolve("evbuf");
    Files.createSymbolicLink(link, Shell.installation().resolve("bin/evbuf"));
    String version = shell.run(link.toString(), "--version").ok().out().replace("evbuf ", "");
    assertThat(System.getProperty("tarball")).endsWith("evbuf-" + version + ".tar.gz");

    shell.environment.put("PATH", folder + ":" + System.getenv("PATH"));
    String script =
        """
        . "$0"
        COMP_WORDS=(evbuf cluster sa) COMP_CWORD=2 COMP_LINE="evbuf cluster sa"
        _complete_evbuf
        echo "${COMPREPLY[@]}"
        """;
    String completion = Shell.installation().resolve("share/evbuf.bash").toString();
    assertThat(shell.run("bash", "-c", script, completion).ok().out()).isEqualTo("salvage");
  }

  private void assertNothingLeft() {
    assertThat(folder.resolve("c").toFile().list()).containsExactly("cluster.lock");
    String ours = folder.resolve("c/node").toString();
    assertThat(
            ProcessHandle.allProcesses()
                .filter(process -> process.info().commandLine().orElse("").contains(ours)))
        .isEmpty();
  }

  private String address(int node) {
    return "127.0.0.1:" + (port + node);
  }
}
