package org.evbuf.server.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.UnusableDiskException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileDiskTest {
  private static final int SIZE_BYTES = 8 * BLOCK_BYTES;

  private final FaultyFile file = new FaultyFile();
  private final BlockingQueue<Object> heard = new LinkedBlockingQueue<>();
  private FileDisk disk;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    disk = new FileDisk(file.file(DataFolder.open(folder, SIZE_BYTES)), Runnable::run, heard::add);
  }

  @AfterEach
  void close() throws IOException {
    disk.close();
  }

  private void write(long position, ByteBuffer bytes) {
    disk.writeAndSync(
        List.of(List.of(new Disk.Write(position, bytes))), () -> heard.add("durable"));
  }

  @Test
  void writesAreTimedApartFromTheirSync() throws InterruptedException {
    file.writingMs = 50;
    write(0, disk.allocate(BLOCK_BYTES));
    assertThat(heard.poll(30, SECONDS)).isEqualTo("durable");
    assertThat(disk.writeMs()).isGreaterThanOrEqualTo(50);
  }

  @Test
  void anUnreadableBlockReadsAsOnesAndItsNeighboursAsTheyAre() throws InterruptedException {
    ByteBuffer blocks = disk.allocate(3 * BLOCK_BYTES);
    write(0, blocks.putInt(0, 1).putInt(BLOCK_BYTES, 2).putInt(2 * BLOCK_BYTES, 3));
    assertThat(heard.poll(30, SECONDS)).isEqualTo("durable");
    file.unreadableFrom = BLOCK_BYTES + 17;
    file.unreadableTo = BLOCK_BYTES + 18;
    ByteBuffer used = disk.allocate(3 * BLOCK_BYTES).putInt(BLOCK_BYTES, 9);
    disk.read(0, used, () -> heard.add("read"));
    assertThat(heard.poll(30, SECONDS)).isEqualTo("read");
    IntStream.range(BLOCK_BYTES, 2 * BLOCK_BYTES).forEach(at -> blocks.put(at, (byte) -1));
    assertThat(used).isEqualTo(blocks);
    assertThat(used.remaining()).isEqualTo(3 * BLOCK_BYTES);
  }

  @Test
  void whileNoBlockCanBeReadAReadWaitsAndCallsNoneDamaged() throws InterruptedException {
    write(2 * BLOCK_BYTES, disk.allocate(BLOCK_BYTES).putInt(0, 7));
    assertThat(heard.poll(30, SECONDS)).isEqualTo("durable");
    file.unreadableTo = SIZE_BYTES;
    ByteBuffer block = disk.allocate(BLOCK_BYTES);
    disk.read(2 * BLOCK_BYTES, block, () -> heard.add("read"));
    while (file.failedReads.get() == 0) {
      Thread.sleep(1);
    }
    Object early = heard.poll(2, SECONDS);
    file.unreadableTo = 0;
    assertThat(early == null ? heard.poll(30, SECONDS) : early).isEqualTo("read");
    assertThat(block.getInt(0)).isEqualTo(7);
  }

  @Test
  void aBlockThatIsSlowToFailIsTriedOnlyOnceOnEachPath() throws InterruptedException {
    file.unreadableFrom = BLOCK_BYTES;
    file.unreadableTo = 2 * BLOCK_BYTES;
    file.failingMs = 500;
    ByteBuffer block = disk.allocate(BLOCK_BYTES);
    disk.read(BLOCK_BYTES, block, () -> heard.add("read"));
    assertThat(heard.poll(30, SECONDS)).isEqualTo("read");
    assertThat(block.getInt(0)).isEqualTo(-1);
    assertThat(file.failedReads).hasValue(3);
  }

  @Test
  void aGoodBlockIsReadWhileManyWaitForADeadOne() throws InterruptedException {
    file.unreadableFrom = BLOCK_BYTES;
    file.unreadableTo = 2 * BLOCK_BYTES;
    file.failingMs = 2_000;
    for (int read = 0; read < 20; read++) {
      disk.read(BLOCK_BYTES, disk.allocate(BLOCK_BYTES), () -> heard.add("dead"));
    }
    Object first = null;
    while (first == null) {
      disk.read(0, disk.allocate(BLOCK_BYTES), () -> heard.add("good"));
      first = heard.poll(50, MILLISECONDS);
    }
    file.unreadableTo = 0;
    assertThat(first).isEqualTo("good");
  }

  @Test
  void aFlappingPathCondemnsNoBlock() {
    file.everySecondReadFails = true;
    ByteBuffer block = disk.allocate(BLOCK_BYTES);
    disk.readNow(2 * BLOCK_BYTES, block);
    assertThat(block.getInt(0)).isZero();
  }

  @Test
  void aDiskThatReadsNothingStopsAStartAndIsNotCalledDamaged() {
    file.unreadableTo = SIZE_BYTES;
    assertThatThrownBy(() -> disk.readNow(0, disk.allocate(BLOCK_BYTES)))
        .hasMessageContaining("no part of the data file can be read");
  }

  @Test
  void aDiskWhoseSuperblocksAreUnreadableIsNotTakenForANewOne() {
    file.unreadableTo = 2 * BLOCK_BYTES;
    StoreSizes sizes = new StoreSizes(BLOCK_BYTES, 1, BLOCK_BYTES, 1, 1, 1);
    assertThatThrownBy(() -> new Recovery(disk, sizes)).isInstanceOf(UnusableDiskException.class);
  }

  @Test
  void aFailedSyncIsReportedAndNeitherRetriedNorCalledDurable() throws IOException {
    file.forceFails = true;
    write(0, disk.allocate(BLOCK_BYTES));
    disk.close();
    assertThat(heard).singleElement().isInstanceOf(IOException.class);
    assertThat(file.failedForces).hasValue(1);
  }

  @Test
  void aWritePastTheEndOrOffABlockIsOurBug() {
    assertThatThrownBy(() -> write(SIZE_BYTES, disk.allocate(BLOCK_BYTES)))
        .isInstanceOf(IndexOutOfBoundsException.class);
    assertThatThrownBy(() -> write(512, disk.allocate(BLOCK_BYTES)))
        .hasMessageContaining("unaligned");
  }
}
