package org.evbuf.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.CredentialsFolder;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Passwords, TLS and roles, against a secured cluster. */
@Tag("slow")
class AccessTest {
  private static final List<String> COMMANDS =
      Verb.ALL.stream().map(Verb::name).filter(name -> name.startsWith("EV.")).toList();

  private static Site site;
  private static Gateway gateway;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    site = new Site(LocalCluster.startSecured(folder, 1));
    gateway = site.gateway(Role.OPERATOR);
  }

  @AfterAll
  static void stop() {
    site.close();
  }

  @ParameterizedTest
  @CsvSource({
    "READOUT, PUT MPUT OFFER WRITER PREPARE",
    "WORKER, GET SCAN CLAIM READ RENEW RELEASE GIVEBACK DELETE KEEP PASS GATHER"
        + " WORK HOLDS NEXT TELL BLOCK ENDED LEDGER GAPS",
    "ARCHIVER, GET SCAN CLAIM READ RENEW RELEASE GIVEBACK DELETE KEEP PASS GATHER"
        + " WORK HOLDS NEXT TELL BLOCK ENDED LEDGER GAPS",
    "OBSERVER, STATUS GET SCAN READ SAMPLE OLDEST LEDGER GAPS BLOCK ENDED",
    "OPERATOR, PUT MPUT OFFER WRITER PREPARE GET SCAN CLAIM READ RENEW RELEASE GIVEBACK DELETE KEEP PASS"
        + " GATHER WORK HOLDS NEXT TELL OPEN CHANGE CLOSE DISCARD INCOMPLETE EXPECT SAMPLE OLDEST TAKEBACK LEDGER"
        + " GAPS ORDER PROCEED HOLD RESUME KEEPSPAN CLOSEBLOCK BLOCK ENDED STATUS"
  })
  void eachRoleIsDeniedAllThatIsNotItsOwn(Role role, String own) throws IOException {
    List<String> allowed =
        Stream.of((own + " BUSY FILL CLUSTER SUMMARY RUNS RUN HELP").split(" "))
            .map(name -> "EV." + name)
            .toList();
    try (Wire wire = connect(gateway)) {
      assertThat(wire.call("AUTH", role, password(role))).isEqualTo("+OK");
      for (String command : COMMANDS) {
        boolean archives = role == Role.ARCHIVER && command.equals("EV.CLAIM");
        assertThat(wire.ask(archives ? command + " KEPT" : command).startsWith("-DENIED "))
            .as(command)
            .isEqualTo(!allowed.contains(command));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0777, rw-------", "02750, rw-rw----"})
  void aUnixSocketHasPermissionsForTlsAndTheSameRoles(
      String folderMode, String socketMode, @TempDir Path folder) throws IOException {
    Files.setAttribute(folder, "unix:mode", Integer.parseInt(folderMode, 8));
    Path socket = folder.resolve("gateway");
    site.gateway(site.options(Role.OPERATOR).withSocket(socket));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(socket)))
        .isEqualTo(socketMode);

    String close = Wire.encode("EV.CLOSE", 1);
    String commands =
        close + Wire.encode("AUTH", password(Role.WORKER)) + close + Wire.encode("QUIT");
    try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(socket))) {
      channel.write(US_ASCII.encode(commands));
      String replies = new String(Channels.newInputStream(channel).readAllBytes(), US_ASCII);
      assertThat(replies.lines().map(line -> line.split(" ", -1)[0]))
          .containsExactly("-NOAUTH", "+OK", "-DENIED", "+OK");
    }
  }

  @Test
  void nothingWorksWithoutAClientsPassword() throws IOException {
    try (Wire wire = connect(gateway)) {
      assertThat(wire.call("AUTH", password(Role.WORKER))).isEqualTo("+OK");
      assertThat(wire.ask("AUTH guess")).startsWith("-WRONGPASS ");
      assertThat(wire.ask("AUTH " + password(Role.NODE))).startsWith("-WRONGPASS ");
      assertThat(wire.ask("AUTH operator " + password(Role.WORKER))).startsWith("-WRONGPASS ");
      assertThat(wire.ask("HELLO 2 AUTH default guess")).startsWith("-WRONGPASS ");
      assertThat(wire.ask("HELLO 2")).startsWith("-NOAUTH ");
      assertThat(wire.ask("AUTH " + "x".repeat(1 << 20))).startsWith("-NOAUTH ");
      for (String command : COMMANDS) {
        assertThat(wire.ask(command)).as(command).startsWith("-NOAUTH ");
      }
    }
  }

  @Test
  void aReplacedPasswordEndsItsOpenConnectionLongBeforeAStallWould(@TempDir Path folder)
      throws Exception {
    try (Site own = new Site(LocalCluster.startSecured(folder.resolve("cluster"), 1))) {
      Gateway patient = own.gateway(own.options(Role.OPERATOR).withPatience(Duration.ofHours(1)));
      Path set = own.cluster.credentialsFolder();
      String password = own.cluster.credentials(Role.OPERATOR).password();
      try (Wire wire = connect(own, patient)) {
        assertThat(wire.call("AUTH", password)).isEqualTo("+OK");
        for (Path step : CredentialsFolder.replace(set, folder.resolve("next"), List.of())) {
          Program.run(Map.of(), "cp", "-r", step.resolve("."), set);
          String wanted = Credentials.load(Credentials.fileOf(step, Role.OPERATOR)).caPem();
          while (!own.cluster.credentials(Role.OPERATOR).caPem().equals(wanted)) {
            Thread.sleep(10);
          }
        }
        assertThatThrownBy(wire::read).isInstanceOf(EOFException.class);
      }
    }
  }

  @Test
  void aLargeCommandMayFollowAuthWithoutWaiting() throws IOException {
    String message = "x".repeat(4096);
    try (Wire wire = connect(gateway)) {
      wire.write(Wire.encode("AUTH", password(Role.READOUT)) + Wire.encode("ECHO", message));
      assertThat(List.of(wire.read(), wire.read())).containsExactly("+OK", message);
    }
  }

  @Test
  void aConnectionCanDoNoMoreThanItsGateway() throws IOException {
    try (Wire wire = connect(site.gateway(Role.READOUT))) {
      assertThat(wire.call("AUTH", password(Role.OPERATOR))).isEqualTo("+OK");
      for (String command : List.of("EV.OPEN 1 1", "EV.WORK 1", "EV.HOLDS 1 1 1", "EV.ENDED 1")) {
        assertThat(wire.ask(command)).startsWith("-DENIED ");
      }
    }
  }

  @Test
  void aWorkerMayCountARunButNotASpan() throws IOException {
    site.operator.admin().openRun(7, RunSettings.of(1)).join();
    try (Wire wire = connect(gateway)) {
      assertThat(wire.call("AUTH", password(Role.WORKER))).isEqualTo("+OK");
      assertThat(wire.ask("EV.LEDGER 7")).startsWith("[begun, 0");
      assertThat(wire.ask("EV.LEDGER 7 0 9")).startsWith("-DENIED ");
    }
  }

  /** That is how the C++ and Python libraries count a run. */
  @ParameterizedTest
  @CsvSource({"8001, WORKER", "8002, ARCHIVER"})
  void whoeverMayCountARunMayNameItAsTheSpanOfAllEvents(int run, Role role) throws IOException {
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    try (Wire wire = connect(site.gateway(role))) {
      assertThat(wire.call("AUTH", password(role))).isEqualTo("+OK");
      assertThat(wire.ask("EV.LEDGER " + run + " 0 18446744073709551615")).startsWith("[begun, 0");
    }
  }

  /** Tokens count up, so a filter can guess an archiver's. */
  @ParameterizedTest
  @CsvSource({
    "11, WORKER, OPERATOR, KEPT",
    "12, WORKER, WORKER, KEPT",
    "13, OPERATOR, WORKER, KEPT",
    "14, ARCHIVER, OPERATOR, READY",
    "15, OPERATOR, ARCHIVER, READY"
  })
  void neitherFiltersNorArchiversReachTheOthersEventsThroughAGateway(
      long run, Role role, Role gateways, Queue queue) throws Exception {
    Claim held = claimOne(site.operator, run, queue);
    String options = " RUN " + run + (queue == Queue.KEPT ? " KEPT" : "");
    String claim = " %d 1 %d".formatted(run, held.token());
    try (Wire wire = connect(site.gateway(gateways))) {
      assertThat(wire.call("AUTH", password(role))).isEqualTo("+OK");
      for (String command :
          List.of(
              "EV.CLAIM" + options,
              "EV.CLAIM EVENT 1" + options,
              "EV.WORK 1" + options,
              "EV.DELETE" + claim,
              "EV.RELEASE" + claim,
              "EV.GATHER EV.DELETE" + claim)) {
        assertThat(wire.ask(command)).as(command).startsWith("-DENIED ");
      }
      String own = "EV.WORK 1 RUN " + run + (queue == Queue.KEPT ? "" : " KEPT");
      Object loop = ((List<?>) wire.call((Object[]) own.split(" ", -1))).get(0);
      assertThat(wire.ask("EV.HOLDS" + claim)).isEqualTo("+OK");
      assertThat(wire.ask("EV.TELL " + loop + " EV.DELETE" + claim)).isEqualTo("+OK");
      String news = wire.ask("EV.NEXT");
      while (!news.contains(Long.toString(held.token()))) {
        news = wire.ask("EV.NEXT");
      }
      assertThat(news).contains("DENIED");
    }
    assertThat(held.renew().join().answer()).isEqualTo(Answer.OK);
  }

  @ParameterizedTest
  @CsvSource({"31, WORKER, ARCHIVER, KEPT", "32, ARCHIVER, WORKER, READY"})
  void norThroughTheOthersLoop(long run, Role role, Role entitled, Queue queue) throws IOException {
    Claim held = claimOne(site.operator, run, queue);
    String claim = " %d 1 %d".formatted(run, held.token());
    try (Wire holder = connect(gateway);
        Wire other = connect(gateway)) {
      assertThat(holder.call("AUTH", password(entitled))).isEqualTo("+OK");
      assertThat(other.call("AUTH", password(role))).isEqualTo("+OK");
      String work = "EV.WORK 1 RUN " + run + (queue == Queue.KEPT ? " KEPT" : "");
      Object loop = ((List<?>) holder.call((Object[]) work.split(" ", -1))).get(0);
      assertThat(holder.ask("EV.HOLDS" + claim)).isEqualTo("+OK");

      for (String told : List.of("EV.DELETE" + claim, "DONE " + held.token(), "STOP", "ALIVE")) {
        assertThat(other.ask("EV.TELL " + loop + " " + told)).as(told).startsWith("-DENIED ");
      }
      assertThat(holder.call("AUTH", password(role))).isEqualTo("+OK");
      assertThat(holder.ask("EV.NEXT")).startsWith("-DENIED ");
      assertThat(holder.ask("EV.HOLDS" + claim)).startsWith("-DENIED ");
    }
    assertThat(held.renew().join().answer()).isEqualTo(Answer.OK);
  }

  @ParameterizedTest
  @CsvSource({"21, WORKER, ARCHIVER, KEPT", "22, ARCHIVER, WORKER, READY"})
  void norAtTheNodes(long run, Role role, Role entitled, Queue queue) {
    try (EvbufClient holder = EvbufClient.connect(site.options(entitled).cluster());
        EvbufClient other = EvbufClient.connect(site.options(role).cluster())) {
      Claim held = claimOne(holder, run, queue);
      ClaimOptions options = ClaimOptions.of(queue).withRuns(run, run);
      assertThatThrownBy(other.claim(options)::join).hasMessageContaining("DENIED");
      assertThatThrownBy(other.claim(run, 1, options)::join).hasMessageContaining("DENIED");
      for (Action.Kind kind : Action.Kind.values()) {
        Action action = new Action(kind, run, 1, held.token(), "");
        assertThat(other.act(action).join().answer()).isEqualTo(Answer.DENIED);
      }
      assertThat(held.renew().join().answer()).isEqualTo(Answer.OK);
      assertThat(held.delete().join().answer()).isEqualTo(Answer.OK);
    }
  }

  /** Of a new run's only event. */
  private static Claim claimOne(EvbufClient client, long run, Queue queue) {
    site.operator.admin().openRun(run, RunSettings.of(1)).join();
    assertThat(site.operator.put(run, 1, 0, new byte[1]).join().answer()).isEqualTo(Answer.SAVED);
    ClaimOptions options = ClaimOptions.of(Queue.READY).withRuns(run, run);
    if (queue == Queue.KEPT) {
      site.operator.claim(options).join().get(0).keep("muons").join();
    }
    return client.claim(options.withQueue(queue)).join().get(0);
  }

  @Test
  void anObserverMayNotTakeBackEvenAnUnclaimedEvent() {
    site.operator.admin().openRun(8, RunSettings.of(1)).join();
    try (EvbufClient observer = EvbufClient.connect(site.options(Role.OBSERVER).cluster())) {
      assertThatThrownBy(observer.admin().takeBack(8, 1)::join).hasMessageContaining("DENIED");
    }
  }

  @Test
  void aStrangerIsDroppedAndPlainTextIsNotServed() throws IOException {
    Gateway impatient =
        site.gateway(site.options(Role.WORKER).withPatience(Duration.ofMillis(200)));
    try (Wire silent = Wire.to(impatient);
        Wire plain = Wire.to(gateway)) {
      assertThatThrownBy(silent::read).isInstanceOf(EOFException.class);
      assertThatThrownBy(() -> plain.ask("PING")).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void onlyAClientsCredentialsAllowAnAddressBeyondLoopback() {
    InetSocketAddress everywhere = new InetSocketAddress(0);
    GatewayOptions open = GatewayOptions.of(ClientOptions.of(site.cluster.addresses()), 0);
    assertThat(open.address().getAddress().isLoopbackAddress()).isTrue();
    assertThatThrownBy(() -> open.withAddress(everywhere)).hasMessageContaining("credentials");
    assertThatThrownBy(() -> site.options(Role.NODE)).hasMessageContaining("not a node's");
    assertThat(site.options(Role.WORKER).withAddress(everywhere).address()).isEqualTo(everywhere);
  }

  @Test
  void redisCliConnectsWithTls() throws Exception {
    Program.require("redis-cli", "redis-cli", "--version");
    Map<String, String> secret = Map.of("REDISCLI_AUTH", password(Role.WORKER));
    int port = gateway.address().getPort();
    assertThat(
            Program.run(
                secret, "redis-cli", "-p", port, "--tls", "--cacert", site.caFile(), "EV.CLOSE", 1))
        .startsWith("DENIED the role worker may not use EV.CLOSE");
  }

  @Test
  void redisCliTakesOnlyTheKeyOfTheHostWhoseFileItTrusts(@TempDir Path folder) throws Exception {
    Program.require("redis-cli", "redis-cli", "--version");
    Path set = folder.resolve("set");
    Credentials.generate(set, true, List.of("farm1", "farm17+farm1"));
    List<Path> steps = CredentialsFolder.replace(set, folder.resolve("next"), List.of());
    Path renewed = folder.resolve("renewed");
    Program.run(Map.of(), "cp", "-r", set, renewed);
    CredentialsFolder.addHosts(renewed, List.of("farm1"));
    List<String> hosts = List.of("farm1", "farm17", "localhost");
    for (String served : hosts) {
      try (Gateway server = serveAs(served, renewed, folder.resolve(served))) {
        for (String trusted : hosts) {
          assertThat(redisCliTakes(server, set, trusted))
              .as("%s for %s", served, trusted)
              .isEqualTo(served.equals(trusted));
        }
        assertThat(redisCliTakes(server, steps.get(1), served)).isTrue();
        assertThat(redisCliTakes(server, steps.get(2), served)).isFalse();
      }
    }
    try (Gateway server = serveAs("farm1", steps.get(1), folder.resolve("replaced"))) {
      assertThat(redisCliTakes(server, steps.get(0), "farm1")).isTrue();
      assertThat(redisCliTakes(server, steps.get(0), "farm17")).isFalse();
    }
  }

  /** The cluster has another set, so this gateway reaches no node. */
  private static Gateway serveAs(String host, Path set, Path machine) throws IOException {
    Path key = Path.of(Credentials.HOSTS_FOLDER, host + ".pem");
    Files.createDirectories(machine.resolve(Credentials.HOSTS_FOLDER));
    Files.copy(set.resolve(key), machine.resolve(key));
    Path file =
        Files.copy(Credentials.fileOf(set, Role.WORKER), Credentials.fileOf(machine, Role.WORKER));
    ClientOptions cluster = ClientOptions.of(site.cluster.addresses());
    return Gateway.start(GatewayOptions.of(cluster.withCredentials(Credentials.load(file)), 0));
  }

  private static boolean redisCliTakes(Gateway server, Path set, String host) throws Exception {
    Path trust = set.resolve(Credentials.TRUST_FOLDER).resolve(host + ".pem");
    String ping = "redis-cli -p $0 --tls --cacert \"$1\" PING || true";
    String said = Program.run(Map.of(), "sh", "-c", ping, server.address().getPort(), trust);
    assertThat(said).containsAnyOf("NOAUTH", "certificate verify failed");
    return said.contains("NOAUTH");
  }

  private static String password(Role role) {
    return site.cluster.credentials(role).password();
  }

  private static Wire connect(Gateway to) throws IOException {
    return connect(site, to);
  }

  private static Wire connect(Site at, Gateway to) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(at.caFile().toFile())
                .build();
    InetSocketAddress address = to.address();
    return new Wire(
        tls.context().getSocketFactory().createSocket(address.getAddress(), address.getPort()));
  }
}
