package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTest {
  /** On the wire, the same as a byte array. */
  private static final Codec<ByteBuf> BUFFER = Codec.of(ByteBuf.class);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lentAndCopiedBuffersArriveInOrderAndAreGivenBack(boolean tls) throws Exception {
    Credentials.generate(folder.resolve("set"), tls, List.of());
    Credentials own = Credentials.load(Credentials.fileOf(folder.resolve("set"), Role.NODE));
    Random random = new Random(1);
    byte[] bytes = new byte[1 << 20];
    random.nextBytes(bytes);
    ByteBuf memory =
        Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(bytes.length)).setBytes(0, bytes);
    int[] lengths = IntStream.range(0, 300).map(i -> random.nextInt(1 << (i % 20))).toArray();
    try (Endpoint receiver = new Endpoint(own);
        Endpoint near = new Endpoint(own);
        Endpoint far = new Endpoint(own)) {
      String address = receiver.listen();
      Link link =
          near.call(() -> new Relay(near.transport.loop, far.transport).dial(address, near));
      near.run(
          () -> {
            for (int i = 0; i < lengths.length; i++) {
              ByteBuf part = memory.slice(i, lengths[i]);
              link.send(BUFFER, i % 3 == 0 ? part : part.asReadOnly());
              if (i % 7 == 6) {
                link.flush();
              }
            }
            assertThat(memory.refCnt()).as("lent, not copied").isGreaterThan(1);
            link.flush();
          });
      for (int i = 0; i < lengths.length; i++) {
        assertThat(receiver.nextFrame().bytes())
            .isEqualTo(Arrays.copyOfRange(bytes, i, i + lengths[i]));
      }
      assertThat(far.call(link::queuedBytes)).isZero();
      assertThat(far.call(memory::refCnt)).isOne();
    }
  }

  @Test
  void aLinkThatNeverOpensGivesItsBuffersBack() throws Exception {
    Credentials own = Credentials.none(Role.NODE);
    ByteBuf memory = Unpooled.wrappedBuffer(new byte[1 << 16]);
    try (Endpoint near = new Endpoint(own);
        Endpoint far = new Endpoint(own)) {
      Link link =
          near.call(
              () -> {
                Link dialled = new Relay(near.transport.loop, far.transport).dial("no port", near);
                dialled.send(BUFFER, memory.asReadOnly());
                dialled.flush();
                dialled.send(BUFFER, memory.asReadOnly());
                return dialled;
              });
      Endpoint.Close close = near.nextClose();
      assertThat(close.link()).isSameAs(link);
      assertThat(close.ending()).isEqualTo(Link.Ending.UNREACHABLE);
      assertThat(far.call(memory::refCnt)).isOne();
    }
  }
}
