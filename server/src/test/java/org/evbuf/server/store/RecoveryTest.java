package org.evbuf.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a restart makes of each kind of damage. Each record is a batch of its own. */
class RecoveryTest {
  private static final StoreSizes SIZES = new StoreSizes(16 << 10, 4, 4096, 4, 1 << 20, 1024);
  private static final Codec<String> HEAD = Codec.of(String.class);

  private final byte[] image = new byte[12 * SIZES.segmentBytes()];
  private ArrayDisk disk;
  private Store store;
  private long salt;

  @BeforeEach
  void format() {
    restart();
  }

  /** Returns the heads that were replayed, and ends with a checkpoint, as a node's start does. */
  private List<String> restart() {
    List<String> heads = restartWithoutCheckpoint();
    checkpoint();
    return heads;
  }

  private List<String> restartWithoutCheckpoint() {
    disk = new ArrayDisk(image);
    Recovery recovery = new Recovery(disk, SIZES);
    List<String> heads = new ArrayList<>();
    if (recovery.root() != null) {
      recovery.manifest();
      recovery.replay((frame, position) -> heads.add(frame.head(HEAD)));
    }
    store = recovery.open(++salt, () -> 0);
    return heads;
  }

  private void checkpoint() {
    store.checkpoint(store.cut(1, 1), "the manifest".getBytes(UTF_8), () -> {});
    settle();
  }

  private void append(String... heads) {
    for (String head : heads) {
      store.log().append(HEAD, head, Unpooled.copiedBuffer("value of " + head, UTF_8));
      settle();
    }
  }

  private void settle() {
    do {
      store.flush();
    } while (disk.finishOne());
  }

  private void acknowledge(String... heads) {
    for (String head : heads) {
      store.log().append(HEAD, head, Unpooled.copiedBuffer("value of " + head, UTF_8));
      long sequence = store.log().promise();
      settle();
      assertThat(store.log().durableSequence()).isEqualTo(sequence);
    }
  }

  private int lastSuperblockWritten() {
    return superblocksOfLastRound().get(0);
  }

  private List<Integer> superblocksOfLastRound() {
    return disk.rounds.get(disk.rounds.size() - 1).get(1).stream()
        .map(write -> (int) write.position())
        .toList();
  }

  /** Flips a bit where the text first stands on the disk. */
  private void damage(String text) {
    image[offsetOf(text)] ^= 1;
  }

  private int blockOf(String text) {
    return offsetOf(text) & -Disk.BLOCK_BYTES;
  }

  private int offsetOf(String text) {
    byte[] wanted = text.getBytes(UTF_8);
    int at = 0;
    while (!Arrays.equals(image, at, at + wanted.length, wanted, 0, wanted.length)) {
      at++;
    }
    return at;
  }

  @Test
  void replayRunsFromTheCheckpointAcrossSegments() {
    append("covered");
    checkpoint();
    append("a", "b", "c", "d", "e", "f");
    assertThat(restart()).containsExactly("a", "b", "c", "d", "e", "f");
  }

  @Test
  void aTornHeadEndsTheLogWhichGoesOnFromThere() {
    append("first", "torn");
    damage("torn");
    assertThat(restart()).containsExactly("first");
    append("next");
    assertThat(restart()).containsExactly("next");
  }

  /** A misplaced write can put the first block of a long batch near its segment's end. */
  @Test
  void soDoesABatchThatRunsPastItsSegment() {
    append("first", "misplaced");
    ByteBuf block = Unpooled.wrappedBuffer(image, blockOf("misplaced"), Disk.BLOCK_BYTES).slice();
    BatchHeader old = Objects.requireNonNull(BatchHeader.read(block, 0, salt));
    ByteBuf values = Unpooled.wrappedBuffer(new byte[SIZES.segmentBytes()]);
    Frame frame = Frame.write(Unpooled.buffer(), HEAD, "misplaced", values);
    block.setBytes(BatchHeader.BYTES, frame.buffer(), 0, Disk.BLOCK_BYTES - BatchHeader.BYTES);
    new BatchHeader(
            old.lsn(),
            old.durableLsn(),
            old.sequence(),
            old.nextSlot(),
            BatchHeader.BYTES + frame.length(),
            BatchHeader.chain(0, frame.crc()))
        .write(block, 0, salt);

    assertThat(restart()).containsExactly("first");
  }

  @Test
  void aTornValueEndsTheLogToo() {
    append("first", "torn");
    damage("value of torn");
    assertThat(restart()).containsExactly("first");
  }

  @Test
  void aDamagedValueThatWasSyncedIsLeftToBeFetchedFromAPeer() {
    append("rotten", "last");
    damage("value of rotten");
    assertThat(restart()).containsExactly("rotten", "last");
  }

  @Test
  void aDamagedHeadIsCorruptionEvenIfItsWitnessIsInTheNextSegment() {
    append("a", "b", "c", "rotten", "witness");
    damage("rotten");
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  /** Ones are what an unreadable block reads as. */
  @ParameterizedTest
  @ValueSource(bytes = {0, -1})
  void damageFromAnAcknowledgedBatchToTheEndIsCorruption(byte filler) {
    acknowledge("first", "rotten");
    append("its witness");
    int from = blockOf("rotten");
    Arrays.fill(image, from, from + 2 * Disk.BLOCK_BYTES, filler);
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
    assertThat(new Recovery(disk, SIZES).highestSequence()).isEqualTo(2);
  }

  /** Its peers would take a later start, which cuts that batch off, for an older copy. */
  @Test
  void anUnreadableDiskClaimsNoPromiseOfATornBatch() {
    acknowledge("first");
    byte[] before = image.clone();
    acknowledge("torn");
    int torn = blockOf("torn");
    System.arraycopy(image, torn, before, torn, BatchHeader.BYTES);
    System.arraycopy(before, 0, image, 0, image.length);

    long claimed = new Recovery(disk, SIZES).highestSequence();

    assertThat(restart()).containsExactly("first");
    assertThat(claimed).isEqualTo(store.log().durableSequence());
  }

  @Test
  void aDamagedValueInTheLastAcknowledgedBatchIsLeftToBeFetched() {
    acknowledge("first", "rotten");
    damage("value of rotten");
    assertThat(restart()).containsExactly("first", "rotten");
  }

  @Test
  void aTearAfterTheLastAcknowledgedBatchIsCut() {
    acknowledge("first");
    byte[] before = image.clone();
    acknowledge("torn");
    for (int superblock : superblocksOfLastRound()) {
      System.arraycopy(before, superblock, image, superblock, Disk.BLOCK_BYTES);
    }
    damage("torn");
    assertThat(restart()).containsExactly("first");
  }

  @Test
  void aTornSuperblockLeavesWhatWasAcknowledgedBeforeItCovered() {
    acknowledge("rotten", "unanswered");
    for (int torn : superblocksOfLastRound()) {
      Arrays.fill(image, torn, torn + Disk.BLOCK_BYTES, (byte) -1);
    }
    int from = blockOf("rotten");
    Arrays.fill(image, from, from + 2 * Disk.BLOCK_BYTES, (byte) -1);
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void onlyAPromiseCostsASecondSyncAndNeitherASecondCall() {
    disk.rounds.clear();
    append("no promise");
    acknowledge("a promise");
    assertThat(disk.rounds).extracting(List::size).containsExactly(1, 2);
  }

  @Test
  void aRestartWritesAgainWhatAFailedSyncMayHaveLeftInThePageCache() {
    acknowledge("synced");
    append("cached");
    assertThat(restart()).containsExactly("synced", "cached");
    assertThat(disk.rounds.get(0).get(0))
        .extracting(Disk.Write::position)
        .containsExactly((long) blockOf("cached"));
  }

  /** If a power cut tore that write, the next start would take the tear for damage. */
  @ParameterizedTest
  @ValueSource(strings = {"torn", "value of torn"})
  void aRestartNeverWritesOverWhatATornBatchShowsToBeSynced(String tear) {
    append("synced", "torn");
    damage(tear);
    assertThat(restart()).containsExactly("synced");
    assertThat(disk.rounds.get(0).get(0))
        .extracting(Disk.Write::position)
        .doesNotContain((long) blockOf("synced"));
  }

  /** The newest superblock rots. A power cut must then tear no batch. */
  @Test
  void aRestartNeverWritesOverWhatADamagedSuperblockMayHaveCovered() {
    acknowledge("first", "last");
    int newer = lastSuperblockWritten();
    Arrays.fill(image, newer, newer + Disk.BLOCK_BYTES, (byte) -1);

    // The second start follows one that had got no further than mending the superblock.
    for (int start = 0; start < 2; start++) {
      disk = new ArrayDisk(image);
      Recovery recovery = new Recovery(disk, SIZES);
      recovery.manifest();
      recovery.replay((frame, position) -> {});
      recovery.open(++salt, () -> 0);
      assertThat(disk.rounds.get(0).get(0))
          .extracting(Disk.Write::position)
          .doesNotContain((long) blockOf("last"));
    }
    assertThat(restart()).containsExactly("first", "last");
  }

  @Test
  void rotInBothTheNewestSuperblockAndTheLastBatchIsNoticed() {
    acknowledge("first", "rotten");
    for (int block : new int[] {lastSuperblockWritten(), blockOf("rotten")}) {
      Arrays.fill(image, block, block + Disk.BLOCK_BYTES, (byte) -1);
    }
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  @Test
  void aFormat3FileSurvivesAFailedSyncAndThenAnUpgradeAndAPowerCut() {
    acknowledge("synced");
    append("cached");
    int cached = blockOf("cached");
    rewriteAsFormat3();

    assertThat(restartWithoutCheckpoint()).containsExactly("synced", "cached");
    settle();
    boolean writtenAgain =
        disk.rounds.stream()
            .flatMap(List::stream)
            .flatMap(List::stream)
            .anyMatch(write -> write.position() == cached);
    if (!writtenAgain) {
      Arrays.fill(image, cached, cached + Disk.BLOCK_BYTES, (byte) 0);
    }
    assertThatCode(this::restart).doesNotThrowAnyException();
  }

  /** That format has two superblocks, in the first two blocks. */
  private void rewriteAsFormat3() {
    Superblock.Content newest =
        new SuperblockCopies(disk, image.length - Disk.BLOCK_BYTES).newest();
    for (int copy = 0; copy < 2; copy++) {
      Superblock root = newest.root().withRevision(newest.root().revision() + copy);
      new Superblock.Content(root, 3, newest.synced(), false, false, List.of())
          .write(Unpooled.wrappedBuffer(image, copy * Disk.BLOCK_BYTES, Disk.BLOCK_BYTES));
    }
    Arrays.fill(image, image.length - Disk.BLOCK_BYTES, image.length, (byte) 0);
  }

  @Test
  void aRecycledSegmentsOldRecordsNeverReplay() {
    for (int round = 0; round < 40; round++) {
      append("old", "old", "old");
      checkpoint();
    }
    append("new");
    assertThat(restart()).containsExactly("new");
  }

  @Test
  void anyOneSuperblockWillDoButWithNoneTheDiskIsLeftAlone() {
    int[] copies = {0, Disk.BLOCK_BYTES, image.length - Disk.BLOCK_BYTES};
    for (int spared : copies) {
      acknowledge("kept");
      Arrays.stream(copies).filter(at -> at != spared).forEach(at -> image[at + 20] ^= 1);
      assertThat(restart()).containsExactly("kept");
    }
    Arrays.stream(copies).forEach(at -> image[at + 20] ^= 1);
    assertThatThrownBy(this::restart).isInstanceOf(UnusableDiskException.class);
  }

  @Test
  void anotherNodesSuperblockCountsAsDamagedHoweverNewItIs() {
    for (int at : new int[] {0, Disk.BLOCK_BYTES, image.length - Disk.BLOCK_BYTES}) {
      acknowledge("kept");
      Superblock own = new Recovery(disk, SIZES).root();
      Superblock other =
          new Superblock(1_000, 2, 1, own.segmentBytes(), own.slots(), 99, own.tail(), List.of());
      new Superblock.Content(
              other, Superblock.FORMAT_VERSION, LogPosition.START, false, false, List.of())
          .write(Unpooled.wrappedBuffer(image, at, Disk.BLOCK_BYTES));

      assertThat(new Recovery(disk, SIZES).root().nodeId()).isEqualTo(own.nodeId());
      assertThat(restart()).containsExactly("kept");
    }
  }

  @Test
  void aCheckpointIsCorruptOnceBothCopiesOfItsManifestAre() {
    damage("the manifest");
    restartWithoutCheckpoint();
    damage("the manifest");
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }

  /** A power cut may tear whatever a start writes first. */
  @Test
  void aStartWithADamagedTailSparesARecordOfIt() {
    acknowledge("first", "second", "last");
    int last = blockOf("last");
    Arrays.fill(image, last, last + Disk.BLOCK_BYTES, (byte) -1);
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);

    disk = new ArrayDisk(image);
    new Recovery(disk, SIZES).open(++salt, () -> 0);
    assertThat(disk.rounds.get(0).stream().flatMap(List::stream))
        .singleElement()
        .satisfies(
            write -> {
              int torn = (int) write.position();
              Arrays.fill(image, torn, torn + Disk.BLOCK_BYTES, (byte) -1);
            });
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }
}
