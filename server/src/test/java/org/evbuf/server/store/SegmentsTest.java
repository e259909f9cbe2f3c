package org.evbuf.server.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SegmentsTest {
  private static final StoreSizes SIZES = new StoreSizes(16 << 10, 4, 4096, 4, 1 << 20, 1024);
  private static final int VALUE_BYTES = 10 << 10;

  private final ArrayDisk disk = new ArrayDisk(new byte[40 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);

  /** Fills most of a segment with this byte. */
  private long append(int filler) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) filler);
    long position = store.log().append(Codec.of(String.class), "", Unpooled.wrappedBuffer(value));
    do {
      store.flush();
    } while (disk.finishOne());
    return position;
  }

  private void turnTheRingTwice() {
    for (int i = 0; i < 2 * SIZES.ringSegments(); i++) {
      append(2);
    }
  }

  /** The simulator's links copy, so no seed reaches this. */
  @BeforeEach
  void start() {
    store.checkpoint(store.cut(1, 1), new byte[1], () -> {});
    do {
      store.flush();
    } while (disk.finishOne());
  }

  @ParameterizedTest
  @CsvSource({"0, 9000, 9000", "0, 8000, 16000", "5000, 9000, 14000", "0, 100, 16300"})
  void recoveryTellsDeletedPiecesFromTheUnusedEnd(int offset, int length, int usedBytes) {
    Segments segments = new Segments(disk, SIZES);
    segments.retain(Segments.position(1, offset), length);
    segments.closeLive();
    segments.start();

    assertThat(segments.get(1).usedBytes).isEqualTo(usedBytes);
  }

  @Test
  void memoryThatALinkHasYetToSendIsReusedOnlyAfterwards() {
    long position = append(1);
    ByteBuf retained = requireNonNull(store.segments().view(position, VALUE_BYTES)).retain();
    byte[] toSend = ByteBufUtil.getBytes(retained);

    turnTheRingTwice();
    assertThat(ByteBufUtil.getBytes(retained)).isEqualTo(toSend);

    retained.release();
    turnTheRingTwice();
    assertThat(store.segments().inMemory(position)).isFalse();
  }
}
