package org.evbuf.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ReadBuffersTest {
  @Test
  void keptFramesSurviveLaterReadsAndPinOnlySoManySlabs() {
    ReadBuffers.OfLoop ofLoop = new ReadBuffers.OfLoop();
    Set<ByteBuf> slabs = Collections.newSetFromMap(new IdentityHashMap<>());
    List<ByteBuf> kept = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      ByteBuf read = ofLoop.get().lend(256 << 10).writeInt(i).writeZero(200_000);
      slabs.add(slabOf(read));
      kept.add(ofLoop.get().keep(read.readSlice(4)));
      read.release();
    }
    assertThat(slabs.size()).isEqualTo(ReadBuffers.MAX_SLABS);
    for (int i = 0; i < kept.size(); i++) {
      assertThat(kept.get(i).getInt(0)).isEqualTo(i);
      kept.get(i).release();
    }
    assertThat(slabs.stream().map(ByteBuf::refCnt)).containsOnly(1);
    ofLoop.remove();
  }

  /** Netty's leak detector wraps a random few buffers, and each of their slices, once more. */
  private static ByteBuf slabOf(ByteBuf buffer) {
    return buffer.unwrap() == null ? buffer : slabOf(buffer.unwrap());
  }
}
