package org.evbuf.cli;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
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

  InetSocketAddress address() throws UnknownHostException {
    return new InetSocketAddress(InetAddress.getByName(host), port);
  }
}
