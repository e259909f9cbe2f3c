package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.evbuf.protocol.Role;

/**
 * Makes one set of keyrings under a certificate authority whose key is then forgotten. This is the
 * only class that needs Bouncy Castle.
 */
final class Issuer {
  private static final Duration VALIDITY = Duration.ofDays(30 * 365);
  private static final Duration CLOCK_ERROR = Duration.ofDays(1);

  private record Secrets(
      Role role, byte[] linkKey, String password, KeyPair keys, byte[] certificate) {}

  private final long setId = ByteBuffer.wrap(Digests.random()).getLong();
  private final X500Name caName = new X500Name("CN=evbuf authority " + Long.toHexString(setId));
  private final KeyPair caKeys = newKeys();
  private final JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();

  private Issuer() throws GeneralSecurityException {}

  static List<Keyring> issue(boolean tls, List<String> hosts) throws IOException {
    try {
      return new Issuer().keyrings(tls, hosts);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
  }

  private List<Keyring> keyrings(boolean tls, List<String> hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    List<Secrets> all = new ArrayList<>();
    for (Role role : Role.values()) {
      KeyPair keys = newKeys();
      String password = HexFormat.of().formatHex(Digests.random());
      all.add(new Secrets(role, Digests.random(), password, keys, certify(role, keys, hosts)));
    }
    List<byte[]> passwordHashes =
        all.stream().map(each -> Digests.hash(each.password.getBytes(UTF_8))).toList();
    List<Keyring.Verifier> verifiers =
        all.stream()
            .map(
                each ->
                    new Keyring.Verifier(each.role, Digests.hash(each.linkKey), Digests.random()))
            .toList();
    byte[] ca = caCertificate();
    return all.stream()
        .map(
            own ->
                new Keyring(
                    setId,
                    own.role,
                    tls,
                    own.linkKey,
                    own.password,
                    passwordHashes,
                    own.role == Role.NODE ? verifiers : List.of(verifiers.get(own.role.ordinal())),
                    own.keys.getPrivate().getEncoded(),
                    own.certificate,
                    all.get(Role.NODE.ordinal()).certificate,
                    ca))
        .toList();
  }

  private byte[] caCertificate() throws IOException, OperatorCreationException {
    return sign(
        draft(caName, caKeys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  private byte[] certify(Role role, KeyPair keys, List<String> hosts)
      throws IOException, OperatorCreationException {
    GeneralName[] names =
        Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
            .map(Issuer::nameOf)
            .toArray(GeneralName[]::new);
    return sign(
        draft(new X500Name("CN=evbuf " + role), keys)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
  }

  private static GeneralName nameOf(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    } else if (host.matches("(\\*\\.)?[A-Za-z0-9._-]{1,253}")) {
      return new GeneralName(GeneralName.dNSName, host);
    }
    throw new IllegalArgumentException("'" + host + "' is neither a host name nor an IP address");
  }

  private X509v3CertificateBuilder draft(X500Name subject, KeyPair keys) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            caName,
            new BigInteger(1, Digests.random(), 0, 16),
            Date.from(now.minus(CLOCK_ERROR)),
            Date.from(now.plus(VALIDITY)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            keyIds.createSubjectKeyIdentifier(keys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            keyIds.createAuthorityKeyIdentifier(caKeys.getPublic()));
  }

  private byte[] sign(X509v3CertificateBuilder draft)
      throws IOException, OperatorCreationException {
    return draft
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(caKeys.getPrivate()))
        .getEncoded();
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
