package org.evbuf.simulator.world;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.server.store.Disk;

/**
 * A disk behind a volatile cache. Writes can be read at once, and outlive their process, but only a
 * finished sync protects them from a power cut. A block's array never changes, so copies are cheap.
 */
public final class SimDisk implements Disk {
  public static final int USUAL_SLOWEST_US = 1_500;

  private static final int STALL_POLL_US = 20_000;
  private static final int SECTOR_BYTES = 512;
  private static final int RECENT_WRITES = 4;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];
  private static final byte[] UNREADABLE = new byte[BLOCK_BYTES];

  static {
    Arrays.fill(UNREADABLE, (byte) -1);
  }

  /** The durable contents at one moment. */
  public record Backup(byte[][] blocks, BitSet rotten) {}

  /** Is told at the end of each step that has changed what is durable. */
  public interface Watcher {
    /** {@code synced} is false if a fault, and not a finished sync, changed these blocks. */
    void onChange(BitSet blocks, boolean synced);
  }

  private record Block(int number, byte[] bytes) {}

  private final Timeline timeline;
  private final SeededRandom random;
  private final Host host;
  private final byte[][] durable;
  private final byte[][] visible;

  /** What each block held before its last synced write, and when that was. */
  private final byte[][] former;

  private final long[] writtenUs;
  private final int[] superblocks;
  private final BitSet rotten = new BitSet();
  private final BitSet failing = new BitSet();
  private final List<Block> unsynced = new ArrayList<>();
  private List<Block> underWay = List.of();
  private final List<Runnable> stalledReads = new ArrayList<>();
  private final List<Runnable> ambushes = new ArrayList<>();

  /** The first blocks of the last few writes to segments. */
  private final List<Integer> recentWrites = new ArrayList<>();

  private Watcher watcher = (blocks, synced) -> {};
  private long harmedUntilUs = -1;
  private boolean mayLookOlder;
  private final BitSet lostSuperblocks = new BitSet();
  private boolean syncing;
  private int slowestUs = USUAL_SLOWEST_US;
  private int stalls;
  private boolean readsStall;
  private long failingUs;
  private long readDelayUs;

  public SimDisk(Timeline timeline, SeededRandom random, Host host, long sizeBytes) {
    this.timeline = timeline;
    this.random = random;
    this.host = host;
    durable = new byte[Math.toIntExact(sizeBytes / BLOCK_BYTES)][];
    visible = new byte[durable.length][];
    former = new byte[durable.length][];
    writtenUs = new long[durable.length];
    superblocks = new int[] {0, 1, durable.length - 1};
    wipe();
  }

  @Override
  public long sizeBytes() {
    return (long) durable.length * BLOCK_BYTES;
  }

  @Override
  public ByteBuffer allocate(int bytes) {
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void writeAndSync(List<List<Write>> steps, Runnable onDurable) {
    require(!syncing, "two syncs at once");
    syncing = true;
    long latencyUs = latencyUs();
    long spanUs = (steps.size() + 1) * latencyUs;
    ambushes.forEach(ambush -> timeline.afterUs(random.generator().nextLong(spanUs), ambush));
    ambushes.clear();
    startStep(steps, latencyUs, onDurable);
  }

  private void startStep(List<List<Write>> steps, long latencyUs, Runnable onDurable) {
    List<Write> writes = steps.get(0);
    underWay = new ArrayList<>();
    for (Write write : writes) {
      ByteBuffer bytes = write.bytes().duplicate();
      for (int number = firstBlock(write.position(), bytes); bytes.hasRemaining(); number++) {
        byte[] block = new byte[BLOCK_BYTES];
        bytes.get(block);
        underWay.add(new Block(number, block));
      }
    }
    Program writer = host.program();
    complete(
        latencyUs,
        writer,
        () -> {
          finishSync(writes);
          if (steps.size() > 1) {
            startStep(steps.subList(1, steps.size()), latencyUs, onDurable);
          } else {
            syncing = false;
            writer.accept(Program.DISK, onDurable);
          }
        });
  }

  private void finishSync(List<Write> writes) {
    int next = 0;
    for (Write write : writes) {
      ByteBuffer bytes = write.bytes();
      remember(firstBlock(write.position(), bytes));
      for (int at = bytes.position(); at < bytes.limit(); at += BLOCK_BYTES) {
        ByteBuffer asGiven = ByteBuffer.wrap(underWay.get(next++).bytes);
        require(bytes.slice(at, BLOCK_BYTES).equals(asGiven), "bytes changed while being written");
      }
    }
    underWay.forEach(this::cache);
    harmedUntilUs = rotten() ? timeline.nowUs() : harmedUntilUs;
    BitSet written = new BitSet();
    for (Block block : unsynced) {
      former[block.number] = durable[block.number];
      writtenUs[block.number] = timeline.nowUs();
      durable[block.number] = block.bytes;
      written.set(block.number);
    }
    rotten.andNot(written);
    unsynced.clear();
    underWay = List.of();
    watcher.onChange(written, true);
  }

  private void remember(int firstBlock) {
    if (!isSuperblock(firstBlock)) {
      recentWrites.add(firstBlock);
    }
    if (recentWrites.size() > RECENT_WRITES) {
      recentWrites.remove(0);
    }
  }

  @Override
  public void read(long position, ByteBuffer into, Runnable onRead) {
    Program reader = host.program();
    if (readsStall) {
      stalledReads.add(() -> read(reader, position, into, onRead));
    } else {
      read(reader, position, into, onRead);
    }
  }

  private void read(Program reader, long position, ByteBuffer into, Runnable onRead) {
    int first = firstBlock(position, into);
    boolean fails = !failing.get(first, first + into.remaining() / BLOCK_BYTES).isEmpty();
    complete(
        latencyUs() + readDelayUs + (fails ? failingUs : 0),
        reader,
        () -> {
          readNow(position, into);
          reader.accept(Program.DISK, onRead);
        });
  }

  private void complete(long latencyUs, Program caller, Runnable work) {
    timeline.afterUs(
        latencyUs,
        () -> {
          if (caller.alive() && stalls > 0) {
            complete(STALL_POLL_US, caller, work);
          } else if (caller.alive()) {
            work.run();
          }
        });
  }

  @Override
  public void readNow(long position, ByteBuffer into) {
    for (int number = firstBlock(position, into); into.hasRemaining(); number++) {
      into.put(failing.get(number) ? UNREADABLE : visible[number]);
    }
  }

  /** Runs the action during or just after the next sync, or when the wait is over. */
  public void duringNextSync(int waitMs, Runnable action) {
    ambushes.add(action);
    timeline.afterMs(
        waitMs,
        () -> {
          if (ambushes.remove(action)) {
            action.run();
          }
        });
  }

  /** The writer has died. Any of the blocks that it was writing may have reached the cache. */
  public void onKill() {
    double share = random.chance(0.5) ? 1 : random.generator().nextDouble();
    underWay.stream().filter(block -> random.chance(share)).forEach(this::cache);
    underWay = List.of();
    syncing = false;
  }

  public void onPowerCut() {
    onFailedSync();
    dropCache();
  }

  /**
   * Each unsynced block is dropped, kept or torn, in whatever order it was written. The cache goes
   * on showing them all, and no later sync writes them.
   */
  public void onFailedSync() {
    onKill();
    double keptShare = random.oneOf(0, 0, 50, 70, 90, 100) / 100.0;
    double tornShare = random.oneOf(0, 50, 100, 100) / 100.0;
    for (Block block : unsynced) {
      if (random.chance(keptShare)) {
        durable[block.number] = random.chance(tornShare) ? torn(block) : block.bytes;
      }
    }
    unsynced.clear();
    watcher.onChange(new BitSet(), false);
  }

  /** A mix of old and new sectors, or a block that can't be read until it is written again. */
  private byte[] torn(Block block) {
    if (random.chance(0.2)) {
      return UNREADABLE;
    }
    byte[] mixed = durable[block.number].clone();
    for (int at = 0; at < BLOCK_BYTES; at += SECTOR_BYTES) {
      if (random.chance(0.6)) {
        System.arraycopy(block.bytes, at, mixed, at, SECTOR_BYTES);
      }
    }
    return mixed;
  }

  /** Flips a bit in a written block, or makes the block unreadable. */
  public void rot() {
    List<Integer> written =
        IntStream.range(0, durable.length).filter(i -> durable[i] != ZEROS).boxed().toList();
    if (written.isEmpty()) {
      return;
    }
    int number = random.pick(written);
    byte[] damaged = random.chance(0.2) ? new byte[BLOCK_BYTES] : durable[number].clone();
    // A block's start is far likelier to be in use than its end.
    damaged[random.spread(1, BLOCK_BYTES) - 1] ^= (byte) (1 << random.between(0, 7));
    damage(number, damaged);
  }

  /** Flips a bit in each stored copy of these bytes, and says how many there were. */
  public int rot(byte[] sought) {
    return rot(sought, 0);
  }

  /** Likewise, so many bytes after the start of each. */
  public int rot(byte[] sought, int offset) {
    List<Integer> copies = placesOf(sought);
    copies.forEach(place -> flipAt(place + offset));
    return copies.size();
  }

  /** Likewise, in only one of them. */
  public void rotOne(byte[] sought, int copy) {
    flipAt(placesOf(sought).get(copy));
  }

  private void flipAt(int place) {
    byte[] damaged = durable[place / BLOCK_BYTES].clone();
    damaged[place % BLOCK_BYTES] ^= 1;
    damage(place / BLOCK_BYTES, damaged);
  }

  /** Makes a run of blocks unreadable, from the first that holds these bytes on. */
  public void damageFrom(byte[] sought, int blocks) {
    damageRun(placesOf(sought).get(0) / BLOCK_BYTES, blocks, UNREADABLE);
  }

  /** Likewise, up to the end of that segment. The next may hold anything. */
  public void damageSegmentFrom(byte[] sought, int segmentBytes) {
    int segmentBlocks = segmentBytes / BLOCK_BYTES;
    int blockOfSegments = placesOf(sought).get(0) / BLOCK_BYTES - 2;
    damageFrom(sought, segmentBlocks - blockOfSegments % segmentBlocks);
  }

  /** Zeroes one of the three superblocks. */
  public void damageSuperblock(int copy) {
    damage(superblocks[copy], ZEROS);
  }

  public boolean hasSuperblock(BitSet blocks) {
    return blocks.get(superblocks[0]) || blocks.get(superblocks[1]) || blocks.get(superblocks[2]);
  }

  private boolean isSuperblock(int number) {
    return Arrays.binarySearch(superblocks, number) >= 0;
  }

  private List<Integer> placesOf(byte[] sought) {
    List<Integer> places = new ArrayList<>();
    for (int number = 0; number < durable.length; number++) {
      for (int at = 0; at + sought.length <= BLOCK_BYTES; at++) {
        if (durable[number][at] == sought[0]
            && Arrays.equals(durable[number], at, at + sought.length, sought, 0, sought.length)) {
          places.add(number * BLOCK_BYTES + at);
        }
      }
    }
    return places;
  }

  /** Zeroes a run of blocks from one of the last writes on, or makes it unreadable. */
  public void damageTail() {
    if (!recentWrites.isEmpty()) {
      damageRun(
          random.pick(recentWrites),
          random.between(1, 16),
          random.chance(0.5) ? ZEROS : UNREADABLE);
    }
  }

  /** This share of the blocks that segments have been given since then turn out to be unwritten. */
  public void loseWritesSince(long timeUs, double share) {
    for (int number : writtenSince(timeUs)) {
      if (random.chance(share)) {
        damage(number, former[number]);
      }
    }
  }

  /** This share of those blocks turn out to hold what was meant for another of them. */
  public void misplaceWritesSince(long timeUs, double share) {
    List<Integer> written = writtenSince(timeUs);
    for (int number : written) {
      if (random.chance(share)) {
        damage(number, durable[random.pick(written)]);
      }
    }
  }

  private List<Integer> writtenSince(long timeUs) {
    return IntStream.range(0, durable.length)
        .filter(number -> writtenUs[number] >= timeUs && !isSuperblock(number))
        .boxed()
        .toList();
  }

  private void damageRun(int first, int blocks, byte[] damaged) {
    IntStream.range(first, Math.min(durable.length, first + blocks))
        .forEach(number -> damage(number, damaged));
  }

  private void damage(int number, byte[] damaged) {
    mayLookOlder |= isSuperblock(number);
    lostSuperblocks.set(number, isSuperblock(number));
    if (visible[number] == durable[number]) {
      visible[number] = damaged;
    }
    durable[number] = damaged;
    rotten.set(number);
    onHarm();
  }

  public void watch(Watcher watcher) {
    this.watcher = watcher;
  }

  /** What a power cut is sure to leave. */
  public DurablePart durablePart() {
    return new DurablePart(durable);
  }

  public boolean hasDurably(long position, byte[] bytes) {
    for (int done = 0; done < bytes.length; ) {
      int at = (int) ((position + done) % BLOCK_BYTES);
      int length = Math.min(BLOCK_BYTES - at, bytes.length - done);
      byte[] block = durable[(int) ((position + done) / BLOCK_BYTES)];
      if (!Arrays.equals(block, at, at + length, bytes, done, done + length)) {
        return false;
      }
      done += length;
    }
    return true;
  }

  /** Whether a fault may have taken synced bytes from it since then. */
  public boolean harmedSince(long timeUs) {
    return rotten() || harmedUntilUs >= timeUs;
  }

  /** Whether some damaged block has yet to be written again. */
  public boolean rotten() {
    return !rotten.isEmpty();
  }

  /**
   * Whether it was restored or lost a superblock since the last call, so that only peers can tell
   * what it lacks.
   */
  public boolean takeMayLookOlder() {
    boolean taken = mayLookOlder;
    mayLookOlder = hasSuperblock(rotten);
    return taken;
  }

  /** At any time so far. */
  public boolean lostTwoSuperblocks() {
    return lostSuperblocks.cardinality() >= 2;
  }

  public Backup backUp() {
    return new Backup(durable.clone(), (BitSet) rotten.clone());
  }

  public void restore(Backup backup) {
    System.arraycopy(backup.blocks, 0, durable, 0, durable.length);
    rotten.clear();
    rotten.or(backup.rotten);
    mayLookOlder = true;
    dropCache();
    onHarm();
  }

  public void wipe() {
    Arrays.fill(durable, ZEROS);
    Arrays.fill(writtenUs, Long.MIN_VALUE);
    recentWrites.clear();
    rotten.clear();
    dropCache();
    onHarm();
  }

  /** From now on a read or a sync takes up to this long. */
  public void setSlowestUs(int slowestUs) {
    this.slowestUs = slowestUs;
  }

  /** No read or sync ends until the undo is run. */
  public Runnable stall() {
    stalls++;
    return () -> stalls--;
  }

  /** The blocks that hold these bytes can't be read until the undo is run. Nothing is harmed. */
  public Runnable failReadsOf(byte[] sought) {
    placesOf(sought).forEach(place -> failing.set(place / BLOCK_BYTES));
    return failing::clear;
  }

  /** A read of such a block takes this much longer. */
  public void setFailingMs(int failingMs) {
    failingUs = 1000L * failingMs;
  }

  /** Each read takes this much longer, while writes go on as they did. */
  public void delayReadsMs(int delayMs) {
    readDelayUs = 1000L * delayMs;
  }

  /** No read ends from now on, while writes go on. */
  public void stallReads() {
    readsStall = true;
  }

  public void resumeReads() {
    readsStall = false;
    stalledReads.forEach(Runnable::run);
    stalledReads.clear();
  }

  private long latencyUs() {
    return random.between(slowestUs / 8, slowestUs);
  }

  private void cache(Block block) {
    visible[block.number] = block.bytes;
    unsynced.add(block);
  }

  private void onHarm() {
    harmedUntilUs = timeline.nowUs();
    watcher.onChange(new BitSet(), false);
  }

  private void dropCache() {
    unsynced.clear();
    System.arraycopy(durable, 0, visible, 0, durable.length);
  }

  private int firstBlock(long position, ByteBuffer bytes) {
    require(position % BLOCK_BYTES == 0, "a position inside a block");
    require(bytes.remaining() % BLOCK_BYTES == 0, "a length that ends inside a block");
    require((bytes.arrayOffset() + bytes.position()) % BLOCK_BYTES == 0, "an unaligned buffer");
    require(position + bytes.remaining() <= sizeBytes(), "bytes beyond the end");
    return (int) (position / BLOCK_BYTES);
  }

  private void require(boolean holds, String breach) {
    if (!holds) {
      throw new Violation(
          Violation.Rule.INTERNAL, "%s broke the disk's contract: %s", host, breach);
    }
  }
}
