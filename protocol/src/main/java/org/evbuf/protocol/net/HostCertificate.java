package org.evbuf.protocol.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import java.time.Instant;
import java.util.function.Supplier;

/** What a gateway, the web page or metrics serve TLS under. It follows its host's file. */
public final class HostCertificate {
  private final Supplier<HostKeys.Key> key;

  HostCertificate(Supplier<HostKeys.Key> key) {
    this.key = key;
  }

  /** For a connection that has just been accepted. */
  public SslHandler newHandler(ByteBufAllocator allocator) {
    return key.get().context().newHandler(allocator);
  }

  /** When clients will start to refuse it. */
  public Instant end() {
    return key.get().end();
  }
}
