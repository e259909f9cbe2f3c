package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "credentials", description = "Make a cluster's credentials, a file for each role.")
final class CredentialsCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "Where to write them. Nothing is overwritten.")
  Path folder = Path.of("");

  @Option(names = "--no-tls", description = "Authenticate links to nodes, but don't encrypt them.")
  boolean plain;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      split = ",",
      description = "Names under which gateways and the web page will be reached over TLS.")
  List<String> hosts = List.of();

  @Override
  public Integer call() throws IOException {
    Credentials.generate(folder, !plain, hosts);
    Table table = new Table("ROLE", "FOR --credentials", "FOR GATEWAYS AND THE WEB PAGE");
    for (Role role : Role.values()) {
      table.row(
          Values.word(role),
          Credentials.fileOf(folder, role),
          Credentials.passwordFileOf(folder, role));
    }
    System.out.println(table);
    System.out.println(
        "Links are authenticated" + (plain ? ", but not encrypted." : " and encrypted."));
    return Exit.OK;
  }
}
