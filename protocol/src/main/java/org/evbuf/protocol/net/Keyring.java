package org.evbuf.protocol.net;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;

/**
 * What one role's credentials file holds.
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
  private static final Codec<Keyring> CODEC = Codec.of(Keyring.class);

  byte[] certificateOf(Role wanted) {
    return certificates.get(wanted.ordinal());
  }

  String toText() {
    String note = "Role %s, TLS %s. Keep this file secret.".formatted(role, tls ? "on" : "off");
    return KeyringFile.textOf(FORMAT, note, CODEC.encode(this));
  }

  static Keyring read(Path file) throws IOException {
    KeyringFile content = KeyringFile.read(file);
    if (content.format() == KeyringFormat1.FORMAT) {
      throw new IOException(
          file
              + " was made by evbuf 0.4.0 or earlier. Move its set over, with the same passwords:"
              + " evbuf credentials --upgrade OLD_DIR --out NEW_DIR");
    } else if (content.format() != FORMAT) {
      throw new IOException(file + " was made by a later version of evbuf");
    }
    return content.decode(CODEC);
  }

  @Override
  public String toString() {
    return "the keys of role " + role;
  }
}
