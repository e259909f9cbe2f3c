package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.evbuf.protocol.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** With both engines, as the JDK's runs where BoringSSL can't load. */
class TlsRecordsTest {
  private static final int WHOLE = Integer.MAX_VALUE;

  private final Random random = new Random(1);
  private final EmbeddedChannel dialler = new EmbeddedChannel();
  private final EmbeddedChannel node = new EmbeddedChannel();

  /** Returns the dialler's engine. */
  private SSLEngine open(SslProvider ofDialler, SslProvider ofNode) throws Exception {
    Keyring keys = Objects.requireNonNull(Credentials.inMemory(true).get(Role.NODE)).keyring();
    X509Certificate own = Certificates.parse(keys.certificateOf(Role.NODE));
    SslHandler client =
        SslContextBuilder.forClient()
            .sslProvider(ofDialler)
            .trustManager(own)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(Transport.ALLOCATOR);
    SslHandler server =
        SslContextBuilder.forServer(Certificates.privateKey(keys.privateKey()), own)
            .sslProvider(ofNode)
            .protocols("TLSv1.3")
            .build()
            .newHandler(Transport.ALLOCATOR);
    node.pipeline().addLast(server);
    dialler.pipeline().addLast(client);
    while (!dialler.outboundMessages().isEmpty()) {
      carry(dialler, node, WHOLE);
      carry(node, dialler, WHOLE);
    }
    assertThat(server.handshakeFuture().isSuccess()).isTrue();
    for (EmbeddedChannel end : List.of(dialler, node)) {
      TlsRecords.takeOver(end.pipeline(), least -> Unpooled.buffer(least + random.nextInt(least)));
    }
    return client.engine();
  }

  private static ByteBuf drain(Queue<Object> buffers) {
    ByteBuf all = Unpooled.buffer();
    for (Object each = buffers.poll(); each != null; each = buffers.poll()) {
      all.writeBytes((ByteBuf) each);
      ((ByteBuf) each).release();
    }
    return all;
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to, int readBytes) {
    ByteBuf bytes = drain(from.outboundMessages());
    while (bytes.isReadable()) {
      to.writeInbound(bytes.readRetainedSlice(Math.min(readBytes, bytes.readableBytes())));
    }
  }

  private void assertArrives(EmbeddedChannel from, EmbeddedChannel to, int length, int readBytes) {
    byte[] sent = new byte[length];
    random.nextBytes(sent);
    assertThat(from.writeAndFlush(Unpooled.wrappedBuffer(sent)).isSuccess()).isTrue();
    carry(from, to, readBytes);
    assertThat(ByteBufUtil.getBytes(drain(to.inboundMessages()))).isEqualTo(sent);
  }

  @ParameterizedTest
  @CsvSource({"JDK,JDK", "JDK,OPENSSL", "OPENSSL,JDK", "OPENSSL,OPENSSL"})
  void allThatHasArrivedIsPassedOnHoweverItIsCut(SslProvider ofDialler, SslProvider ofNode)
      throws Exception {
    open(ofDialler, ofNode);
    for (int readBytes : new int[] {333, 5000, 16_406, 100_000, WHOLE}) {
      for (int length : new int[] {0, 1, 16_384, 16_385, 15 * 16_384, 15 * 16_384 + 1, 600_000}) {
        assertArrives(dialler, node, length, readBytes);
      }
    }
    assertArrives(dialler, node, 100, 1);
    for (int i = 0; i < 50; i++) {
      assertArrives(node, dialler, random.nextInt(200_000), WHOLE);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void aLinkThatOnlyReceivesFollowsAChangeOfKeys(SslProvider ofNode) throws Exception {
    SSLEngine engine = open(SslProvider.JDK, ofNode);
    for (int i = 0; i < 3; i++) {
      // In TLS 1.3 this asks for new keys, as the JDK does by itself after 128 GiB.
      engine.beginHandshake();
      assertArrives(dialler, node, 100 << (5 * i), WHOLE);
      carry(node, dialler, WHOLE);
    }
    assertArrives(node, dialler, 100, WHOLE);
  }

  @ParameterizedTest
  @EnumSource(names = {"JDK", "OPENSSL"})
  void aChangedRecordIsNotPassedOn(SslProvider provider) throws Exception {
    open(provider, provider);
    dialler.writeOutbound(Unpooled.wrappedBuffer(new byte[1000]));
    ByteBuf record = drain(dialler.outboundMessages());
    record.setByte(500, ~record.getByte(500));

    assertThatThrownBy(() -> node.writeInbound(record)).isInstanceOf(SSLException.class);
    assertThat(node.inboundMessages()).isEmpty();
  }
}
