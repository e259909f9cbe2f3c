package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Tag;

/**
 * Turns away the calls of a client from {@linkplain org.evbuf.protocol.wire.Release#BEFORE_LEVELS
 * before levels}. It would take a refused link for refused credentials, and its writers would drop
 * their fragments. So its link opens, and each call is told to try again, in that client's layout.
 */
final class OutdatedClients implements Link.Listener {
  static final Codec<Response> CODEC = Codec.of(Response.class);

  record Response(long id, Reply reply) {}

  sealed interface Reply {}

  @Tag(2)
  record Refused(Answer answer, String message) implements Reply {}

  @Tag(3)
  record Busy(Answer ifItLasts, String message) implements Reply {}

  private static final int DESCRIBE_TAG = 3;

  private final String mismatch;
  private final LongSupplier clusterId;

  OutdatedClients(String mismatch, LongSupplier clusterId) {
    this.mismatch = mismatch;
    this.clusterId = clusterId;
  }

  /** A call begins with its id and its cluster's. Either cluster may be 0, for none. */
  @Override
  public void onFrame(Link link, ByteBuf call) {
    if (call.readableBytes() < 2 * Long.BYTES) {
      throw new MalformedException("a frame too short for a call");
    }
    long id = call.readLong();
    long meant = call.readLong();
    long own = clusterId.getAsLong();
    // Such a client must not go on with nodes that missed the forming of this cluster.
    Reply reply =
        meant != 0 && own != 0 && meant != own
            ? new Refused(Answer.WRONG_CLUSTER, Denials.naming(own, mismatch))
            : isSurvey(call)
                ? new Refused(Answer.DENIED, mismatch)
                : new Busy(Answer.NO_MAJORITY, mismatch);
    link.send(CODEC, new Response(id, reply));
    link.flush();
  }

  /** Its salvage would take a node for gone that only said to try again. */
  private static boolean isSurvey(ByteBuf rest) {
    // The lineage and the address that was dialled, and then a request without fields.
    int lengthAt = rest.readerIndex() + Long.BYTES;
    int addressBytes = rest.writerIndex() - lengthAt - Integer.BYTES - 1;
    return addressBytes >= 0
        && rest.getInt(lengthAt) == addressBytes
        && rest.getByte(rest.writerIndex() - 1) == DESCRIBE_TAG;
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {}
}
