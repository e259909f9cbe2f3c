package org.evbuf.server.events;

import static org.evbuf.protocol.FragmentTable.NO_FINGERPRINT;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * One event: its fragments, and the state of its claims. Touch it in its snapshot before changing
 * it.
 *
 * <p>The fragments are one array, laid out as a checkpoint stores them, so that saving and loading
 * are a copy. A deleted event keeps only the rows, by which a retry is judged.
 *
 * <pre>
 * rows, by subdetector:  length i32 | fingerprint u64
 * then by subdetector:   position i64
 * then by subdetector:   checksum u64
 * </pre>
 *
 * <p>A length takes 24 bits with its sign. If the {@link Checksum} has a CRC, the bit above those
 * is flipped.
 *
 * <p>An event of a trigger type has cells only for that type's subdetectors. Any other reads as a
 * fragment that is absent, but not {@link #isAbsent missed}.
 *
 * <p>An event that began before format 14 is not {@link #fingerprinted}. Its rows have the
 * checksums, and it lacks the last column.
 *
 * <p>A negative position says that the payload is lacking. Bits 0 and 62 of its complement are its
 * {@link LossMark}. The rest is one more than the position of a {@link DamagedCopies damaged copy},
 * or 0 if there is none.
 */
final class Event extends Item {
  /** The length of a fragment that hasn't come. */
  private static final int ABSENT = -1;

  /** A fragment that its keep freed has this, less the length that it had. */
  private static final int FREED = -2;

  /** The position of a payload that must be fetched from a peer. */
  static final long LACKING = StateMachine.NO_VALUES;

  /**
   * The most that a checkpoint takes for a held event without its cells and its decision. That is
   * with a long name of a stream and many failed claims, for neither of which there may be room
   * later. The cells add 28 bytes a fragment, or 12 once it has gone.
   */
  static final int SNAPSHOT_BYTES = 248;

  static final int GONE_SNAPSHOT_BYTES = 54;

  /** An estimate, likewise. */
  static final int HEAP_BYTES = 320;

  private static final int ROW_BYTES = Integer.BYTES + Long.BYTES;

  private static final int LENGTH_BITS = 24;
  private static final int HAS_CRC = 1 << LENGTH_BITS;

  /** In a stored event's flags, above {@link #lender} and {@link #quarantined}. */
  private static final int FINGERPRINTED = 0x80;

  /**
   * Likewise. Its type and its {@link #cellCount} then follow the flags, in {@link #TYPE_BYTES}.
   */
  private static final int TYPED = 0x40;

  static final int TYPE_BYTES = 3;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final Codec<String> TEXT = Codec.of(String.class);
  private static final Codec<byte[]> BYTES = Codec.of(byte[].class);
  private static final Codec<long[]> TOKENS = Codec.of(long[].class);
  private static final long[] NO_TOKENS = {};
  private static final Incomplete[] REASONS = Incomplete.values();

  final Run run;
  final long number;

  /** How many its run has. */
  final int subdetectors;

  /** The number of its {@link TriggerTypes type}. */
  final byte type;

  /** How many fragments it has when it is whole. */
  final char cellCount;

  final boolean fingerprinted;
  private byte[] cells;
  int fragments;
  EventState state;

  /** The number of the {@link Stages stage} in which it waits or is claimed. Otherwise 0. */
  int stage;

  Incomplete incomplete = Incomplete.NO;

  /** Orders the events of a list. The same on every replica. */
  long order;

  /** When it joined its list, in {@link LogClock log time}. */
  long sinceMs;

  /** When its lease ends or, if it waits, its back-off. In log time. */
  long dueMs;

  /** The current claim's token, or 0. */
  long token;

  long worker;

  /** It comes with the claim's entry. A checkpoint leaves it out. */
  String workerName = "";

  int leaseMs;
  int renewals;

  /** Its claims in all of the filters' stages. */
  int filterAttempts;

  /** Its claims in its present stage, unless that is the first. */
  int laterAttempts;

  /** The tokens that won, so that repeating a keep or a delete succeeds. */
  long keepToken;

  long deleteToken;

  /** Likewise those of its passes and, negated, that of a delete which a kept span overruled. */
  long[] passTokens = NO_TOKENS;

  /** What its keep said, as in {@link Decision}. */
  String stream = "";

  byte[] result = Decision.NO_RESULT;

  /** The stage whose {@link ResultRoom reserve} has lent the room for those, if any has. */
  byte lender = Stages.NONE;

  /** Whether the current claim is a {@link Command.ProvenClaim}. */
  boolean workerProven;

  Failures failures = Failures.NONE;
  boolean quarantined;

  // The rest is this replica's own, and is not saved.

  /** When an owner proposes the lease's expiry: {@link #dueMs}, or somewhat later. */
  long deadlineMs;

  /** When its current claim was granted, in log time; 0 if that came in a checkpoint. */
  long claimedMs;

  /** Orders its last claim among this node's: exactly within a group, and else by the clock. */
  long claimMoment = LastFailure.NEVER;

  /**
   * How many finishes {@link ProvenWorkers} had seen at its first failure; 0 if that came in a
   * checkpoint, as all of them are later then.
   */
  long finishesBeforeFailure;

  /** Whether its last failed claim was released, so that its worker was alive. */
  boolean released;

  /** Whether a verdict on it has come too late, since it was last claimed. */
  boolean outlastedLease;

  /** Whether a verdict under its current claim has found no {@link ResultRoom room}. */
  boolean verdictRefused;

  /** How many claims in its present stage have ended like that, up to two. */
  byte claimsWithoutRoom;

  boolean awaitsLateCopy;

  /** How often in a row this replica, as the owner, has asked in vain for its payloads. */
  byte failedFetches;

  /** How often in a row a peer has answered that it has none of them. */
  byte deniedFetches;

  @Nullable EventList list;
  @Nullable Event previous;
  @Nullable Event next;

  Event(Run run, long number, int type, boolean fingerprinted) {
    this(
        run,
        number,
        run.subdetectors(),
        type,
        run.fragmentsOf(type),
        fingerprinted,
        EventState.FILLING);
    for (int place = 0; place < cellCount; place++) {
      setLengthAt(place, ABSENT, false);
    }
  }

  private Event(
      Run run,
      long number,
      int subdetectors,
      int type,
      int cellCount,
      boolean fingerprinted,
      EventState state) {
    this.run = run;
    this.number = number;
    this.subdetectors = subdetectors;
    this.type = (byte) type;
    this.cellCount = (char) cellCount;
    this.state = state;
    this.fingerprinted = fingerprinted;
    cells = new byte[cellCount * cellBytes(state == EventState.GONE, fingerprinted)];
  }

  /** What one subdetector takes. */
  static int cellBytes(boolean gone, boolean fingerprinted) {
    return ROW_BYTES + (gone ? 0 : fingerprinted ? 2 * Long.BYTES : Long.BYTES);
  }

  /** Whether an archiver has yet to delete it. */
  boolean isSetAside() {
    return claimsWithoutRoom == 2;
  }

  boolean isKept() {
    return stage == Stages.ARCHIVE;
  }

  /** Which kind of worker its stage has. */
  Queue queue() {
    return isKept() ? Queue.KEPT : Queue.READY;
  }

  boolean waitsForFilter() {
    return state == EventState.WAITING && !isKept();
  }

  boolean isWithFilter() {
    return state == EventState.CLAIMED && !isKept();
  }

  /** Whether a kept span has it, so that it can leave the filters only for the archivers. */
  boolean isSpared() {
    return !isKept() && run.keptSpans.cover(number);
  }

  /** Its {@link #stream}, and those of the kept spans that it is in. */
  String streams() {
    return run.keptSpans.streamsOf(this);
  }

  void addPassToken(long won) {
    passTokens = Arrays.copyOf(passTokens, passTokens.length + 1);
    passTokens[passTokens.length - 1] = won;
  }

  /** Whether such an action under this token has ended one of its claims. */
  boolean wasEndedBy(Action.Kind kind, long used) {
    return switch (kind) {
      case KEEP -> used == keepToken;
      case PASS -> used > 0 && hasPassToken(used);
      case DELETE -> used == deleteToken || (used > 0 && hasPassToken(-used));
      case RENEW, RELEASE, GIVE_BACK -> false;
    };
  }

  private boolean hasPassToken(long wanted) {
    return Arrays.stream(passTokens).anyMatch(won -> won == wanted);
  }

  /** What so many {@link #passTokens} take, in the heap or in a checkpoint. */
  static int bytesOfPasses(int passes) {
    return passes == 0 ? 0 : 16 + Long.BYTES * passes;
  }

  Command.Key key() {
    return new Command.Key(run.number, number);
  }

  String typeName() {
    return run.types.declared.nameOf(type);
  }

  private int placeOf(int subdetector) {
    return type == TriggerTypes.UNTYPED ? subdetector : run.types.placesOf(type).of(subdetector);
  }

  /** Whether its type has the subdetector, and it has no such fragment, nor has freed one. */
  boolean isAbsent(int subdetector) {
    return length(subdetector) == ABSENT && placeOf(subdetector) != CellPlaces.NONE;
  }

  int length(int subdetector) {
    int place = placeOf(subdetector);
    return place == CellPlaces.NONE ? ABSENT : lengthAt(place);
  }

  private int lengthAt(int place) {
    return lengthWordAt(place) << (Integer.SIZE - LENGTH_BITS) >> (Integer.SIZE - LENGTH_BITS);
  }

  private int lengthWordAt(int place) {
    return (int) INT.get(cells, place * ROW_BYTES);
  }

  private boolean hasCrcAt(int place) {
    return lengthWordAt(place) != lengthAt(place);
  }

  private void setLengthAt(int place, int length, boolean hasCrc) {
    INT.set(cells, place * ROW_BYTES, hasCrc ? length ^ HAS_CRC : length);
  }

  boolean hasChecksums() {
    return !fingerprinted || state != EventState.GONE;
  }

  /** Only if it {@link #hasChecksums}. */
  Checksum checksum(int subdetector) {
    int place = placeOf(subdetector);
    return new Checksum((long) LONG.get(cells, checksumAt(place)), hasCrcAt(place));
  }

  private int checksumAt(int place) {
    return fingerprinted
        ? cellCount * (ROW_BYTES + Long.BYTES) + place * Long.BYTES
        : afterLength(place);
  }

  private static int afterLength(int place) {
    return place * ROW_BYTES + Integer.BYTES;
  }

  private int positionAt(int place) {
    return cellCount * ROW_BYTES + place * Long.BYTES;
  }

  long fingerprint(int subdetector) {
    int place = placeOf(subdetector);
    return fingerprinted && place != CellPlaces.NONE
        ? (long) LONG.get(cells, afterLength(place))
        : NO_FINGERPRINT;
  }

  /** Compares a value with the one that was saved, even if that has been freed or deleted since. */
  Likeness compare(int subdetector, int length, Checksum checksum, long fingerprint) {
    if (length != savedLength(subdetector)) {
      return Likeness.OTHER;
    } else if (fingerprinted && fingerprint != NO_FINGERPRINT) {
      return fingerprint == fingerprint(subdetector) ? Likeness.SAME : Likeness.OTHER;
    } else if (!hasChecksums()) {
      return Likeness.SAME_LENGTH;
    }
    return checksum.agreesWith(checksum(subdetector)) ? Likeness.SAME_HASH : Likeness.OTHER;
  }

  Likeness compare(FragmentTable rows, int row) {
    return compare(
        rows.subdetector(row), rows.length(row), rows.checksum(row), rows.fingerprint(row));
  }

  long position(int subdetector) {
    int place = placeOf(subdetector);
    return place == CellPlaces.NONE ? LACKING : (long) LONG.get(cells, positionAt(place));
  }

  void setPosition(int subdetector, long position) {
    int place = placeOf(subdetector);
    if (place != CellPlaces.NONE) {
      LONG.set(cells, positionAt(place), position);
    }
  }

  void add(FragmentTable rows, int row, long position) {
    int place = placeOf(rows.subdetector(row));
    int length = rows.length(row);
    Checksum checksum = rows.checksum(row);
    setLengthAt(place, length, checksum.hasCrc());
    LONG.set(cells, checksumAt(place), checksum.bits());
    if (fingerprinted) {
      LONG.set(cells, afterLength(place), rows.fingerprint(row));
    }
    LONG.set(cells, positionAt(place), position);
    fragments++;
    run.onChange();
    run.payloadBytes += length;
    run.fillingBytes += state == EventState.FILLING ? length : 0;
  }

  void drop(int subdetector) {
    run.onChange();
    run.fillingBytes -= state == EventState.FILLING ? length(subdetector) : 0;
    run.keptBytes -= isKept() ? length(subdetector) : 0;
    setLengthAt(placeOf(subdetector), ABSENT, false);
    fragments--;
  }

  boolean has(int subdetector) {
    return length(subdetector) >= 0;
  }

  /** Its row stays, so that a retry is still compared. Release its payload first. */
  void free(int subdetector) {
    int length = length(subdetector);
    int place = placeOf(subdetector);
    boolean hasCrc = hasCrcAt(place);
    drop(subdetector);
    setLengthAt(place, FREED - length, hasCrc);
  }

  boolean isFreed(int subdetector) {
    return length(subdetector) <= FREED;
  }

  /** The length with which the fragment was saved, even if it has been freed since. */
  int savedLength(int subdetector) {
    int length = length(subdetector);
    return length <= FREED ? FREED - length : length;
  }

  long savedBytes() {
    return IntStream.range(0, subdetectors).mapToLong(each -> Math.max(0, savedLength(each))).sum();
  }

  /** Whether the fragment has bytes on this node's disk. */
  boolean stores(int subdetector) {
    return state != EventState.GONE && length(subdetector) > 0 && position(subdetector) >= 0;
  }

  boolean lacks(int subdetector) {
    return state != EventState.GONE && length(subdetector) > 0 && position(subdetector) < 0;
  }

  /** The position of a payload that is lacking because the copy at this one has failed a read. */
  static long damaged(long position) {
    return ~((position + 1) << 1);
  }

  /** Where a damaged copy of the payload lies, or {@link #LACKING}. */
  long damagedPosition(int subdetector) {
    return lacks(subdetector) ? (~LossMark.NONE.on(position(subdetector)) >> 1) - 1 : LACKING;
  }

  /**
   * The position with this mark. A marked copy counts as damaged until it has been read again, as a
   * restart may have forgotten the failed read that led to the mark.
   */
  static long marked(long position, LossMark mark) {
    if (position < 0) {
      return mark.on(position);
    }
    return mark == LossMark.NONE ? position : mark.on(damaged(position));
  }

  LossMark lossMark(int subdetector) {
    return lacks(subdetector) ? LossMark.of(position(subdetector)) : LossMark.NONE;
  }

  boolean markedLost(int subdetector) {
    return lossMark(subdetector) != LossMark.NONE;
  }

  boolean hasDamaged(int subdetector) {
    return damagedPosition(subdetector) != LACKING;
  }

  /** Whether the payload takes space on this node's disk, intact or not. */
  boolean hasCopy(int subdetector) {
    return stores(subdetector) || hasDamaged(subdetector);
  }

  boolean lacksAny() {
    for (int subdetector = 0;
        state != EventState.GONE && subdetector < subdetectors;
        subdetector++) {
      if (lacks(subdetector)) {
        return true;
      }
    }
    return false;
  }

  long payloadBytes() {
    long bytes = 0;
    for (int place = 0; fragments > 0 && place < cellCount; place++) {
      bytes += Math.max(0, lengthAt(place));
    }
    return bytes;
  }

  /** Of one that is built: whether it has all fragments but those that an operator left out. */
  boolean lacksNothingExpected() {
    return incomplete == Incomplete.NO || incomplete == Incomplete.LEFT_OUT;
  }

  int decisionBytes() {
    return Decision.extraBytes(stream, result);
  }

  /**
   * The subdetectors whose fragment is absent: those that an operator left out, or else the others.
   */
  int[] absent(boolean leftOut) {
    IntArrayList found = new IntArrayList(0);
    for (int subdetector = 0; fragments < cellCount && subdetector < subdetectors; subdetector++) {
      if (isAbsent(subdetector)
          && leftOut
              == (incomplete == Incomplete.LEFT_OUT || run.leftOut().of(number).get(subdetector))) {
        found.add(subdetector);
      }
    }
    return found.toIntArray();
  }

  /** The number of its current claim among those of its stage. */
  int attempt() {
    return stage == 0 ? filterAttempts : laterAttempts;
  }

  long digest() {
    long kept =
        Objects.hash(
            number,
            type,
            StateByte.of(this),
            Arrays.hashCode(passTokens),
            incomplete.ordinal(),
            quarantined,
            order,
            sinceMs,
            keepToken,
            deleteToken,
            ByteBuffer.wrap(cells, 0, cellCount * ROW_BYTES));
    return state == EventState.GONE
        ? kept
        : kept
            * Objects.hash(
                token,
                worker,
                leaseMs,
                renewals,
                filterAttempts,
                laterAttempts,
                dueMs,
                workerProven,
                failures,
                stream,
                lender,
                Arrays.hashCode(result));
  }

  void dropHeldColumns() {
    cells = Arrays.copyOf(cells, cellCount * ROW_BYTES);
  }

  @Override
  protected long reservedBytes() {
    return (long) cells.length
        + (type == TriggerTypes.UNTYPED ? 0 : TYPE_BYTES)
        + (state == EventState.GONE ? GONE_SNAPSHOT_BYTES : SNAPSHOT_BYTES + decisionBytes());
  }

  @Override
  protected boolean touchedBeforeChanges() {
    return true;
  }

  @Override
  public void write(ByteBuf out) {
    ItemKind kind = result.length == 0 ? ItemKind.EVENT : ItemKind.EVENT_WITH_RESULT;
    out.writeByte(kind.ordinal()).writeLong(run.number).writeLong(number).writeShort(subdetectors);
    out.writeByte(StateByte.of(this)).writeByte(incomplete.ordinal());
    int flags = (fingerprinted ? FINGERPRINTED : 0) | (lender + 1) << 1 | (quarantined ? 1 : 0);
    if (type == TriggerTypes.UNTYPED) {
      out.writeByte(flags);
    } else {
      out.writeByte(flags | TYPED).writeByte(type).writeShort(cellCount);
    }
    out.writeLong(order).writeLong(keepToken).writeLong(deleteToken).writeLong(sinceMs);
    if (state != EventState.GONE) {
      out.writeLong(token).writeLong(worker).writeInt(leaseMs).writeInt(renewals);
      out.writeInt(filterAttempts).writeInt(laterAttempts);
      failures.write(out.writeLong(dueMs).writeBoolean(workerProven));
      TEXT.write(out, stream);
    }
    out.writeBytes(cells);
    if (kind == ItemKind.EVENT_WITH_RESULT) {
      BYTES.write(out, result);
    }
    if (passTokens.length > 0) {
      TOKENS.write(out, passTokens);
    }
  }

  /** Reads what {@link #write} wrote after the kind and the run. */
  static Event read(ItemKind kind, Run run, ByteBuf in) {
    long number = in.readLong();
    int subdetectors = in.readUnsignedShort();
    int stored = in.readByte();
    Incomplete incomplete = REASONS[in.readByte()];
    int flags = in.readUnsignedByte();
    int type = (flags & TYPED) == 0 ? TriggerTypes.UNTYPED : in.readByte();
    int cellCount = (flags & TYPED) == 0 ? subdetectors : in.readUnsignedShort();
    Event event =
        new Event(
            run,
            number,
            subdetectors,
            type,
            cellCount,
            (flags & FINGERPRINTED) != 0,
            StateByte.state(stored));
    event.stage = StateByte.stage(stored);
    event.incomplete = incomplete;
    event.quarantined = (flags & 1) != 0;
    event.lender = (byte) (((flags & ~(FINGERPRINTED | TYPED)) >> 1) - 1);
    event.order = in.readLong();
    event.keepToken = in.readLong();
    event.deleteToken = in.readLong();
    if (kind != ItemKind.UNTIMED_EVENT) {
      event.sinceMs = in.readLong();
    } else if (event.state != EventState.GONE) {
      // A time by some node's own clock. Log time starts at 0 when a group is upgraded.
      in.skipBytes(Long.BYTES);
    }
    if (event.state != EventState.GONE) {
      event.readClaims(kind, in);
    }
    in.readBytes(event.cells);
    if (kind == ItemKind.EVENT_WITH_RESULT) {
      event.result = BYTES.read(in);
    }
    if (StateByte.hasPassTokens(stored)) {
      event.passTokens = TOKENS.read(in);
    }
    for (int place = 0; place < cellCount; place++) {
      event.fragments += event.lengthAt(place) >= 0 ? 1 : 0;
    }
    return event;
  }

  /** Passes over what {@link #read} would read. */
  static void skip(ItemKind kind, ByteBuf in) {
    int subdetectors = in.skipBytes(Long.BYTES).readUnsignedShort();
    int stored = in.readByte();
    boolean gone = StateByte.state(stored) == EventState.GONE;
    boolean timed = kind != ItemKind.UNTIMED_EVENT;
    int flags = in.skipBytes(1).readByte();
    int cellCount = (flags & TYPED) == 0 ? subdetectors : in.skipBytes(1).readUnsignedShort();
    in.skipBytes((timed || !gone ? 4 : 3) * Long.BYTES);
    if (!gone) {
      in.skipBytes(2 * Long.BYTES + 4 * Integer.BYTES);
      if (timed) {
        Failures.read(in.skipBytes(Long.BYTES + 1));
      } else {
        in.skipBytes(Integer.BYTES + 1 + 2 * Long.BYTES);
      }
      TEXT.read(in);
    }
    in.skipBytes(cellCount * cellBytes(gone, (flags & FINGERPRINTED) != 0));
    if (kind == ItemKind.EVENT_WITH_RESULT) {
      BYTES.read(in);
    }
    if (StateByte.hasPassTokens(stored)) {
      TOKENS.read(in);
    }
  }

  private void readClaims(ItemKind kind, ByteBuf in) {
    token = in.readLong();
    worker = in.readLong();
    leaseMs = in.readInt();
    renewals = in.readInt();
    filterAttempts = in.readInt();
    laterAttempts = in.readInt();
    if (kind != ItemKind.UNTIMED_EVENT) {
      dueMs = in.readLong();
      workerProven = in.readBoolean();
      failures = Failures.read(in);
    } else {
      dueMs = token == 0 ? 0 : leaseMs;
      failures = Failures.ofExpiries(in.readInt(), in.readByte(), in.readLong(), in.readLong());
    }
    String name = TEXT.read(in);
    stream = name.isEmpty() ? "" : name.intern();
  }
}
