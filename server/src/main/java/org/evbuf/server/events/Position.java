package org.evbuf.server.events;

import org.evbuf.protocol.RunTable;

/**
 * Where an event comes in the order in which readouts put. They take runs as those were opened,
 * whatever their numbers.
 *
 * @param turn its run's {@link RunTable#turnOf turn}
 */
public record Position(int turn, long event) {
  /** No event comes before it. */
  public static final Position FIRST = new Position(0, 0);

  public Position orLater(Position other) {
    return precedes(other) ? other : this;
  }

  boolean precedes(Position other) {
    return turn == other.turn ? Long.compareUnsigned(event, other.event) < 0 : turn < other.turn;
  }
}
