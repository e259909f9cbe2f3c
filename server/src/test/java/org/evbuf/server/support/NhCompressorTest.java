package org.evbuf.server.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NhCompressorTest {
  private final Random random = new Random(1);
  private final long[] key = random.longs(NhCompressor.BLOCK_WORDS).toArray();
  private final byte[] block = new byte[NhCompressor.BLOCK_WORDS * Long.BYTES];
  private final NhCompressor compressor = new NhCompressor(LongBuffer.wrap(key));

  @ParameterizedTest
  @ValueSource(ints = {512, 527, 2048, 2049, 2064, 5000})
  void itFollowsTheDefinitionWhereverTheValueLies(int length) {
    byte[] value = new byte[length];
    random.nextBytes(value);
    ByteBuf direct = Unpooled.directBuffer().writeZero(3).writeBytes(value).writeLong(-1);

    assertThat(compressor.compress(direct, 3, length, block))
        .isEqualTo(compressor.compress(Unpooled.wrappedBuffer(value), 0, length, block))
        .isEqualTo(byDefinition(Unpooled.wrappedBuffer(value)));
    direct.release();
  }

  @ParameterizedTest
  @ValueSource(ints = {512, 2063, 4200})
  void everyBitCounts(int length) {
    byte[] value = new byte[length];
    Set<ByteBuffer> results = new HashSet<>();
    for (int bit = 0; bit < Byte.SIZE * length; bit++) {
      value[bit / Byte.SIZE] = (byte) (1 << bit % Byte.SIZE);
      results.add(
          ByteBuffer.wrap(compressor.compress(Unpooled.wrappedBuffer(value), 0, length, block)));
      value[bit / Byte.SIZE] = 0;
    }

    assertThat(results.size()).isEqualTo(Byte.SIZE * length);
  }

  private byte[] byDefinition(ByteBuf value) {
    ByteBuf result = Unpooled.buffer();
    while (value.readableBytes() >= 16) {
      int pairs = Math.min(value.readableBytes() / 16, key.length / 2);
      ByteBuf block = value.readSlice(16 * pairs);
      long low = 0;
      long high = 0;
      for (int i = 0; i < pairs; i++) {
        BigInteger product = keyed(block, i).multiply(keyed(block, pairs + i));
        low += product.longValue();
        high += product.shiftRight(Long.SIZE).longValue();
      }
      result.writeLong(low).writeLong(high);
    }
    return ByteBufUtil.getBytes(result.writeBytes(value));
  }

  private BigInteger keyed(ByteBuf block, int word) {
    return BigInteger.valueOf(block.getLongLE(Long.BYTES * word) + key[word]);
  }
}
