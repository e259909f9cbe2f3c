package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CopyThreadTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishedCopiesAreWholeWhetherOrNotTheThreadGetsToRun(boolean runs) {
    CopyThread copies = new CopyThread(runs ? ForkJoinPool.commonPool() : batch -> {});
    Random random = new Random(1);
    byte[] bytes = new byte[2 << 20];
    random.nextBytes(bytes);
    ByteBuf from = Unpooled.wrappedBuffer(bytes);
    ByteBuf into = Unpooled.wrappedBuffer(new byte[bytes.length]);
    for (int round = 0; round < 200; round++) {
      into.setZero(0, bytes.length);
      for (int at = 0, length; at < bytes.length; at += length) {
        length = Math.min(random.nextInt(100_000), bytes.length - at);
        copies.copySoon(from, at, into, at, length);
      }
      copies.finishCopies();
      assertThat(from.refCnt()).isOne();
      assertThat(into).isEqualTo(from);
    }
  }
}
