package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.Command;

/**
 * Admitted puts of one run that wait for their round, and will share one entry. Each entry has a
 * cost on every replica, however little it holds. See journal/put-path.md.
 */
final class JoinedPuts {
  private record Part(byte[] table, long[] fingerprints, Consumer<Reply> waiter) {}

  final OwnerState owner;
  private final long run;
  private final ByteBuf values;
  private final List<Part> parts = new ArrayList<>();
  private int rows;

  /** The empty buffer's capacity bounds what they may take in the entry. */
  JoinedPuts(OwnerState owner, long run, ByteBuf values) {
    this.owner = owner;
    this.run = run;
    this.values = values;
  }

  /** See {@link Command.Put#bytesOf}. */
  int bytes() {
    return rows * Command.Put.ROW_BYTES + values.readableBytes();
  }

  boolean takes(OwnerState by, long ofRun, Fragments fragments) {
    return by.equals(owner)
        && ofRun == run
        && bytes() + Command.Put.bytesOf(fragments) <= values.capacity()
        && rows + fragments.rows().count() <= Limits.MAX_BATCH_FRAGMENTS;
  }

  void add(Fragments fragments, long[] fingerprints, Consumer<Reply> waiter) {
    ByteBuf more = fragments.values();
    values.writeBytes(more, more.readerIndex(), more.readableBytes());
    parts.add(new Part(fragments.table(), fingerprints, waiter));
    rows += fingerprints.length;
  }

  Command.Put command() {
    ByteBuf table = Unpooled.wrappedBuffer(new byte[rows * FragmentTable.ROW_BYTES]).clear();
    long[] fingerprints = new long[rows];
    int row = 0;
    for (Part part : parts) {
      table.writeBytes(part.table);
      System.arraycopy(part.fingerprints, 0, fingerprints, row, part.fingerprints.length);
      row += part.fingerprints.length;
    }
    return new Command.Put(run, table, fingerprints);
  }

  /** The caller releases them. */
  ByteBuf values() {
    return values;
  }

  /** Gives each put its part of the entry's outcome. */
  void answer(Reply outcome) {
    int row = 0;
    for (Part part : parts) {
      int end = row + part.fingerprints.length;
      part.waiter.accept(
          outcome instanceof Reply.Answers all
              ? new Reply.Answers(Arrays.copyOfRange(all.codes(), row, end), 0, "")
              : outcome);
      row = end;
    }
  }
}
