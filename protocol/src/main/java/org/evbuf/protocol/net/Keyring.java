package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;

/**
 * What one role's credentials file holds. The file is {@link #HEADER}, a line for people, then this
 * record in Base64.
 *
 * @param setId the same in all the files that were made together; not secret
 * @param linkKey proves the role to a node
 * @param password proves the role to a gateway or the web page, and is of no use on a link
 * @param passwordHashes every role's, by ordinal
 * @param verifiers a node has every role's, and any other role its own
 * @param privateKey PKCS #8, for {@code certificate}
 * @param certificate this role's, in DER like the next two
 * @param nodeCertificate the only one that a dialler accepts
 */
record Keyring(
    long setId,
    Role role,
    boolean tls,
    byte[] linkKey,
    String password,
    List<byte[]> passwordHashes,
    List<Verifier> verifiers,
    byte[] privateKey,
    byte[] certificate,
    byte[] nodeCertificate,
    byte[] caCertificate) {

  private static final String HEADER = "evbuf credentials, format 1\n";
  private static final Codec<Keyring> CODEC = Codec.of(Keyring.class);
  private static final int MAX_FILE_BYTES = 1 << 20;

  /**
   * Checks a role's proof without being able to make one, as SCRAM's stored keys do (RFC 5802).
   *
   * @param answerKey signs the node's answer
   */
  record Verifier(Role role, byte[] linkKeyHash, byte[] answerKey) {}

  Verifier verifierOf(Role wanted) {
    return verifiers.stream().filter(each -> each.role == wanted).findFirst().orElseThrow();
  }

  String toText() {
    return HEADER
        + "Role %s, TLS %s. Keep this file secret.\n".formatted(role, tls ? "on" : "off")
        + Base64.getEncoder().encodeToString(CODEC.encode(this))
        + "\n";
  }

  static Keyring read(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new NoSuchFileException(file.toString(), null, "there is no credentials file here");
    }
    String text = Files.size(file) > MAX_FILE_BYTES ? "" : Files.readString(file, ISO_8859_1);
    List<String> lines = text.lines().toList();
    if (!text.startsWith(HEADER) || lines.size() < 3) {
      throw new IOException(file + " is not a credentials file of this version of evbuf");
    }
    try {
      return CODEC.decode(Base64.getDecoder().decode(lines.get(2)));
    } catch (IllegalArgumentException | MalformedException e) {
      throw new IOException("the credentials in " + file + " are damaged", e);
    }
  }

  @Override
  public String toString() {
    return "the keys of role " + role;
  }
}
