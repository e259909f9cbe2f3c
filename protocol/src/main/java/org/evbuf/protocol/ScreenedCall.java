package org.evbuf.protocol;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import org.evbuf.protocol.wire.Screen;

/**
 * What a node knows of a client's frame before it decodes that.
 *
 * @param isPut whether it is a put, and not refused
 * @param refusal if the role may not ask for its kind, or it is past a bound
 */
public record ScreenedCall(boolean isPut, Optional<Response> refusal) {
  /** The longest {@link Request.Held} fits. */
  private static final int MOST_HEAP_BYTES = 40 << 20;

  private static final Screen SCREEN = new Screen(Call.class, MOST_HEAP_BYTES);

  /** Leaves the frame as it is. Throws {@link org.evbuf.protocol.wire.MalformedException}. */
  public static ScreenedCall of(Role role, ByteBuf frame) {
    try {
      Screen.Pass pass = SCREEN.look(frame, kind -> Request.allowsKind(role, kind));
      return new ScreenedCall(pass.isOf(Request.Put.class), Optional.empty());
    } catch (Screen.Stopped stopped) {
      String why = String.valueOf(stopped.getMessage());
      Reply reply = stopped.forbidden ? denial(role, why) : new Reply.Refused(Answer.INVALID, why);
      // The id follows the level's byte, and has no bound.
      long id = frame.getLong(frame.readerIndex() + 1);
      return new ScreenedCall(false, Optional.of(new Response(id, reply)));
    }
  }

  public static Reply denial(Role role, String kind) {
    return new Reply.Refused(Answer.DENIED, "the role " + role + " may not ask for " + kind);
  }
}
