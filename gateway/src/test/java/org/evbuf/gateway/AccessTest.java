package org.evbuf.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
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
    "OBSERVER, GET SCAN READ SAMPLE OLDEST LEDGER GAPS BLOCK ENDED",
    "OPERATOR, PUT MPUT OFFER WRITER PREPARE GET SCAN CLAIM READ RENEW RELEASE GIVEBACK DELETE KEEP PASS"
        + " GATHER WORK HOLDS NEXT TELL OPEN CHANGE CLOSE DISCARD INCOMPLETE EXPECT SAMPLE OLDEST TAKEBACK LEDGER"
        + " GAPS ORDER PROCEED HOLD RESUME KEEPSPAN CLOSEBLOCK BLOCK ENDED"
  })
  void eachRoleIsDeniedAllThatIsNotItsOwn(Role role, String own) throws IOException {
    List<String> allowed =
        Stream.of((own + " BUSY FILL CLUSTER SUMMARY HELP").split(" "))
            .map(name -> "EV." + name)
            .toList();
    try (Wire wire = connect(gateway)) {
      assertThat(wire.call("AUTH", role, password(role))).isEqualTo("+OK");
      for (String command : COMMANDS) {
        assertThat(wire.ask(command).startsWith("-DENIED "))
            .as(command)
            .isEqualTo(!allowed.contains(command));
      }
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
