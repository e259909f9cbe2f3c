package org.evbuf.protocol;

import org.evbuf.protocol.wire.Codec;

/** A node's frame to a client. */
public record Response(long id, Reply reply) {
  /** The id of a frame that answers no call. */
  public static final long UNASKED = 0;

  public static final Codec<Response> CODEC = Codec.ofUnit(Response.class);
}
