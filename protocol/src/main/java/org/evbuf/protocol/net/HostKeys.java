package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys under which gateways, the web page and metrics serve TLS. Each host has its own PEM
 * file, with a certificate and its key, in a folder beside the roles' files.
 */
final class HostKeys {
  static final String LOCALHOST = "localhost";

  private static final String SUFFIX = ".pem";

  private static final Logger LOG = LoggerFactory.getLogger(HostKeys.class);

  /** Long enough to span the months in which an experiment wants nothing changed. */
  private static final Duration WARNING_TIME = Duration.ofDays(180);

  record Key(SslContext context, Instant end) {}

  private HostKeys() {}

  static Path fileOf(Path set, String host) {
    return set.resolve(Credentials.HOSTS_FOLDER).resolve(nameOf(host));
  }

  static Path trustFileOf(Path set, String host) {
    return set.resolve(Credentials.TRUST_FOLDER).resolve(nameOf(host));
  }

  private static String nameOf(String host) {
    return host.toLowerCase(Locale.ROOT) + SUFFIX;
  }

  /** Whether a set's file holds certificates and no key. */
  static boolean isPublic(Path file) {
    return file.toString().endsWith(SUFFIX)
        && !file.toAbsolutePath().resolveSibling("").endsWith(Credentials.HOSTS_FOLDER);
  }

  /** Loads the key for serving on an address, and checks that clients will trust it. */
  static HostCertificate watch(Path set, InetSocketAddress address, Supplier<List<Keyring>> sets)
      throws IOException {
    AtomicReference<Path> file = new AtomicReference<>(choose(set, address));
    Supplier<Path> chosen = () -> Objects.requireNonNull(file.get());
    Key first = read(chosen.get(), sets.get());
    AtomicReference<String> lastWarning = new AtomicReference<>("");
    // The text counts the days, so this warns once a day.
    Consumer<Key> warn =
        key ->
            warningOf(chosen.get(), key.end, Instant.now())
                .filter(warning -> !warning.equals(lastWarning.getAndSet(warning)))
                .ifPresent(LOG::warn);
    warn.accept(first);
    return new HostCertificate(
        WatchedFile.watch(
            () -> file.updateAndGet(present -> chooseAgain(set, address, present)),
            first,
            previous -> read(chosen.get(), sets.get()),
            warn));
  }

  /** As a restart would choose, except that a host's file is only given up for another host's. */
  private static Path chooseAgain(Path set, InetSocketAddress address, Path present) {
    try {
      Path chosen = choose(set, address);
      return chosen.equals(fileOf(set, LOCALHOST)) ? present : chosen;
    } catch (IOException | UncheckedIOException noClearChoice) {
      return present;
    }
  }

  static Optional<String> warningOf(Path file, Instant end, Instant now) {
    Duration left = Duration.between(now, end);
    if (left.compareTo(WARNING_TIME) > 0) {
      return Optional.empty();
    }
    return Optional.of(
        "The certificate in %s %s. Run `evbuf credentials --renew DIR`, and copy the host's new file over it."
            .formatted(
                file, left.isNegative() ? "has ended" : "ends in " + left.toDays() + " days"));
  }

  private static Key read(Path file, List<Keyring> sets) throws IOException {
    return parse(textOf(file), file.toString(), sets);
  }

  private static String textOf(Path file) throws IOException {
    return String.join("\n", TextFile.lines(file));
  }

  static Key parse(String text, String name, List<Keyring> sets) throws IOException {
    byte[] pem = text.getBytes(ISO_8859_1);
    try {
      X509Certificate certificate = Certificates.parse(pem);
      for (Keyring set : sets) {
        X509Certificate authority = Certificates.parse(set.caCertificate());
        if (authority.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
          certificate.verify(authority.getPublicKey());
          return new Key(
              SslContextBuilder.forServer(
                      new ByteArrayInputStream(pem), new ByteArrayInputStream(pem))
                  .build(),
              certificate.getNotAfter().toInstant());
        }
      }
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(name + " is damaged", e);
    }
    throw new IOException(name + " was not generated together with the credentials");
  }

  /** The names of a host's file. The first is the one that the file is named after. */
  static List<String> namesIn(Path file) throws IOException {
    String name = String.valueOf(file.getFileName());
    try {
      List<String> names =
          Certificates.hostNames(Certificates.parse(textOf(file).getBytes(ISO_8859_1)));
      return Stream.concat(
              Stream.of(name.substring(0, name.length() - SUFFIX.length())), names.stream())
          .distinct()
          .toList();
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is damaged", e);
    }
  }

  /**
   * A machine normally holds its own file alone. Where a whole set is at hand, the file is the one
   * that is named after the address, or else that of the set's only host.
   */
  private static Path choose(Path set, InetSocketAddress address) throws IOException {
    List<Path> files = filesIn(set);
    Path named = fileOf(set, address.getHostString());
    Path local = fileOf(set, LOCALHOST);
    List<Path> hosts = files.stream().filter(file -> !file.equals(local)).toList();
    boolean loopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    if (files.contains(named)) {
      return named;
    } else if (hosts.size() == 1) {
      return hosts.get(0);
    } else if (files.contains(local) && (loopback || hosts.isEmpty())) {
      return local;
    }
    throw new IOException(
        "serving TLS on %s needs this host's key: put its file from `evbuf credentials` in %s, and no other host's"
            .formatted(address.getHostString(), set.resolve(Credentials.HOSTS_FOLDER)));
  }

  static List<Path> filesIn(Path set) throws IOException {
    if (!Files.isDirectory(set.resolve(Credentials.HOSTS_FOLDER))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(set.resolve(Credentials.HOSTS_FOLDER))) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
  }
}
