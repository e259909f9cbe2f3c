package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.HttpsURLConnection;
import org.evbuf.protocol.Answer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The routine work of months, in one run. The folder {@code set} is where credentials are made, and
 * {@code etc} is what the first machines hold of them. The machine that is added has {@code etc4}.
 */
class MonthsOfRunningIT {
  @TempDir Path folder;
  private Cluster cluster;
  private Shell.Job added;

  @Test
  @Timeout(600)
  void aHostIsAddedCredentialsAreReplacedAndNodesRestartWithNoPutLost() throws Exception {
    try (Shell shell = new Shell(folder)) {
      shell.evbuf("credentials --out set").ok();
      shell.run("cp", "-r", "set", "etc").ok();
    }
    try (Cluster started = new Cluster(folder, "--nodes 3 --credentials-dir etc")) {
      cluster = started;
      cluster.shell.environment.put(
          CredentialsOption.VARIABLE, folder.resolve("etc/operator.credentials").toString());
      try (Load load = Load.obeyingBusy(cluster)) {
        load.awaitProgress();
        addHost();
        replaceCredentials(load);
        restartZoneByZone(load);
        assertThat(load.notSaved()).as("refusals during planned work").isEmpty();
        restartBesideLostNode(load);
        load.finishAndCheck();
        assertThat(load.notSaved()).isSubsetOf(Answer.NO_MAJORITY, Answer.UNKNOWN);
      }
    }
  }

  private void addHost() throws Exception {
    cluster.evbuf("credentials --add-to set --host buf4").ok();
    Files.createDirectories(folder.resolve("etc4/hosts"));
    giveToAddedHost("set");
    startAdded();
    cluster.evbuf("cluster wait " + cluster.address(3)).ok();
    assertThat(metricsStatus("etc", "etc")).isEqualTo(200);
  }

  private void giveToAddedHost(String from) throws Exception {
    cluster.shell.run("cp", from + "/node.credentials", "etc4").ok();
    cluster.shell.run("cp", from + "/hosts/buf4.pem", "etc4/hosts").ok();
  }

  private void startAdded() throws Exception {
    added =
        startNode(
            3,
            "node2",
            "added --credentials etc4/node.credentials --http-port " + (cluster.port + 9));
  }

  private Shell.Job startNode(int node, String zone, String dirAndMore) throws Exception {
    return cluster.shell.background(
        "node --capacity 128M --zone %s --listen %s --seeds %s --dir %s"
            .formatted(
                zone,
                cluster.address(node),
                cluster.shell.environment.get("EVBUF_CONNECT"),
                dirAndMore));
  }

  private void replaceCredentials(Load load) throws Exception {
    cluster.evbuf("credentials --replace set --out next").ok();
    List<Path> logs =
        List.of(
            folder.resolve("c/node0.log"),
            folder.resolve("c/node1.log"),
            folder.resolve("c/node2.log"),
            added.err());
    for (int step = 1; step <= 3; step++) {
      cluster.shell.run("cp", "-r", "next/" + step + "/.", "etc").ok();
      giveToAddedHost("next/" + step);
      long taken = step;
      for (Path log : logs) {
        await()
            .atMost(Shell.PATIENCE)
            .until(
                () ->
                    Files.readString(log)
                            .lines()
                            .filter(line -> line.contains("node.credentials again"))
                            .count()
                        == taken);
      }
      // Long enough for this process to read its file too, and for links to be opened anew.
      for (int round = 0; round < (step == 1 ? 1 : 4); round++) {
        load.awaitProgress();
      }
    }
    assertThat(metricsStatus("next/3", "next/3")).isEqualTo(200);
    assertThat(metricsStatus("next/3", "set")).isEqualTo(401);
    cluster
        .evbuf("run list --credentials set/operator.credentials")
        .exits(Exit.FAILED, "have been replaced");
  }

  private void restartZoneByZone(Load load) throws Exception {
    for (int node = 0; node < 3; node++) {
      cluster.evbuf("zone out node" + node + " --for 10m").ok();
      cluster.kill(node);
      if (node == 2) {
        added.process().destroyForcibly().waitFor();
      }
      load.awaitProgress();
      if (node == 2) {
        startAdded();
      }
      assertThat(cluster.start()).isOne();
      assertThat(cluster.evbuf("cluster wait").ok().out()).endsWith("may be brought back");
      cluster.evbuf("zone back node" + node).ok();
    }
  }

  /** The lost node was a zone alone, so every group is left with two copies and needs both. */
  private void restartBesideLostNode(Load load) throws Exception {
    cluster.kill(0);
    String declare = "node declare-lost --yes " + cluster.address(0);
    await().atMost(Shell.PATIENCE).until(() -> cluster.evbuf(declare).code() == Exit.OK);
    load.awaitProgress();
    cluster.kill(1);
    startNode(1, "node1", "c/node1 --credentials etc/node.credentials");
    load.awaitProgress();
  }

  /** The added host's answer to a client that has one folder's authority and another's password. */
  private int metricsStatus(String authority, String passwords) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(folder.resolve(authority).resolve("ca.pem").toFile())
                .build();
    String password =
        Files.readString(folder.resolve(passwords).resolve("observer.password")).strip();
    URI metrics = URI.create("https://127.0.0.1:" + (cluster.port + 9) + "/metrics");
    HttpsURLConnection connection = (HttpsURLConnection) metrics.toURL().openConnection();
    connection.setSSLSocketFactory(tls.context().getSocketFactory());
    connection.setRequestProperty(
        "Authorization",
        "Basic " + Base64.getEncoder().encodeToString((":" + password).getBytes(UTF_8)));
    try {
      return connection.getResponseCode();
    } finally {
      connection.disconnect();
    }
  }
}
