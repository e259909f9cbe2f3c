package org.evbuf.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExtentReaderTest {
  private static final StoreSizes SIZES = new StoreSizes(16 << 10, 2, 4096, 4, 1 << 20, 1024);

  /** With its offset it spans two blocks, so the ring holds four. */
  private static final int EXTENT_BYTES = 5000;

  private final byte[] image = new byte[10 * SIZES.segmentBytes()];

  @Test
  void whatFitsInTheRingIsReadOnceAndTheRestAgain() {
    new Random(1).nextBytes(image);
    ArrayDisk disk = new ArrayDisk(image);
    Segments segments = new Segments(disk, SIZES);
    List<Extent> extents = new ArrayList<>();
    List<byte[]> contents = new ArrayList<>();
    for (int slot = 0; slot < 5; slot++) {
      long position = Segments.position(slot, 100 * slot);
      int from = (int) segments.fileOffset(position);
      contents.add(Arrays.copyOfRange(image, from, from + EXTENT_BYTES));
      extents.add(new Extent(position, EXTENT_BYTES, Checksums.of(contents.get(slot))));
    }
    // The first reader must leave the ring to the second.
    try (ExtentReader first = new ExtentReader(disk, segments)) {
      extents.forEach(first::readAndKeep);
    }
    try (ExtentReader reader = new ExtentReader(disk, segments)) {
      extents.forEach(extent -> reader.readAndKeep(extent).skipBytes(10));
      Arrays.fill(image, (byte) 0);

      for (int i = 0; i < 4; i++) {
        assertThat(ByteBufUtil.getBytes(reader.readAndKeep(extents.get(i))))
            .isEqualTo(contents.get(i));
      }
      assertThatExceptionOfType(DamagedDiskException.class)
          .isThrownBy(() -> reader.readAndKeep(extents.get(4)));
    }
  }
}
