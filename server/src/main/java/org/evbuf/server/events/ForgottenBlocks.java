package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.server.store.Item;

/**
 * Stands for the dropped ledgers of a stretch of final blocks, while an earlier block keeps its
 * own. It takes less room than any one of them did.
 */
final class ForgottenBlocks extends Item {
  static final int BYTES = 1 + 3 * Long.BYTES;
  static final int HEAP_BYTES = 140;

  final long run;
  final long first;
  final long last;

  ForgottenBlocks(long run, long first, long last) {
    this.run = run;
    this.first = first;
    this.last = last;
  }

  boolean reaches(long block) {
    return Long.compareUnsigned(block, last) <= 0;
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.FORGOTTEN_BLOCKS.ordinal())
        .writeLong(run)
        .writeLong(first)
        .writeLong(last);
  }

  /** Reads what follows the kind. */
  static ForgottenBlocks read(ByteBuf in) {
    return new ForgottenBlocks(in.readLong(), in.readLong(), in.readLong());
  }
}
