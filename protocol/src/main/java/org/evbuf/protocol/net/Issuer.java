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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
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
 * Makes one set of credentials. Roles get self-signed certificates, for links to nodes. Hosts get
 * certificates from an authority whose key is then forgotten, so that a client that trusts the
 * authority takes no role for a server. This is the only class that needs Bouncy Castle.
 */
final class Issuer {
  private static final Duration VALIDITY = Duration.ofDays(30 * 365);
  private static final Duration CLOCK_ERROR = Duration.ofDays(1);
  private static final List<String> LOOPBACK = List.of(HostKeys.LOCALHOST, "127.0.0.1", "::1");

  /** A set: each role's keyring, and each host's certificate and key under its first name. */
  record Issued(List<Keyring> keyrings, Map<String, String> hostPems) {}

  private record Subject(X500Name name, KeyPair keys) {}

  private final long setId = ByteBuffer.wrap(Digests.random()).getLong();
  private final Subject authority = subject("authority");
  private final JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();

  private Issuer() throws GeneralSecurityException {}

  static Issued issue(boolean tls, List<String> hosts, Function<Role, String> passwords)
      throws IOException {
    try {
      Issuer issuer = new Issuer();
      Map<String, String> hostPems = issuer.hostPems(hosts);
      return new Issued(issuer.keyrings(tls, passwords), hostPems);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
  }

  static String newPassword() {
    return HexFormat.of().formatHex(Digests.random());
  }

  private List<Keyring> keyrings(boolean tls, Function<Role, String> passwordOf)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    List<String> passwords = Stream.of(Role.values()).map(passwordOf).toList();
    List<byte[]> hashes =
        passwords.stream().map(each -> Digests.hash(each.getBytes(UTF_8))).toList();
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> certificates = new ArrayList<>();
    for (Role role : Role.values()) {
      Subject subject = subject(role.name());
      keys.add(subject.keys.getPrivate().getEncoded());
      certificates.add(roleCertificate(role, subject));
    }
    byte[] ca = caCertificate();
    List<Keyring> keyrings = new ArrayList<>();
    for (Role role : Role.values()) {
      int own = role.ordinal();
      keyrings.add(
          new Keyring(
              setId, role, tls, passwords.get(own), hashes, keys.get(own), certificates, ca));
    }
    return keyrings;
  }

  private byte[] roleCertificate(Role role, Subject subject)
      throws IOException, OperatorCreationException {
    X509v3CertificateBuilder draft =
        role == Role.NODE
            ? leaf(subject, subject, KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth)
            : leaf(subject, subject, KeyPurposeId.id_kp_clientAuth);
    return sign(draft, subject);
  }

  private byte[] caCertificate() throws IOException, OperatorCreationException {
    return sign(
        draft(authority, authority)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        authority);
  }

  private Map<String, String> hostPems(List<String> hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    Map<String, List<String>> namesByHost = new LinkedHashMap<>();
    namesByHost.put(HostKeys.LOCALHOST, new ArrayList<>(LOOPBACK));
    for (String host : hosts) {
      List<String> names =
          Stream.of(host.toLowerCase(Locale.ROOT).split("\\+", -1)).map(String::strip).toList();
      namesByHost.computeIfAbsent(names.get(0), first -> new ArrayList<>(LOOPBACK)).addAll(names);
    }
    Map<String, String> pems = new LinkedHashMap<>();
    for (Map.Entry<String, List<String>> host : namesByHost.entrySet()) {
      pems.put(host.getKey(), hostPem(host.getValue()));
    }
    return pems;
  }

  private String hostPem(List<String> names)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    GeneralNames alternatives =
        new GeneralNames(names.stream().distinct().map(Issuer::nameOf).toArray(GeneralName[]::new));
    Subject host = subject("host");
    X509v3CertificateBuilder draft =
        leaf(host, authority, KeyPurposeId.id_kp_serverAuth)
            .addExtension(Extension.subjectAlternativeName, false, alternatives);
    return Certificates.pem(sign(draft, authority))
        + Certificates.pem("PRIVATE KEY", host.keys.getPrivate().getEncoded());
  }

  private static GeneralName nameOf(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    } else if (host.matches("(\\*\\.)?[a-z0-9._-]{1,249}")) {
      return new GeneralName(GeneralName.dNSName, host);
    }
    throw new IllegalArgumentException("'" + host + "' is neither a host name nor an IP address");
  }

  private Subject subject(String what) throws GeneralSecurityException {
    return new Subject(new X500Name("CN=evbuf " + what + " " + Long.toHexString(setId)), newKeys());
  }

  private X509v3CertificateBuilder leaf(Subject subject, Subject signer, KeyPurposeId... purposes)
      throws IOException {
    return draft(subject, signer)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private X509v3CertificateBuilder draft(Subject subject, Subject signer) throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            signer.name,
            new BigInteger(1, Digests.random(), 0, 16),
            Date.from(now.minus(CLOCK_ERROR)),
            Date.from(now.plus(VALIDITY)),
            subject.name,
            subject.keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            keyIds.createSubjectKeyIdentifier(subject.keys.getPublic()))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            keyIds.createAuthorityKeyIdentifier(signer.keys.getPublic()));
  }

  private static byte[] sign(X509v3CertificateBuilder draft, Subject signer)
      throws IOException, OperatorCreationException {
    return draft
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.keys.getPrivate()))
        .getEncoded();
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }
}
