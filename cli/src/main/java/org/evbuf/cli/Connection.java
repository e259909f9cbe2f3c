package org.evbuf.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say which cluster to call, and as whom. */
final class Connection {
  static final int DEFAULT_PORT = 7400;

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:EVBUF_CONNECT:-}",
      description = "A node, or several with commas between. Default: $EVBUF_CONNECT.")
  String seeds = "";

  @Option(
      names = "--timeout",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long each call is retried. Default: 5s, or 4s in a gateway.")
  Duration timeout = Duration.ofSeconds(5);

  @Mixin final CredentialsOption credentialsFile = new CredentialsOption();

  List<String> seeds() {
    if (seeds.isBlank()) {
      throw new IllegalArgumentException("name a node with --connect HOST:PORT or EVBUF_CONNECT");
    }
    return ClientOptions.of(seeds).seeds();
  }

  Credentials credentials() throws IOException {
    return credentialsFile.load(Role.OPERATOR);
  }

  ClientOptions options() throws IOException {
    return ClientOptions.of(seeds()).withDeadline(timeout).withCredentials(credentials());
  }

  EvbufClient open() throws IOException {
    return EvbufClient.connect(options());
  }
}
