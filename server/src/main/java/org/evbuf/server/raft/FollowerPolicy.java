package org.evbuf.server.raft;

/** What a leader goes by in choosing followers. No safety rule depends on it. */
public interface FollowerPolicy {
  /** Whether every follower is to get each entry at once. */
  boolean choosesAll();

  /** Whether the node's zone is taken out, so that it may be stopped at any moment. */
  boolean takenOut(long node);

  /** Whether the node is short of processor, disk or network for any work. */
  boolean needsRelief(long node);

  /** How many times as long as usual the node is waited for. */
  int paceOf(long node);

  /** Whether the node has so little room left that entries are admitted without asking it. */
  boolean overfull(long node);

  /** How long the follower would take over entries that it was sent now. */
  int expectedMs(long follower);

  /** Orders the followers that are about as quick, the least first. */
  int preferenceFor(long follower);

  /** How long entries usually take to commit here. */
  int usualCommitMs();

  /** The slowest recent sync of the leader's own disk. */
  int ownSyncMs();

  /** The same of any member's, or 0 if it is silent. */
  int syncMs(long member);

  /** Whether this node has not heard the peer for as long as it takes to miss a leader. */
  boolean silent(long peer);

  /** Whether the peer is heard, but has for seconds got nothing on the link that entries take. */
  boolean getsNoEntries(long peer);
}
