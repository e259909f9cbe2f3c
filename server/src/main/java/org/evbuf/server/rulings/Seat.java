package org.evbuf.server.rulings;

import org.evbuf.protocol.Placement;

/**
 * A group's place in a run that has judges.
 *
 * @param generation the group's own when the run opened
 */
public record Seat(Placement placement, Panel own, Panel guest, int refereedSlot, long generation) {
  /** A slot, and the numbers of its three groups. */
  public record Panel(int slot, int home, int standIn, int referee) {}
}
