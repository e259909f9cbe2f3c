package org.evbuf.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.NodeSnapshot;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.CredentialsFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NodeEndpointTest {
  static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final Credentials OPEN = Credentials.none(Role.OBSERVER);

  private final ModelCluster cluster = new ModelCluster(3);
  private HttpClient http = HttpClient.newHttpClient();

  private NodeEndpoint start(Credentials credentials) throws IOException {
    return NodeEndpoint.start(() -> cluster.snapshot(1), LOOPBACK, credentials);
  }

  private static HttpRequest.Builder request(NodeEndpoint endpoint, String path) {
    return HttpRequest.newBuilder(URI.create(endpoint.url()).resolve(path));
  }

  private HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  private String metrics() throws Exception {
    cluster.zoneOf = node -> "a\"} 1\nforged 1";
    cluster.lacking[17] = 5;
    cluster.lateCopyBytes = 5_000;
    cluster.busy = BusySignal.Cause.FULL;
    cluster.stopped = List.of(0, 3, 4);
    cluster.out.add(2);
    cluster.awaited.add(2L);
    cluster.overdue = List.of(new NodeReport.Overdue(4711, "farm17:88", 12, 90_000, true));
    cluster.tick();
    try (NodeEndpoint endpoint = start(OPEN)) {
      return send(request(endpoint, "/metrics")).body();
    }
  }

  @Test
  void aGroupThatASalvageHasLeftWithOneVoterIsShortOfCopies() throws Exception {
    cluster.mostVoters = 1;

    assertThat(metrics().lines()).contains("evbuf_owned_groups_short_of_copies 1.0");
  }

  @Test
  void metricsCarryTheReportAndKeepTextAsText() throws Exception {
    assertThat(metrics().lines())
        .contains(
            "evbuf_put_fragments_total 8000.0",
            "evbuf_slowest_sync_seconds 0.004",
            "evbuf_busy{cause=\"full\"} 1.0",
            "evbuf_busy_seconds_total{cause=\"full\"} 1.0",
            "evbuf_stopped_groups 2.0",
            "evbuf_controller_stopped 1.0",
            "evbuf_awaited_node{address=\"buffer2:7400\",id=\"" + Words.id(2) + "\"} 1.0",
            "evbuf_overdue_claim_seconds{name=\"farm17:88\",run=\"7\",worker=\"4711\"} 90.0",
            "evbuf_late_copy_bytes 5000.0",
            "evbuf_late_copy_age_seconds 4.0",
            "evbuf_put_wait_seconds_bucket{le=\"0.002\"} 0",
            "evbuf_put_wait_seconds_bucket{le=\"0.004\"} 1",
            "evbuf_events{run=\"7\",state=\"deleted\"} 200.0",
            "evbuf_lacking_events{run=\"7\",subdetector=\"17\"} 5.0")
        .allMatch(line -> line.startsWith("evbuf_") || line.startsWith("# "));
  }

  @Test
  void silentSubdetectorStaysInTheMetricsWhileTheTriggerIsPaused() throws Exception {
    cluster.arriving = cluster.building = cluster.filtering = 0;
    cluster.strand(17);
    cluster.sinceCompleteMs = 180_000;
    try (NodeEndpoint endpoint = start(OPEN)) {
      assertThat(send(request(endpoint, "/metrics")).body())
          .contains("evbuf_lacking_events{run=\"7\",subdetector=\"17\"} 64.0");
    }
  }

  @Test
  void targetsAreTheNodesThatShouldBeUp() throws Exception {
    cluster.down.addAll(List.of(2, 3));
    cluster.lost.add(3);
    byte[] body = Targets.of(cluster.map(), "buffer1:7400", 7500).body();
    assertThat(new ObjectMapper().readTree(body).findValues("targets"))
        .map(targets -> targets.get(0).asText())
        .containsExactly("buffer1:7500", "buffer2:7500");
    assertThat(Targets.of(ClusterMap.NONE, "buffer1:7400", 7500).status().code()).isEqualTo(503);
  }

  @Test
  void clientProgramIsHealthyOnlyWhileItWorksAndTheClusterAnswers() throws Exception {
    AtomicReference<Optional<String>> illness = new AtomicReference<>(Optional.of("warming up"));
    AtomicReference<CompletableFuture<?>> answer =
        new AtomicReference<>(CompletableFuture.completedFuture(1));
    try (MetricsEndpoint endpoint =
        new MetricsEndpoint(metrics -> {}, illness::get, answer::get, LOOPBACK, OPEN)) {
      HttpRequest.Builder health =
          HttpRequest.newBuilder(URI.create(endpoint.url()).resolve("/health"));
      assertThat(send(health).body()).contains("warming up");
      illness.set(Optional.empty());
      while (send(health).statusCode() != 200) {
        Thread.sleep(50);
      }
      answer.set(CompletableFuture.failedFuture(new EvbufException(Answer.NO_MAJORITY, "buffer1")));
      while (send(health).statusCode() != 503) {
        Thread.sleep(50);
      }
      assertThat(send(health).body()).isEqualTo("the cluster can't be asked: NO_MAJORITY\n");
    }
  }

  @Test
  void alertsAndDashboardUseOnlyMetricsThatExist() throws Exception {
    cluster.unservedPuts = 1;
    List<String> served = metrics().lines().map(line -> line.replaceAll("[{ ].*", "")).toList();
    for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
      assertThat(
              Pattern.compile("evbuf_(?!gateway|certificate)\\w+")
                  .matcher(Files.readString(Path.of(file)))
                  .results()
                  .map(MatchResult::group))
          .isNotEmpty()
          .isSubsetOf(served);
    }
  }

  @Test
  void promtoolAcceptsEachQueryOfTheDashboard(@TempDir Path folder) throws Exception {
    ObjectMapper json = new ObjectMapper();
    List<Map<String, String>> rules = new ArrayList<>();
    for (String query :
        json.readTree(new File("grafana-dashboard.json")).findValuesAsText("expr")) {
      rules.add(
          Map.of(
              "record", "query" + rules.size(), "expr", query.replace("$__rate_interval", "1m")));
    }
    assertThat(rules).isNotEmpty();
    File file = folder.resolve("queries.yml").toFile();
    json.writeValue(file, Map.of("groups", List.of(Map.of("name", "dashboard", "rules", rules))));
    Programs.promtool("", "check", "rules", file.getPath());
  }

  @Test
  void promtoolAcceptsTheMetricsAndSeesEachAlertFire() throws Exception {
    Programs.promtool(metrics(), "check", "metrics");
    Programs.promtool("", "check", "rules", "alerts.yml");
    assertThat(Files.readString(Path.of("alerts.yml")))
        .as("promtool ignores it")
        .contains("interval: 5s");
    Programs.promtool("", "test", "rules", "src/test/resources/alerts-test.yml");
  }

  @Test
  void stuckNodeFailsItsHealthCheckAndStillAnswers() throws Exception {
    Semaphore responsive = new Semaphore(1);
    AtomicLong clockMs = new AtomicLong();
    Supplier<NodeSnapshot> reports =
        () -> {
          responsive.acquireUninterruptibly();
          return cluster.snapshot(1);
        };
    try (NodeEndpoint endpoint = new NodeEndpoint(reports, LOOPBACK, OPEN, clockMs::get)) {
      assertThat(send(request(endpoint, "/health")).statusCode()).isEqualTo(200);
      clockMs.set(NodeEndpoint.STALLED_AFTER_MS);
      HttpResponse<String> health = send(request(endpoint, "/health"));
      assertThat(health.statusCode()).isEqualTo(503);
      assertThat(health.body()).contains("not responded for 5 s");
      assertThat(send(request(endpoint, "/metrics")).body()).contains("evbuf_healthy 0.0");
    } finally {
      responsive.release();
    }
  }

  @Test
  void lostNodeThatReturnsIsNotHealthy() throws Exception {
    cluster.lost.add(1);
    try (NodeEndpoint endpoint = start(OPEN)) {
      HttpResponse<String> health = send(request(endpoint, "/health"));
      assertThat(health.statusCode()).isEqualTo(503);
      assertThat(health.body()).contains("declared lost");
    }
  }

  @Test
  void refusesWritesUnknownPathsAndOverlongRequests() throws Exception {
    try (NodeEndpoint endpoint = start(OPEN)) {
      assertThat(send(request(endpoint, "/health").DELETE()).statusCode()).isEqualTo(405);
      assertThat(send(request(endpoint, "/other")).statusCode()).isEqualTo(404);
      assertThat(send(request(endpoint, "/" + "x".repeat(5000))).statusCode()).isEqualTo(400);
    }
  }

  @Test
  void unfinishedRequestsAreBoundedAndLockNobodyOut() throws Exception {
    List<Socket> idle = new ArrayList<>();
    try (NodeEndpoint endpoint = start(OPEN)) {
      for (int i = 0; i < HttpServer.MAX_CONNECTIONS; i++) {
        idle.add(new Socket(LOOPBACK.getAddress(), URI.create(endpoint.url()).getPort()));
      }
      idle.get(1).getOutputStream().write("GET /hea".getBytes(UTF_8));
      assertThat(send(request(endpoint, "/health")).statusCode()).isEqualTo(200);
      // The oldest made room, long before its own time was up.
      idle.get(0).setSoTimeout(3_000);
      assertThat(idle.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : idle) {
        socket.close();
      }
    }
  }

  @Test
  void beyondLoopbackNeedsCredentials() {
    assertThatThrownBy(
            () -> NodeEndpoint.start(() -> cluster.snapshot(1), new InetSocketAddress(0), OPEN))
        .hasMessageContaining("needs credentials");
  }

  @Test
  void withCredentialsOnlyObserversAndOperatorsMayLookAndOnlyOverTls(@TempDir Path keys)
      throws Exception {
    Credentials.generate(keys, false, List.of());
    trust(keys);
    try (NodeEndpoint endpoint = start(Credentials.load(Credentials.fileOf(keys, Role.NODE)))) {
      assertThat(send(request(endpoint, "/metrics")).statusCode()).isEqualTo(401);
      assertThat(send(request(endpoint, "/targets")).statusCode()).isEqualTo(401);
      assertThat(send(request(endpoint, "/health")).statusCode()).isEqualTo(200);
      assertThat(statusWith(endpoint, "wrong")).isEqualTo(401);
      for (Role role : Role.values()) {
        String password = Files.readString(Credentials.passwordFileOf(keys, role)).strip();
        boolean allowed = role == Role.OBSERVER || role == Role.OPERATOR;
        assertThat(statusWith(endpoint, password)).as("%s", role).isEqualTo(allowed ? 200 : 403);
      }
      URI plain = URI.create(endpoint.url().replace("https:", "http:"));
      assertThatThrownBy(() -> send(HttpRequest.newBuilder(plain))).isInstanceOf(IOException.class);
    }
  }

  @Test
  void followsItsHostsFileToANewAuthorityAndSaysHowLongThatLasts(@TempDir Path folder)
      throws Exception {
    Path keys = folder.resolve("keys");
    Credentials.generate(keys, false, List.of());
    Path step = CredentialsFolder.replace(keys, folder.resolve("next"), List.of()).get(1);
    try (NodeEndpoint endpoint = start(Credentials.load(Credentials.fileOf(keys, Role.NODE)))) {
      for (String file : List.of("node.credentials", "hosts/localhost.pem")) {
        Files.copy(step.resolve(file), keys.resolve(file), StandardCopyOption.REPLACE_EXISTING);
      }
      trust(step.resolveSibling("3"));
      String password = Files.readString(Credentials.passwordFileOf(step, Role.OBSERVER)).strip();
      while (catchThrowable(() -> statusWith(endpoint, password)) != null) {
        Thread.sleep(100);
      }
      String left =
          metricsWith(endpoint, password)
              .body()
              .replaceAll("(?s).*\nevbuf_certificate_left_seconds (\\S+).*", "$1");
      assertThat(Double.parseDouble(left) / 86_400).isBetween(800.0, 825.0);
    }
  }

  private void trust(Path keys) throws IOException {
    JdkSslContext trust =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(keys.resolve(Credentials.CA_FILE).toFile())
                .build();
    http = HttpClient.newBuilder().sslContext(trust.context()).build();
  }

  private int statusWith(NodeEndpoint endpoint, String password) throws Exception {
    return metricsWith(endpoint, password).statusCode();
  }

  private HttpResponse<String> metricsWith(NodeEndpoint endpoint, String password)
      throws Exception {
    String pair = Base64.getEncoder().encodeToString(("anyone:" + password).getBytes(UTF_8));
    return send(request(endpoint, "/metrics").header("Authorization", "Basic " + pair));
  }
}
