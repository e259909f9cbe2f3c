package org.evbuf.server.raft;

import org.evbuf.protocol.Membership;

/**
 * What the {@link RollbackGuard} needs to know of the nodes, and what it has to tell the operator.
 */
public interface RestartHost {
  /** Whether this node's disk may lack something that it promised the group before a restart. */
  boolean mayHaveForgotten();

  /** The group's committed membership as this node's map has it, or {@link Membership#NONE}. */
  Membership mapsMembers();

  /** Whether an operator has declared the node lost. It may still have its disk. */
  boolean declaredLost(long node);

  /** Whether the node has said that it can't trust its disk. */
  boolean gone(long node);

  /** The replica goes on, although it may have forgotten what an absent voter relies on. */
  void onWaitGivenUp();

  /** That peer's history lacks entries that this replica has committed. */
  void onDiverged(long peer);
}
