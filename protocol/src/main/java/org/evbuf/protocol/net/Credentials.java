package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * A role, and the means of proving it, if any. Immutable: load a file once and share the result.
 * The methods that need keys throw {@link IllegalStateException} unless {@link #secured}.
 */
public final class Credentials {
  /** The certificate authority's file in a generated folder. It is not secret. */
  public static final String CA_FILE = "ca.pem";

  private record Keys(Keyring keyring, SslContext server, SslContext dialler) {}

  private final Role role;
  private final @Nullable Keys keys;

  private Credentials(Role role, @Nullable Keys keys) {
    this.role = role;
    this.keys = keys;
  }

  /** A role that is only declared. Nodes without credentials, which stay on loopback, trust it. */
  public static Credentials none(Role role) {
    return new Credentials(role, null);
  }

  /** What {@link #tls} would say of the file, without the time that loading its keys takes. */
  public static boolean tlsIn(Path file) throws IOException {
    return Keyring.read(file).tls();
  }

  /** Reads one role's file, such as {@link #fileOf}. */
  public static Credentials load(Path file) throws IOException {
    Keyring keyring = Keyring.read(file);
    try {
      PrivateKey key =
          KeyFactory.getInstance("EC")
              .generatePrivate(new PKCS8EncodedKeySpec(keyring.privateKey()));
      SslContext server =
          SslContextBuilder.forServer(key, certificate(keyring.certificate()))
              .sslProvider(SslProvider.JDK)
              .build();
      // Trusting the nodes' one certificate, and not the authority, makes host names needless and
      // stops another role's certificate from passing for a node's.
      SslContext dialler =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .protocols("TLSv1.3")
              .ciphers(List.of("TLS_AES_128_GCM_SHA256"))
              .trustManager(certificate(keyring.nodeCertificate()))
              .endpointIdentificationAlgorithm(null)
              .build();
      return new Credentials(keyring.role(), new Keys(keyring, server, dialler));
    } catch (GeneralSecurityException e) {
      throw new IOException("the keys in " + file + " are damaged", e);
    }
  }

  /**
   * Writes a new set: for each role {@code ROLE.credentials} and {@code ROLE.password}, readable by
   * their owner alone, and {@link #CA_FILE}. It overwrites nothing. Needs Bouncy Castle's bcpkix,
   * which the server module brings.
   *
   * @param tls whether links to nodes are encrypted
   * @param hosts names and addresses, besides loopback, under which gateways and the web page will
   *     be reached by programs that check them; links to nodes need none
   */
  public static void generate(Path folder, boolean tls, List<String> hosts) throws IOException {
    Map<Path, String> files = new LinkedHashMap<>();
    for (Keyring keyring : Issuer.issue(tls, hosts)) {
      files.put(fileOf(folder, keyring.role()), keyring.toText());
      files.put(passwordFileOf(folder, keyring.role()), keyring.password() + "\n");
      files.put(folder.resolve(CA_FILE), pem(keyring.caCertificate()));
    }
    for (Path file : files.keySet()) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(
            file.toString(), null, "it exists, and new credentials need a folder of their own");
      }
    }
    Files.createDirectories(folder);
    for (Map.Entry<Path, String> file : files.entrySet()) {
      String mode = file.getKey().endsWith(CA_FILE) ? "rw-r--r--" : "rw-------";
      Files.createFile(
          file.getKey(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
      Files.writeString(file.getKey(), file.getValue());
    }
  }

  /** Where {@link #generate} puts a role's credentials. */
  public static Path fileOf(Path folder, Role role) {
    return folder.resolve(role.name().toLowerCase(Locale.ROOT) + ".credentials");
  }

  /** Where {@link #generate} puts a role's {@link #password}, as one line. */
  public static Path passwordFileOf(Path folder, Role role) {
    return folder.resolve(role.name().toLowerCase(Locale.ROOT) + ".password");
  }

  public Role role() {
    return role;
  }

  /** Whether the role is proved, and not just declared. */
  public boolean secured() {
    return keys != null;
  }

  /** Whether links to nodes are encrypted. */
  public boolean tls() {
    return keys != null && keys.keyring.tls();
  }

  /** Throws {@link IllegalArgumentException} for an address beyond loopback, unless secured. */
  public void checkMayListenOn(InetSocketAddress address) {
    if (!secured() && (address.isUnresolved() || !address.getAddress().isLoopbackAddress())) {
      throw new IllegalArgumentException(
          "listening on " + address.getHostString() + ", beyond loopback, needs credentials");
    }
  }

  /**
   * For serving TLS under this role's certificate, which {@link #caPem} vouches for. It is there
   * even if {@link #tls} is off.
   */
  public SslContext serverSslContext() {
    return keys().server;
  }

  public String caPem() {
    return pem(keyring().caCertificate());
  }

  /** This role's password for gateways and the web page. It opens no link to a node. */
  public String password() {
    return keyring().password();
  }

  /** The role of this set that a password belongs to. Any role's file can check every password. */
  public Optional<Role> roleOfPassword(String password) {
    byte[] hash = Digests.hash(password.getBytes(UTF_8));
    List<byte[]> known = keyring().passwordHashes();
    return Stream.of(Role.values())
        .filter(each -> MessageDigest.isEqual(hash, known.get(each.ordinal())))
        .findFirst();
  }

  SslContext diallerSslContext() {
    return keys().dialler;
  }

  Keyring keyring() {
    return keys().keyring;
  }

  private Keys keys() {
    if (keys == null) {
      throw new IllegalStateException("no credentials were loaded");
    }
    return keys;
  }

  private static X509Certificate certificate(byte[] der) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(der));
  }

  private static String pem(byte[] der) {
    return "-----BEGIN CERTIFICATE-----\n"
        + Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der)
        + "\n-----END CERTIFICATE-----\n";
  }

  @Override
  public String toString() {
    return role + (secured() ? " with credentials" : " without credentials");
  }
}
