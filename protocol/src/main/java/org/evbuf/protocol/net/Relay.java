package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Dials links that only send, and whose sockets another loop serves. Writing payloads to sockets is
 * a fifth of a busy node's work, and needs nothing from its state.
 */
public final class Relay implements Link.Dialer {
  private final EventLoop near;
  private final Transport far;

  /** The links belong to the loop {@code near}, as do their listeners. */
  public Relay(EventLoop near, Transport far) {
    this.near = near;
    this.far = far;
  }

  @Override
  public Link dial(String address, Link.Listener listener) {
    RelayedLink link = new RelayedLink(listener);
    far.post(() -> link.farEnd.dial(address));
    return link;
  }

  private final class RelayedLink implements Link {
    private final Listener listener;
    private final FarEnd farEnd = new FarEnd();
    private final AtomicLong heldBytes = new AtomicLong();
    private @Nullable Outbox unflushed;
    private boolean closed;

    RelayedLink(Listener listener) {
      this.listener = listener;
    }

    @Override
    public <T> void send(Codec<T> codec, T message) {
      if (!closed) {
        if (unflushed == null) {
          unflushed =
              new Outbox(
                  Transport.ALLOCATOR, heldBytes::addAndGet, reason -> farEnd.socket().end(reason));
        }
        unflushed.add(codec, message);
      }
    }

    @Override
    public void flush() {
      Outbox frames = unflushed;
      if (frames != null) {
        unflushed = null;
        far.post(() -> farEnd.socket().relay(frames));
      }
    }

    @Override
    public long queuedBytes() {
      return heldBytes.get();
    }

    @Override
    public void pause(boolean paused) {}

    @Override
    public Role role() {
      return far.credentials.role();
    }

    @Override
    public void close() {
      closed = true;
      flush();
      far.post(() -> farEnd.socket().close());
    }

    private void onClosed(Ending ending, String reason) {
      close();
      listener.onClosed(this, ending, reason);
    }

    /** The part that belongs to the far loop. */
    private final class FarEnd implements Listener {
      private @Nullable SocketLink socket;

      void dial(String address) {
        socket = far.dialSocket(address, this);
      }

      SocketLink socket() {
        return Objects.requireNonNull(socket);
      }

      @Override
      public void onFrame(Link link, ByteBuf frame) {
        throw new MalformedException("a frame came on a link that only sends");
      }

      @Override
      public void onClosed(Link link, Ending ending, String reason) {
        near.execute(() -> RelayedLink.this.onClosed(ending, reason));
      }
    }
  }
}
