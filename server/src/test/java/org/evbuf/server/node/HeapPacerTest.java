package org.evbuf.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HeapPacerTest {
  private static long[] dueAmong(long... usedMib) {
    HeapPacer pacer = new HeapPacer();
    return LongStream.of(usedMib).filter(mib -> pacer.isDue(mib << 20)).toArray();
  }

  @Test
  void garbageIsMeasuredFromWhatACollectionLeft() {
    assertThat(dueAmong(500, 590, 610, 560, 505, 600, 615)).containsExactly(610, 615);
  }

  @Test
  void anIndexThatGrowsIsMarkedOnlyAtEachFifth() {
    assertThat(dueAmong(1000, 1100, 1210, 1300, 1400, 1460)).containsExactly(1210, 1460);
  }

  @Test
  void aSmallHeapIsLeftToTheCollector() {
    assertThat(dueAmong(20, 60, 110, 30, 100)).isEmpty();
  }
}
