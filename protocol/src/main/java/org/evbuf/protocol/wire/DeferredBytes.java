package org.evbuf.protocol.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.WrappedByteBuf;
import java.util.List;

/** A message's part that has gaps until some copies are made. Its {@link Splicer} sees to those. */
public final class DeferredBytes extends WrappedByteBuf {
  private final List<DeferredCopy> copies;

  public DeferredBytes(ByteBuf bytes, List<DeferredCopy> copies) {
    super(bytes);
    this.copies = copies;
  }

  /** What must be finished before the part is read. */
  public static List<DeferredCopy> copiesInto(ByteBuf part) {
    return part instanceof DeferredBytes deferred ? deferred.copies : List.of();
  }
}
