package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.support.Invariant;

/** Appends records to the node's one log, in batches that are sealed as the disk becomes free. */
public final class LogWriter {
  private record NoHead() {}

  private static final Codec<NoHead> NO_HEAD = Codec.of(NoHead.class);

  private final Segments segments;
  private final WriteQueue queue;
  private final SuperblockWriter superblocks;
  private final int segmentBytes;
  private final long salt;
  private Segment segment;
  private Segment next;
  private ByteBuf bytes;

  /** Where the open batch starts, and where its next record goes. */
  private int batchStart;

  private int offset;
  private Frame lastFrame = new Frame(Unpooled.EMPTY_BUFFER, 0);
  private int level;
  private long chain;
  private long sequence;
  private long eventSequence;
  private LogPosition sealed;
  private LogPosition durable;

  /** Whether every superblock has this start's salt, without which no batch would be replayed. */
  private boolean replayable;

  LogWriter(
      Segments segments,
      WriteQueue queue,
      SuperblockWriter superblocks,
      int segmentBytes,
      long salt,
      Segment first,
      Superblock.Tail end) {
    this.segments = segments;
    this.queue = queue;
    this.superblocks = superblocks;
    this.segmentBytes = segmentBytes;
    this.salt = salt;
    level = superblocks.nextFormat();
    sequence = end.sequence();
    sealed = new LogPosition(end.lsn(), sequence);
    durable = sealed;
    segment = first;
    startBatch(first.usedBytes);
    next = segments.reserveForLog();
    bytes = segments.attachMemory(segment).bytes();
  }

  /** The level at which this node writes. Nothing that it holds has a higher one. */
  public int level() {
    return level;
  }

  /** A durable checkpoint must have {@linkplain Store#markForLevel marked} the file for it. */
  public void raiseLevel(int to) {
    level = Math.max(level, to);
  }

  /** Appends a new record at the node's level, and returns its position. */
  public <T> long append(Codec<T> ofAnyLevel, T head, ByteBuf values) {
    Codec<T> codec = ofAnyLevel.at(level);
    int length = Frame.HEADER_BYTES + codec.size(head) + values.readableBytes();
    makeRoom(length);
    segment.hasOwnValues |= values.isReadable();
    return added(Frame.write(bytes.setIndex(0, offset), codec, head, values));
  }

  /** Appends bytes in a record without a head, which a replay passes over. */
  Extent appendAside(ByteBuf values) {
    int length = values.readableBytes();
    makeRoom(Frame.HEADER_BYTES + length);
    long position = added(Frame.write(bytes.setIndex(0, offset), NO_HEAD, new NoHead(), values));
    return new Extent(position + Frame.HEADER_BYTES, length, Checksums.of(values, 0, length));
  }

  /** The record appended last, until the next is. */
  public Frame lastFrame() {
    return lastFrame;
  }

  /** Appends a record as another node wrote it, and returns its position. */
  public long append(Frame frame) {
    makeRoom(frame.length());
    bytes.setBytes(offset, frame.buffer(), frame.start(), frame.length());
    return added(frame);
  }

  /**
   * Makes what was last appended a promise to peers, and returns the sequence at which it is
   * durable. The sequence only ever rises, so a peer that remembers it can tell when this disk has
   * been rolled back.
   */
  public long promise() {
    return ++sequence;
  }

  /** As {@link #promise}, for a group's entry or vote. */
  public long promiseFor(int group) {
    long promised = promise();
    eventSequence = group == ClusterMap.CONTROLLER ? eventSequence : promised;
    return promised;
  }

  /** The sequence of this start's latest promise in a group of events. */
  public long eventSequence() {
    return eventSequence;
  }

  public long sequence() {
    return sequence;
  }

  /** The promises up to this sequence are synced, and a superblock says so. */
  public long durableSequence() {
    return durable.sequence();
  }

  /** The identities whose logs this one was begun over, the latest first. */
  public List<Long> erased() {
    return superblocks.erased();
  }

  /** Whether this log was begun over that node's, whose promises are therefore gone for good. */
  public boolean hasReplaced(long node) {
    return superblocks.erased().contains(node);
  }

  /** Where the last sealed batch ends. */
  LogPosition sealed() {
    return sealed;
  }

  /** What is left of the open segment. */
  int roomBytes() {
    return segmentBytes - offset;
  }

  /** What is no longer needed in the open segment. */
  int garbageBytes() {
    return Math.max(0, offset - segment.liveBytes);
  }

  /** See {@link Segment#endBytes}, of the open one. */
  long endBytes() {
    return segment.endBytes;
  }

  int openBytes() {
    return offset - batchStart - BatchHeader.BYTES;
  }

  /** Seals the open batch, and says where the next will go. */
  Superblock.Tail tail() {
    seal();
    return new Superblock.Tail(segment.slot, batchStart, next.slot, sealed.lsn(), sequence);
  }

  void seal() {
    if (openBytes() == 0) {
      return;
    }
    Invariant.check(replayable, "the log is written before a start's first checkpoint");
    int end = BatchHeader.padded(offset);
    // The memory is reused, and its old payloads must not be stored again.
    bytes.setZero(offset, end - offset);
    new BatchHeader(sealed.lsn(), durable.lsn(), sequence, next.slot, offset - batchStart, chain)
        .write(bytes, batchStart, salt);
    LogPosition position = new LogPosition(sealed.lsn() + end - batchStart, sequence);
    sealed = position;
    queue.writeNext(segment, batchStart, end, () -> onDurable(position));
    superblocks.onSealed(position);
    segment.usedBytes = end;
    startBatch(end);
  }

  boolean replayable() {
    return replayable;
  }

  void onCheckpointDurable() {
    replayable = true;
  }

  private void onDurable(LogPosition position) {
    Invariant.check(position.lsn() > durable.lsn(), "batches became durable out of order");
    Invariant.check(
        position.sequence() <= superblocks.recordedSequence(),
        "a promise counts as durable before a superblock has recorded it");
    durable = position;
  }

  private void makeRoom(int length) {
    Invariant.check(length <= segmentBytes - BatchHeader.BYTES, "a record larger than a segment");
    if (offset + length > segmentBytes) {
      seal();
      segments.closeLog(segment);
      segment = next;
      next = segments.reserveForLog();
      bytes = segments.attachMemory(segment).bytes();
      startBatch(0);
    }
  }

  private void startBatch(int start) {
    batchStart = start;
    offset = start + BatchHeader.BYTES;
    chain = 0;
  }

  private long added(Frame frame) {
    long position = Segments.position(segment.slot, offset);
    chain = BatchHeader.chain(chain, frame.crc());
    offset += frame.length();
    lastFrame = frame;
    return position;
  }
}
