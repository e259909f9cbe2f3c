package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void nodesThatShareAProcessHoldNoTwoCopiesAndReturnFromItsCrash() throws Exception {
    Shell.Job server = startSharing(0);
    startSharing(1);
    startSharing(2);
    shell.evbuf("cluster init --nodes 6 --wait 2m").ok();
    assertThat(server.err())
        .content()
        .containsPattern("(?m)^" + address(0) + " \\S+ INFO Node - Serving \\S+node0")
        .containsPattern("(?m)^" + address(1) + " \\S+ INFO Node - Serving \\S+node1");
    try (EvbufClient client = connect();
        Load load = new Load(connect(), false)) {
      List<ClusterMap.Node> nodes = client.admin().map().join().nodes();
      assertThat(nodes.stream().map(ClusterMap.Node::zone).distinct()).hasSize(3);
      load.awaitProgress();

      assertThat(server.process().children())
          .singleElement()
          .matches(ProcessHandle::destroyForcibly);
      load.awaitProgress();

      awaitLog(server, "(?s)has exited.*Serving \\S+node1");
      shell.evbuf("cluster wait s0").ok();
      assertThat(server.process().children()).hasSize(1);
      assertThat(client.admin().map().join().nodes()).isEqualTo(nodes);
      load.finishAndCheck();
      assertThat(load.notSaved()).isEmpty();
    }
  }

  @Test
  void aNodeThatCannotStartKeepsNoOtherOfItsProcessDown() throws Exception {
    Shell.Job killed = awaitNodes(startSharing(0));
    Path second = folder.toRealPath().resolve("a0/node1");
    ProcessHandle orphan = NodeProcesses.running(List.of(second)).get(0);
    try {
      assertThat(killed.process().children()).containsExactly(orphan);
      killed.process().destroyForcibly().waitFor();
      Files.delete(second.resolve("lock"));
      Files.createDirectory(second.resolve("lock"));

      Shell.Job server = startSharing(0);

      awaitLog(server, "(?s)Each gets one of its own.*Serving \\S+node0");
      awaitLog(server, "Node " + address(1) + " (has exited|can't be started)");
      assertThat(Ports.isFree(port)).isFalse();
      assertThat(orphan.info().command()).isEmpty();
    } finally {
      orphan.destroyForcibly();
    }
  }

  @Test
  void aDeletedFileOutlastsTheFailureOfAnotherNodeOfItsProcess() throws Exception {
    Shell.Job server = awaitNodes(startSharing(0));
    ProcessHandle shared = server.process().children().findFirst().orElseThrow();
    Files.delete(folder.resolve("a0/node0/data"));
    awaitLog(server, "was deleted or replaced");

    Files.write(folder.resolve("a0/node1/data"), new byte[0]);
    awaitLog(server, "has exited|stays down until");

    assertThat(shared.isAlive()).isTrue();
    String rescue = Files.readString(server.err()).split("`", 3)[1];
    shell.run("sh", "-c", rescue);
    assertThat(folder.resolve("a0/node0/data")).hasSize(128 << 20);
    shared.destroy();
    awaitLog(server, "(?s)has exited.*Serving \\S+node0");
  }

  @Test
  void aDeletedFileOutlastsACrashOfItsProcess() throws Exception {
    Shell.Job server = awaitNodes(startSharing(0));
    Path data = folder.resolve("a0/node0/data");
    Files.delete(data);

    server.process().children().forEach(ProcessHandle::destroyForcibly);
    awaitLog(server, "has exited|has crashed.*`");

    String log = Files.readString(server.err());
    assertThat(log).contains("has crashed").doesNotContain("has exited");
    shell.run("sh", "-c", log.substring(log.indexOf("has crashed")).split("`", 3)[1]).ok();
    assertThat(data).hasSize(128 << 20);
    server.process().children().forEach(ProcessHandle::destroy);
    awaitLog(server, "(?s)has exited.*Serving \\S+node0");
    assertThat(Files.readString(server.err()).substring(log.length())).doesNotContain("Preparing");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeletedFileOutlastsARestartOfItsServer(boolean afterACrash) throws Exception {
    Shell.Job killed = awaitNodes(startSharing(0));
    Path data = folder.resolve("a0/node0/data");
    Files.delete(data);
    if (afterACrash) {
      killed.process().children().forEach(ProcessHandle::destroyForcibly);
      awaitLog(killed, "has crashed");
    }
    ProcessHandle keeper = killed.process().children().findFirst().orElseThrow();
    try {
      killed.process().destroyForcibly().waitFor();

      Shell.Job server = startSharing(0);

      awaitLog(server, "Preparing|`.*`");
      assertThat(server.err()).content().doesNotContain("Preparing");
      shell.run("sh", "-c", Files.readString(server.err()).split("`", 3)[1]).ok();
      assertThat(data).hasSize(128 << 20);
      keeper.destroy();
      assertThat(awaitNodes(server).err()).content().doesNotContain("Preparing");
    } finally {
      keeper.destroyForcibly();
    }
  }

  @Test
  void nodesOfTwoZonesMayNotShareAProcess() throws Exception {
    shell
        .evbuf("node --dir a --capacity 128M --zone x --and --dir b --capacity 128M --zone y")
        .exits(Exit.USAGE, "need one zone");
  }

  @Test
  void aDriveThatHangsKeepsNoOtherDrivesNodeFromItsRestart() throws Exception {
    Shell.Job server = awaitNodes(start(0, FIRST_START));
    Path healthy = folder.toRealPath().resolve("a0/node0");
    Path hanging = folder.toRealPath().resolve("b0/node1");
    Files.delete(hanging.resolve("home.json"));
    new ProcessBuilder("mkfifo", hanging.resolve("home.json").toString()).start().waitFor();

    NodeProcesses.running(List.of(hanging)).get(0).destroyForcibly();
    awaitLog(server, "has exited");
    NodeProcesses.running(List.of(healthy)).get(0).destroyForcibly();

    awaitLog(server, "(?s)has exited.*has exited.*Serving \\S+node0");
    server.process().destroy();
    server.finish();
    assertThat(Ports.isFree(port)).isTrue();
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

  @Test
  void aDamagedNoteOfCapacitiesAndAnAbsentDriveStopNoOtherNode() throws Exception {
    stop(awaitNodes(start(0, FIRST_START)));
    shell.evbuf("node resize a0/node0 b0/node1 --capacity 200M").ok();
    Files.write(folder.resolve("s0/capacities.json"), new byte[80]);
    Files.move(folder.resolve("b0/node1"), folder.resolve("away"));

    Shell.Job server = start(0, " --capacity 400M");

    awaitLog(server, "Serving \\S+node0");
    server.process().destroy();
    server.finish();
  }

  @Test
  void aReplacedDriveGetsTheCapacityOfTheLastResize() throws Exception {
    stop(awaitNodes(start(0, FIRST_START)));
    shell.evbuf("node resize a0/node0 b0/node1 --capacity 200M").ok();
    Files.move(folder.resolve("b0"), folder.resolve("broken"));
    Files.createDirectories(folder.resolve("b0/node1"));

    stop(awaitNodes(start(0, FIRST_START)));

    assertThat(folder.resolve("b0/node1/data")).hasSize(200 << 20);
    awaitNodes(start(0, " --capacity 400M"));
  }

  @Test
  void theWaitForANewServerLastsUntilAllItsNodesHaveJoined() throws Exception {
    for (int server = 0; server < 3; server++) {
      start(server, FIRST_START);
    }
    stop(awaitNodes(start(3, FIRST_START)));
    shell.evbuf("cluster init --nodes 6 --wait 2m").ok();
    Path late = Files.move(folder.resolve("b3/node1"), folder.resolve("late"));
    Shell.Job added = start(3, "");
    shell.evbuf("cluster wait " + address(6)).ok();

    shell.evbuf("cluster wait s3 --wait 15s").exits(Exit.FAILED, address(7) + " has not joined");

    Files.move(late, folder.resolve("b3/node1"));
    shell.evbuf("cluster wait s3").ok();

    stop(added);
    Files.move(folder.resolve("b3/node1"), late);
    start(3, "");
    await()
        .atMost(Shell.PATIENCE)
        .untilAsserted(() -> shell.evbuf("node declare-lost --yes " + address(7)).ok());
    shell.evbuf("cluster wait s3 --wait 2m").ok();
  }

  @Test
  void aServerThatCanStartNoNodeExits() throws Exception {
    Shell.Job server = awaitNodes(start(0, FIRST_START));
    Files.move(folder.resolve("a0"), folder.resolve("a-unmounted"));
    Files.move(folder.resolve("b0"), folder.resolve("b-unmounted"));

    server.process().children().forEach(ProcessHandle::destroyForcibly);

    Shell.Result end = server.finish();
    assertThat(end.code()).isEqualTo(Exit.FAILED);
    assertThat(end.err()).contains("can start none of its nodes");
  }

  /** The copy of Java loses the helper through which a JVM starts children by default. */
  @Test
  void aNodeIsRestartedAfterAnUpdateOfJava() throws Exception {
    shell.run("cp", "-rL", System.getProperty("java.home"), "jdk");
    shell.environment.put("JAVA_HOME", folder.resolve("jdk").toString());
    Shell.Job server = awaitNodes(start(0, FIRST_START));
    Files.delete(folder.resolve("jdk/lib/jspawnhelper"));

    server.process().children().findFirst().orElseThrow().destroyForcibly();

    awaitLog(server, "(?s)has exited.*(Serving|can't be started)");
    assertThat(server.err()).content().doesNotContain("can't be started");
  }

  @Test
  void aNodeThatWasStartedByHandIsNoOrphan() throws Exception {
    stop(awaitNodes(start(0, FIRST_START)));
    Path data = folder.toRealPath().resolve("a0/node0");
    Shell.Job node = shell.background("node --dir " + data + " --listen " + address(5));
    awaitLog(node, "Serving");

    awaitLog(start(0, ""), "Serving \\S+node1");

    assertThat(node.process().isAlive()).isTrue();
  }

  @Test
  void aServerInAContainerMayHaveDrivesOfTheSameNames() throws Exception {
    Shell.Job guest =
        inContainer(
            "mkdir a0 b0 va vb; mount --bind va a0; mount --bind vb b0",
            "server --dir guest --drive a0,b0 --listen " + address(6) + FIRST_START);
    List<ProcessHandle> nodes = awaitNodes(guest).process().children().toList();
    try {
      guest.process().destroyForcibly().waitFor();

      awaitNodes(start(0, FIRST_START));

      assertThat(List.of(port + 6, port + 7)).noneMatch(Ports::isFree);
    } finally {
      nodes.forEach(ProcessHandle::destroyForcibly);
    }
  }

  @Test
  void twoMountsOfOneDiskShareItsRoom() throws Exception {
    Shell.Job server =
        inContainer(
            "mkdir disk a b; mount -t tmpfs -o size=300M none disk; mkdir disk/a disk/b;"
                + " mount --bind disk/a a; mount --bind disk/b b",
            "server --dir s --drive a,b --nodes 2 --listen " + address(0));

    awaitLog(server, "this server has");
    server.process().destroy();

    assertThat(server.finish().err()).contains("2 nodes of 135M");
  }

  /** With mounts of its own, which nothing else sees. */
  private Shell.Job inContainer(String mounts, String line) throws Exception {
    assumeTrue(shell.run("unshare", "-Urm", "true").code() == 0, "user namespaces are allowed");
    String launcher = Shell.installation().resolve("bin/evbuf").toString();
    return shell.start(
        List.of("unshare", "-Urm", "sh", "-ec", mounts + "; exec \"$0\" " + line, launcher),
        new byte[0]);
  }

  private Shell.Job start(int server, String options) throws IOException, InterruptedException {
    Files.createDirectories(folder.resolve("a" + server));
    Files.createDirectories(folder.resolve("b" + server));
    return shell.background(
        "server --dir s%1$d --drive a%1$d,b%1$d --zone s%1$d --listen %2$s --seeds %3$s%4$s"
            .formatted(server, address(2 * server), String.join(",", seeds), options));
  }

  /** Two nodes on one drive, with a core each. */
  private Shell.Job startSharing(int server) throws IOException, InterruptedException {
    shell.environment.put("EVBUF_JAVA_OPTS", "-XX:ActiveProcessorCount=2");
    Files.createDirectories(folder.resolve("a" + server));
    return shell.background(
        "server --dir s%1$d --drive a%1$d --zone s%1$d --listen %2$s --seeds %3$s%4$s"
            .formatted(server, address(2 * server), String.join(",", seeds), FIRST_START));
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
