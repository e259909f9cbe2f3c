package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.CredentialsFolder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "credentials",
    description = "Make or replace a cluster's credentials, or give hosts certificates.")
final class CredentialsCommand implements Callable<Integer> {
  @Option(
      names = "--out",
      paramLabel = "DIR",
      description = "Where to write them. Nothing is overwritten.")
  @Nullable Path out;

  @Option(names = "--no-tls", description = "Authenticate links to nodes, but don't encrypt them.")
  boolean plain;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      split = Values.SEPARATOR,
      splitSynopsisLabel = ",",
      description =
          "The machines that serve a gateway, the web page or metrics, by the names that clients dial. Join one machine's names with +.")
  List<String> hosts = List.of();

  @ArgGroup Source source = new Source();

  /** An existing set to work from. */
  static final class Source {
    @Option(
        names = "--add-to",
        paramLabel = "DIR",
        description = "Add the hosts of --host to the set in this folder.")
    @Nullable Path addTo;

    @Option(
        names = "--renew",
        paramLabel = "DIR",
        description = "Give every host of the set in this folder a new certificate.")
    @Nullable Path renew;

    @Option(
        names = "--replace",
        paramLabel = "OLD_DIR",
        description =
            "Make a new set, and the three steps in which it replaces this one while data flows.")
    @Nullable Path replace;

    @Option(
        names = "--upgrade",
        paramLabel = "OLD_DIR",
        description =
            "Add the archiver's role to a set from 0.16.0 or earlier. Passwords and hosts stay.")
    @Nullable Path upgrade;
  }

  @Override
  public Integer call() throws IOException {
    if (source.addTo != null) {
      require(!hosts.isEmpty(), "--add-to needs --host");
      addHosts(source.addTo, hosts);
    } else if (source.renew != null) {
      require(hosts.isEmpty(), "--renew takes every host: for some, use --add-to");
      addHosts(source.renew, CredentialsFolder.hostsIn(source.renew));
    } else if (out == null) {
      throw new IllegalArgumentException("--out must name a folder for the new files");
    } else if (source.replace != null) {
      require(!plain, "--replace keeps the old set's choice: leave --no-tls out");
      describeSteps(CredentialsFolder.replace(source.replace, out, hosts));
    } else if (source.upgrade != null) {
      require(!plain, "--upgrade keeps the old set's choice: leave --no-tls out");
      Credentials.upgrade(source.upgrade, out, hosts);
      describeSet(out);
    } else {
      Credentials.generate(out, !plain, hosts);
      describeSet(out);
    }
    return Exit.OK;
  }

  private static void require(boolean condition, String complaint) {
    if (!condition) {
      throw new IllegalArgumentException(complaint);
    }
  }

  private void addHosts(Path folder, List<String> named) throws IOException {
    require(out == null && !plain, "hosts are added in place: leave --out and --no-tls out");
    CredentialsFolder.addHosts(folder, named).forEach(System.out::println);
    System.out.println("Copy each file to its host. What is running there takes it up unaided.");
    describeTrust(folder);
  }

  private static void describeTrust(Path folder) {
    Path trust = folder.resolve(Credentials.TRUST_FOLDER);
    if (Files.isDirectory(trust)) {
      System.out.printf(
          "redis-cli checks no name, so give its --cacert the gateway's host's file from %s.%n",
          trust);
    }
  }

  private static void describeSteps(List<Path> steps) {
    System.out.println(
        new Table("STEP", "FILES", "THEN")
            .row(1, steps.get(0), "the new set is accepted too")
            .row(2, steps.get(1), "the new set is used")
            .row(3, steps.get(2), "the old set is refused"));
    System.out.printf(
        "Copy a step's files over those in use on every machine, and wait a minute before the next.%n"
            + "Nothing needs a restart. Keep %s, which is the new set.%n",
        steps.get(2));
  }

  private static void describeSet(Path folder) throws IOException {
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
    describeTrust(folder);
    System.out.printf(
        "Give %s to no machine: it is only for adding and renewing hosts.%n",
        folder.resolve(CredentialsFolder.CA_KEY_FILE));
  }
}
