package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import org.evbuf.server.store.Item;

/** The group's two sequences. */
final class Counters extends Item {
  long orders;
  long claims;

  @Override
  public void write(ByteBuf out) {
    out.writeByte(ItemKind.COUNTERS.ordinal()).writeLong(orders).writeLong(claims);
  }

  void read(ByteBuf in) {
    orders = in.readLong();
    claims = in.readLong();
  }
}
