package org.evbuf.server.events;

/**
 * Where an event is in its life. Once built, it waits and is claimed in one {@link Event#stage}
 * after another, and the archivers' is the last.
 *
 * <pre>
 * FILLING -> WAITING   in the first stage: all fragments saved, or marked incomplete
 * WAITING -> CLAIMED   -> GONE (delete) | WAITING (release, expiry)
 *                         | WAITING in a later stage (pass, keep, quarantine)
 * </pre>
 */
enum EventState {
  FILLING,
  WAITING,
  CLAIMED,
  /** Deleted, and remembered for the retry window. */
  GONE
}
