package org.evbuf.server.replica;

import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.StateMachine;

/**
 * An owner's state on its way to a replica. Once it has been read, the calls come in this order.
 * The replica must stay {@linkplain Replica#unchangedFromNow unchanged} from then on. Those that
 * take a number do about so many bytes of the index, and are repeated until they return true.
 */
public interface IncomingState {
  /** What the items are read into. */
  StateMachine machine();

  /** Compares it with the replica's state. */
  default boolean compare(RaftState raftState, int itemBytes) {
    return true;
  }

  /** Whether it lacks something that the replica has committed. The replica has then diverged. */
  default boolean isOfAnotherHistory() {
    return false;
  }

  /** Whether the replica would lose nothing by it. If it would, it is set aside. */
  default boolean mayReplace() {
    return true;
  }

  /** Takes over the replica's payloads. */
  default boolean adopt(int itemBytes) {
    return true;
  }

  /** Whether the replica would lose nothing by it even now, as it may have fetched more. */
  default boolean losesNothing() {
    return true;
  }

  /** Makes it the replica's state. */
  void install(RaftState raftState);

  /** There is no room to install it. Frees whatever it shows to have been deleted. */
  default boolean makeRoom(int itemBytes) {
    return true;
  }

  /** It won't be installed. This may come at any time. */
  default void giveUp() {}
}
