package org.evbuf.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.peer.Packet;

/**
 * A Jazzer target: any bytes, as any kind of frame, are either malformed or a message that survives
 * being encoded and decoded again. The input's first byte picks the kind.
 */
public final class WireFuzzer {
  private static final List<Class<?>> TYPES =
      List.of(Call.class, Response.class, ClusterMap.class, Packet.class);
  private static final List<Codec<?>> CODECS = TYPES.stream().<Codec<?>>map(Codec::ofUnit).toList();

  private WireFuzzer() {}

  /** The argument is the corpus folder. */
  public static void fuzzerInitialize(String[] arguments) throws IOException {
    List<byte[]> seeds = seeds();
    for (int i = 0; i < seeds.size(); i++) {
      Files.write(Path.of(arguments[0], "seed" + i), seeds.get(i));
    }
  }

  public static void fuzzerTestOneInput(byte[] input) {
    decodes(input);
  }

  /** Valid inputs of every kind. */
  static List<byte[]> seeds() {
    Nonsense nonsense = new Nonsense(new SplittableRandom(1));
    return IntStream.range(0, 600)
        .mapToObj(i -> seed(i % TYPES.size(), TYPES.get(i % TYPES.size()), nonsense))
        .toList();
  }

  private static <T> byte[] seed(int kind, Class<T> type, Nonsense nonsense) {
    ByteBuf seed = Unpooled.buffer().writeByte(kind);
    Codec.ofUnit(type).write(seed, nonsense.of(type));
    return ByteBufUtil.getBytes(seed);
  }

  static boolean decodes(byte[] input) {
    return input.length > 0
        && decodes(
            CODECS.get(Math.floorMod(input[0], CODECS.size())),
            Unpooled.wrappedBuffer(input).skipBytes(1));
  }

  private static <T> boolean decodes(Codec<T> codec, ByteBuf frame) {
    T message;
    try {
      message = codec.decode(frame);
    } catch (MalformedException e) {
      return false;
    }
    byte[] encoded = codec.encode(message);
    assertThat(codec.encode(codec.decode(encoded))).isEqualTo(encoded);
    return true;
  }
}
