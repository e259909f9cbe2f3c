package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.evbuf.protocol.Role;

/**
 * Makes one set of credentials. Roles get self-signed certificates, for links to nodes. Hosts get
 * certificates from an authority whose key no role holds, so that a client that trusts the
 * authority takes no role for a server. This is the only class that needs Bouncy Castle.
 */
final class Issuer {
  private static final Duration VALIDITY = Duration.ofDays(30 * 365);
  private static final Duration CLOCK_ERROR = Duration.ofDays(1);

  /** Apple's systems refuse a server's certificate that spans more than 825 days. */
  private static final Duration HOST_VALIDITY = Duration.ofDays(820);

  /** A set: each role's keyring, and each host's files under its first name. */
  record Issued(List<Keyring> keyrings, Map<String, Host> hosts, String caKeyPem) {}

  /**
   * @param pem its certificate and key
   * @param trustPem the authority's certificate, narrowed so that it vouches for this host alone
   */
  record Host(String pem, String trustPem) {}

  private record Subject(X500Name name, KeyPair keys) {}

  private final long setId;
  private final Subject authority;
  private final JcaX509ExtensionUtils keyIds = new JcaX509ExtensionUtils();

  private Issuer(long setId, KeyPair authorityKeys) throws GeneralSecurityException {
    this.setId = setId;
    authority = new Subject(nameFor("authority", setId), authorityKeys);
  }

  static Issued issue(boolean tls, List<String> hosts, Function<Role, String> passwords)
      throws IOException {
    try {
      Issuer issuer = new Issuer(ByteBuffer.wrap(Digests.random()).getLong(), newKeys());
      Map<String, Host> issued =
          issuer.hosts(Stream.concat(Stream.of(HostKeys.LOCALHOST), hosts.stream()).toList());
      byte[] ca = sign(issuer.authorityDraft(), issuer.authority);
      return new Issued(
          issuer.keyrings(List.of(), tls, ca, passwords), issued, keyPem(issuer.authority));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
  }

  /** Makes more hosts' files for a set, by their first names. */
  static Map<String, Host> forHosts(Keyring set, Path caKeyFile, List<String> hosts)
      throws IOException {
    try {
      PublicKey known = Certificates.parse(set.caCertificate()).getPublicKey();
      PrivateKey key = Certificates.privateKey(derIn(caKeyFile));
      Map<String, Host> issued = new Issuer(set.setId(), new KeyPair(known, key)).hosts(hosts);
      for (Host host : issued.values()) {
        Certificates.parse(host.pem.getBytes(UTF_8)).verify(known);
      }
      return issued;
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException(caKeyFile + " is damaged, or is the key of another set", e);
    }
  }

  private static byte[] derIn(Path pemFile) throws IOException, GeneralSecurityException {
    String base64 = String.join("", TextFile.lines(pemFile)).replaceAll("-----[A-Z ]+-----", "");
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw new GeneralSecurityException(e);
    }
  }

  static String newPassword() {
    return HexFormat.of().formatHex(Digests.random());
  }

  /** A set's keyrings, with those of the roles that it lacks. All else stays as it is. */
  static List<Keyring> withAllRoles(List<Keyring> set) throws IOException {
    Keyring any = set.get(0);
    try {
      // A role signs for itself, so the authority's key isn't needed.
      return new Issuer(any.setId(), newKeys())
          .keyrings(set, any.tls(), any.caCertificate(), role -> newPassword());
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IOException("cannot make certificates: " + e.getMessage(), e);
    }
  }

  private List<Keyring> keyrings(
      List<Keyring> kept, boolean tls, byte[] ca, Function<Role, String> passwordOf)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    List<String> passwords = new ArrayList<>();
    List<byte[]> keys = new ArrayList<>();
    List<byte[]> certificates = new ArrayList<>();
    for (Keyring keyring : kept) {
      passwords.add(keyring.password());
      keys.add(keyring.privateKey());
      certificates.add(keyring.certificateOf(keyring.role()));
    }
    for (Role role : Stream.of(Role.values()).skip(kept.size()).toList()) {
      Subject subject = new Subject(nameFor(role.name(), setId), newKeys());
      passwords.add(passwordOf.apply(role));
      keys.add(subject.keys.getPrivate().getEncoded());
      certificates.add(roleCertificate(role, subject));
    }
    List<byte[]> hashes =
        passwords.stream().map(each -> Digests.hash(each.getBytes(UTF_8))).toList();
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
            ? leaf(
                subject,
                subject,
                VALIDITY,
                KeyPurposeId.id_kp_clientAuth,
                KeyPurposeId.id_kp_serverAuth)
            : leaf(subject, subject, VALIDITY, KeyPurposeId.id_kp_clientAuth);
    return sign(draft, subject);
  }

  private X509v3CertificateBuilder authorityDraft() throws IOException {
    return draft(authority, authority, VALIDITY)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
  }

  private Map<String, Host> hosts(List<String> hosts)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    Map<String, List<String>> namesByHost = new LinkedHashMap<>();
    for (String host : hosts) {
      List<String> names =
          Stream.of(host.toLowerCase(Locale.ROOT).split("\\+", -1)).map(String::strip).toList();
      namesByHost
          .computeIfAbsent(names.get(0), first -> new ArrayList<>(Certificates.LOOPBACK))
          .addAll(names);
    }
    Map<String, Host> issued = new LinkedHashMap<>();
    for (Map.Entry<String, List<String>> host : namesByHost.entrySet()) {
      issued.put(host.getKey(), host(host.getKey(), host.getValue()));
    }
    return issued;
  }

  private Host host(String firstName, List<String> names)
      throws GeneralSecurityException, OperatorCreationException, IOException {
    GeneralNames alternatives =
        new GeneralNames(names.stream().distinct().map(Issuer::nameOf).toArray(GeneralName[]::new));
    // A common name has at most 64 characters, and a domain component has no bound.
    X500Name name =
        new X500NameBuilder()
            .addRDN(BCStyle.DC, firstName)
            .addRDN(nameFor("host", setId).getRDNs()[0].getFirst())
            .build();
    Subject host = new Subject(name, newKeys());
    X509v3CertificateBuilder draft =
        leaf(host, authority, HOST_VALIDITY, KeyPurposeId.id_kp_serverAuth)
            .addExtension(Extension.subjectAlternativeName, false, alternatives);
    // Every host has the loopback names, so only its subject tells it from the others.
    GeneralSubtree[] permitted = {new GeneralSubtree(new GeneralName(name))};
    X509v3CertificateBuilder narrowed =
        authorityDraft()
            .addExtension(Extension.nameConstraints, true, new NameConstraints(permitted, null));
    return new Host(
        Certificates.pem(sign(draft, authority)) + keyPem(host),
        Certificates.pem(sign(narrowed, authority)));
  }

  private static String keyPem(Subject subject) {
    return Certificates.pem("PRIVATE KEY", subject.keys.getPrivate().getEncoded());
  }

  private static GeneralName nameOf(String host) {
    if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    } else if (host.matches("(\\*\\.)?[a-z0-9._-]{1,249}")) {
      return new GeneralName(GeneralName.dNSName, host);
    }
    throw new IllegalArgumentException("'" + host + "' is neither a host name nor an IP address");
  }

  private static X500Name nameFor(String what, long setId) {
    return new X500Name("CN=evbuf " + what + " " + Long.toHexString(setId));
  }

  private X509v3CertificateBuilder leaf(
      Subject subject, Subject signer, Duration life, KeyPurposeId... purposes) throws IOException {
    return draft(subject, signer, life)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
  }

  private X509v3CertificateBuilder draft(Subject subject, Subject signer, Duration life)
      throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            signer.name,
            new BigInteger(1, Digests.random(), 0, 16),
            Date.from(now.minus(CLOCK_ERROR)),
            Date.from(now.plus(life)),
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
