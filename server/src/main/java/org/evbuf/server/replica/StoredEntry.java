package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.raft.LogEntry;
import org.evbuf.server.raft.RollCall;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * A Raft entry in the node's log. Until it is applied, or dropped and freed, its bytes are retained
 * and its command is on the heap.
 */
public final class StoredEntry implements LogEntry {
  static final Codec<Membership> MEMBERSHIP = Codec.of(Membership.class);
  static final Codec<RollCall> ROLL_CALL = Codec.of(RollCall.class);
  static final byte[] NO_COMMAND = {};

  public long position;
  long generation;
  final int valuesOffset;
  private final boolean bare;
  private final int length;
  private final int crc;
  private final long term;
  private final long digest;
  private final long sequence;
  private final @Nullable RollCall rollCall;
  private final @Nullable Membership membership;
  public byte[] command;
  private boolean retained = true;

  /** On the owner: who waits for the entry's outcome. */
  @Nullable Consumer<Reply> waiter;

  StoredEntry(
      LogRecord.AnyEntry head, Frame frame, long position, long sequence, Segments segments) {
    this.position = position;
    this.sequence = sequence;
    generation = segments.generationAt(position);
    valuesOffset = frame.valuesOffset();
    length = frame.length();
    crc = frame.crc();
    bare = head instanceof LogRecord.BareEntry;
    term = head.term();
    membership = head.isMembership() ? MEMBERSHIP.decode(head.content()) : null;
    digest = head.digest();
    rollCall = head.kind() == LogRecord.Kind.ROLL_CALL ? ROLL_CALL.decode(head.content()) : null;
    command = commandOf(head);
    segments.retain(position, length);
  }

  static byte[] commandOf(LogRecord.AnyEntry head) {
    return head.kind() == LogRecord.Kind.COMMAND ? head.content() : NO_COMMAND;
  }

  public boolean hasValues() {
    return length > valuesOffset;
  }

  /** Where its values lie, or {@link StateMachine#NO_VALUES}. */
  public long valuesPosition() {
    return bare ? StateMachine.NO_VALUES : position + valuesOffset;
  }

  /** Whether it has yet to be released. Otherwise its position may hold anything by now. */
  public boolean retained() {
    return retained;
  }

  Manifest.Place place() {
    return new Manifest.Place(position, length, Optional.of(crc));
  }

  /** Whether these bytes begin with its own head, and not just with that of some intact record. */
  boolean hasHeadIn(ByteBuf bytes) {
    Frame frame = Frame.withHeadAt(bytes, 0, valuesOffset);
    return frame != null && frame.crc() == crc;
  }

  public boolean isIntactIn(ByteBuf bytes) {
    return hasHeadIn(bytes) && new Frame(bytes, 0).valuesIntact();
  }

  /** It has been applied, or is of no more use. */
  void release(Segments segments) {
    segments.release(position, length);
    retained = false;
    command = NO_COMMAND;
  }

  /**
   * Moves it to another segment, if it is still retained and {@code bytes}, just read from the old
   * one, are its own.
   */
  public void copyForward(ByteBuf bytes, Store store) {
    if (retained && isIntactIn(bytes)) {
      CoverageMark.ENTRY_COPIED.reached();
      store.segments().release(position, length);
      position = store.keep(bytes, 0, length);
      generation = store.segments().generationAt(position);
    }
  }

  @Override
  public long term() {
    return term;
  }

  @Override
  public long digest() {
    return digest;
  }

  @Override
  public @Nullable RollCall rollCall() {
    return rollCall;
  }

  @Override
  public @Nullable Membership membership() {
    return membership;
  }

  @Override
  public int bytes() {
    return length;
  }

  @Override
  public int bareBytes() {
    return valuesOffset;
  }

  @Override
  public long sequence() {
    return sequence;
  }
}
