package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.Release;

/**
 * One connection of frames. Only its event loop's thread may use it, and only {@link #read} calls
 * the listener back before it returns.
 */
public interface Link {
  /**
   * Encodes a message at once, and queues it as one frame. The caller may reuse its buffers, except
   * that a read-only one may be retained in place of a copy, and must not change while it is. A
   * link that is still connecting queues too, and a closed one drops. It is written at the link's
   * {@link #level}, and all that is sent on a link has one codec.
   *
   * @throws OversizeFrameException if the message doesn't fit a frame
   */
  <T> void send(Codec<T> codec, T message);

  /** The highest level that both ends speak. Until the link is open, it is this end's highest. */
  default int level() {
    return Release.OWN.highestLevel();
  }

  /** That of the other end, once the link is open. */
  default Release release() {
    return Release.OWN;
  }

  /** Starts writing what {@link #send} has queued. */
  void flush();

  /** The bytes that have been queued and not yet taken by the operating system. */
  long queuedBytes();

  /** A count that grows as bytes arrive, where frames may come in parts. */
  default long receivedBytes() {
    return 0;
  }

  /** Stops or resumes taking frames from the other end. Those already read are still delivered. */
  void pause(boolean paused);

  /**
   * Passes some of what has arrived to the listener, a few hundred kilobytes at most. Call it for
   * each {@link Listener#onReadable}.
   *
   * @return whether more seems to be waiting, which a further call would read
   */
  default boolean read() {
    return false;
  }

  /**
   * Whether its handshake is under way. The {@link #role} is then only what the other end claims.
   */
  default boolean opening() {
    return false;
  }

  /**
   * Whether it is opening, and the other end has answered. The link then opens, or ends by itself
   * within seconds, and to dial again would only double the work of a node that is busy.
   */
  default boolean exchangingKeys() {
    return false;
  }

  /**
   * Whether the other end has answered, and this process has had no time for the key exchange. It
   * stays true if the link ends so.
   */
  default boolean awaitsTurn() {
    return false;
  }

  /** The role that the dialling end proved, or for which it is a {@link Deputy}. */
  Role role();

  /** Whether a {@link Deputy} has dialled it. */
  default boolean forwarded() {
    return false;
  }

  /** That of the other end, for people to read. */
  default String address() {
    return "";
  }

  /** Closes the link. The listener hears of it later, as of any other close. */
  void close();

  /** What happens on links, called on the event loop. */
  interface Listener {
    /**
     * Bytes have arrived, and stay in the socket until the link is {@link Link#read}. Not every
     * transport can wait so: frames may also come unasked.
     */
    default void onReadable(Link link) {
      link.read();
    }

    /**
     * A whole frame, valid during the call only. Throwing {@link
     * org.evbuf.protocol.wire.MalformedException} closes the link.
     */
    void onFrame(Link link, ByteBuf frame);

    /**
     * More has come of a frame that is slow to arrive. It is called ten times a second at most, and
     * not while the frame is stalled.
     */
    default void onFrameProgress(Link link) {}

    /** The last call for a link. */
    void onClosed(Link link, Ending ending, String reason);
  }

  /** How a link ended. */
  enum Ending {
    /** It never connected, so nothing that was sent on it can have arrived. */
    UNREACHABLE,
    /** The other end refused our credentials, or we its. Nothing that was sent was acted on. */
    DENIED,
    /**
     * The two releases share no level, until one is upgraded. Nothing that was sent was acted on.
     */
    MISMATCHED,
    /** It was open, and anything that was sent may have arrived. */
    BROKEN;

    /** Whether a node is there, which won't talk to this end. */
    public boolean isRefusal() {
      return this == DENIED || this == MISMATCHED;
    }
  }

  /** Opens links for a node's clients. */
  interface Deputy {
    /** As {@link Dialer#dial}. The other end takes the link for a client's, in this role. */
    Link dialFor(Role client, String address, Listener listener);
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
