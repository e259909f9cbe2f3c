package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Servers of two nodes on two drives. As they share this host, they go by their zones' names. */
class ServerIT {
  private static final String FIRST_START = " --nodes 2 --capacity 256M";

  @TempDir Path folder;
  private final int port = Ports.freeBlock();
  private final List<String> seeds = IntStream.of(0, 2, 4).mapToObj(this::address).toList();
  private Shell shell;

  @BeforeEach
  void openShell() {
    shell = new Shell(folder);
    shell.environment.put("EVBUF_CONNECT", String.join(",", seeds));
  }

  @AfterEach
  void closeShell() {
    shell.close();
  }

  @Test
  void aServerIsLostRestartedAndReplacedAsOneThing() throws Exception {
    start(0, FIRST_START);
    Shell.Job second = start(1, FIRST_START);
    Shell.Job third = start(2, FIRST_START);
    shell.evbuf("cluster init --nodes 6 --wait 2m").ok();
    try (EvbufClient client = connect();
        Load load = new Load(connect(), false)) {
      List<ClusterMap.Node> nodes = client.admin().map().join().nodes();
      load.awaitProgress();

      List<ProcessHandle> lost = second.process().children().toList();
      second.process().destroyForcibly().waitFor();
      lost.forEach(ProcessHandle::destroyForcibly);
      load.awaitProgress();
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> shell.evbuf("status").out().contains("server s1 is down"));

      start(1, "");
      assertThat(shell.evbuf("cluster wait s1").ok().out()).contains("one server may be restarted");
      assertThat(client.admin().map().join().nodes()).isEqualTo(nodes);

      shell.evbuf("node drain s2").exits(Exit.FAILED, "Add a node first");
      shell.evbuf("node declare-lost --yes s2").exits(Exit.FAILED, "still reports");
      start(3, FIRST_START);
      shell.evbuf("cluster wait s3").ok();
      assertThat(shell.evbuf("node drain s2").ok().out()).contains("s2 is empty");
      stop(third);
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> shell.evbuf("node declare-lost --yes s2").code() == 0);
      assertThat(client.admin().map().join().nodes())
          .filteredOn(ClusterMap.Node::lost)
          .map(ClusterMap.Node::address)
          .containsExactlyInAnyOrder(address(4), address(5));
      load.finishAndCheck();
      assertThat(load.notSaved()).isEmpty();
    }
  }

  @Test
  void aNodeThatDiesIsRestartedButNotWithoutItsDrive() throws Exception {
    Shell.Job server = awaitNodes(start(0, FIRST_START));
    start(0, "").finish().exits(Exit.FAILED, "is running in s0 already");
    Path data = folder.toRealPath().resolve("b0/node1");
    ProcessHandle node = NodeProcesses.running(List.of(data)).get(0);

    Files.move(folder.resolve("b0"), folder.resolve("unmounted"));
    Files.createDirectory(folder.resolve("b0"));
    node.destroyForcibly();
    awaitLog(server, "mount its drive");
    assertThat(folder.resolve("b0")).isEmptyDirectory();
    assertThat(Ports.isFree(port)).isFalse();

    Files.move(folder.resolve("unmounted/node1"), data);
    awaitLog(server, "(?s)mount its drive.*Serving \\S+node1");
    stop(server);
    assertThat(List.of(port, port + 1)).allMatch(Ports::isFree);
  }

  @Test
  void itsNodesAreFoundAfterItWasKilledAndLostItsOwnFolder() throws Exception {
    Shell.Job killed = awaitNodes(start(0, FIRST_START));
    List<ProcessHandle> orphans = killed.process().children().toList();
    try {
      killed.process().destroyForcibly().waitFor();
      start(0, " --nodes 4").finish().exits(Exit.FAILED, "was made with --nodes 2, not 4");
      Files.delete(folder.resolve("s0/server.json"));
      shell
          .evbuf("server --dir s0 --drive b0,a0 --listen " + address(0))
          .exits(Exit.FAILED, "in their order");
      shell
          .evbuf("server --dir s0 --drive a0,s0 --listen " + address(0))
          .exits(Exit.FAILED, "Mount all its drives");

      Shell.Job server = awaitNodes(start(0, ""));

      assertThat(server.err()).content().contains("2 nodes of 128M").doesNotContain("Preparing");
    } finally {
      orphans.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void aSecondServerOnTheSameDrivesLeavesTheNodesAlone() throws Exception {
    List<ProcessHandle> nodes = awaitNodes(start(0, FIRST_START)).process().children().toList();

    Shell.Job second =
        shell.background("server --dir other --drive a0,b0 --zone s0 --listen " + address(0));
    await()
        .atMost(Shell.PATIENCE)
        .until(() -> !second.process().isAlive() || !nodes.get(0).isAlive());
    second.process().destroy();
    second.finish().exits(Exit.FAILED, "running on these drives already");

    assertThat(nodes).allMatch(ProcessHandle::isAlive);
  }

  @Test
  void aResizedNodeComesBackWithItsIdentityAndItsNewCapacity() throws Exception {
    Shell.Job server = start(0, FIRST_START);
    start(1, FIRST_START);
    start(2, FIRST_START);
    shell.evbuf("cluster init --nodes 6 --wait 2m").ok();
    try (EvbufClient client = connect();
        Load load = new Load(connect(), false)) {
      List<ClusterMap.Node> nodes = client.admin().map().join().nodes();
      load.awaitProgress();
      shell.evbuf("node resize a0/node0 --capacity 200M").exits(Exit.FAILED, "in use");

      stop(server);
      shell.evbuf("node resize a0/node0 b0/node1 --capacity 200M").ok();
      assertThat(shell.evbuf("inspect b0/node1").ok().out()).contains("capacity 200M", "INTACT");
      start(0, FIRST_START);

      shell.evbuf("cluster wait s0").ok();
      assertThat(client.admin().map().join().nodes()).isEqualTo(nodes);
      load.finishAndCheck();
      assertThat(load.notSaved()).isEmpty();
    }
  }

  private Shell.Job start(int server, String options) throws IOException, InterruptedException {
    Files.createDirectories(folder.resolve("a" + server));
    Files.createDirectories(folder.resolve("b" + server));
    return shell.background(
        "server --dir s%1$d --drive a%1$d,b%1$d --zone s%1$d --listen %2$s --seeds %3$s%4$s"
            .formatted(server, address(2 * server), String.join(",", seeds), options));
  }

  private static void stop(Shell.Job server) throws IOException, InterruptedException {
    List<ProcessHandle> nodes = server.process().children().toList();
    server.process().destroy();
    server.finish();
    assertThat(nodes).hasSize(2).noneMatch(ProcessHandle::isAlive);
  }

  private static Shell.Job awaitNodes(Shell.Job server) {
    awaitLog(server, "Serving \\S+node0");
    awaitLog(server, "Serving \\S+node1");
    return server;
  }

  private static void awaitLog(Shell.Job server, String pattern) {
    await()
        .atMost(Shell.PATIENCE)
        .untilAsserted(() -> assertThat(server.err()).content().containsPattern(pattern));
  }

  private String address(int node) {
    return "127.0.0.1:" + (port + node);
  }

  private EvbufClient connect() {
    return EvbufClient.connect(ClientOptions.of(seeds));
  }
}
