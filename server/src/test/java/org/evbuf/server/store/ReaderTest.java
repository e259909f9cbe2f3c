package org.evbuf.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.evbuf.protocol.net.MemoryBudget;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReaderTest {
  private static final StoreSizes SIZES = new StoreSizes(68 << 10, 2, 8 << 10, 6, 1 << 20, 1024);

  private final Random random = new Random(1);
  private final byte[] image = new byte[1 << 20];
  private final ArrayDisk disk = new ArrayDisk(image);
  private final Segments segments = new Segments(disk, SIZES);
  private final Reader reader = new Reader(disk, segments, SIZES, MemoryBudget.unlimited());

  @Test
  void gathersThatOverlapAndOutgrowTheCacheGetTheDisksBytes() {
    random.nextBytes(image);
    List<byte[]> expected = new ArrayList<>();
    Map<Integer, byte[]> gathered = new TreeMap<>();
    for (int call = 0; call < 2_000; call++) {
      LongArrayList positions = new LongArrayList();
      IntArrayList lengths = new IntArrayList();
      ByteBuf bytes = Unpooled.buffer();
      for (int piece = random.nextInt(6); piece > 0; piece--) {
        int slot = random.nextInt(3);
        int length = random.nextInt(20_000);
        int offset = random.nextInt(SIZES.segmentBytes() - length + 1);
        positions.add(Segments.position(slot, offset));
        lengths.add(length);
        bytes.writeBytes(image, (int) segments.fileOffset(slot, offset), length);
      }
      int number = call;
      expected.add(ByteBufUtil.getBytes(bytes));
      if (random.nextBoolean()) {
        reader.readAhead(positions, lengths);
      }
      reader.gather(
          positions, lengths, (got, fromDisk) -> gathered.put(number, ByteBufUtil.getBytes(got)));
      IntStream.range(0, random.nextInt(8)).forEach(read -> disk.finishOne());
    }
    finishReads();
    assertThat(gathered.values()).containsExactlyElementsOf(expected);
  }

  /** The early reads leave a gap, whose blocks are read and cached along with theirs. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReadFromBeforeAWriteAnswersNoReadAfterIt(boolean endsBeforeTheWrite) {
    segments.start();
    byte[] value = new byte[SIZES.segmentBytes()];
    random.nextBytes(value);
    Segment open = segments.reserve();
    long position = Segments.position(open.slot, 0);
    reader.readAhead(LongArrayList.of(position, position + 17_000), IntArrayList.of(9, 9));
    if (endsBeforeTheWrite) {
      finishReads();
    }

    ArrayDisk written = new ArrayDisk(image);
    WriteQueue queue =
        new WriteQueue(written, segments, new SuperblockWriter(disk, new long[0], null), () -> 0);
    SideWriter writer = new SideWriter(segments, queue, value.length, false);
    writer.use(open);
    while (segments.inMemory(position)) {
      writer.append(Unpooled.wrappedBuffer(value), 0, value.length);
      do {
        queue.startRound();
      } while (written.finishOne());
    }
    List<byte[]> got = new ArrayList<>();
    reader.gather(
        LongArrayList.of(position),
        IntArrayList.of(24_000),
        (bytes, fromDisk) -> got.add(ByteBufUtil.getBytes(bytes)));
    finishReads();

    assertThat(got).containsExactly(Arrays.copyOf(value, 24_000));
  }

  private void finishReads() {
    while (!reader.idle()) {
      assertThat(disk.finishOne()).isTrue();
    }
  }

  @Test
  void aGatherForALinkPinsMemoryOnlyWhileItIsRetained() {
    random.nextBytes(image);
    Segment.Memory memory = segments.attachMemory(segments.get(0));
    memory.bytes().setBytes(0, image, (int) segments.fileOffset(0), SIZES.segmentBytes());
    List<ByteBuf> got = new ArrayList<>();
    LongArrayList positions = LongArrayList.of(9000, -1, 100);
    IntArrayList lengths = IntArrayList.of(2000, 0, 3000);
    reader.gatherForLink(positions, lengths, (bytes, fromDisk) -> got.add(bytes.retain()));
    reader.gather(positions, lengths, (bytes, fromDisk) -> got.add(bytes.retain()));

    assertThat(got.get(0)).isEqualTo(got.get(1));
    assertThat(memory.retainedByLink()).isTrue();
    got.get(0).release();
    assertThat(memory.retainedByLink()).isFalse();
  }

  @Test
  void readsQueueOnlyAtADiskThatAnswersQuickly() {
    StoreSizes sizes = new StoreSizes(4 << 20, 2, 4 << 10, 1024, 1 << 20, 1024);
    ArrayDisk large = new ArrayDisk(new byte[13 << 20]);
    Reader queueing =
        new Reader(large, new Segments(large, sizes), sizes, MemoryBudget.unlimited());
    for (int piece = 0; piece < 600; piece++) {
      long position = Segments.position(piece / 200, piece % 200 * (20 << 10));
      queueing.gather(LongArrayList.of(position), IntArrayList.of(100), (bytes, fromDisk) -> {});
    }
    assertThat(large.unfinished()).isEqualTo(16);

    IntStream.range(0, 200).forEach(read -> large.finishOne());
    assertThat(large.unfinished()).isEqualTo(128);

    queueing.tick();
    queueing.tick();
    IntStream.range(0, 112).forEach(read -> large.finishOne());
    assertThat(large.unfinished()).isEqualTo(16);
  }

  /** The good reads go round the cache several times. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsOfDeadSectorsLeaveRoomForOthers(boolean failedBefore) {
    StoreSizes sizes = new StoreSizes(4 << 20, 2, 4 << 10, 128, 1 << 20, 1024);
    ArrayDisk large = new ArrayDisk(new byte[5 << 20]);
    Reader held = new Reader(large, new Segments(large, sizes), sizes, MemoryBudget.unlimited());
    Gatherer ofDead = failedBefore ? held::reread : held;
    for (long sector = 1; sector <= 16; sector++) {
      ofDead.gather(LongArrayList.of(sector << 16), IntArrayList.of(100), (bytes, fromDisk) -> {});
    }
    List<Long> read = new ArrayList<>();
    LongConsumer good =
        block ->
            held.gather(
                LongArrayList.of((2 << 20) + (block << 12)),
                IntArrayList.of(100),
                (bytes, fromDisk) -> read.add(block));
    good.accept(0);
    IntStream.range(0, 100).forEach(tick -> held.tick());
    assertThat(large.unfinished()).as("with the probe").isEqualTo(17);
    large.finishLatest();

    for (long block = 1; block <= 400; block++) {
      assertThat(large.unfinished()).isEqualTo(17);
      large.finishLatest();
      good.accept(block);
    }

    assertThat(read).hasSize(400);
  }

  @Test
  void aSlowRereadIsNoStallOfTheDisk() {
    reader.reread(LongArrayList.of(0), IntArrayList.of(100), (bytes, fromDisk) -> {});
    reader.tick();
    assertThat(reader.runningReadMs()).isZero();
    disk.finishOne();

    reader.gatherFromDisk(LongArrayList.of(0), IntArrayList.of(100), (bytes, fromDisk) -> {});
    reader.tick();
    assertThat(reader.runningReadMs()).isPositive();
  }
}
