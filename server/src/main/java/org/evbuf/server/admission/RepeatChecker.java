package org.evbuf.server.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.Queries;
import org.evbuf.server.store.Gatherer;
import org.jspecify.annotations.Nullable;

/**
 * Compares repeats of events from before format 14 with the saved copies, byte by byte. Those have
 * no fingerprints, and a value can be made to have another's hash.
 */
final class RepeatChecker {
  /** While this much waits for the disk, further repeats are left with their clients. */
  private static final int MAX_WAITING_BYTES = 2 * Limits.MAX_BATCH_BYTES;

  private record Repeat(int row, ByteBuf value) {}

  private final Gatherer reader;
  private long waitingBytes;

  RepeatChecker(Gatherer reader) {
    // No client checks these bytes, so even those in memory must match their hash here.
    this.reader =
        (positions, lengths, sink) ->
            reader.gather(positions, lengths, (bytes, fromDisk) -> sink.accept(bytes, true));
  }

  /**
   * Corrects each unproven {@code SAVED} among the codes, if its fragment is still held, and holds
   * the put's reply back until then. A repeat whose copy can't be read just now becomes {@link
   * Reply.Answers#UNVERIFIED}, and the copy is fetched from a peer.
   */
  void check(Queries state, ArrivedPut put, FragmentTable rows, byte[] codes) {
    Fragments sent = put.request.fragments();
    FragmentSet copies = null;
    List<Repeat> repeats = new ArrayList<>(0);
    for (int row = 0, at = sent.values().readerIndex();
        row < codes.length;
        at += rows.length(row++)) {
      if (codes[row] == Answer.SAVED.code()
          && !state.isProvenRepeat(put.request.run(), rows, row)) {
        copies = copies == null ? state.selectNothing() : copies;
        if (state.addIfHeld(copies, put.request.run(), rows, row)) {
          byte[] value = ByteBufUtil.getBytes(sent.values(), at, rows.length(row));
          repeats.add(new Repeat(row, Unpooled.wrappedBuffer(value)));
        }
      }
    }
    if (copies == null || repeats.isEmpty()) {
      return;
    } else if (waitingBytes >= MAX_WAITING_BYTES) {
      judge(repeats, null, codes);
      return;
    }
    long bytes = copies.bytes() + put.bytes - sent.values().readableBytes();
    waitingBytes += bytes;
    put.holdReply();
    copies.read(
        reader,
        saved -> {
          waitingBytes -= bytes;
          judge(repeats, saved, codes);
          put.releaseReply();
        });
  }

  private static void judge(List<Repeat> repeats, @Nullable Fragments saved, byte[] codes) {
    int at = 0;
    for (Repeat repeat : repeats) {
      int length = repeat.value().readableBytes();
      if (saved == null) {
        codes[repeat.row()] = Reply.Answers.UNVERIFIED;
      } else if (!ByteBufUtil.equals(repeat.value(), 0, saved.values(), at, length)) {
        codes[repeat.row()] = Answer.CONFLICT.code();
      }
      at += length;
    }
  }
}
