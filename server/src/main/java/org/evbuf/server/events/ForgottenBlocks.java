package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.server.store.Item;

/**
 * Stands for the dropped ledgers of a stretch of final blocks, while an earlier block keeps its
 * own. It takes less room than any one of them did.
 *
 * <p>The blocks just before it that have no tally are its <em>gap</em>. Their ledgers are empty in
 * this group, but are needed for as long as any other. Only then does the stretch grow over them.
 */
final class ForgottenBlocks extends Item {
  static final int BYTES = 1 + 4 * Long.BYTES;
  static final int HEAP_BYTES = 140;

  final long run;
  final long first;
  final long last;

  /** As {@link BlockTally#finalMs}, of its gap. */
  long gapFinalMs;

  ForgottenBlocks(long run, long first, long last, long gapFinalMs) {
    this.run = run;
    this.first = first;
    this.last = last;
    this.gapFinalMs = gapFinalMs;
  }

  boolean reaches(long block) {
    return Long.compareUnsigned(block, last) <= 0;
  }

  boolean isGapFinal() {
    return gapFinalMs != BlockTally.NOT_FINAL;
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.FORGOTTEN_BLOCKS.ordinal()).writeLong(run);
    out.writeLong(first).writeLong(last).writeLong(gapFinalMs);
  }

  /** Reads what follows the kind. */
  static ForgottenBlocks read(ByteBuf in) {
    return new ForgottenBlocks(in.readLong(), in.readLong(), in.readLong(), in.readLong());
  }
}
