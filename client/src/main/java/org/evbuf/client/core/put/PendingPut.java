package org.evbuf.client.core.put;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evbuf.client.Outage;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Sender;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.net.BackgroundLogger;
import org.jspecify.annotations.Nullable;

/** A caller's put, from the call to its answer. */
final class PendingPut {
  /** A smaller value costs less to copy than to wrap. */
  private static final int WRAPPED_BYTES = 512;

  private static final String ALIKE =
      "A fragment of this key is saved, and there was no room to send this one for comparison."
          + " Put it again.";

  private static final String OVERLOADED =
      "Not stored: puts come faster than the cluster saves them. Slow the trigger.";

  final String readout;
  final long run;
  final long event;
  final int subdetector;
  final String type;
  final int length;
  final long hash;
  final long deadlineMs;

  /** That of its {@link #type}, once its run is known. */
  int typeNumber;

  /** Null if there is no room for it, so that it can only be compared with what is saved. */
  byte @Nullable [] value;

  /** That of its {@link #value}, if it has one. */
  int crc;

  /** Whether an owner has said {@link Reply.Answers#ALIKE}, after which a refusal may mislead. */
  boolean alike;

  /** See {@link org.evbuf.client.Relay#offer}. */
  boolean offered;

  /** The last that took it. */
  @Nullable PutBatch batch;

  /**
   * The latest codes of its batch's group and of the slot's other one, if {@link Redirects} saw
   * them.
   */
  byte ownCode;

  byte othersCode;

  private final RefusalReporter refusals;
  private @Nullable Consumer<PutResult> onResult;

  PendingPut(
      String readout,
      long run,
      long event,
      int subdetector,
      String type,
      int length,
      long hash,
      long deadlineMs,
      RefusalReporter refusals,
      Consumer<PutResult> onResult) {
    this.refusals = refusals;
    this.readout = readout;
    this.run = run;
    this.event = event;
    this.subdetector = subdetector;
    this.type = type;
    this.length = length;
    this.hash = hash;
    this.deadlineMs = deadlineMs;
    this.onResult = onResult;
  }

  /** The rows of a question about them, which have just the hashes at any level. */
  static byte[] table(List<PendingPut> puts) {
    return table(puts, put -> Checksum.ofHash(put.hash));
  }

  /** They all have their values. */
  static Fragments fragments(List<PendingPut> puts) {
    return new Fragments(table(puts, put -> Checksum.of(put.hash, put.crc)), values(puts));
  }

  private static byte[] table(List<PendingPut> puts, Function<PendingPut, Checksum> checksumOf) {
    byte[] table = new byte[puts.size() * FragmentTable.ROW_BYTES];
    for (int row = 0; row < puts.size(); row++) {
      PendingPut put = puts.get(row);
      FragmentTable.setRow(
          table,
          row,
          put.event,
          put.subdetector,
          put.typeNumber,
          put.length,
          checksumOf.apply(put));
    }
    return table;
  }

  private static ByteBuf values(List<PendingPut> puts) {
    byte[][] values = new byte[puts.size()][];
    int bytes = 0;
    for (int row = 0; row < values.length; row++) {
      values[row] = Objects.requireNonNull(puts.get(row).value);
      bytes += values[row].length;
    }
    if (bytes >= values.length * WRAPPED_BYTES) {
      return Unpooled.wrappedBuffer(values);
    }
    ByteBuffer joined = ByteBuffer.allocate(bytes);
    for (byte[] value : values) {
      joined.put(value);
    }
    return Unpooled.wrappedBuffer(joined.array());
  }

  /** Who made the rows of {@link #table}. */
  static List<Sender> senders(List<PendingPut> puts) {
    List<Sender> senders = new ArrayList<>(1);
    for (int first = 0, end = 1; end <= puts.size(); end++) {
      String readout = puts.get(first).readout;
      if (end == puts.size() || !puts.get(end).readout.equals(readout)) {
        senders.add(new Sender(readout, end - first));
        first = end;
      }
    }
    return senders;
  }

  /** The memory that it holds. */
  int bytes() {
    return Limits.PUT_OVERHEAD_BYTES + (value == null ? 0 : length);
  }

  /** Drops the value if a queue has no room for it. Returns false if even the rest doesn't fit. */
  boolean fitInto(long queuedBytes, long boundBytes) {
    if (queuedBytes + bytes() > boundBytes) {
      value = null;
    }
    return queuedBytes < 2 * boundBytes;
  }

  boolean answered() {
    return onResult == null;
  }

  /** A copy for another group's batch, which takes its caller along. It must be unanswered. */
  PendingPut handOver() {
    PendingPut copy =
        new PendingPut(
            readout,
            run,
            event,
            subdetector,
            type,
            length,
            hash,
            deadlineMs,
            refusals,
            Objects.requireNonNull(onResult));
    copy.value = value;
    copy.crc = crc;
    copy.typeNumber = typeNumber;
    copy.offered = offered;
    copy.othersCode = Reply.Answers.ELSEWHERE;
    onResult = null;
    return copy;
  }

  void answer(Answer answer, int fillPermille, String message) {
    if (alike && answer == Answer.FULL) {
      answer(Answer.UNKNOWN, fillPermille, ALIKE);
      return;
    } else if (answer == Answer.WRONG_TYPE && message.isEmpty()) {
      String other = "event %s of run %d has begun with another type than %s";
      answer(answer, fillPermille, other.formatted(Long.toUnsignedString(event), run, type));
      return;
    }
    boolean shed = answer == Answer.FULL && fillPermille < 1000 && message.isEmpty();
    end(new PutResult(answer, fillPermille, shed ? OVERLOADED : message, null, trace(answer)));
  }

  /** Whatever an owner last said, the put has ended because there is none now. */
  void giveUp(Outage outage, boolean inDoubt, int fillPermille, String message) {
    Answer answer = inDoubt ? Answer.UNKNOWN : Answer.NO_MAJORITY;
    end(new PutResult(answer, fillPermille, message, outage, trace(answer)));
  }

  private @Nullable SlowPut trace(Answer answer) {
    return batch == null ? null : batch.traceFor(answer);
  }

  /** Only the first result counts: its batch and a comparison may both bring one. */
  private void end(PutResult result) {
    Consumer<PutResult> caller = onResult;
    onResult = null;
    try {
      if (caller != null) {
        refusals.onResult(this, result);
        caller.accept(result);
      }
    } catch (Throwable e) {
      // The other puts of its batch still need their answers.
      new BackgroundLogger(PendingPut.class).error("The callback of a put threw", e);
    }
  }

  void refuse(Answer answer, String message) {
    answer(answer, 0, message);
  }
}
