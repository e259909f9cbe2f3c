package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;

/**
 * One connection of frames. Only its event loop's thread may use it, and no method calls the
 * listener back before it returns.
 */
public interface Link {
  /**
   * Encodes a message at once, and queues it as one frame. The caller may reuse its buffers, except
   * that a read-only one may be retained in place of a copy, and must not change while it is. A
   * link that is still connecting queues too, and a closed one drops.
   */
  <T> void send(Codec<T> codec, T message);

  /** Starts writing what {@link #send} has queued. */
  void flush();

  /** The bytes that have been queued and not yet taken by the operating system. */
  long queuedBytes();

  /** Stops or resumes taking frames from the other end. Those already read are still delivered. */
  void pause(boolean paused);

  /** The role that the dialling end proved. */
  Role role();

  /** Closes the link. The listener hears of it later, as of any other close. */
  void close();

  /** What happens on links, called on the event loop. */
  interface Listener {
    /**
     * A whole frame, valid during the call only. Throwing {@link
     * org.evbuf.protocol.wire.MalformedException} closes the link.
     */
    void onFrame(Link link, ByteBuf frame);

    /** The last call for a link. */
    void onClosed(Link link, Ending ending, String reason);
  }

  /** How a link ended. */
  enum Ending {
    /** It never connected, so nothing that was sent on it can have arrived. */
    UNREACHABLE,
    /** The other end refused our credentials, or we its. Nothing that was sent was acted on. */
    DENIED,
    /** It was open, and anything that was sent may have arrived. */
    BROKEN
  }

  /** Opens links. */
  interface Dialer {
    /** Returns at once, with a link that is still connecting to {@code host:port}. */
    Link dial(String address, Listener listener);

    /** Likewise, for a link that sends much and receives nothing. */
    default Link dialBulk(String address, Listener listener) {
      return dial(address, listener);
    }
  }
}
