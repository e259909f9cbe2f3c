package org.evbuf.protocol;

import java.util.List;
import org.evbuf.protocol.wire.AtMost;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Envelope;

/**
 * A client's frame. The node answers it once, under the same id, in any order.
 *
 * @param clusterId the cluster that it is meant for, or 0 if the client knows of none yet
 * @param lineage that of the client's map. A node of an earlier {@link Lineage} serves it nothing
 * @param dialled the address that the client dialled, once on each link, and otherwise empty. If
 *     that is another node's, the node says so with an unasked {@link Reply.Busy}
 */
public record Call(
    long id,
    long clusterId,
    long lineage,
    @AtMost(Limits.MAX_TEXT_BYTES) String dialled,
    Request request)
    implements Envelope {
  public static final Codec<Call> CODEC = Codec.ofUnit(Call.class);

  public Call(long id, long clusterId, Request request) {
    this(id, clusterId, "", request);
  }

  public Call(long id, long clusterId, String dialled, Request request) {
    this(id, clusterId, Lineage.FIRST.id(), dialled, request);
  }

  @Override
  public List<?> contents() {
    return List.of(request);
  }
}
