package org.evbuf.server.raft;

/**
 * Where a replica stands in its group's elections.
 *
 * <pre>
 * FOLLOWER -> PRE_CANDIDATE -> CANDIDATE -> LEADER      any -> FOLLOWER
 * FOLLOWER -> CANDIDATE (asked to take over)            CANDIDATE -> PRE_CANDIDATE (timed out)
 * PRE_CANDIDATE -> LEADER (the votes came late)
 * </pre>
 */
public enum Phase {
  FOLLOWER,
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
