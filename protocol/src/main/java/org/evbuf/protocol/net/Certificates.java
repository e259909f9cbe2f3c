package org.evbuf.protocol.net;

import java.io.ByteArrayInputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Certificates and keys in DER and PEM. */
final class Certificates {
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
}
