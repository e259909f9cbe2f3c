package org.evbuf.server.events;

import org.evbuf.protocol.Queue;

/**
 * Where an event is in its life.
 *
 * <pre>
 * FILLING   -> READY        all fragments saved, or marked incomplete
 * READY     -> CLAIMED      -> GONE (delete) | KEPT (keep, quarantine) | READY (release, expiry)
 * KEPT      -> ARCHIVING    -> GONE (delete) | KEPT (release, expiry)
 * </pre>
 */
enum Stage {
  FILLING,
  READY,
  CLAIMED,
  KEPT,
  ARCHIVING,
  /** Deleted, and remembered for the retry window. */
  GONE;

  static final Stage[] ALL = values();

  static Stage waitingIn(Queue queue) {
    return queue == Queue.READY ? READY : KEPT;
  }

  /** Whether an archiver has yet to delete the event. */
  boolean isKept() {
    return this == KEPT || this == ARCHIVING;
  }
}
