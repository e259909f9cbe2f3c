package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.util.NetUtil;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Real servers go over to the {@link NextRelease}. The client that loads them, the gateway, the
 * archiver and the commands stay with this one.
 */
class UpgradeIT {
  private static final int LEVEL = Release.OWN.highestLevel();

  @TempDir Path folder;
  private LinkedServers servers;
  private Shell shell;
  private Path own;

  @BeforeEach
  void form() throws Exception {
    own = Shell.installation();
    servers = new LinkedServers(folder);
    shell = servers.shell;
    servers.form();
  }

  @AfterEach
  void stop() {
    servers.close();
  }

  @Test
  void serversGoForwardAndBackUntilTheClusterIsFinalized() throws Exception {
    Path next = NextRelease.build(folder.resolve("next"));
    shell.background("gateway --port " + gatewayPort());
    shell.mark("archive");
    shell.background("archive --out archive --run 10-99 --file-time 1s");
    try (Load load = new Load(servers.connect(), true)) {
      assertThat(shell.evbuf("cluster upgrade").ok().out()).contains("none finds another");
      assertThat(shell.evbuf("cluster finalize").ok().out()).contains("already has");
      servers.install(next, 0, 1);
      shell.evbuf("cluster upgrade").exits(Exit.FAILED, "Install one release on all machines");
      servers.install(next, 2);

      interruptAnUpgrade();
      // Until it reports again, the refusal names the node that restarts.
      await()
          .atMost(Shell.PATIENCE)
          .until(
              () ->
                  shell
                      .evbuf("cluster finalize")
                      .exits(Exit.FAILED, "may lack level")
                      .err()
                      .contains(" runs " + Release.OWN));
      // A crash among mixed releases, and puts go on without that server.
      shell.evbuf("cluster wait").ok();
      servers.kill(0);
      load.awaitProgress();
      servers.startAgain(0);
      shell.evbuf("cluster wait").ok();
      assertThat(shell.evbuf("cluster upgrade").ok().out()).contains("run evbuf cluster finalize");
      assertThat(shell.evbuf("status").out())
          .contains("next on 4 nodes, level " + LEVEL, Release.OWN.name() + " at 127.0.0.1")
          .doesNotContain("differs", "is out");
      olderProgramsWork(10);

      upgrade(load, own);
      upgrade(load, next);
      assertThat(shell.evbuf("cluster finalize").ok().out())
          .isEqualTo("the cluster now has level " + NextRelease.LEVEL);
      load.awaitProgress();
      olderProgramsWork(11);

      servers.install(own, 0, 1, 2);
      shell.evbuf("cluster upgrade").exits(Exit.FAILED, "there is no way back");
      servers.install(next, 0, 1, 2);
      servers.kill(1);
      load.awaitProgress();
      shell.evbuf("cluster upgrade").exits(Exit.FAILED, servers.address(1) + " doesn't answer");
      node(own, "s1/node0", 1).finish().exits(Exit.FAILED, "has format " + NextRelease.LEVEL);
      servers.startAgain(1);
      shell.evbuf("cluster wait").ok();
      load.finishAndCheck();
      assertThat(shell.evbuf("status").out()).doesNotContain("differs");
    }
    aNewNodeMarksItsFile(next);
    aRunOfTheNewLevelCostsAnOlderClientOnlyThatRun(next);
    everyGroupAppliesTheNewRule();
  }

  @Test
  void aReleaseThatAppliesEntriesDifferentlyIsStoppedAndTakenBack() throws Exception {
    Path ungated = NextRelease.buildUngated(folder.resolve("next"));
    try (Load load = new Load(servers.connect(), true)) {
      servers.install(ungated, 0, 1, 2);
      shell.evbuf("cluster upgrade").exits(Exit.FAILED, "differ from their owners");
      assertThat(shell.evbuf("status").out())
          .contains("differs from the owner's", Release.OWN.name() + " on ");

      servers.install(own, 0, 1, 2);
      shell.evbuf("cluster upgrade").ok();
      assertThat(shell.evbuf("cluster upgrade").ok().out()).contains("runs " + Release.OWN);
      load.finishAndCheck();
    }
  }

  /** It is killed while the second server restarts. */
  private void interruptAnUpgrade() throws Exception {
    Shell.Job command = shell.background("cluster upgrade");
    await()
        .atMost(Shell.PATIENCE)
        .untilAsserted(() -> assertThat(command.err()).content().contains("restarting s1"));
    command.process().destroyForcibly().waitFor();
  }

  private void upgrade(Load load, Path release) throws Exception {
    servers.install(release, 0, 1, 2);
    assertThat(shell.evbuf("cluster upgrade --json").ok().json().get("restarted")).hasSize(4);
    load.awaitProgress();
  }

  private int gatewayPort() {
    return servers.port + 1 + 2 * LinkedServers.COUNT;
  }

  /** A kept span takes the events past the load's worker. */
  private void olderProgramsWork(int run) throws Exception {
    shell.evbuf("run open %d --subdetectors 1".formatted(run)).ok();
    shell.evbuf("run keep %d --from 0 --to 9 --stream all".formatted(run)).ok();
    try (Socket gateway = new Socket(NetUtil.LOCALHOST4, gatewayPort())) {
      String put = "*5 $6 EV.PUT $2 %d $1 1 $1 0 $4 hits ".formatted(run).replace(" ", "\r\n");
      gateway.getOutputStream().write(put.getBytes(UTF_8));
      assertThat(
              new BufferedReader(new InputStreamReader(gateway.getInputStream(), UTF_8)).readLine())
          .contains("SAVED");
    }
    shell.evbuf("put %d 2 0 -".formatted(run), "hits".getBytes(UTF_8)).ok();
    shell.evbuf("run close " + run).ok();
    try (EvbufClient client = servers.connect()) {
      await().atMost(Shell.PATIENCE).until(() -> client.admin().ledger(run).join().archived() == 2);
    }
    for (String line : List.of("run show", "run summary", "readouts")) {
      shell.evbuf(line + " " + run).ok();
    }
  }

  private Shell.Job node(Path release, String data, int server) throws Exception {
    List<String> command = new ArrayList<>(List.of(release.resolve("bin/evbuf").toString()));
    String line =
        "node --dir %s --capacity 128M --zone s%d --listen %s --seeds %s"
            .formatted(
                data, server, servers.address(server), shell.environment.get("EVBUF_CONNECT"));
    command.addAll(List.of(line.split(" ")));
    return shell.start(command, new byte[0]);
  }

  private void aNewNodeMarksItsFile(Path next) throws Exception {
    Shell.Job joined = node(next, "new", 3);
    shell.evbuf("cluster wait " + servers.address(3)).ok();
    assertThat(Files.readString(joined.err())).contains("now writes level " + NextRelease.LEVEL);
    JsonNode releases = shell.evbuf("status --json").json().at("/facts/releases");
    assertThat(releases.at("/nodes/0/at")).hasSize(5);
    joined.process().destroyForcibly().waitFor();
    node(own, "new", 3).finish().exits(Exit.FAILED, "the data has format " + NextRelease.LEVEL);
  }

  private void aRunOfTheNewLevelCostsAnOlderClientOnlyThatRun(Path next) throws Exception {
    long run = NextRelease.NEWER_RUN;
    try (EvbufClient following = servers.connect()) {
      following.admin().map().join();
      String evbuf = next.resolve("bin/evbuf").toString();
      shell.run(evbuf, "run", "open", String.valueOf(run), "--subdetectors", "2").ok();
      try (EvbufClient newcomer = servers.connect()) {
        for (EvbufClient client : List.of(following, newcomer)) {
          PutResult put = client.put(run, 1, 0, new byte[1]).join();
          assertThat(put.answer()).isEqualTo(Answer.INVALID);
          assertThat(put.message()).contains("needs level " + NextRelease.LEVEL);
          assertThat(client.admin().ledger(Load.RUN).join().begun()).isPositive();
        }
      }
      shell.run(evbuf, "put", String.valueOf(run), "1", "0", "-").ok();
      shell.evbuf("status").ok();
      assertThatThrownBy(() -> following.admin().salvage(servers.address(0), 0).join())
          .as("a salvage would install the map without that run")
          .hasMessageContaining("this client lacks level");
    }
  }

  /** The client is new, so it is sent the whole map at its own level. */
  private void everyGroupAppliesTheNewRule() {
    try (EvbufClient client = servers.connect()) {
      client.admin().openRun(2, RunSettings.of(1).withRangeWidth(1)).join();
      int events = 200;
      await()
          .atMost(Shell.PATIENCE)
          .until(
              () ->
                  IntStream.range(0, events)
                      .mapToObj(event -> client.put(2, event, 0, new byte[1]))
                      .toList()
                      .stream()
                      .allMatch(put -> put.join().saved()));
      ClaimOptions options =
          ClaimOptions.of(Queue.READY).withMax(events).withWait(Duration.ofSeconds(1));
      List<Claim> claims = new ArrayList<>();
      await()
          .atMost(Shell.PATIENCE)
          .until(() -> claims.addAll(client.claim(options).join()) && claims.size() >= events);
      assertThat(claims)
          .allMatch(claim -> (claim.token() >>> Short.SIZE) % NextRelease.TOKEN_STEP == 0);
    }
  }
}
