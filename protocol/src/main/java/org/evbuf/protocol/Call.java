package org.evbuf.protocol;

import org.evbuf.protocol.wire.Codec;

/** A client's frame. The node answers it once, under the same id, in any order. */
public record Call(long id, Request request) {
  public static final Codec<Call> CODEC = Codec.of(Call.class);
}
