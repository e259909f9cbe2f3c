package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Extent;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** The maps of earlier formats, and one that has since been filled to its limit. */
class FormerMapTest {
  private static final int FORMER_LIMIT_BYTES = 3 << 20;
  private static final int FORMER_RUN_BYTES = 45;
  private static final int RUNS = FORMER_LIMIT_BYTES / FORMER_RUN_BYTES;

  @Test
  void theLargestIsReadAndFitsTheSmallestSegment() {
    StoreSizes sizes = StoreSizes.forCapacity(StoreSizes.MIN_CAPACITY_BYTES);
    Store store =
        new Recovery(new ArrayDisk(new byte[8 * sizes.segmentBytes()]), sizes).open(1, () -> 0);
    MapMachine machine = new MapMachine(store.segments());

    machine.readItem(formerMap());
    assertThat(machine.map().runs()).hasSize(RUNS);
    assertThat(machine.map().run(RUNS - 1).orElseThrow().settings())
        .isEqualTo(new RunSettings(40, 1 << 20, 1, 2, 3, 4, RunSettings.UNKNOWN_SPACING, 10));

    Random random = new Random(1);
    ClusterMap map = machine.map();
    while (ClusterMap.CODEC.size(map) <= sizes.segmentBytes() - sizes.chunkBytes()) {
      MapEdit edit = MapEdit.of(map);
      for (int run = map.runs().size(); edit.runs().size() < 10; run++) {
        List<RunRecord.LeftOut> gaps =
            random.longs(1024).mapToObj(at -> new RunRecord.LeftOut(0, at, at)).toList();
        edit.runs().add(new RunRecord(run, RunSettings.of(1), 0, RunRecord.State.CLOSED, 2, gaps));
      }
      map = edit.applyTo(map);
    }
    int otherBytes = sizes.chunkBytes() - 1;
    machine
        .snapshot()
        .touch(
            new Item() {
              @Override
              public void write(ByteBuf out) {
                out.writeZero(otherBytes);
              }
            });
    machine.adopt(map);
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    assertThat(save.extents())
        .extracting(Extent::length)
        .isEqualTo(List.of(otherBytes, machine.encoded().length));
  }

  @Test
  void aGroupOfFormat5MayHaveDroppedAnyNode() {
    Membership members = new Membership(1, List.of(7L), List.of());
    ByteBuf former = Unpooled.buffer().writeInt(3).writeInt(1).writeLong(7);
    Codec.of(Membership.class).write(former, members);

    ClusterMap.Group group = Codec.of(ClusterMap.Group.class).decode(former);

    assertThat(group)
        .isEqualTo(
            new ClusterMap.Group(3, List.of(7L), members, List.of(ClusterMap.Group.ANY_NODE)));
    assertThat(group.mayInclude(8)).isTrue();
  }

  /** Its ids and shape, no nodes, groups or lists, and then closed runs. */
  private static ByteBuf formerMap() {
    ByteBuf out = Unpooled.buffer().writeLong(1).writeLong(1).writeInt(3).writeInt(3).writeInt(8);
    out.writeInt(0).writeInt(0).writeInt(0).writeInt(RUNS);
    for (long run = 0; run < RUNS; run++) {
      out.writeLong(run)
          .writeInt(40)
          .writeInt(1 << 20)
          .writeInt(1)
          .writeInt(2)
          .writeInt(3)
          .writeInt(4);
      out.writeInt(0).writeByte(2).writeInt(2).writeInt(0);
    }
    return out;
  }
}
