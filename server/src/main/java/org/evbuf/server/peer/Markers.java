package org.evbuf.server.peer;

import java.nio.ByteBuffer;

/**
 * Memory that outlives a node's process, but not its machine's boot, and that no copy or snapshot
 * of its disk includes.
 */
public interface Markers {
  /** Keeps nothing, so that each restart is like one after a reboot. */
  Markers NONE = node -> ByteBuffer.allocate(Marker.BYTES);

  /** The {@link Marker#BYTES} of an identity as they were last left, or zeros. */
  ByteBuffer of(long node);

  /** The running node's marker, or a copy that takes its place if it has been deleted. */
  default ByteBuffer renewed(ByteBuffer marker) {
    return marker;
  }

  /** The node has stopped. Its marker stays. */
  default void release() {}
}
