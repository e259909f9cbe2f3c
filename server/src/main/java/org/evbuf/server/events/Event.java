package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Objects;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/** One event: its fragments as three arrays by subdetector, and the state of its claims. */
final class Event extends Item {
  /** The length of a fragment that hasn't come. */
  static final int ABSENT = -1;

  /** The position of a payload that must be fetched from a peer. */
  static final long LACKING = -1;

  /** Estimates for an event without its arrays, which add 20 bytes a fragment, or 12 once gone. */
  static final int IMAGE_BYTES = 128;

  static final int HEAP_BYTES = 320;

  private static final long[] NO_POSITIONS = {};
  private static final Codec<String> TEXT = Codec.of(String.class);
  private static final Incomplete[] REASONS = Incomplete.values();

  final Run run;
  final long number;
  final int[] lengths;
  final long[] hashes;
  long[] positions;
  int fragments;
  Stage stage = Stage.FILLING;
  Incomplete incomplete = Incomplete.NO;

  /** Orders the events of a list. The same on every replica. */
  long order;

  /** When it joined its list, by this replica's clock. Only ever advice. */
  long sinceMs;

  /** The current claim's token, or 0. */
  long token;

  long worker;
  int leaseMs;
  int renewals;
  int filterAttempts;
  int archiveAttempts;

  /** The tokens that won, so that repeating a keep or a delete succeeds. */
  long keepToken;

  long deleteToken;
  String stream = "";

  /**
   * How often a filter's lease has expired, among how many workers (3 stands for more), and whose.
   */
  int expiries;

  int expiredWorkers;
  long firstExpiredWorker;
  long secondExpiredWorker;
  boolean quarantined;

  // The rest is this replica's own, and is not saved.
  long deadlineMs;
  @Nullable EventList list;
  @Nullable Event previous;
  @Nullable Event next;

  Event(Run run, long number, int subdetectors) {
    this.run = run;
    this.number = number;
    lengths = new int[subdetectors];
    hashes = new long[subdetectors];
    positions = new long[subdetectors];
    Arrays.fill(lengths, ABSENT);
  }

  Command.Key key() {
    return new Command.Key(run.number, number);
  }

  boolean has(int subdetector) {
    return lengths[subdetector] != ABSENT;
  }

  /** Whether the fragment has bytes on this node's disk. */
  boolean stores(int subdetector) {
    return stage != Stage.GONE && lengths[subdetector] > 0 && positions[subdetector] != LACKING;
  }

  boolean lacks(int subdetector) {
    return stage != Stage.GONE && lengths[subdetector] > 0 && positions[subdetector] == LACKING;
  }

  long digest() {
    long kept =
        Objects.hash(
            number,
            stage.ordinal(),
            incomplete.ordinal(),
            quarantined,
            order,
            keepToken,
            deleteToken,
            Arrays.hashCode(lengths),
            Arrays.hashCode(hashes));
    return stage == Stage.GONE
        ? kept
        : kept
            * Objects.hash(
                token,
                worker,
                leaseMs,
                renewals,
                filterAttempts,
                archiveAttempts,
                expiries,
                expiredWorkers,
                stream);
  }

  void dropPositions() {
    positions = NO_POSITIONS;
  }

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.EVENT.ordinal())
        .writeLong(run.number)
        .writeLong(number)
        .writeShort(lengths.length);
    out.writeByte(stage.ordinal()).writeByte(incomplete.ordinal()).writeBoolean(quarantined);
    out.writeLong(order).writeLong(keepToken).writeLong(deleteToken);
    if (stage != Stage.GONE) {
      out.writeLong(sinceMs)
          .writeLong(token)
          .writeLong(worker)
          .writeInt(leaseMs)
          .writeInt(renewals);
      out.writeInt(filterAttempts)
          .writeInt(archiveAttempts)
          .writeInt(expiries)
          .writeByte(expiredWorkers);
      TEXT.write(out.writeLong(firstExpiredWorker).writeLong(secondExpiredWorker), stream);
    }
    for (int subdetector = 0; subdetector < lengths.length; subdetector++) {
      out.writeInt(lengths[subdetector]).writeLong(hashes[subdetector]);
    }
    for (long position : positions) {
      out.writeLong(position);
    }
  }

  /** Reads what {@link #write} wrote after the kind and the run. */
  static Event read(Run run, ByteBuf in) {
    Event event = new Event(run, in.readLong(), in.readUnsignedShort());
    event.stage = Stage.ALL[in.readByte()];
    event.incomplete = REASONS[in.readByte()];
    event.quarantined = in.readBoolean();
    event.order = in.readLong();
    event.keepToken = in.readLong();
    event.deleteToken = in.readLong();
    if (event.stage == Stage.GONE) {
      event.dropPositions();
    } else {
      event.readClaims(in);
    }
    for (int subdetector = 0; subdetector < event.lengths.length; subdetector++) {
      event.lengths[subdetector] = in.readInt();
      event.hashes[subdetector] = in.readLong();
      event.fragments += event.has(subdetector) ? 1 : 0;
    }
    Arrays.setAll(event.positions, subdetector -> in.readLong());
    return event;
  }

  private void readClaims(ByteBuf in) {
    sinceMs = in.readLong();
    token = in.readLong();
    worker = in.readLong();
    leaseMs = in.readInt();
    renewals = in.readInt();
    filterAttempts = in.readInt();
    archiveAttempts = in.readInt();
    expiries = in.readInt();
    expiredWorkers = in.readByte();
    firstExpiredWorker = in.readLong();
    secondExpiredWorker = in.readLong();
    stream = TEXT.read(in).intern();
  }
}
