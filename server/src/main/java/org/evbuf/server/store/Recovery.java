package org.evbuf.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a disk at start-up, and writes nothing but {@link #recordShutOut}. The caller loads the
 * {@link #manifest} and what it names, retaining whatever it points to, then calls {@link #replay}
 * and {@link #open}.
 */
public final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  /** Before it, less room was set aside for results. Before 5, checkpoints could use up any. */
  private static final int FIRST_ACCOUNTED_FORMAT = 11;

  private final Disk disk;
  private final StoreSizes sizes;
  private final Segments segments;
  private final SuperblockCopies copies;
  private final Superblock.@Nullable Content found;
  private final ExtentReader reader;
  private final List<Disk.Write> doubtful = new ArrayList<>();
  private final Int2IntOpenHashMap chunkBytesBySlot = new Int2IntOpenHashMap();
  private Superblock.@Nullable Tail end;
  private long shortBytes;
  private boolean rescuing;
  private boolean usedSpare;
  private String damage = "";

  public Recovery(Disk disk, StoreSizes sizes) {
    this.disk = disk;
    this.sizes = sizes;
    segments = new Segments(disk, sizes);
    copies = new SuperblockCopies(disk, segments.end());
    found = copies.newest();
    reader = new ExtentReader(disk, segments);
    Superblock root = root();
    // There are more slots than it says if the file has just been enlarged.
    if (root != null
        && (root.slots() > segments.count() || root.segmentBytes() != sizes.segmentBytes())) {
      throw new UnusableDiskException("the data file no longer has the size that it was made with");
    }
  }

  /** From now on it reads past damage in the log, for a dump. It can't be opened afterwards. */
  public Recovery forRescue() {
    rescuing = true;
    return this;
  }

  /** Throws {@link DamagedDiskException}, unless this is {@link #forRescue}. */
  public void onDamage(String what) {
    if (!rescuing) {
      throw new DamagedDiskException(what);
    }
    damage = damage.isEmpty() ? what : damage;
  }

  /** The first damage that a rescue has read past, or empty. */
  public String damage() {
    return damage;
  }

  /** Tells {@link #onDamage} if it isn't. */
  public boolean isIntact(Extent chunk) {
    try {
      reader.readChecked(chunk);
      return true;
    } catch (DamagedDiskException e) {
      onDamage(String.valueOf(e.getMessage()));
      return false;
    }
  }

  /** The newest superblock, or null if the disk is blank. */
  public @Nullable Superblock root() {
    return found == null ? null : found.root();
  }

  /** The format of what is on the disk, until the next checkpoint. */
  public int format() {
    return found == null ? Superblock.FORMAT_VERSION : found.format();
  }

  /** See {@link Store#setDiverged}. */
  public boolean diverged() {
    return found != null && found.diverged();
  }

  public boolean shutOut() {
    return found != null && found.shutOut();
  }

  /** As {@link Store#recordShutOut}, for a disk that is not open. */
  public void recordShutOut() {
    if (found != null && !found.shutOut()) {
      SuperblockWriter superblocks = new SuperblockWriter(disk, copies.rotation(), found);
      superblocks.setShutOut();
      superblocks.writeAlone(disk);
    }
  }

  public StoreSizes sizes() {
    return sizes;
  }

  public Segments segments() {
    return segments;
  }

  public ByteBuf manifest() {
    ByteBuf manifest = Unpooled.buffer();
    Superblock root = Objects.requireNonNull(root());
    for (int piece = 0; piece < root.manifest().size(); piece++) {
      Extent extent = root.manifest().get(piece);
      try {
        manifest.writeBytes(reader.readChecked(extent));
      } catch (DamagedDiskException e) {
        if (root.spare().isEmpty()) {
          throw e;
        }
        manifest.writeBytes(reader.readChecked(root.spare().get(piece)));
        usedSpare = true;
      }
      segments.recovered(segments.get(Segments.slotOf(extent.position())));
      chunkBytesBySlot.addTo(Segments.slotOf(extent.position()), 0);
    }
    root.spare()
        .forEach(extent -> segments.recovered(segments.get(Segments.slotOf(extent.position()))));
    return manifest;
  }

  /** A state, and the chunks that a checkpoint saved it in. */
  public record Saved(StateMachine machine, List<Extent> chunks) {}

  /**
   * Loads the states, several at once, since building their indexes is most of a restart. Throws
   * {@link DamagedDiskException}.
   */
  public void load(List<Saved> states) {
    disk.runAllNow(states.stream().<Runnable>map(saved -> () -> build(saved)).toList());
    // They share the segments, so this part goes one by one.
    for (Saved saved : states) {
      for (Extent chunk : saved.chunks) {
        segments.retain(chunk.position(), chunk.length());
        chunkBytesBySlot.addTo(Segments.slotOf(chunk.position()), chunk.length());
      }
      saved.machine.retainPayloads();
    }
  }

  private void build(Saved saved) {
    try (ExtentReader own = new ExtentReader(disk, segments)) {
      saved
          .machine
          .snapshot()
          .load(saved.chunks, sizes.segmentBytes(), own::readAndKeep, saved.machine);
    }
    saved.machine.loaded();
  }

  /**
   * How many promises a damaged disk can be seen to have made. A batch that no superblock records
   * was never acknowledged, and a later start may cut it off.
   */
  public long highestSequence() {
    return Objects.requireNonNull(found).synced().sequence();
  }

  /** The bytes as they are, valid until the next read. */
  public ByteBuf read(long position, int length) {
    return reader.read(position, length);
  }

  /** Passes on each record written since the checkpoint, with its position. */
  public void replay(ObjLongConsumer<Frame> each) {
    segments.closeLive();
    LogReader log = logReader();
    end =
        log.replay(
            (frame, position) -> {
              if (frame.valuesOffset() > Frame.HEADER_BYTES) {
                each.accept(frame, position);
              }
            },
            this::onDamage);
    chunkBytesBySlot.forEach(
        (slot, bytes) -> segments.get(slot).holdsIndex = segments.get(slot).liveBytes == bytes);
    // A failed sync may have left them in the page cache alone. But a write may tear, so only what
    // was surely never acknowledged is written again.
    if (copies.recordAllPromises()) {
      doubtful.addAll(log.unsyncedBatches());
    }
  }

  /** Follows {@link #replay}, given what a checkpoint of everything takes. */
  public void countIndex(long snapshotBytes) {
    shortBytes =
        Space.shortfallAtStart(
            segments, sizes.segmentBytes(), snapshotBytes, format() >= FIRST_ACCOUNTED_FORMAT);
  }

  private LogReader logReader() {
    return new LogReader(disk, segments, Objects.requireNonNull(found).root(), found.synced());
  }

  /** For a store that shares its memory with no node. */
  public Store open(long salt, LongSupplier clockMs) {
    return open(salt, MemoryBudget.unlimited(), clockMs);
  }

  /**
   * Opens the store for writing. Without a {@link #replay} it starts empty. Nothing may be appended
   * to its log before its first checkpoint is durable, since only that says where the new log
   * starts.
   *
   * @throws OverfilledDiskException if its reserves have been used up
   */
  public Store open(long salt, MemoryBudget memory, LongSupplier clockMs) {
    Invariant.check(!rescuing, "a node starts from a rescue");
    if (shortBytes > 0) {
      throw new OverfilledDiskException(shortBytes);
    }
    if (usedSpare) {
      LOG.warn("the checkpoint's manifest is damaged, so its second copy was read. Check the disk");
    }
    segments.start();
    Invariant.check(segments.end() < disk.sizeBytes(), "no block is left for the last superblock");
    Superblock.Content known =
        found == null || end == null
            ? found
            : found.withSynced(new LogPosition(end.lsn(), end.sequence()));
    SuperblockWriter superblocks = new SuperblockWriter(disk, copies.rotation(), known);
    return new Store(disk, sizes, segments, superblocks, start(), salt, memory, clockMs);
  }

  private Store.Start start() {
    if (end == null) {
      return new Store.Start(
          new Superblock.Tail(0, 0, 0, 0, 0),
          segments.reserveForLog(),
          reserveForIndex(),
          doubtful);
    }
    // A checkpoint writes its manifest last, so it points to nothing after that.
    List<Extent> manifest = Objects.requireNonNull(root()).manifest();
    Extent last = manifest.get(manifest.size() - 1);
    return new Store.Start(
        end,
        segments.resume(end.slot(), end.offset()).orElseGet(segments::reserveForLog),
        segments
            .resume(
                Segments.slotOf(last.position()),
                Segments.offsetOf(last.position()) + last.length())
            .orElseGet(this::reserveForIndex),
        doubtful);
  }

  private Segment reserveForIndex() {
    Segment segment = segments.reserve();
    segment.holdsIndex = true;
    return segment;
  }
}
