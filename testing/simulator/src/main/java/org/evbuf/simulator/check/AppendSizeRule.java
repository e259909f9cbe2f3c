package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import io.netty.buffer.ByteBuf;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.Frame;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/**
 * Holds an append of several entries to its limit, which shrinks with the simulator's disks. No log
 * on those could reach the real limit of a frame.
 */
public record AppendSizeRule(ByteLimits limits) implements Network.Tap {
  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Packet packet
        && packet.isBulk()
        && packet.messages().get(0) instanceof PeerMessage.Entries append) {
      int bytes = append.spans().stream().mapToInt(ByteBuf::readableBytes).sum();
      if (bytes > limits.appendMessage() && Frame.allIn(append.spans()).size() > 1) {
        throw new Violation(
            INTERNAL,
            "%s sent an append of %d bytes, over %d",
            from,
            bytes,
            limits.appendMessage());
      }
    }
  }
}
