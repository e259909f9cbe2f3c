package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLHandshakeException;
import org.evbuf.protocol.Role;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a stock TLS client that trusts the authority's file takes for a server. */
class HostKeysTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final InetSocketAddress EVERYWHERE = new InetSocketAddress(0);

  @TempDir static Path set;
  @TempDir Path machine;

  @BeforeAll
  static void generate() throws IOException {
    Credentials.generate(set, true, List.of("farm17+192.0.2.17", " Shift"));
  }

  /** Like redis-cli, this client checks no name. */
  @Test
  void noRolesKeyIsTakenForAServers() throws Exception {
    connect(set, null, served(set, LOOPBACK));
    for (Role role : Role.values()) {
      Keyring keyring = Keyring.read(Credentials.fileOf(set, role));
      Path pem =
          Files.writeString(
              machine.resolve("role.pem"),
              Certificates.pem(keyring.certificateOf(role))
                  + Certificates.pem("PRIVATE KEY", keyring.privateKey()));
      SslContext context = SslContextBuilder.forServer(pem.toFile(), pem.toFile()).build();
      HostCertificate server = new HostCertificate(() -> new HostKeys.Key(context, Instant.MAX));
      assertThatThrownBy(() -> connect(set, null, server))
          .hasCauseInstanceOf(SSLHandshakeException.class);
    }
  }

  @Test
  void aRolesFileAloneServesNothing() throws IOException {
    install();
    assertThatIOException()
        .isThrownBy(() -> served(machine, LOOPBACK))
        .withMessageContaining("needs this host's key")
        .withMessageContaining(machine.resolve("hosts").toString());
  }

  @Test
  void aHostsKeyServesItsOwnNamesAndLoopbackAlone() throws IOException {
    install("farm17");
    HostCertificate server = served(machine, EVERYWHERE);
    for (String name : List.of("farm17", "192.0.2.17", "localhost", "127.0.0.1")) {
      connect(set, name, server);
    }
    assertThatThrownBy(() -> connect(set, "shift", server))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void inAWholeSetTheAddressChoosesTheKey() throws IOException {
    connect(set, "shift", served(set, InetSocketAddress.createUnresolved("SHIFT", 0)));
    assertThatIOException()
        .isThrownBy(() -> served(set, EVERYWHERE))
        .withMessageContaining("no other host's");
  }

  @Test
  void aHostsKeyFromAnotherSetIsAClearError(@TempDir Path other) throws IOException {
    Credentials.generate(other, true, List.of());
    install();
    Files.copy(HostKeys.fileOf(other, "localhost"), HostKeys.fileOf(machine, "localhost"));
    assertThatIOException()
        .isThrownBy(() -> served(machine, LOOPBACK))
        .withMessageContaining("not generated together");
  }

  @Test
  void noFileGrowsWithTheNumberOfHosts() throws Exception {
    List<String> hosts =
        IntStream.range(0, 1200).mapToObj(i -> "buffer-" + i + ".daq.example.org").toList();
    Credentials.generate(machine, true, hosts);
    Path nodeFile = Credentials.fileOf(machine, Role.NODE);
    assertThat(Files.size(nodeFile))
        .isLessThan(Files.size(Credentials.fileOf(set, Role.NODE)) + 100);
    String last = hosts.get(hosts.size() - 1);
    assertThat(Files.size(HostKeys.fileOf(machine, last))).isLessThan(1500);

    connect(machine, last, served(machine, InetSocketAddress.createUnresolved(last, 0)));
    try (Endpoint node = new Endpoint(Credentials.load(nodeFile));
        Endpoint worker =
            new Endpoint(Credentials.load(Credentials.fileOf(machine, Role.WORKER)))) {
      worker.dialAndSend(node.listen(), new byte[] {7});
      assertThat(node.nextFrame().bytes()).containsExactly(7);
    }
  }

  private void install(String... hosts) throws IOException {
    Files.copy(Credentials.fileOf(set, Role.OBSERVER), Credentials.fileOf(machine, Role.OBSERVER));
    Files.createDirectory(machine.resolve(Credentials.HOSTS_FOLDER));
    for (String host : hosts) {
      Files.copy(HostKeys.fileOf(set, host), HostKeys.fileOf(machine, host));
    }
  }

  private static HostCertificate served(Path folder, InetSocketAddress address) throws IOException {
    return Credentials.load(Credentials.fileOf(folder, Role.OBSERVER))
        .hostCertificate(address)
        .orElseThrow();
  }

  /** Shakes hands in memory, and throws if the client refuses. A null name is not checked. */
  static void connect(Path trusted, String name, HostCertificate context) throws IOException {
    SslHandler tls =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(trusted.resolve(Credentials.CA_FILE).toFile())
            .endpointIdentificationAlgorithm(name == null ? null : "HTTPS")
            .build()
            .newHandler(ByteBufAllocator.DEFAULT, name, 443);
    EmbeddedChannel client = new EmbeddedChannel(tls);
    EmbeddedChannel server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    while (!client.outboundMessages().isEmpty() || !server.outboundMessages().isEmpty()) {
      deliver(client, server);
      deliver(server, client);
    }
    assertThat(tls.handshakeFuture().isSuccess()).isTrue();
  }

  private static void deliver(EmbeddedChannel from, EmbeddedChannel to) {
    while (!from.outboundMessages().isEmpty()) {
      to.writeInbound(from.outboundMessages().remove());
    }
  }
}
