package org.evbuf.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.net.OversizeFrameException;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.support.ByteLimits;
import org.junit.jupiter.api.Test;

class PeerLinksTest {
  private final List<PeerMessage> delivered = new ArrayList<>();
  private final PeerLinks links =
      new PeerLinks(
          ByteLimits.DEFAULT,
          MemoryBudget.unlimited(),
          (address, listener) -> new FramedLink(),
          () -> 0);

  @Test
  void messagesThatDoNotFitOneFrameGoInSeveral() {
    PeerMessage half = new PeerMessage.MapCopy(new byte[Limits.MAX_FRAME_BYTES / 2]);
    PeerMessage small = new PeerMessage.WantMap(1);
    send(half, small, half);
    assertThat(delivered).containsExactly(half, small, half);
  }

  @Test
  void aMessageThatFitsNoFrameIsLostAlone() {
    PeerMessage small = new PeerMessage.WantMap(1);
    send(new PeerMessage.MapCopy(new byte[Limits.MAX_FRAME_BYTES]), small);
    assertThat(delivered).containsExactly(small);
  }

  private void send(PeerMessage... messages) {
    Packet.Sender self = new Packet.Sender(1, "a:1", 1, 0);
    links.send(
        "b:1", false, new Packet(self, 1, 0, 2, 0, 0, NodeHealth.UNKNOWN, List.of(messages)));
  }

  private final class FramedLink implements Link {
    @Override
    public <T> void send(Codec<T> codec, T message) {
      if (codec.size(message) > Limits.MAX_FRAME_BYTES) {
        throw new OversizeFrameException(codec.size(message));
      }
      delivered.addAll(((Packet) message).messages());
    }

    @Override
    public void flush() {}

    @Override
    public long queuedBytes() {
      return 0;
    }

    @Override
    public void pause(boolean paused) {}

    @Override
    public Role role() {
      return Role.NODE;
    }

    @Override
    public void close() {}
  }
}
