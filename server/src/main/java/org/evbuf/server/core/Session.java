package org.evbuf.server.core;

import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;

/** One client's link, with the calls that it has under way. */
final class Session {
  private static final int MAX_WAITING_CALLS = 4096;
  private static final long MAX_UNREAD_BYTES = 16 << 20;

  private final Link link;
  private final Set<Link> unflushed;
  private int waitingCalls;
  private boolean closed;

  Session(Link link, Set<Link> unflushed) {
    this.link = link;
    this.unflushed = unflushed;
  }

  /** Counts a call as under way, and returns what answers it. */
  Consumer<Reply> begin(long id) {
    waitingCalls++;
    return reply -> {
      waitingCalls--;
      link.send(Response.CODEC, new Response(id, reply));
      unflushed.add(link);
    };
  }

  boolean overloaded() {
    return waitingCalls > MAX_WAITING_CALLS || link.queuedBytes() > MAX_UNREAD_BYTES;
  }

  void close() {
    closed = true;
  }

  boolean closed() {
    return closed;
  }
}
