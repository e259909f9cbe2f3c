package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.evbuf.protocol.WaitHistogram;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.server.support.Invariant;

/**
 * A node's storage: one preallocated file of segments, holding the log that is also the value
 * store, and the checkpoints that let its segments be reused.
 */
public final class Store {
  /**
   * What the disk has done.
   *
   * @param lastSyncMs how long the last write and sync took
   * @param flushMs the same without its writes, or the present one's if that is longer already
   * @param runningSyncMs how long the present write and sync has taken so far; 0 if there is none
   */
  public record Activity(
      long syncs, long writtenBytes, long lastSyncMs, long flushMs, long runningSyncMs) {}

  /**
   * The instant that a checkpoint shows: where the log ended, and which segments had no live bytes.
   */
  public static final class Cut {
    private final long nodeId;
    private final long clusterId;
    private final Superblock.Tail tail;
    private final List<Segment> dead;

    private Cut(long nodeId, long clusterId, Superblock.Tail tail, List<Segment> dead) {
      this.nodeId = nodeId;
      this.clusterId = clusterId;
      this.tail = tail;
      this.dead = dead;
    }
  }

  /**
   * Where the recovered log ends, and the segments that the log and the checkpoints go on in.
   *
   * @param doubtful what recovery read and relies on, but may have been in the page cache alone
   */
  record Start(Superblock.Tail end, Segment log, Segment index, List<Disk.Write> doubtful) {}

  private final Disk disk;
  private final StoreSizes sizes;
  private final Segments segments;
  private final WriteQueue queue;
  private final LogWriter log;
  private final SideWriter checkpoints;
  private final SideWriter copies;
  private final Reader reader;
  private final SuperblockWriter superblocks;
  private final long salt;

  /** The last manifest's pieces in the segments of checkpoints. */
  private final List<Extent> retained = new ArrayList<>();

  private long checkpointLsn;
  private boolean checkpointing;

  Store(
      Disk disk,
      StoreSizes sizes,
      Segments segments,
      SuperblockWriter superblocks,
      Start start,
      long salt,
      MemoryBudget memory,
      LongSupplier clockMs) {
    this.disk = disk;
    this.sizes = sizes;
    this.segments = segments;
    this.salt = salt;
    this.superblocks = superblocks;
    queue = new WriteQueue(disk, segments, superblocks, clockMs);
    log =
        new LogWriter(
            segments, queue, superblocks, sizes.segmentBytes(), salt, start.log, start.end);
    checkpoints = new SideWriter(segments, queue, sizes.segmentBytes(), true);
    checkpoints.use(start.index);
    copies = new SideWriter(segments, queue, sizes.segmentBytes(), false);
    reader = new Reader(disk, segments, sizes, memory);
    // A sync alone would not do: after a failed one, the kernel calls the pages that it lost clean.
    start.doubtful.forEach(queue::writeNext);
    queue.afterAll(() -> {});
    queue.startRound();
  }

  public StoreSizes sizes() {
    return sizes;
  }

  public Segments segments() {
    return segments;
  }

  public LogWriter log() {
    return log;
  }

  public Reader reader() {
    return reader;
  }

  /** See {@link Disk#buffer}. */
  public ByteBuf buffer(int bytes) {
    return disk.buffer(bytes);
  }

  /** Stores bytes outside the log, retained. They are durable once the next checkpoint is. */
  public long keep(ByteBuf source, int index, int length) {
    return copies.append(source, index, length);
  }

  Extent keepChecked(ByteBuf source, int index, int length) {
    return new Extent(
        checkpoints.append(source, index, length), length, Checksums.of(source, index, length));
  }

  int indexRoomBytes() {
    return checkpoints.roomBytes();
  }

  /** All that checkpoints have written since the start. */
  long indexWrittenBytes() {
    return checkpoints.writtenBytes();
  }

  int copyGarbageBytes() {
    return copies.garbageBytes();
  }

  int copyRoomBytes() {
    return copies.roomBytes();
  }

  /** Starts writing what has gathered, if the disk is free. */
  public void flush() {
    if (!queue.writing()) {
      log.seal();
      queue.startRound();
    }
  }

  /** Likewise, but leaves the open batch of the log to gather more. */
  public void flushAllButLog() {
    queue.startRound();
  }

  public boolean writing() {
    return queue.writing();
  }

  /** The share of the memory ring that the disk has yet to catch up with. */
  public double backlog() {
    return (queue.queuedBytes() + log.openBytes()) / (double) ringBytes();
  }

  /** Whether puts and compaction may add to the backlog. Other owners' entries may go further. */
  public boolean takesOwnWrites() {
    return backlog() < 0.5;
  }

  public boolean takesEntries() {
    return backlog() < 0.8;
  }

  public Activity activity() {
    return queue.activity();
  }

  /** How long each round of writes and syncs took. */
  public WaitHistogram syncWaits() {
    return queue.syncWaits.copy();
  }

  public boolean diverged() {
    return superblocks.diverged();
  }

  /**
   * Records whether the disk has events of a history that their group has left. Every superblock
   * says so, since it must be known when the checkpoint can't be read.
   */
  public void setDiverged(boolean diverged) {
    if (diverged != diverged()) {
      superblocks.setDiverged(diverged);
    }
  }

  /**
   * Records that the node has missed a salvage of the controller. Every superblock says so, since a
   * damaged disk can write no checkpoint. Call it until the store is no longer {@link #writing}.
   */
  public void recordShutOut() {
    superblocks.setShutOut();
    queue.startRound();
  }

  /**
   * Has the superblocks say from the next checkpoint on that the file may hold this level, so that
   * a release which lacks it refuses the file.
   */
  public void markForLevel(int level) {
    superblocks.raiseFormat(level);
  }

  public boolean checkpointing() {
    return checkpointing;
  }

  /** How much log a restart would replay. */
  public long bytesSinceCheckpoint() {
    return log.sealed().lsn() - checkpointLsn;
  }

  /** Begins a checkpoint of the present state, all of whose bytes must be retained. */
  public Cut cut(long nodeId, long clusterId) {
    Invariant.check(!checkpointing, "two checkpoints at once");
    checkpointing = true;
    Superblock.Tail tail = log.tail();
    checkpointLsn = tail.lsn();
    retained.forEach(extent -> segments.release(extent.position(), extent.length()));
    copies.closeIfDead();
    return new Cut(
        nodeId,
        clusterId,
        tail,
        segments.closed().filter(segment -> segment.liveBytes == 0).toList());
  }

  /**
   * How much of a checkpoint to write at a time: about what a round of the disk takes. But it
   * counts toward the {@link #backlog}, so on a slow disk it must leave that to the puts.
   */
  public long sliceBytes() {
    long pieceBytes = 2L * sizes.chunkBytes();
    return Math.max(pieceBytes, Math.min(pieceBytes * queue.piecesPerRound(), ringBytes() / 8));
  }

  private long ringBytes() {
    return (long) sizes.ringSegments() * sizes.segmentBytes();
  }

  /** Starts the disk on what has been kept so far, and runs {@code then} when it has caught up. */
  public void afterKept(Runnable then) {
    checkpoints.flushWholeBlocks();
    copies.flushWholeBlocks();
    queue.afterAll(then);
  }

  /**
   * Makes {@code state} the checkpoint. It must cover every record appended before the cut. The
   * order is: sync all it points to, write every superblock, free.
   */
  public void checkpoint(Cut cut, byte[] state, Runnable onDurable) {
    List<ByteBuf> pieces = new ArrayList<>();
    int pieceBytes = sizes.segmentBytes() / 4;
    for (int at = 0; at < state.length; at += pieceBytes) {
      pieces.add(Unpooled.wrappedBuffer(state, at, Math.min(pieceBytes, state.length - at)));
    }
    retained.clear();
    List<Extent> spare = log.replayable() ? logAside(pieces) : keepManifest(pieces);
    List<Extent> manifest = keepManifest(pieces);
    copies.flush();
    Superblock root =
        new Superblock(
            0,
            cut.nodeId,
            cut.clusterId,
            sizes.segmentBytes(),
            segments.count(),
            salt,
            cut.tail,
            manifest,
            spare);
    Runnable finish =
        () -> {
          segments.free(cut.dead);
          checkpointing = false;
          log.onCheckpointDurable();
          onDurable.run();
        };
    queue.afterAll(() -> superblocks.publish(root, log.sealed(), finish));
  }

  /** What follows starts a new block. */
  private List<Extent> keepManifest(List<ByteBuf> pieces) {
    List<Extent> kept =
        pieces.stream().map(piece -> keepChecked(piece, 0, piece.readableBytes())).toList();
    retained.addAll(kept);
    checkpoints.flush();
    return kept;
  }

  /**
   * Only the manifest says where the index is, so a copy goes to another segment. The log is always
   * open, and stays from the cut on until the next checkpoint is durable.
   */
  private List<Extent> logAside(List<ByteBuf> pieces) {
    log.seal();
    long before = log.sealed().lsn();
    List<Extent> logged = pieces.stream().map(log::appendAside).toList();
    log.seal();
    // Otherwise each checkpoint would make another due.
    checkpointLsn += log.sealed().lsn() - before;
    return logged;
  }
}
