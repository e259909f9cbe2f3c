package org.evbuf.server.rulings;

import java.util.List;
import org.evbuf.protocol.wire.Tag;

/**
 * From the owner of one of a slot's three groups to that of another. A ruling is true for good, so
 * a message needs no term, and may be lost, repeated or late.
 */
public record RulingMessage(Rulings.Slot slot, Sender from, Part to, Body body) {
  /** A group, with the node that owns it. */
  public record Sender(Part part, int group, long node, Prospect prospect) {}

  /** What it says. */
  public sealed interface Body {}

  /**
   * Asks a judge to rule. The referee rules for whichever group asks first.
   *
   * @param urgent whether a put waits for it
   */
  @Tag(1)
  public record Ask(Rounds rounds, boolean urgent) implements Body {}

  /** Rulings that the sender's group has applied. */
  @Tag(2)
  public record Tell(List<RuledSpan> spans) implements Body {}

  /** Asks for an empty {@link Tell}, which shows the group's owner and prospect. */
  @Tag(3)
  public record Ping() implements Body {}
}
