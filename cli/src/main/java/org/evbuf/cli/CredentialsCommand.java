package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.jspecify.annotations.Nullable;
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
      split = "\\s*,\\s*|\\s+",
      splitSynopsisLabel = ",",
      description =
          "The machines that serve a gateway, the web page or metrics, by the names that clients dial. Join one machine's names with +.")
  List<String> hosts = List.of();

  @Option(
      names = "--upgrade",
      paramLabel = "OLD_DIR",
      description = "Keep the passwords, hosts and choice of TLS of a set from 0.4.0 or earlier.")
  @Nullable Path oldFolder;

  @Override
  public Integer call() throws IOException {
    if (oldFolder == null) {
      Credentials.generate(folder, !plain, hosts);
    } else if (plain) {
      throw new IllegalArgumentException(
          "--upgrade keeps the old set's choice: leave --no-tls out");
    } else {
      Credentials.upgrade(oldFolder, folder, hosts);
    }
    Table table = new Table("ROLE", "FOR --credentials", "FOR GATEWAYS AND THE WEB PAGE");
    for (Role role : Role.values()) {
      table.row(
          Values.word(role),
          Credentials.fileOf(folder, role),
          Credentials.passwordFileOf(folder, role));
    }
    System.out.println(table);
    boolean tls = Credentials.tlsIn(Credentials.fileOf(folder, Role.NODE));
    System.out.println(
        "Links are authenticated" + (tls ? " and encrypted." : ", but not encrypted."));
    System.out.printf(
        "A machine that serves a gateway, the web page or metrics also needs its own file from %s,%n"
            + "in a folder of that name beside its role's file.%n",
        folder.resolve(Credentials.HOSTS_FOLDER));
    return Exit.OK;
  }
}
