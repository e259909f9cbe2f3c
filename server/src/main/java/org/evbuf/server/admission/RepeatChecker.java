package org.evbuf.server.admission;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.Queries;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.store.Gatherer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the saved copies of repeats before these get {@code SAVED}, after which their readouts drop
 * what may be the last good bytes. A copy in memory needs no read.
 *
 * <p>Events from before format 14 have no fingerprints, and a value can be made to have another's
 * hash. So their repeats are also compared with the copies, byte by byte.
 *
 * <p>When a mass resend outruns the disk, the repeats that need no comparison are answered unread,
 * unless a read has lately found damage. See journal/decisions/checksums.md.
 */
final class RepeatChecker {
  /** Of the copies that are being read. Further puts wait their turn. */
  private static final int MAX_READING_BYTES = Limits.MAX_BATCH_BYTES;

  /** While the puts that wait take this much heap, further repeats are left with their clients. */
  private static final int MAX_HELD_BYTES = 2 * Limits.MAX_BATCH_BYTES;

  /** The disk is outrun if puts wait their turn, and one has been held for this long. */
  private static final int PATIENCE_MS = 250;

  /** For so long after a read has failed, every repeat waits for its own. */
  private static final int WARY_MS = 60_000;

  /** {@code value} is null if its fingerprint has shown it to be the saved one. */
  private record Repeat(int row, @Nullable ByteBuf value) {}

  /** The repeats of one put, whose reply is held back. */
  private final class Check {
    final OwnerState owner;
    final ArrivedPut put;
    final FragmentTable rows;
    final byte[] codes;
    final List<Repeat> repeats;
    final long sinceMs = clockMs.getAsLong();
    final int comparedBytes;
    boolean ended;

    Check(
        OwnerState owner, ArrivedPut put, FragmentTable rows, byte[] codes, List<Repeat> repeats) {
      this.owner = owner;
      this.put = put;
      this.rows = rows;
      this.codes = codes;
      this.repeats = repeats;
      comparedBytes =
          repeats.stream().mapToInt(each -> each.value == null ? 0 : rows.length(each.row)).sum();
    }

    long heapBytes() {
      return put.bytes - rows.valueBytes() + comparedBytes;
    }

    void judge(List<Repeat> read, @Nullable Fragments saved) {
      int at = 0;
      for (Repeat repeat : read) {
        int length = rows.length(repeat.row);
        if (saved == null) {
          codes[repeat.row] = Reply.Answers.UNVERIFIED;
        } else if (repeat.value != null
            && !ByteBufUtil.equals(repeat.value, 0, saved.values(), at, length)) {
          codes[repeat.row] = Answer.CONFLICT.code();
        }
        at += length;
      }
    }

    void end() {
      if (!ended) {
        ended = true;
        heldBytes -= heapBytes();
        put.releaseReply();
      }
    }
  }

  private final Gatherer reader;
  private final LongSupplier clockMs;
  private final Deque<Check> waiting = new ArrayDeque<>();

  /** The oldest first. One that has ended stays until its read has. */
  private final Set<Check> reading = new LinkedHashSet<>();

  private long heldBytes;
  private long readingBytes;
  private long waryUntilMs = Long.MIN_VALUE;
  private boolean advancing;

  RepeatChecker(Gatherer reader, LongSupplier clockMs) {
    this.clockMs = clockMs;
    // No client checks these bytes, so even those in memory must match their checksum here.
    this.reader =
        (positions, lengths, sink) ->
            reader.gather(positions, lengths, (bytes, fromDisk) -> sink.accept(bytes, true));
  }

  /**
   * Corrects each {@code SAVED} among the codes that needs a read, holds the put's reply back until
   * then, and says whether there is any. A repeat whose copy can't be read just now becomes {@link
   * Reply.Answers#UNVERIFIED}, so that its next send mends the copy, unless a peer has by then.
   */
  boolean check(OwnerState owner, ArrivedPut put, FragmentTable rows, byte[] codes) {
    List<Repeat> repeats = repeatsToRead(owner.queries(), put, rows, codes);
    if (repeats.isEmpty()) {
      return false;
    }
    Check check = new Check(owner, put, rows, codes, repeats);
    advance();
    if (heldBytes >= MAX_HELD_BYTES) {
      check.judge(mayGoUnread(check) ? List.of() : repeats, null);
      return true;
    }
    heldBytes += check.heapBytes();
    put.holdReply();
    waiting.add(check);
    advance();
    return true;
  }

  private static List<Repeat> repeatsToRead(
      Queries state, ArrivedPut put, FragmentTable rows, byte[] codes) {
    long run = put.request.run();
    ByteBuf values = put.request.fragments().values();
    List<Repeat> repeats = new ArrayList<>(0);
    for (int row = 0, at = values.readerIndex(); row < codes.length; at += rows.length(row++)) {
      if (codes[row] != Answer.SAVED.code() || rows.length(row) == 0) {
        continue;
      }
      if (!state.isProvenRepeat(run, rows, row)) {
        byte[] value = ByteBufUtil.getBytes(values, at, rows.length(row));
        repeats.add(new Repeat(row, Unpooled.wrappedBuffer(value)));
      } else if (state.isOnDiskOnly(run, rows, row)) {
        repeats.add(new Repeat(row, null));
      }
    }
    return repeats;
  }

  private void advance() {
    // A read that the cache serves ends within its call.
    if (advancing) {
      return;
    }
    advancing = true;
    while (!waiting.isEmpty() && readingBytes < MAX_READING_BYTES) {
      read(waiting.remove());
    }
    if (isOutrun()) {
      List<Check> unread =
          Stream.concat(reading.stream(), waiting.stream()).filter(this::mayGoUnread).toList();
      unread.forEach(Check::end);
      waiting.removeIf(check -> check.ended);
    }
    advancing = false;
  }

  private boolean isOutrun() {
    return !waiting.isEmpty()
        && clockMs.getAsLong() - reading.iterator().next().sinceMs >= PATIENCE_MS;
  }

  private boolean mayGoUnread(Check check) {
    return check.comparedBytes == 0 && clockMs.getAsLong() >= waryUntilMs;
  }

  private void read(Check check) {
    if (!check.owner.lasts()) {
      check.judge(check.repeats, null);
      check.end();
      return;
    }
    Queries state = check.owner.queries();
    FragmentSet copies = state.selectNothing();
    List<Repeat> held = new ArrayList<>();
    for (Repeat repeat : check.repeats) {
      if (state.addIfHeld(copies, check.put.request.run(), check.rows, repeat.row)) {
        held.add(repeat);
      }
    }
    reading.add(check);
    readingBytes += copies.bytes();
    copies.read(
        reader,
        saved -> {
          reading.remove(check);
          readingBytes -= copies.bytes();
          waryUntilMs = saved == null ? clockMs.getAsLong() + WARY_MS : waryUntilMs;
          if (!check.ended) {
            check.judge(held, saved);
            check.end();
          }
          advance();
        });
  }
}
