package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PayloadBuffersTest {
  @Test
  void noMemoryIsLentTwiceAtOnce() {
    Random random = new Random(1);
    List<ByteBuf> inUse = new ArrayList<>();
    for (int i = 0; i < 500 || !inUse.isEmpty(); i++) {
      if (i < 500) {
        int bytes = 4 + random.nextInt(1 << (18 + i % 6));
        inUse.add(PayloadBuffers.take(bytes).writeInt(bytes));
      }
      if (i >= 60) {
        ByteBuf done = inUse.remove(random.nextInt(inUse.size()));
        assertThat(done.readInt()).isEqualTo(done.maxCapacity());
        done.release();
      }
    }
  }
}
