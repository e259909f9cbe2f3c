package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.ScreenedCall;
import org.evbuf.protocol.net.IoThreads;
import org.evbuf.protocol.net.Link;

/**
 * Stands before a node's core, and refuses a call that its role may not make or that is past a
 * bound. Such a frame is never decoded, as its objects could fill the heap.
 */
public record CallGate(Link.Listener core) implements Link.Listener {

  /** The same for an I/O thread, which has work to do on no call but a put. */
  public static IoThreads.Checker before(IoThreads.Checker checker) {
    return (sender, frame) ->
        sender == Role.NODE || ScreenedCall.of(sender, frame).isPut()
            ? checker.check(sender, frame)
            : null;
  }

  @Override
  public void onFrame(Link link, ByteBuf frame) {
    Optional<Response> refusal =
        link.role() == Role.NODE ? Optional.empty() : ScreenedCall.of(link.role(), frame).refusal();
    if (refusal.isPresent()) {
      link.send(Response.CODEC, refusal.get());
      link.flush();
    } else {
      core.onFrame(link, frame);
    }
  }

  @Override
  public void onReadable(Link link) {
    core.onReadable(link);
  }

  @Override
  public void onFrameProgress(Link link) {
    core.onFrameProgress(link);
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {
    core.onClosed(link, ending, reason);
  }
}
