package org.evbuf.server.raft;

import java.util.List;

/**
 * The choices that Raft leaves open: who stands first, and whom a leader sends to first. No safety
 * rule depends on them.
 */
public interface RaftPolicy extends FollowerPolicy {
  /** This replica's rank in elections, from 0. The lowest stands first. */
  int rank();

  /** Whether this replica's disk works well enough for it to lead these voters. */
  boolean fitToLead(List<Long> voters);

  /** How many applied entries to keep for a member that is away. Past these, it gets the state. */
  int keptEntries();
}
