package org.evbuf.protocol.net;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/** One role's keys in one set, ready for TLS. Only a node has an {@code acceptor}. */
record LinkKeys(Keyring keyring, SslContext dialler, @Nullable SslContext acceptor) {
  static LinkKeys of(Keyring keyring) throws IOException, GeneralSecurityException {
    PrivateKey key = Certificates.privateKey(keyring.privateKey());
    X509Certificate own = Certificates.parse(keyring.certificateOf(keyring.role()));
    // Each end trusts the very certificates that it expects, so no host name or chain is checked.
    SslContext dialler =
        forLinks(
            SslContextBuilder.forClient()
                .keyManager(key, own)
                .trustManager(Certificates.parse(keyring.certificateOf(Role.NODE)))
                .endpointIdentificationAlgorithm(null));
    SslContext acceptor =
        keyring.role() != Role.NODE
            ? null
            : forLinks(
                SslContextBuilder.forServer(key, own)
                    .trustManager(Certificates.parseAll(keyring.certificates()))
                    .clientAuth(ClientAuth.REQUIRE));
    return new LinkKeys(keyring, dialler, acceptor);
  }

  /**
   * Netty passes the key through a key store in memory. One of the default type would derive a
   * password for it three times over, which takes a new JVM 0.4 s.
   */
  private static SslContext forLinks(SslContextBuilder builder) throws IOException {
    return builder.protocols("TLSv1.3").keyStoreType("JKS").build();
  }

  long setId() {
    return keyring.setId();
  }
}
