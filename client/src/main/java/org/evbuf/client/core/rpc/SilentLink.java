package org.evbuf.client.core.rpc;

import org.evbuf.protocol.Call;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/**
 * A link that has been given up for its silence, and stays open until a new one works. Its node may
 * only be frozen, and then answers here first. That spares each client a handshake, which is a long
 * wait on a machine with thousands of links.
 */
final class SilentLink {
  private @Nullable Link link;
  private long pingId;

  /** The ping goes last, so its answer shows that all before it has got through. */
  void keep(Link silent, long id, ClientContext context) {
    close();
    link = silent;
    pingId = id;
    silent.send(Call.CODEC, new Call(id, context.clusterId, Request.Locate.PING));
    silent.flush();
  }

  boolean is(Link other) {
    return other.equals(link);
  }

  /** Says whether the response shows that the link works again. If so, it is the caller's. */
  boolean takeBackFor(Response response) {
    link = response.id() == pingId ? null : link;
    return link == null;
  }

  void close() {
    if (link != null) {
      link.close();
      link = null;
    }
  }
}
