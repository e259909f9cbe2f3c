package org.evbuf.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
    disk = new ArrayDisk(image);
    Recovery recovery = new Recovery(disk, SIZES);
    List<String> heads = new ArrayList<>();
    if (recovery.root() != null) {
      recovery.manifest();
      recovery.replay((frame, position) -> heads.add(frame.head(HEAD)));
    }
    store = recovery.open(++salt, () -> 0);
    checkpoint();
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

  /** Flips a bit where the text first stands on the disk. */
  private void damage(String text) {
    byte[] wanted = text.getBytes(UTF_8);
    int at = 0;
    while (!Arrays.equals(image, at, at + wanted.length, wanted, 0, wanted.length)) {
      at++;
    }
    image[at] ^= 1;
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
  void eitherSuperblockWillDoButWithNeitherTheDiskIsLeftAlone() {
    for (int copy = 0; copy < Superblock.COPIES; copy++) {
      append("kept");
      image[copy * Disk.BLOCK_BYTES + 20] ^= 1;
      assertThat(restart()).containsExactly("kept");
    }
    image[20] ^= 1;
    image[Disk.BLOCK_BYTES + 20] ^= 1;
    assertThatThrownBy(this::restart).isInstanceOf(UnusableDiskException.class);
  }

  @Test
  void aDamagedCheckpointIsCorruption() {
    damage("the manifest");
    assertThatThrownBy(this::restart).isInstanceOf(DamagedDiskException.class);
  }
}
