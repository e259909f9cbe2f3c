package org.evbuf.protocol;

import org.evbuf.protocol.wire.Codec;

/**
 * A client's frame. The node answers it once, under the same id, in any order.
 *
 * @param clusterId the cluster that it is meant for, or 0 if the client knows of none yet
 * @param dialled the address that the client dialled, once on each link, and otherwise empty. If
 *     that is another node's, the node says so with an unasked {@link Reply.Busy}
 */
public record Call(long id, long clusterId, String dialled, Request request) {
  public static final Codec<Call> CODEC = Codec.of(Call.class);

  public Call(long id, long clusterId, Request request) {
    this(id, clusterId, "", request);
  }
}
