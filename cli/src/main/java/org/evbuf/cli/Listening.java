package org.evbuf.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.ListenHost;
import picocli.CommandLine.Option;

/** Where a gateway or the web page listens. */
final class Listening {
  @Option(
      names = "--port",
      paramLabel = "P",
      description = "The port; 0 takes a free one. Default: ${DEFAULT-VALUE}.")
  int port;

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Beyond loopback it needs credentials. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  Listening(int defaultPort) {
    port = defaultPort;
  }

  InetSocketAddress address(Credentials credentials) throws IOException {
    return ListenHost.lookUp(host).toBind(port, credentials);
  }
}
