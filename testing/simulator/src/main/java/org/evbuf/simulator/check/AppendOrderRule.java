package org.evbuf.simulator.check;

import static org.evbuf.simulator.world.Violation.Rule.INTERNAL;

import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.Digests;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.store.Frame;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Violation;

/** An append holds its group's next entries, whatever its sender's disk or cache has given it. */
public final class AppendOrderRule implements Network.Tap {
  @Override
  public void onSend(Host from, Host to, Object message) {
    if (message instanceof Packet packet
        && packet.isBulk()
        && packet.messages().get(0) instanceof PeerMessage.Entries append) {
      long index = append.header().prevIndex();
      long digest = append.header().prevDigest();
      for (Frame frame : Frame.allIn(append.spans())) {
        index++;
        LogRecord head = frame.head(LogRecord.CODEC);
        if (!(head instanceof LogRecord.AnyEntry entry)
            || entry.group() != append.group()
            || entry.index() != index
            || entry.digest() != Digests.after(digest, entry.term(), entry.content())) {
          throw new Violation(
              INTERNAL, "%s sent %s as entry %d of group %d", from, head, index, append.group());
        }
        digest = entry.digest();
      }
    }
  }
}
