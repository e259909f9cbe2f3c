package org.evbuf.protocol.net;

import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;

/** A credentials file of 0.4.0 or earlier, which is read only to be upgraded. */
record KeyringFormat1(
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

  static final int FORMAT = 1;

  record Verifier(Role role, byte[] linkKeyHash, byte[] answerKey) {}

  static KeyringFormat1 read(Path file) throws IOException {
    KeyringFile content = KeyringFile.read(file);
    if (content.format() != FORMAT) {
      throw new IOException(file + " needs no upgrade: it is newer than evbuf 0.4.0");
    }
    return content.decode(Codec.of(KeyringFormat1.class));
  }

  /** The hosts that the set was made for. */
  List<String> hosts() throws IOException {
    try {
      return Certificates.hostNames(Certificates.parse(certificate));
    } catch (CertificateException e) {
      throw new IOException("the certificate of role " + role + " is damaged", e);
    }
  }

  @Override
  public String toString() {
    return "the old keys of role " + role;
  }
}
