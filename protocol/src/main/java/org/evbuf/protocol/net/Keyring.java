package org.evbuf.protocol.net;

import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;

/**
 * What one role holds of one set. A credentials file has one, or two while a set is replaced.
 *
 * @param setId the same in all the files that were made together; not secret
 * @param password proves the role to a gateway or the web page, and is of no use on a link
 * @param passwordHashes every role's, by ordinal
 * @param privateKey PKCS #8, for this role's certificate
 * @param certificates every role's, by ordinal, in DER; each is self-signed, and for links alone
 * @param caCertificate vouches for hosts
 */
record Keyring(
    long setId,
    Role role,
    boolean tls,
    String password,
    List<byte[]> passwordHashes,
    byte[] privateKey,
    List<byte[]> certificates,
    byte[] caCertificate) {

  private static final int FORMAT = 2;
  private static final int TWO_SETS_FORMAT = 3;
  private static final Codec<Keyring> CODEC = Codec.of(Keyring.class);

  record TwoSets(Keyring used, Keyring accepted) {}

  /** Those that there were when the set was made or upgraded. */
  List<Role> roles() {
    return Stream.of(Role.values()).limit(certificates.size()).toList();
  }

  byte[] certificateOf(Role wanted) {
    return certificates.get(wanted.ordinal());
  }

  Optional<Role> roleOfHash(byte[] passwordHash) {
    return roles().stream()
        .filter(each -> MessageDigest.isEqual(passwordHash, passwordHashes.get(each.ordinal())))
        .findFirst();
  }

  static String caPemOf(List<Keyring> sets) {
    return sets.stream()
        .map(set -> Certificates.pem(set.caCertificate))
        .collect(Collectors.joining());
  }

  static String describe(List<Keyring> sets) {
    Keyring used = sets.get(0);
    return "Role %s, TLS %s, set %x%s."
        .formatted(
            used.role,
            used.tls ? "on" : "off",
            used.setId,
            sets.size() == 1 ? "" : "; it also accepts set %x".formatted(sets.get(1).setId));
  }

  static String textOf(List<Keyring> sets) {
    String note = describe(sets) + " Keep this file secret.";
    return sets.size() == 1
        ? KeyringFile.textOf(FORMAT, note, CODEC.encode(sets.get(0)))
        : KeyringFile.textOf(
            TWO_SETS_FORMAT,
            note,
            Codec.of(TwoSets.class).encode(new TwoSets(sets.get(0), sets.get(1))));
  }

  /** The set that the file's holder uses. */
  static Keyring read(Path file) throws IOException {
    return readAll(file).get(0);
  }

  static List<Keyring> readAll(Path file) throws IOException {
    KeyringFile content = KeyringFile.read(file);
    if (content.format() == KeyringFormat1.FORMAT) {
      throw new IOException(
          file
              + " was made by evbuf 0.4.0 or earlier. Move its set over, with the same passwords:"
              + " evbuf credentials --upgrade OLD_DIR --out NEW_DIR");
    } else if (content.format() == TWO_SETS_FORMAT) {
      TwoSets sets = content.decode(Codec.of(TwoSets.class));
      return List.of(sets.used, sets.accepted);
    } else if (content.format() != FORMAT) {
      throw new IOException(file + " was made by a later version of evbuf");
    }
    return List.of(content.decode(CODEC));
  }

  @Override
  public String toString() {
    return "the keys of role " + role;
  }
}
