package org.evbuf.client.core.read;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.wire.MalformedException;

/** Copies fragments out of a reply, in order, and checks each against its readout's checksum. */
public final class FragmentDecoder {
  private final FragmentTable rows;
  private final ByteBuf values;
  private int row;

  public FragmentDecoder(Fragments fragments) {
    this.rows = fragments.rows();
    this.values = fragments.values().duplicate();
  }

  public List<Fragment> rest() {
    return next(rows.count() - row);
  }

  /** Throws {@code DAMAGED} only after taking all the rows, so that those after can be read. */
  public List<Fragment> next(int count) {
    if (count < 0 || count > rows.count() - row) {
      throw new MalformedException("a reply has fewer fragments than it says");
    }
    List<Fragment> fragments = new ArrayList<>(count);
    Fragment damaged = null;
    for (int end = row + count; row < end; row++) {
      byte[] value = new byte[rows.length(row)];
      int start = values.readerIndex();
      values.readBytes(value);
      Fragment fragment = new Fragment(rows.event(row), rows.subdetector(row), value);
      fragments.add(fragment);
      if (!FragmentHasher.copyMatches(rows.checksum(row), value, values, start)) {
        damaged = fragment;
      }
    }
    if (damaged != null) {
      throw new EvbufException(
          Answer.DAMAGED,
          "subdetector %d of event %s doesn't match its hash"
              .formatted(damaged.subdetector(), Long.toUnsignedString(damaged.event())));
    }
    return fragments;
  }
}
