package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.server.store.Item;

/** The secret of a group's {@link org.evbuf.server.support.Fingerprinter}. It never changes. */
final class FingerprintKey extends Item {
  /** Until the group's first owner has logged one. */
  static final long NONE = 0;

  long value = NONE;

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.FINGERPRINT_KEY.ordinal()).writeLong(value);
  }
}
