package org.evbuf.server.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.server.store.Disk.BLOCK_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.UnusableDiskException;

/**
 * A Jazzer target: damages a disk that the real core wrote, starts a core on it and reads it all.
 * The core may refuse the disk or the read, but never crashes or returns a wrong byte. After damage
 * in one place, it also never passes off a gap or a deleted event as the truth. (Several blows can
 * make a disk look merely older, which only other nodes can notice.)
 *
 * <pre>
 * input: any number of  kind u8 | which written block u16 | offset or source u16 | value u8
 * </pre>
 */
public final class RecoveryFuzzer {
  static final int BLOW_BYTES = 6;

  enum Outcome {
    DISK_REFUSED,
    READ_REFUSED,
    INTACT,
    OLDER
  }

  private static final int SUBDETECTORS = 2;
  private static final int LAST_EVENT = 1000;
  private static final int SECTOR_BYTES = 512;
  private static final int SEGMENT_BYTES = 32 << 10;
  private static final Sample SAMPLE = new Sample();

  private RecoveryFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    run(input);
  }

  static Outcome run(byte[] input) {
    byte[] image = SAMPLE.image.clone();
    for (ByteBuffer blows = ByteBuffer.wrap(input); blows.remaining() >= BLOW_BYTES; ) {
      damage(image, blows.get(), SAMPLE.blockAt(blows.getChar()), blows.getChar(), blows.get());
    }
    LoneNode node;
    try {
      node = new LoneNode(image);
    } catch (UnusableDiskException e) {
      return Outcome.DISK_REFUSED;
    }
    Outcome outcome = readAll(node);
    assertThat(outcome == Outcome.OLDER && input.length < 2 * BLOW_BYTES)
        .as("one blow changed which fragments exist, unnoticed")
        .isFalse();
    return outcome;
  }

  private static void damage(byte[] image, byte kind, int block, int where, byte value) {
    int sector = block + where % (BLOCK_BYTES / SECTOR_BYTES) * SECTOR_BYTES;
    switch (Math.floorMod(kind, 6)) {
      case 0 -> image[block + where % BLOCK_BYTES] ^= value;
      case 1 -> image[block + where % 128] ^= value; // Headers lie at the starts of blocks.
      case 2 -> Arrays.fill(image, block, block + BLOCK_BYTES, (byte) 0);
      case 3 -> Arrays.fill(image, sector, sector + SECTOR_BYTES, value);
      case 4 -> System.arraycopy(SAMPLE.image, SAMPLE.blockAt(where), image, block, BLOCK_BYTES);
      default -> System.arraycopy(SAMPLE.earlierSnapshot, block, image, block, BLOCK_BYTES);
    }
  }

  private static Outcome readAll(LoneNode node) {
    Set<Integer> keys = new TreeSet<>();
    boolean refused = false;
    for (int group : SAMPLE.groupList) {
      Request read =
          new Request.Read(
              group,
              1,
              0,
              0,
              LAST_EVENT,
              SUBDETECTORS - 1,
              Selection.ALL,
              0,
              Limits.MAX_BATCH_BYTES);
      if (node.call(read) instanceof Reply.Page page) {
        FragmentTable rows = page.fragments().rows();
        for (int row = 0; row < rows.count(); row++) {
          int key = (int) rows.event(row) * SUBDETECTORS + rows.subdetector(row);
          byte[] value =
              ByteBufUtil.getBytes(page.fragments().values().readSlice(rows.length(row)));
          assertThat(Arrays.equals(value, valueOf(key))).as("fragment %d is right", key).isTrue();
          keys.add(key);
        }
        refused |= page.more();
      } else {
        refused = true;
      }
    }
    return refused
        ? Outcome.READ_REFUSED
        : keys.equals(SAMPLE.liveKeys) ? Outcome.INTACT : Outcome.OLDER;
  }

  private static byte[] valueOf(int key) {
    byte[] value = new byte[key * 389 % 3000];
    new Random(key).nextBytes(value);
    return value;
  }

  /** A disk with checkpoints, a log after the last of them, and deleted and kept events. */
  private static final class Sample {
    final LoneNode node =
        LoneNode.formed(SEGMENT_BYTES, RunSettings.of(SUBDETECTORS).withRangeWidth(4));
    final ClusterMap map = node.map();
    final int[] groupList = map.groupListOf(map.run(1).orElseThrow());
    final Set<Integer> liveKeys = new HashSet<>();
    final byte[] image = node.image;
    final byte[] earlierSnapshot;
    final int[] writtenBlocks;
    private int nextEvent;

    Sample() {
      putAndFinishSome(24);
      earlierSnapshot = image.clone();
      while (sameCheckpointAs(earlierSnapshot)) {
        putAndFinishSome(1);
      }
      // That checkpoint may have ended a compaction, which another can follow at once.
      byte[] atCheckpoint = earlierSnapshot;
      for (int tries = 0; tries < 3 && !sameCheckpointAs(atCheckpoint); tries++) {
        atCheckpoint = image.clone();
        putAndFinishSome(9);
      }
      assertThat(sameCheckpointAs(atCheckpoint)).as("some events are in the log alone").isTrue();
      byte[] zeros = new byte[BLOCK_BYTES];
      writtenBlocks =
          IntStream.range(0, image.length / BLOCK_BYTES)
              .map(block -> block * BLOCK_BYTES)
              .filter(at -> !Arrays.equals(image, at, at + BLOCK_BYTES, zeros, 0, BLOCK_BYTES))
              .toArray();
    }

    int blockAt(int index) {
      return writtenBlocks[index % writtenBlocks.length];
    }

    private boolean sameCheckpointAs(byte[] other) {
      return checkpointOf(image).equals(checkpointOf(other));
    }

    private static List<Extent> checkpointOf(byte[] image) {
      StoreSizes sizes = new StoreSizes(SEGMENT_BYTES, 1, BLOCK_BYTES, 1, 1, 1);
      return new Recovery(new ArrayDisk(image), sizes).root().manifest();
    }

    private void putAndFinishSome(int count) {
      for (int i = 0; i < count; i++) {
        int event = nextEvent++;
        put(event);
        IntStream.range(event * SUBDETECTORS, (event + 1) * SUBDETECTORS).forEach(liveKeys::add);
        if (event % 3 == 2) {
          finishOne(event % 2 == 0 ? Action.Kind.DELETE : Action.Kind.KEEP);
        }
        node.tick();
      }
    }

    private void put(int event) {
      ByteBuf table = Unpooled.buffer();
      ByteBuf values = Unpooled.buffer();
      for (int subdetector = 0; subdetector < SUBDETECTORS; subdetector++) {
        byte[] value = valueOf(event * SUBDETECTORS + subdetector);
        FragmentTable.addRow(
            table, event, subdetector, value.length, FragmentHasher.hash(value, 0, value.length));
        values.writeBytes(value);
      }
      int group = groupList[map.placementOf(map.run(1).orElseThrow()).slotOf(event)];
      Reply reply =
          node.call(new Request.Put(group, 1, new Fragments(ByteBufUtil.getBytes(table), values)));
      assertThat(((Reply.Answers) reply).codes()).containsOnly(Answer.SAVED.code());
    }

    private void finishOne(Action.Kind kind) {
      Reply.Claimed claimed =
          (Reply.Claimed) node.call(new Request.Claim(Queue.READY, 1, 60_000, 1, Selection.NONE));
      Grant grant = claimed.grants().get(0);
      Reply reply =
          node.call(
              new Request.Act(
                  claimed.group(), List.of(new Action(kind, 1, grant.event(), grant.token(), ""))));
      assertThat(((Reply.Answers) reply).codes()).containsOnly(Answer.OK.code());
      liveKeys.removeIf(key -> kind == Action.Kind.DELETE && key / SUBDETECTORS == grant.event());
    }
  }
}
