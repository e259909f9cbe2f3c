package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  private static final int SIZE_BYTES = 5 << 20;

  @TempDir Path folder;

  @Test
  void aNewFileIsZerosAndKeepsWhatIsWritten() throws IOException {
    Path nested = folder.resolve("a/b");
    try (DataFile file = DataFolder.open(nested, SIZE_BYTES + 100)) {
      assertThat(
              Files.mismatch(
                  DataFolder.fileIn(nested),
                  Files.write(folder.resolve("zeros"), new byte[SIZE_BYTES])))
          .isEqualTo(-1);
      file.write(BLOCK_BYTES, ChannelFile.allocate(BLOCK_BYTES).putLong(8, 42));
      file.force();
    }
    try (FileDisk disk = DataFolder.openReadOnly(nested)) {
      ByteBuffer block = disk.allocate(BLOCK_BYTES);
      disk.readNow(BLOCK_BYTES, block);
      assertThat(block.getLong(8)).isEqualTo(42);
    }
  }

  @Test
  void aLinkToAFileOutOfReachIsNotReplacedByANewFile() throws IOException {
    Path link = Files.createSymbolicLink(DataFolder.fileIn(folder), folder.resolve("absent/data"));

    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(folder, SIZE_BYTES).close())
        .withMessageContaining("is a link to " + folder.resolve("absent/data"));
    assertThat(link).isSymbolicLink();
  }

  @Test
  void onlyTheOwnerMayOpenTheFilesOfANewOrAnOldFolder() throws IOException {
    for (int start = 0; start < 2; start++) {
      DataFolder.open(folder, SIZE_BYTES).close();
      for (Path file : List.of(DataFolder.fileIn(folder), folder.resolve("lock"))) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
        Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
      }
    }
  }

  @Test
  void reopeningTakesTheSameCapacityOrNone() throws IOException {
    DataFolder.open(folder, SIZE_BYTES).close();
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(folder, 2 * SIZE_BYTES))
        .withMessageContaining("has a capacity of");
    DataFolder.open(folder, SIZE_BYTES).close();
    try (DataFile file = DataFolder.open(folder, NodeOptions.AS_ON_DISK)) {
      assertThat(file.sizeBytes()).isEqualTo(SIZE_BYTES);
    }
  }

  @Test
  void anOldFileThatEndsWithASegmentGetsABlockForTheLastSuperblock() throws IOException {
    int oldBytes = 2 * BLOCK_BYTES + 2 * StoreSizes.forCapacity(SIZE_BYTES).segmentBytes();
    byte[] old = new byte[oldBytes];
    old[oldBytes - 1] = 42;
    Files.write(DataFolder.fileIn(folder), old);
    try (FileDisk disk = DataFolder.openReadOnly(folder)) {
      assertThat(new Recovery(disk, StoreSizes.forCapacity(oldBytes)).root()).isNull();
    }
    for (long capacityBytes : new long[] {oldBytes, oldBytes, NodeOptions.AS_ON_DISK}) {
      DataFolder.open(folder, capacityBytes).close();
      assertThat(DataFolder.fileIn(folder))
          .hasBinaryContent(Arrays.copyOf(old, oldBytes + BLOCK_BYTES));
    }
  }

  @Test
  void aRefusedFirstStartLeavesNothingBehind() {
    Path data = folder.resolve("new");
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(data, 1L << 60))
        .withMessageContaining("doesn't fit");
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(data, NodeOptions.AS_ON_DISK))
        .withMessageContaining("needs a capacity");
    assertThatIOException()
        .isThrownBy(() -> DataFolder.openReadOnly(folder))
        .withMessageContaining("no node's data");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void aFirstStartThatWasCutShortIsDoneAgain() throws IOException {
    Path draft = Files.writeString(folder.resolve("data.new"), "half");
    DataFolder.open(folder, SIZE_BYTES).close();
    assertThat(draft).doesNotExist();
    assertThat(DataFolder.fileIn(folder)).hasSize(SIZE_BYTES);
    assertThatTheFileHasNoHole();
  }

  @Test
  void anEnlargingThatWasCutShortIsFinishedAndKeepsWhatWasWrittenSince() throws IOException {
    DataFolder.open(folder, SIZE_BYTES).close();
    Files.writeString(folder.resolve("capacity"), SIZE_BYTES + "\n");
    try (FileChannel file = FileChannel.open(DataFolder.fileIn(folder), StandardOpenOption.WRITE)) {
      for (long at : new long[] {SIZE_BYTES + 7 * BLOCK_BYTES + 5, 3L * SIZE_BYTES - 1}) {
        file.write(ByteBuffer.wrap(new byte[] {42}), at);
      }
    }
    byte[] before = Files.readAllBytes(DataFolder.fileIn(folder));

    DataFolder.open(folder, SIZE_BYTES).close();

    assertThatTheFileHasNoHole();
    assertThat(Arrays.mismatch(Files.readAllBytes(DataFolder.fileIn(folder)), before))
        .isEqualTo(-1);
  }

  @Test
  void aFileThatIsEnlargedTwiceHasNoHole() throws IOException {
    DataFolder.open(folder, SIZE_BYTES).close();
    for (int times = 1; times <= 2; times++) {
      DataFolder.enlarge(folder, SIZE_BYTES);
      DataFolder.open(folder, SIZE_BYTES).close();
      assertThat(DataFolder.fileIn(folder)).hasSize((1L + times) * SIZE_BYTES);
      assertThatTheFileHasNoHole();
    }
  }

  @Test
  void aResizeKeepsEveryByteAndMovesTheLastSuperblock() throws IOException {
    byte[] before = new byte[SIZE_BYTES];
    new Random(1).nextBytes(before);
    Files.write(DataFolder.fileIn(folder), before);
    int wholeSegments = 2 * BLOCK_BYTES + 3 * StoreSizes.forCapacity(SIZE_BYTES).segmentBytes();

    DataFolder.resize(folder, wholeSegments);
    DataFolder.resize(folder, wholeSegments);

    byte[] after = Arrays.copyOf(before, wholeSegments + BLOCK_BYTES);
    System.arraycopy(before, SIZE_BYTES - BLOCK_BYTES, after, wholeSegments, BLOCK_BYTES);
    assertThat(Arrays.mismatch(Files.readAllBytes(DataFolder.fileIn(folder)), after)).isEqualTo(-1);
    assertThatTheFileHasNoHole();
    DataFolder.open(folder, SIZE_BYTES).close();
    DataFolder.open(folder, wholeSegments).close();
  }

  @Test
  void aRefusedResizeChangesNothing() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> DataFolder.resize(folder, SIZE_BYTES))
        .withMessageContaining("no node's data");
    assertThat(folder).isEmptyDirectory();
    DataFolder.open(folder, SIZE_BYTES).close();
    assertThatIOException()
        .isThrownBy(() -> DataFolder.resize(folder, SIZE_BYTES / 2))
        .withMessageContaining("can only grow");
    assertThatIOException()
        .isThrownBy(() -> DataFolder.resize(folder, 1L << 60))
        .withMessageContaining("are free there");
    assertThat(DataFolder.fileIn(folder)).hasSize(SIZE_BYTES);
  }

  private void assertThatTheFileHasNoHole() throws IOException {
    Path file = DataFolder.fileIn(folder);
    Process stat = new ProcessBuilder("stat", "-c", "%b", file.toString()).start();
    long sectors = Long.parseLong(new String(stat.getInputStream().readAllBytes(), UTF_8).strip());
    assertThat(sectors * 512).isGreaterThanOrEqualTo(Files.size(file));
  }

  @Test
  void anOpenFolderIsClosedToThisProcessAndToOthers() throws Exception {
    try (DataFile unused = DataFolder.open(folder, SIZE_BYTES)) {
      assertInUse(folder);
    }
  }

  @Test
  void soItIsWithoutItsLockFileAndUnderAnotherName(@TempDir Path linked) throws Exception {
    try (DataFile unused = DataFolder.open(folder, SIZE_BYTES)) {
      Files.delete(folder.resolve("lock"));
      assertInUse(folder);
      Files.createFile(folder.resolve("lock"));
      assertInUse(folder);
      Files.createLink(DataFolder.fileIn(linked), DataFolder.fileIn(folder));
      assertInUse(linked);
    }
  }

  @Test
  void noNodeStartsOnACopyThatIsBeingRead() throws Exception {
    Files.write(DataFolder.fileIn(folder), new byte[SIZE_BYTES]);
    try (FileDisk unused = DataFolder.openReadOnly(folder)) {
      assertInUseForAnotherProcess(folder);
    }
  }

  @Test
  void anOldNodeThatHasLostItsLockFileIsFoundByItsOpenData() throws Exception {
    Path data = Files.write(DataFolder.fileIn(folder), new byte[SIZE_BYTES]);
    try (FileChannel unused = FileChannel.open(data, StandardOpenOption.WRITE)) {
      assertInUse(folder);
    }
    try (FileChannel unused = FileChannel.open(data)) {
      DataFolder.open(folder, SIZE_BYTES).close();
    }
  }

  @Test
  void aFirstStartLeavesTheDraftOfAnotherAlone() throws IOException {
    Path draft = Files.write(folder.resolve("data.new"), new byte[BLOCK_BYTES]);
    try (DataFile unused = new ChannelFile(draft, Set.of(StandardOpenOption.WRITE), () -> {})) {
      assertThatIOException()
          .isThrownBy(() -> DataFolder.open(folder, SIZE_BYTES))
          .withMessageContaining("in use");
    }
    assertThat(draft).hasSize(BLOCK_BYTES);
  }

  private static void assertInUse(Path folder) throws Exception {
    assertThatIOException()
        .isThrownBy(() -> DataFolder.openReadOnly(folder))
        .withMessageContaining("in use");
    assertThatIOException()
        .isThrownBy(() -> DataFolder.open(folder, SIZE_BYTES))
        .withMessageContaining("in use");
    // After those, because a careless second attempt would have dropped the first one's lock.
    assertInUseForAnotherProcess(folder);
  }

  private static void assertInUseForAnotherProcess(Path folder) throws Exception {
    Process other =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                OtherProcess.class.getName(),
                folder.toString())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(other.getInputStream().readAllBytes(), UTF_8)).contains("in use");
    assertThat(other.waitFor()).isNotZero();
  }

  static final class OtherProcess {
    private OtherProcess() {}

    public static void main(String[] arguments) throws IOException {
      DataFolder.open(Path.of(arguments[0]), NodeOptions.AS_ON_DISK).close();
    }
  }
}
