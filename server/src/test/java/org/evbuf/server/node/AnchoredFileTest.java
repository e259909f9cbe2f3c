package org.evbuf.server.node;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.evbuf.server.node.WitnessBlocks.SPACING_BYTES;
import static org.evbuf.server.store.Disk.BLOCK_BYTES;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AnchoredFileTest {
  private static final int SIZE_BYTES = 8 * SPACING_BYTES;
  private static final long[] SUPERBLOCKS = {0, BLOCK_BYTES, SIZE_BYTES - BLOCK_BYTES};

  @TempDir Path root;

  private Path data;
  private DataFile file;
  private long nowNs;
  private Runnable duringPause = () -> {};

  @BeforeEach
  void openThroughALink() throws IOException {
    Path volume = Files.createDirectory(root.resolve("volume"));
    data = Files.createSymbolicLink(root.resolve("link"), volume).resolve("data");
    Files.write(data, new byte[SIZE_BYTES]);
    file =
        new AnchoredFile(
            new ChannelFile(data, Set.of(READ, WRITE), () -> {}),
            data,
            () -> nowNs,
            ns -> duringPause.run());
    for (long position : SUPERBLOCKS) {
      write(position);
    }
    file.force();
  }

  @AfterEach
  void close() throws IOException {
    file.close();
  }

  @Test
  void aDeletedFileFailsItsSync() throws IOException {
    Files.delete(data);
    assertThatIOException().isThrownBy(file::force).isInstanceOf(DeletedDataException.class);
  }

  @Test
  void soDoesOneThatItsOwnCopyHasReplaced() throws IOException {
    Files.move(Files.copy(data, root.resolve("copy")), data, REPLACE_EXISTING);
    assertThatIOException().isThrownBy(file::force).isInstanceOf(DeletedDataException.class);
  }

  @Test
  void soDoesOneWhoseFolderHasMoved() throws IOException {
    Files.move(root.resolve("volume"), root.resolve("elsewhere"));
    assertThatIOException().isThrownBy(file::force).withMessageContaining("moved or unmounted");
  }

  @Test
  void aSyncWaitsForALinkToItsRenamedFolder() throws IOException {
    Path renamed = Files.move(root.resolve("volume"), root.resolve("elsewhere"));
    duringPause =
        () -> assertDoesNotThrow(() -> Files.createSymbolicLink(root.resolve("volume"), renamed));
    assertThatNoException().isThrownBy(file::force);
    assertThat(data).exists();
  }

  @Test
  void aSyncFailsIfItsPathLeadsToAnotherVolume() throws IOException {
    Path other = Files.createDirectory(root.resolve("other"));
    Files.copy(data, other.resolve("data"));
    Files.delete(root.resolve("link"));
    Files.createSymbolicLink(root.resolve("link"), other);
    assertThatIOException().isThrownBy(file::force).withMessageContaining("another file");
  }

  @Test
  void aTruncatedFileIsNotGivenItsSizeBack() throws IOException {
    Files.write(data, new byte[0]);
    assertThatIOException().isThrownBy(() -> write(SIZE_BYTES - BLOCK_BYTES));
    assertThatIOException().isThrownBy(file::force).withMessageContaining("truncated");
  }

  @Test
  void aCopyOverTheFileIsFoundOnceItIsComplete() throws IOException {
    Files.write(data, new byte[SIZE_BYTES]);
    nowNs += AnchoredFile.UNWATCHED_NS;
    write(3 * BLOCK_BYTES);
    assertThatIOException().isThrownBy(file::force).withMessageContaining("overwritten");
  }

  @Test
  void soIsAnOverwriteInPlaceBetweenTwoRounds() throws IOException {
    writeRounds(1, 4);
    Files.write(data, new byte[SIZE_BYTES], WRITE);
    writeRounds(5, 7);
    writeRounds(1, 1);
    assertThatIOException().isThrownBy(file::checkInPlace).withMessageContaining("overwritten");
  }

  @Test
  void theReuseOfItsSegmentsStopsNothing() throws IOException {
    writeRounds(1, 4);
    file.write(2 * BLOCK_BYTES, ChannelFile.allocate(5 * SPACING_BYTES));
    assertThatNoException().isThrownBy(file::checkInPlace);
  }

  @Test
  void norDoesDamageToManyBatchesInARow() throws IOException {
    for (long block = 2; block < SIZE_BYTES / BLOCK_BYTES; block++) {
      write(block * BLOCK_BYTES);
    }
    Files.write(data, new byte[2 * SPACING_BYTES], WRITE);
    assertThatNoException().isThrownBy(file::checkInPlace);
  }

  @Test
  void aBackupATouchAndTwoRottenSuperblocksStopNothing() throws IOException {
    Files.createLink(root.resolve("backup"), data);
    Files.setLastModifiedTime(data, FileTime.fromMillis(0));
    Files.write(data, new byte[2 * BLOCK_BYTES], WRITE);
    nowNs += AnchoredFile.UNWATCHED_NS;
    assertThatNoException().isThrownBy(file::force);
  }

  /** Each writes a batch, and then the next two superblocks. */
  private void writeRounds(int first, int last) throws IOException {
    for (int round = first; round <= last; round++) {
      write((long) round * SPACING_BYTES);
      file.force();
      write(SUPERBLOCKS[2 * round % 3]);
      write(SUPERBLOCKS[(2 * round + 1) % 3]);
      file.force();
    }
  }

  private void write(long position) throws IOException {
    file.write(position, ChannelFile.allocate(BLOCK_BYTES).putLong(0, 42));
  }
}
