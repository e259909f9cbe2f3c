package org.evbuf.protocol.net;

import io.netty.util.NetUtil;
import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Certificates and keys in DER and PEM. */
final class Certificates {
  /** The names that each host's certificate starts with. */
  static final List<String> LOOPBACK = List.of(HostKeys.LOCALHOST, "127.0.0.1", "::1");

  private Certificates() {}

  /** Takes DER, or PEM that starts with a certificate. */
  static X509Certificate parse(byte[] bytes) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(bytes));
  }

  static List<X509Certificate> parseAll(List<byte[]> encoded) throws CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (byte[] each : encoded) {
      certificates.add(parse(each));
    }
    return certificates;
  }

  static String pem(byte[] certificate) {
    return pem("CERTIFICATE", certificate);
  }

  static String pem(String label, byte[] der) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }

  /** Takes PKCS #8. */
  static PrivateKey privateKey(byte[] der) throws GeneralSecurityException {
    return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(der));
  }

  /** The names and addresses that a certificate is for, apart from loopback. */
  static List<String> hostNames(X509Certificate certificate) throws CertificateException {
    return certificate.getSubjectAlternativeNames().stream()
        .skip(LOOPBACK.size())
        .map(typeAndName -> (String) typeAndName.get(1))
        .map(name -> NetUtil.isValidIpV6Address(name) ? shortened(name) : name)
        .toList();
  }

  private static String shortened(String ipV6Address) {
    return NetUtil.toAddressString(NetUtil.getByName(ipV6Address));
  }
}
