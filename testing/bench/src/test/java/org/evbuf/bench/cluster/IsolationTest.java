package org.evbuf.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;

class IsolationTest {
  private final List<String> seen = new ArrayList<>();
  private final Isolation isolation = new Isolation();

  /** A node that answers every frame. */
  private final Link.Listener node =
      isolation.around(
          new Link.Listener() {
            @Override
            public void onFrame(Link link, ByteBuf frame) {
              link.send(Codec.of(String.class), "answer");
            }

            @Override
            public void onClosed(Link link, Link.Ending ending, String reason) {}
          });

  private record FakeLink(Role role, List<String> seen) implements Link {
    @Override
    public <T> void send(Codec<T> codec, T message) {
      seen.add(message + " to " + role);
    }

    @Override
    public void flush() {}

    @Override
    public void pause(boolean paused) {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void close() {
      seen.add("closed " + role);
    }
  }

  @Test
  void peersAreCutOffBothWaysAndClientsAreNot() {
    Link.Dialer real = (address, listener) -> new FakeLink(Role.NODE, seen);
    Link dialled = isolation.around(real).dial("peer:1", node);
    isolation.setIsolated(true);

    dialled.send(Codec.of(String.class), "append");
    node.onFrame(new FakeLink(Role.NODE, seen), Unpooled.EMPTY_BUFFER);
    node.onFrame(new FakeLink(Role.WORKER, seen), Unpooled.EMPTY_BUFFER);

    assertThat(seen).containsExactly("answer to WORKER");
  }

  @Test
  void aLinkThatLostAFrameIsResetAndNewOnesWork() {
    Link peer = new FakeLink(Role.NODE, seen);
    isolation.setIsolated(true);
    node.onFrame(peer, Unpooled.EMPTY_BUFFER);
    isolation.setIsolated(false);

    node.onFrame(peer, Unpooled.EMPTY_BUFFER);
    node.onFrame(new FakeLink(Role.NODE, seen), Unpooled.EMPTY_BUFFER);

    assertThat(seen).containsExactly("closed NODE", "answer to NODE");
  }
}
