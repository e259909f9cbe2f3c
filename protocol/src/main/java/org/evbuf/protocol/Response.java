package org.evbuf.protocol;

import org.evbuf.protocol.wire.Codec;

/** A node's frame to a client. */
public record Response(long id, Reply reply) {
  public static final Codec<Response> CODEC = Codec.of(Response.class);
}
