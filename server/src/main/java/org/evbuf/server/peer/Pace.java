package org.evbuf.server.peer;

import org.evbuf.protocol.Fitness;

/**
 * How many times as long as usual a node is waited for. A starved one may take seconds over a turn.
 * To give it up would stop the groups that need it, and cost it more: handshakes, elections and
 * repeats. It hands its groups over and is chosen last, so no other group waits for it. See
 * journal/decisions/crawling-member.md.
 */
public final class Pace {
  /** It may then be silent for as long as a put may wait. */
  private static final int STARVED = 5;

  private Pace() {}

  /** By the node's own word. */
  public static int of(NodeHealth health) {
    Fitness.Reason reason = health.load().fitness().reason();
    return reason == Fitness.Reason.STARVED || reason == Fitness.Reason.SQUEEZED ? STARVED : 1;
  }
}
