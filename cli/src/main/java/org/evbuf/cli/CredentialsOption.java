package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import picocli.CommandLine.Option;

/** Credentials come as a file, so that no secret shows in a process list. */
final class CredentialsOption {
  static final String VARIABLE = "EVBUF_CREDENTIALS";

  @Option(
      names = "--credentials",
      paramLabel = "FILE",
      defaultValue = "${env:" + VARIABLE + ":-}",
      description = "A role's file from `evbuf credentials`. Default: $" + VARIABLE + ".")
  String file = "";

  /** Without a file the role is only declared, which a cluster on loopback accepts. */
  Credentials load(Role declared) throws IOException {
    return file.isEmpty() ? Credentials.none(declared) : Credentials.load(Path.of(file));
  }

  boolean tls() throws IOException {
    return !file.isEmpty() && Credentials.tlsIn(Path.of(file));
  }
}
