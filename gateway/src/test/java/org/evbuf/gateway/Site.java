package org.evbuf.gateway;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.testkit.LocalCluster;

/** A real cluster, an operator's client, and gateways in front of the cluster. */
final class Site implements AutoCloseable {
  final LocalCluster cluster;
  final EvbufClient operator;
  private final List<Gateway> gateways = new ArrayList<>();

  Site(LocalCluster cluster) {
    this.cluster = cluster;
    operator = EvbufClient.connect(clientOptions(Role.OPERATOR));
  }

  GatewayOptions options(Role role) {
    return GatewayOptions.of(clientOptions(role), 0);
  }

  Gateway gateway(Role role) throws IOException {
    return gateway(options(role));
  }

  Gateway gateway(GatewayOptions options) throws IOException {
    gateways.add(Gateway.start(options));
    return gateways.get(gateways.size() - 1);
  }

  Path caFile() {
    return cluster.credentialsFolder().resolve(Credentials.CA_FILE);
  }

  /** Starts a gateway of this role, and gives the variables that lead the libraries to it. */
  Map<String, String> environment(Role role) throws IOException {
    Map<String, String> variables = new HashMap<>();
    variables.put("EVBUF_GATEWAY", "127.0.0.1:" + gateway(role).address().getPort());
    if (cluster.credentials(role).secured()) {
      Path passwordFile = Credentials.passwordFileOf(cluster.credentialsFolder(), role);
      variables.put("EVBUF_PASSWORD_FILE", asGivenTo(role, passwordFile));
      variables.put("EVBUF_CA_FILE", asGivenTo(role, caFile()));
    }
    return variables;
  }

  /** All but operators get a copy with a byte order mark and CRLF, as an editor may save it. */
  private static String asGivenTo(Role role, Path file) throws IOException {
    if (role == Role.OPERATOR) {
      return file.toString();
    }
    Path copy = Files.createTempFile(file.getParent(), "edited", null);
    return Files.writeString(copy, "\uFEFF" + Files.readString(file).replace("\n", "\r\n"))
        .toString();
  }

  /** As {@link #environment}, for drivers. Java's needs no gateway, and gets the nodes too. */
  Map<String, String> driverEnvironment(Role role) throws IOException {
    Map<String, String> variables = environment(role);
    variables.put("EVBUF_CONNECT", String.join(",", cluster.addresses()));
    if (cluster.credentials(role).secured()) {
      Path file = Credentials.fileOf(cluster.credentialsFolder(), role);
      variables.put("EVBUF_CREDENTIALS", file.toString());
    }
    return variables;
  }

  @Override
  public void close() {
    gateways.forEach(Gateway::close);
    operator.close();
    cluster.close();
  }

  private ClientOptions clientOptions(Role role) {
    return ClientOptions.of(cluster.addresses()).withCredentials(cluster.credentials(role));
  }
}
