package org.evbuf.server.replica;

import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.StateMachine;

/** An owner's state on its way to a replica. */
public interface IncomingState {
  /** What the items are read into. */
  StateMachine machine();

  /** Whether it lacks something that the replica has committed. The replica has then diverged. */
  default boolean isOfAnotherHistory(RaftState raftState) {
    return false;
  }

  /** Whether the replica would lose nothing by it. If it would, it is set aside. */
  default boolean mayReplace() {
    return true;
  }

  /** Makes it the replica's state. */
  void install(RaftState raftState);

  /** There is no room to install it. Frees whatever it shows to have been deleted. */
  default void makeRoom() {}
}
