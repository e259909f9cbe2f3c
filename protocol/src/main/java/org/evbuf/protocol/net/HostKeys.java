package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The keys under which gateways, the web page and metrics serve TLS. Each host has its own PEM
 * file, with a certificate and its key, in a folder beside the roles' files.
 */
final class HostKeys {
  static final String LOCALHOST = "localhost";

  private static final String SUFFIX = ".pem";

  private HostKeys() {}

  static Path fileOf(Path set, String host) {
    return set.resolve(Credentials.HOSTS_FOLDER).resolve(host.toLowerCase(Locale.ROOT) + SUFFIX);
  }

  /** Loads the key for serving on an address, and checks that clients will trust it. */
  static SslContext load(Path set, InetSocketAddress address, byte[] caCertificate)
      throws IOException {
    Path file = choose(set, address);
    return parse(String.join("\n", TextFile.lines(file)), file.toString(), caCertificate);
  }

  static SslContext parse(String text, String name, byte[] caCertificate) throws IOException {
    byte[] pem = text.getBytes(ISO_8859_1);
    try {
      Certificates.parse(pem).verify(Certificates.parse(caCertificate).getPublicKey());
      return SslContextBuilder.forServer(
              new ByteArrayInputStream(pem), new ByteArrayInputStream(pem))
          .build();
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw new IOException(
          name + " is damaged, or was not generated together with the credentials", e);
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

  private static List<Path> filesIn(Path set) throws IOException {
    if (!Files.isDirectory(set.resolve(Credentials.HOSTS_FOLDER))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(set.resolve(Credentials.HOSTS_FOLDER))) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    }
  }
}
