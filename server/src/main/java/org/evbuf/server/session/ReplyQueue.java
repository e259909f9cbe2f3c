package org.evbuf.server.session;

import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.protocol.net.OversizeFrameException;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Refusals;

/**
 * The replies on their way to clients. A small call may ask for megabytes, and many are answered in
 * one turn, so payloads are held back before the transport has to cut honest clients off.
 */
public final class ReplyQueue {

  /** A client that takes longer has probably frozen, and must not hold up the others. */
  private static final long BACKLOGGED_MS = 1000;

  private static final Reply TOO_LARGE =
      Refusals.invalid("the reply would pass the limit of " + Limits.MAX_FRAME_BYTES + " bytes");

  private final ByteLimits limits;
  private final MemoryBudget memory;
  private final LongSupplier clockMs;
  private final Set<Link> unflushed = new LinkedHashSet<>();

  /** When each link that has much unread was last sent a payload. */
  private final Map<Link, Long> backloggedMs = new HashMap<>();

  private long unreadBytes;

  public ReplyQueue(ByteLimits limits, MemoryBudget memory, LongSupplier clockMs) {
    this.memory = memory;
    this.limits = limits;
    this.clockMs = clockMs;
  }

  void send(Link link, long callId, Reply reply) {
    long before = link.queuedBytes();
    try {
      OlderClients.send(link, callId, reply);
    } catch (OversizeFrameException e) {
      link.send(Response.CODEC, new Response(callId, TOO_LARGE));
    }
    unflushed.add(link);
    long addedBytes = link.queuedBytes() - before;
    if (addedBytes >= limits.backloggedReplies()) {
      unreadBytes += addedBytes;
      backloggedMs.put(link, clockMs.getAsLong());
    }
  }

  boolean tooManyUnread(Link link) {
    return link.queuedBytes() > limits.crowdedReplies();
  }

  boolean haveRoomForPayload(Link link) {
    long ownBytes = link.queuedBytes();
    return ownBytes < limits.backloggedReplies()
        ? unreadBytes < memory.limitOf(Use.REPLIES)
        : Math.max(ownBytes, unreadBytes) < limits.crowdedReplies();
  }

  public boolean anyUnflushed() {
    return !unflushed.isEmpty();
  }

  /** Writes for one slice of time, since one commit may answer 400 links. */
  public void flush(long sliceMs) {
    long untilMs = clockMs.getAsLong() + sliceMs;
    for (Iterator<Link> links = unflushed.iterator();
        links.hasNext() && clockMs.getAsLong() < untilMs; ) {
      Link link = links.next();
      links.remove();
      link.flush();
    }
    unreadBytes = 0;
    if (!backloggedMs.isEmpty()) {
      long nowMs = clockMs.getAsLong();
      backloggedMs
          .entrySet()
          .removeIf(
              backlogged ->
                  backlogged.getKey().queuedBytes() < limits.backloggedReplies()
                      || nowMs - backlogged.getValue() > BACKLOGGED_MS);
      unreadBytes = backloggedMs.keySet().stream().mapToLong(Link::queuedBytes).sum();
    }
  }
}
