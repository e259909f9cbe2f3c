package org.evbuf.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evbuf.protocol.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An item of any size can be saved, and is loaded whole beside its neighbours. */
class LargeItemsTest {
  private static final int SEGMENT = 1 << 20;
  private static final StoreSizes SIZES = new StoreSizes(SEGMENT, 4, 4096, 4, SEGMENT, 1024);

  private final ArrayDisk disk = new ArrayDisk(new byte[32 * SEGMENT]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);

  private static final class Blob extends Item {
    final byte[] bytes;

    Blob(int writtenBytes) {
      bytes = new byte[writtenBytes - Integer.BYTES];
    }

    @Override
    public void write(ByteBuf out) {
      out.writeInt(Integer.BYTES + bytes.length).writeBytes(bytes);
    }
  }

  private final class Blobs implements StateMachine {
    final List<Blob> all = new ArrayList<>();
    final IncrementalSnapshot snapshot = new IncrementalSnapshot(store.segments());

    @Override
    public Item readItem(ByteBuf in) {
      Blob blob = new Blob(in.readInt());
      in.readBytes(blob.bytes);
      all.add(blob);
      return blob;
    }

    @Override
    public Reply apply(byte[] command, long valuesPosition) {
      throw new UnsupportedOperationException();
    }

    @Override
    public long digest() {
      return all.stream().map(blob -> Arrays.hashCode(blob.bytes)).toList().hashCode();
    }

    @Override
    public IncrementalSnapshot snapshot() {
      return snapshot;
    }

    @Override
    public long snapshotBytes() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Stream<Blob> eagerItems() {
      return all.stream();
    }

    @Override
    public void loaded() {}

    @Override
    public void salvage(long generation) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void release() {
      snapshot.release();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {SEGMENT - 1, SEGMENT, SEGMENT + 1, 2 * SEGMENT, 2 * SEGMENT + 5000})
  void anItemIsSavedInPieces(int itemBytes) {
    Blobs saved = new Blobs();
    for (int bytes : new int[] {10, itemBytes, 20, itemBytes}) {
      Blob blob = new Blob(bytes);
      new Random(saved.all.size()).nextBytes(blob.bytes);
      saved.all.add(blob);
      saved.snapshot.touch(blob);
    }
    IncrementalSnapshot.Save save = saved.snapshot.cut(store);
    save.write(Long.MAX_VALUE);
    store.checkpoint(store.cut(1, 1), new byte[1], () -> {});
    do {
      store.flush();
    } while (disk.finishOne());

    Blobs loaded = new Blobs();
    new Recovery(disk, SIZES).load(List.of(new Recovery.Saved(loaded, save.extents())));
    assertThat(loaded.digest()).isEqualTo(saved.digest());

    loaded.release();
    assertThat(store.segments().closed().mapToInt(segment -> segment.liveBytes).sum())
        .as("all but the manifest is given up")
        .isLessThanOrEqualTo(1);
  }
}
