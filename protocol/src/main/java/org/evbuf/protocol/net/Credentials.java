package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * A role, and the means of proving it, if any. Load a file once and share the result, which follows
 * the file while its set is replaced. The methods that need keys throw {@link
 * IllegalStateException} unless {@link #secured}.
 */
public final class Credentials {
  /**
   * The file, in a generated folder, of the authority that vouches for hosts and for no role. It is
   * not secret.
   */
  public static final String CA_FILE = "ca.pem";

  /** The folder, beside the roles' files, of the hosts' keys. */
  public static final String HOSTS_FOLDER = "hosts";

  /**
   * The folder with a file for each host, like {@link #CA_FILE} but for that host alone. It serves
   * clients that check no name.
   */
  public static final String TRUST_FOLDER = "trust";

  /** Finds the key under which this host serves TLS. */
  private interface HostKey {
    HostCertificate forServingOn(InetSocketAddress address) throws IOException;
  }

  /** The first of the {@code sets} is used. A second is only accepted. */
  private record Keys(Supplier<List<LinkKeys>> sets, HostKey hostKey) {}

  private static final BackgroundLogger LOG = new BackgroundLogger(Credentials.class);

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
    Path path = file.toAbsolutePath();
    List<LinkKeys> first = keysOf(file, Keyring.readAll(file));
    Supplier<List<LinkKeys>> sets =
        WatchedFile.watch(() -> path, first, held -> reread(path, held), held -> {});
    HostKey hostKey =
        address -> HostKeys.watch(path.resolveSibling(""), address, () -> keyringsOf(sets.get()));
    return new Credentials(first.get(0).keyring().role(), new Keys(sets, hostKey));
  }

  /** A file that was copied by mistake must not cut a running program off. */
  private static List<LinkKeys> reread(Path file, List<LinkKeys> held) throws IOException {
    List<Keyring> keyrings = Keyring.readAll(file);
    List<Long> before = held.stream().map(LinkKeys::setId).toList();
    List<Long> now = keyrings.stream().map(Keyring::setId).toList();
    if (keyrings.get(0).role() != held.get(0).keyring().role()) {
      throw new IOException("it is now the file of the role " + keyrings.get(0).role());
    } else if (Collections.disjoint(before, now)) {
      throw new IOException("it now holds an unrelated set, which only a restart takes up");
    } else if (now.equals(before)
        && held.get(0).keyring().roles().containsAll(keyrings.get(0).roles())) {
      return held;
    }
    List<LinkKeys> sets = keysOf(file, keyrings);
    LOG.info("Read {} again. {}", file, Keyring.describe(keyrings));
    return sets;
  }

  private static List<LinkKeys> keysOf(Path file, List<Keyring> keyrings) throws IOException {
    List<LinkKeys> sets = new ArrayList<>();
    try {
      for (Keyring keyring : keyrings) {
        sets.add(LinkKeys.of(keyring));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("the keys in " + file + " are damaged", e);
    }
    return List.copyOf(sets);
  }

  private static List<Keyring> keyringsOf(List<LinkKeys> sets) {
    return sets.stream().map(LinkKeys::keyring).toList();
  }

  /**
   * A new set that is never written anywhere, for a cluster and its clients in one process. Its
   * only host is localhost. Needs Bouncy Castle, as {@link #generate} does.
   */
  public static Map<Role, Credentials> inMemory(boolean tls) throws IOException {
    Issuer.Issued set = Issuer.issue(tls, List.of(), role -> Issuer.newPassword());
    String pem = Objects.requireNonNull(set.hosts().get(HostKeys.LOCALHOST)).pem();
    Map<Role, Credentials> roles = new EnumMap<>(Role.class);
    try {
      for (Keyring keyring : set.keyrings()) {
        List<LinkKeys> sets = List.of(LinkKeys.of(keyring));
        HostKey hostKey =
            address -> {
              HostKeys.Key key = HostKeys.parse(pem, HostKeys.LOCALHOST, List.of(keyring));
              return new HostCertificate(() -> key);
            };
        roles.put(keyring.role(), new Credentials(keyring.role(), new Keys(() -> sets, hostKey)));
      }
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use new keys", e);
    }
    return roles;
  }

  /**
   * Writes a new set: {@link #CA_FILE}, {@code trust/HOST.pem} and, readable by their owner alone,
   * the authority's key, {@code ROLE.credentials} and {@code ROLE.password} for each role and
   * {@code hosts/HOST.pem} for each host and localhost. It overwrites nothing. Needs Bouncy
   * Castle's bcpkix, which the server module brings.
   *
   * @param tls whether links to nodes are encrypted
   * @param hosts the machines that serve a gateway, the web page or metrics, each as the name or
   *     address that clients dial, or several joined by {@code +}; links to nodes need none
   */
  public static void generate(Path folder, boolean tls, List<String> hosts) throws IOException {
    CredentialsFolder.create(folder, Issuer.issue(tls, hosts, role -> Issuer.newPassword()));
  }

  /**
   * Writes an older set to a new folder, with its passwords and its choice of TLS, and with the
   * roles that it lacks. Its keys and hosts' files stay too, unless it is of format 1, whose
   * authority vouches for every role as a server.
   *
   * @param hosts for format 1; if empty, those of the old set
   */
  public static void upgrade(Path oldFolder, Path folder, List<String> hosts) throws IOException {
    if (KeyringFile.read(fileOf(oldFolder, Role.NODE)).format() == KeyringFormat1.FORMAT) {
      upgradeFormat1(oldFolder, folder, hosts);
    } else if (hosts.isEmpty()) {
      CredentialsFolder.addRoles(oldFolder, folder);
    } else {
      throw new IllegalArgumentException("this set keeps its hosts: add others with --add-to");
    }
  }

  private static void upgradeFormat1(Path oldFolder, Path folder, List<String> hosts)
      throws IOException {
    Map<Role, String> passwords = new EnumMap<>(Role.class);
    KeyringFormat1 node = KeyringFormat1.read(fileOf(oldFolder, Role.NODE));
    for (Role role : Stream.of(Role.values()).limit(node.passwordHashes().size()).toList()) {
      KeyringFormat1 old = KeyringFormat1.read(fileOf(oldFolder, role));
      if (old.setId() != node.setId() || old.role() != role) {
        throw new IOException(
            "%s is not the %s file of the node's set".formatted(fileOf(oldFolder, role), role));
      }
      passwords.put(role, old.password());
    }
    CredentialsFolder.create(
        folder,
        Issuer.issue(
            node.tls(),
            hosts.isEmpty() ? node.hosts() : hosts,
            role -> passwords.getOrDefault(role, Issuer.newPassword())));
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
    return secured() && keyring().tls();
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
  public Optional<HostCertificate> hostCertificate(InetSocketAddress address) throws IOException {
    return keys == null ? Optional.empty() : Optional.of(keys.hostKey.forServingOn(address));
  }

  public String caPem() {
    return Keyring.caPemOf(keyringsOf(sets()));
  }

  /** This role's password for gateways and the web page. It opens no link to a node. */
  public String password() {
    return keyring().password();
  }

  /**
   * This role's in each set that is accepted, with the one in use first. Unless {@link #secured},
   * it is the empty one.
   */
  public List<String> passwords() {
    return secured() ? keyringsOf(sets()).stream().map(Keyring::password).toList() : List.of("");
  }

  /**
   * The role that a password belongs to, in a set that is accepted. Any role's file can check every
   * password.
   */
  public Optional<Role> roleOfPassword(String password) {
    byte[] hash = Digests.hash(password.getBytes(UTF_8));
    return keyringsOf(sets()).stream().flatMap(set -> set.roleOfHash(hash).stream()).findFirst();
  }

  /** The set that this end dials with. */
  LinkKeys used() {
    return sets().get(0);
  }

  Optional<LinkKeys> accepted(long setId) {
    return sets().stream().filter(set -> set.setId() == setId).findFirst();
  }

  Keyring keyring() {
    return used().keyring();
  }

  private List<LinkKeys> sets() {
    return keys().sets.get();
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
