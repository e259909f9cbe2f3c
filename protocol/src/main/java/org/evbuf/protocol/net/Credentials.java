package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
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
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * A role, and the means of proving it, if any. Immutable: load a file once and share the result.
 * The methods that need keys throw {@link IllegalStateException} unless {@link #secured}.
 */
public final class Credentials {
  /**
   * The file, in a generated folder, of the authority that vouches for hosts and for no role. It is
   * not secret.
   */
  public static final String CA_FILE = "ca.pem";

  /** The folder, beside the roles' files, of the hosts' keys. */
  public static final String HOSTS_FOLDER = "hosts";

  /** Finds the key under which this host serves TLS. */
  private interface HostKey {
    SslContext forServingOn(InetSocketAddress address) throws IOException;
  }

  /** Only a node has an {@code acceptor}. */
  private record Keys(
      Keyring keyring, HostKey hostKey, SslContext dialler, @Nullable SslContext acceptor) {}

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
    Path folder = file.toAbsolutePath().resolveSibling("");
    try {
      return of(keyring, address -> HostKeys.load(folder, address, keyring.caCertificate()));
    } catch (GeneralSecurityException e) {
      throw new IOException("the keys in " + file + " are damaged", e);
    }
  }

  /**
   * A new set that is never written anywhere, for a cluster and its clients in one process. Its
   * only host is localhost. Needs Bouncy Castle, as {@link #generate} does.
   */
  public static Map<Role, Credentials> inMemory(boolean tls) throws IOException {
    Issuer.Issued set = Issuer.issue(tls, List.of(), role -> Issuer.newPassword());
    String pem = Objects.requireNonNull(set.hostPems().get(HostKeys.LOCALHOST));
    Map<Role, Credentials> roles = new EnumMap<>(Role.class);
    try {
      for (Keyring keyring : set.keyrings()) {
        HostKey hostKey =
            address -> HostKeys.parse(pem, HostKeys.LOCALHOST, keyring.caCertificate());
        roles.put(keyring.role(), of(keyring, hostKey));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use new keys", e);
    }
    return roles;
  }

  private static Credentials of(Keyring keyring, HostKey hostKey)
      throws IOException, GeneralSecurityException {
    PrivateKey key =
        KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(keyring.privateKey()));
    X509Certificate own = Certificates.parse(keyring.certificateOf(keyring.role()));
    // Each end trusts the very certificates that it expects, so no host name or chain is checked.
    SslContext dialler =
        forLinks(
            SslContextBuilder.forClient()
                .keyManager(key, own)
                .trustManager(Certificates.parse(keyring.certificateOf(Role.NODE)))
                .endpointIdentificationAlgorithm(null));
    SslContext acceptor =
        keyring.role() != Role.NODE
            ? null
            : forLinks(
                SslContextBuilder.forServer(key, own)
                    .trustManager(Certificates.parseAll(keyring.certificates()))
                    .clientAuth(ClientAuth.REQUIRE));
    return new Credentials(keyring.role(), new Keys(keyring, hostKey, dialler, acceptor));
  }

  private static SslContext forLinks(SslContextBuilder builder) throws IOException {
    return builder.protocols("TLSv1.3").build();
  }

  /**
   * Writes a new set: {@link #CA_FILE} and, readable by their owner alone, {@code ROLE.credentials}
   * and {@code ROLE.password} for each role and {@code hosts/HOST.pem} for each host and localhost.
   * It overwrites nothing. Needs Bouncy Castle's bcpkix, which the server module brings.
   *
   * @param tls whether links to nodes are encrypted
   * @param hosts the machines that serve a gateway, the web page or metrics, each as the name or
   *     address that clients dial, or several joined by {@code +}; links to nodes need none
   */
  public static void generate(Path folder, boolean tls, List<String> hosts) throws IOException {
    write(folder, Issuer.issue(tls, hosts, role -> Issuer.newPassword()));
  }

  /**
   * Like {@link #generate}, but keeps the passwords and the choice of TLS of a set of format 1. No
   * key is kept, as that set's authority vouches for every role as a server.
   *
   * @param hosts if empty, those of the old set
   */
  public static void upgrade(Path oldFolder, Path folder, List<String> hosts) throws IOException {
    Map<Role, String> passwords = new EnumMap<>(Role.class);
    KeyringFormat1 node = KeyringFormat1.read(fileOf(oldFolder, Role.NODE));
    for (Role role : Role.values()) {
      KeyringFormat1 old = KeyringFormat1.read(fileOf(oldFolder, role));
      if (old.setId() != node.setId() || old.role() != role) {
        throw new IOException(
            "%s is not the %s file of the node's set".formatted(fileOf(oldFolder, role), role));
      }
      passwords.put(role, old.password());
    }
    write(folder, Issuer.issue(node.tls(), hosts.isEmpty() ? node.hosts() : hosts, passwords::get));
  }

  private static void write(Path folder, Issuer.Issued set) throws IOException {
    Map<Path, String> files = new LinkedHashMap<>();
    for (Keyring keyring : set.keyrings()) {
      files.put(fileOf(folder, keyring.role()), keyring.toText());
      files.put(passwordFileOf(folder, keyring.role()), keyring.password() + "\n");
      files.put(folder.resolve(CA_FILE), Certificates.pem(keyring.caCertificate()));
    }
    set.hostPems().forEach((host, pem) -> files.put(HostKeys.fileOf(folder, host), pem));
    for (Path file : files.keySet()) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(
            file.toString(), null, "it exists, and new credentials need a folder of their own");
      }
    }
    Files.createDirectories(folder.resolve(HOSTS_FOLDER));
    for (Map.Entry<Path, String> file : files.entrySet()) {
      String mode = file.getKey().equals(folder.resolve(CA_FILE)) ? "rw-r--r--" : "rw-------";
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
   * For serving a gateway, the web page or metrics on an address, under the host's certificate,
   * which {@link #caPem} vouches for. No role's file holds its key: this reads it from the folder
   * {@code hosts} beside the file. It is needed even if {@link #tls} is off, and empty unless
   * {@link #secured}.
   */
  public Optional<SslContext> serverSslContext(InetSocketAddress address) throws IOException {
    return keys == null ? Optional.empty() : Optional.of(keys.hostKey.forServingOn(address));
  }

  public String caPem() {
    return Certificates.pem(keyring().caCertificate());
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

  SslContext acceptorSslContext() {
    return Objects.requireNonNull(keys().acceptor, "only a node accepts links");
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

  @Override
  public String toString() {
    return role + (secured() ? " with credentials" : " without credentials");
  }
}
