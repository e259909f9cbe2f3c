package org.evbuf.server.session;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.support.Refusals;

/**
 * The replies on their way to clients. A small call may ask for megabytes, and many are answered in
 * one turn, so payloads are held back before the transport has to cut honest clients off.
 */
public final class ReplyQueue {
  /** Past this much unread, only links that have read all of theirs get more payloads. */
  private static final long CROWDED_BYTES = 16 << 20;

  private static final long MAX_UNREAD_BYTES = 64 << 20;

  /** A link with less unread than this is not counted. */
  private static final long BACKLOGGED_BYTES = 64 << 10;

  /** A client that takes longer has probably frozen, and must not hold up the others. */
  private static final long BACKLOGGED_MS = 1000;

  private static final Reply TOO_LARGE =
      Refusals.invalid("the reply would pass the limit of " + Limits.MAX_FRAME_BYTES + " bytes");

  private final LongSupplier clockMs;
  private final Set<Link> unflushed = new LinkedHashSet<>();

  /** When each link that has much unread was last sent a payload. */
  private final Map<Link, Long> backloggedMs = new HashMap<>();

  private long unreadBytes;

  public ReplyQueue(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  void send(Link link, long callId, Reply reply) {
    Response response = new Response(callId, reply);
    // Every other reply has a bound of its own.
    if (reply instanceof Reply.Reports && Response.CODEC.size(response) > Limits.MAX_FRAME_BYTES) {
      response = new Response(callId, TOO_LARGE);
    }
    long before = link.queuedBytes();
    link.send(Response.CODEC, response);
    unflushed.add(link);
    long addedBytes = link.queuedBytes() - before;
    if (addedBytes >= BACKLOGGED_BYTES) {
      unreadBytes += addedBytes;
      backloggedMs.put(link, clockMs.getAsLong());
    }
  }

  boolean haveRoomForPayload(Link link) {
    long ownBytes = link.queuedBytes();
    return ownBytes < BACKLOGGED_BYTES
        ? unreadBytes < MAX_UNREAD_BYTES
        : Math.max(ownBytes, unreadBytes) < CROWDED_BYTES;
  }

  public void flush() {
    unflushed.forEach(Link::flush);
    unflushed.clear();
    unreadBytes = 0;
    if (!backloggedMs.isEmpty()) {
      long nowMs = clockMs.getAsLong();
      backloggedMs
          .entrySet()
          .removeIf(
              backlogged ->
                  backlogged.getKey().queuedBytes() < BACKLOGGED_BYTES
                      || nowMs - backlogged.getValue() > BACKLOGGED_MS);
      unreadBytes = backloggedMs.keySet().stream().mapToLong(Link::queuedBytes).sum();
    }
  }
}
