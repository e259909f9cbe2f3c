package org.evbuf.bench.cluster;

import io.netty.buffer.ByteBuf;
import java.util.IdentityHashMap;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;

/**
 * Silently drops a node's traffic with other nodes, while that is switched on. TCP never delivers
 * what follows a gap, so a link that has lost a frame stays mute, and is reset afterwards.
 */
final class Isolation {
  /** Used on the node's event loop only. */
  private final IdentityHashMap<Link, Cuttable> links = new IdentityHashMap<>();

  private volatile boolean isolated;

  void setIsolated(boolean isolated) {
    this.isolated = isolated;
  }

  Link.Dialer around(Link.Dialer real) {
    return (address, listener) -> wrap(real.dial(address, around(listener)));
  }

  Link.Listener around(Link.Listener node) {
    return new Link.Listener() {
      @Override
      public void onReadable(Link link) {
        node.onReadable(link.opening() ? link : wrap(link));
      }

      @Override
      public void onFrame(Link link, ByteBuf frame) {
        Cuttable wrapped = wrap(link);
        if (wrapped.passes()) {
          node.onFrame(wrapped, frame);
        }
      }

      @Override
      public void onFrameProgress(Link link) {
        node.onFrameProgress(wrap(link));
      }

      @Override
      public void onClosed(Link link, Link.Ending ending, String reason) {
        node.onClosed(wrap(link), ending, reason);
        links.remove(link);
      }
    };
  }

  private Cuttable wrap(Link link) {
    return links.computeIfAbsent(link, Cuttable::new);
  }

  private final class Cuttable implements Link {
    private final Link real;
    private boolean cut;

    Cuttable(Link real) {
      this.real = real;
    }

    boolean passes() {
      if (isolated) {
        cut |= real.role() == Role.NODE;
      } else if (cut) {
        real.close();
      }
      return !cut;
    }

    @Override
    public <T> void send(Codec<T> codec, T message) {
      if (passes()) {
        real.send(codec, message);
      }
    }

    @Override
    public void pause(boolean paused) {
      real.pause(paused);
    }

    @Override
    public boolean read() {
      return real.read();
    }

    @Override
    public String address() {
      return real.address();
    }

    @Override
    public void flush() {
      real.flush();
    }

    @Override
    public long queuedBytes() {
      return real.queuedBytes();
    }

    @Override
    public Role role() {
      return real.role();
    }

    @Override
    public void close() {
      real.close();
    }
  }
}
