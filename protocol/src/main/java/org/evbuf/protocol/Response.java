package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Envelope;

/** A node's frame to a client. */
public record Response(long id, Reply reply) implements Envelope {
  /** The id of a frame that answers no call. */
  public static final long UNASKED = 0;

  public static final Codec<Response> CODEC = Codec.ofUnit(Response.class);

  @Override
  public List<?> contents() {
    return List.of(reply);
  }
}
