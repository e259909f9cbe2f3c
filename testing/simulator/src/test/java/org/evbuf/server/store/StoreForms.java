package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.lang.reflect.Proxy;
import java.util.List;

/** Samples of what only this package can write. */
public final class StoreForms {
  private StoreForms() {}

  public static ByteBuf batchHeader() {
    ByteBuf bytes = Unpooled.wrappedBuffer(new byte[BatchHeader.BYTES]);
    new BatchHeader(1, 2, 3, 4, BatchHeader.padded(5), BatchHeader.chain(6, -7)).write(bytes, 0, 8);
    return bytes;
  }

  public static ByteBuf superblock(int level, boolean diverged) {
    Superblock root =
        new Superblock(
            1,
            2,
            3,
            4,
            5,
            6,
            new Superblock.Tail(7, 8, 9, 10, 11),
            List.of(new Extent(12, 13, 14)),
            List.of(new Extent(15, 16, 17)));
    ByteBuf block = Unpooled.buffer(Disk.BLOCK_BYTES);
    new Superblock.Content(root, level, new LogPosition(18, 19), diverged, !diverged, List.of(20L))
        .write(block);
    return block;
  }

  /** For a state without payloads, which asks its disk for nothing but the size. */
  public static Segments noSegments() {
    long bytes = StoreSizes.MIN_CAPACITY_BYTES;
    Object disk =
        Proxy.newProxyInstance(
            Disk.class.getClassLoader(),
            new Class<?>[] {Disk.class},
            (proxy, method, arguments) -> bytes);
    return new Segments((Disk) disk, StoreSizes.forCapacity(bytes));
  }
}
