package org.evbuf.protocol;

import org.evbuf.protocol.wire.Codec;

/**
 * A client's frame. The node answers it once, under the same id, in any order.
 *
 * @param clusterId the cluster that it is meant for, or 0 if the client knows of none yet
 */
public record Call(long id, long clusterId, Request request) {
  public static final Codec<Call> CODEC = Codec.of(Call.class);
}
