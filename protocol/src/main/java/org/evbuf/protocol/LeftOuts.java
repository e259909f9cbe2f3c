package org.evbuf.protocol;

import java.util.AbstractSequentialList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.ListIterator;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.evbuf.protocol.wire.Packer;

/**
 * A run's leave-outs, packed in the heap as on the wire and on disk. It never changes, and each
 * pass over it unpacks it. One order takes under a kilobyte, however many subdetectors it names. An
 * empty list takes none.
 *
 * <pre>
 * the list   count: small | a block for each stretch of neighbouring subdetectors with one span
 * a block    1 | subdetectors skipped since the last block, whose span it shares: small | length
 *        or  0 | first event: change | 0 if endless, else 1 and last - first: long
 *              | subdetector: small | length
 * length     the block's subdetectors less 1: small
 * </pre>
 */
public final class LeftOuts extends AbstractSequentialList<LeftOut> {
  private static final LeftOuts NONE = new LeftOuts(new byte[0], 0);

  private final byte[] packed;
  private final int size;

  /** Its stored form. */
  public static final class Form implements Packer<LeftOut> {
    @Override
    public byte[] pack(List<LeftOut> spans) {
      return of(spans).packed;
    }

    @Override
    public LeftOuts unpack(byte[] bytes) {
      return bytes.length == 0 ? NONE : new LeftOuts(bytes, read(bytes).size());
    }
  }

  private LeftOuts(byte[] packed, int size) {
    this.packed = packed;
    this.size = size;
  }

  public static LeftOuts of(List<LeftOut> spans) {
    if (spans instanceof LeftOuts same) {
      return same;
    } else if (spans.size() > Limits.MAX_LEAVE_OUTS) {
      throw new IllegalArgumentException(
          "a run has at most " + Limits.MAX_LEAVE_OUTS + " leave-outs, not " + spans.size());
    }
    return spans.isEmpty() ? NONE : new LeftOuts(write(List.copyOf(spans)), spans.size());
  }

  /** What it adds to an encoded record. */
  public int packedBytes() {
    return packed.length;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public ListIterator<LeftOut> listIterator(int index) {
    return Collections.unmodifiableList(size == 0 ? List.<LeftOut>of() : read(packed))
        .listIterator(index);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LeftOuts same
        ? Arrays.equals(packed, same.packed)
        : super.equals(other);
  }

  @Override
  @SuppressWarnings("RedundantOverride") // It is that of any list, which equals may be given.
  public int hashCode() {
    return super.hashCode();
  }

  private static byte[] write(List<LeftOut> spans) {
    BitWriter out = new BitWriter().writeSmall(spans.size());
    LeftOut before = new LeftOut(-1, 0, -1);
    for (int at = 0; at < spans.size(); ) {
      LeftOut head = spans.get(at);
      boolean shares = sameEvents(before, head) && head.subdetector() > before.subdetector();
      out.writeFlag(shares);
      if (shares) {
        out.writeSmall(head.subdetector() - before.subdetector() - 1);
      } else {
        out.writeChange(before.first(), head.first()).writeFlag(head.last() != -1);
        if (head.last() != -1) {
          out.writeLong(head.last() - head.first());
        }
        out.writeSmall(head.subdetector());
      }
      int length = 1;
      while (at + length < spans.size()
          && sameEvents(head, spans.get(at + length))
          && spans.get(at + length).subdetector() == head.subdetector() + length) {
        length++;
      }
      out.writeSmall(length - 1);
      at += length;
      before = spans.get(at - 1);
    }
    return out.toBytes();
  }

  private static boolean sameEvents(LeftOut one, LeftOut other) {
    return one.first() == other.first() && one.last() == other.last();
  }

  private static List<LeftOut> read(byte[] packed) {
    BitReader in = new BitReader(packed, 0);
    int count = in.readUpTo(Limits.MAX_LEAVE_OUTS);
    List<LeftOut> spans = new ArrayList<>(count);
    int subdetector = 0;
    long first = 0;
    long last = -1;
    while (spans.size() < count) {
      if (in.readFlag()) {
        subdetector += in.readSmall();
      } else {
        first = in.readChange(first);
        last = in.readFlag() ? first + in.readLong() : -1;
        subdetector = in.readSmall();
      }
      for (int more = in.readUpTo(count - spans.size() - 1); more >= 0; more--) {
        spans.add(new LeftOut(subdetector++, first, last));
      }
    }
    return spans;
  }
}
