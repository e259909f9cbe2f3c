package org.evbuf.protocol.wire;

/**
 * A unit that is written at a level of its own. Its component {@code level} is the unit's first
 * byte, and takes no other.
 */
public interface Leveled {
  int level();
}
