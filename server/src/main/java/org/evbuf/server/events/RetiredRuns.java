package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;
import org.jspecify.annotations.Nullable;

/**
 * The records of some of a group's retired runs, in one array. Runs are much alike, so each record
 * but the first is stored as the bytes in which it differs from the first.
 *
 * <pre>
 * a record: run u32 | length u16 | length of the differences u16 | differences
 * a difference: bytes to skip u8 | count u8 | so many bytes
 * </pre>
 */
final class RetiredRuns extends Item {
  /** The heap of one without its records. */
  static final int HEAP_BYTES = 80;

  private static final int HEAD_BYTES = 8;
  private static final int MAX_STEP = 255;
  private static final byte[] NONE = {};
  private static final Codec<byte[]> BYTES = Codec.of(byte[].class);

  private final int number;
  private ByteBuffer records = ByteBuffer.wrap(NONE);

  RetiredRuns(int number) {
    this.number = number;
  }

  int bytes() {
    return records.limit();
  }

  void add(long run, byte[] record) {
    byte[] base = Arrays.copyOf(bytes() == 0 ? NONE : recordAt(0), record.length);
    ByteBuf differences = Unpooled.buffer();
    for (int at = 0; Arrays.mismatch(record, at, base.length, base, at, base.length) >= 0; ) {
      int skip = 0;
      while (skip < MAX_STEP && record[at + skip] == base[at + skip]) {
        skip++;
      }
      at += skip;
      int count = 0;
      while (count < MAX_STEP
          && at + count < base.length
          && record[at + count] != base[at + count]) {
        count++;
      }
      differences.writeByte(skip).writeByte(count).writeBytes(record, at, count);
      at += count;
    }
    records =
        ByteBuffer.allocate(bytes() + HEAD_BYTES + differences.readableBytes())
            .put(records.array())
            .putInt((int) run)
            .putShort((short) record.length)
            .putShort((short) differences.readableBytes())
            .put(ByteBufUtil.getBytes(differences));
  }

  boolean contains(long run) {
    return startOf(run) < bytes();
  }

  byte @Nullable [] find(long run) {
    int at = startOf(run);
    return at < bytes() ? recordAt(at) : null;
  }

  private int startOf(long run) {
    int at = 0;
    while (at < bytes() && Integer.toUnsignedLong(records.getInt(at)) != run) {
      at = after(at);
    }
    return at;
  }

  /** The same in whichever order the records were added. */
  long digest() {
    long digest = 0;
    for (int at = 0; at < bytes(); at = after(at)) {
      digest += Arrays.hashCode(recordAt(at));
    }
    return digest;
  }

  /** The one that was added first, from which the others differ. */
  byte[] firstRecord() {
    return recordAt(0);
  }

  /** Empties it, and returns its records by run. */
  Map<Long, byte[]> takeAll() {
    Map<Long, byte[]> all = new LinkedHashMap<>();
    for (int at = 0; at < bytes(); at = after(at)) {
      all.put(Integer.toUnsignedLong(records.getInt(at)), recordAt(at));
    }
    records = ByteBuffer.wrap(NONE);
    return all;
  }

  private int after(int at) {
    return at + HEAD_BYTES + records.getChar(at + 6);
  }

  private byte[] recordAt(int start) {
    byte[] record = Arrays.copyOf(start == 0 ? NONE : recordAt(0), records.getChar(start + 4));
    for (int from = start + HEAD_BYTES, to = 0; from < after(start); ) {
      to += Byte.toUnsignedInt(records.get(from++));
      int count = Byte.toUnsignedInt(records.get(from++));
      records.get(from, record, to, count);
      from += count;
      to += count;
    }
    return record;
  }

  @Override
  public void write(ByteBuf out) {
    BYTES.write(out.writeByte(ItemKind.RETIRED_RUNS.ordinal()).writeInt(number), records.array());
  }

  /** Reads what {@link #write} wrote after the kind and the number. */
  void read(ByteBuf in) {
    records = ByteBuffer.wrap(BYTES.read(in));
  }
}
