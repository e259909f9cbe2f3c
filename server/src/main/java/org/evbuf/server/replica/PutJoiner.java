package org.evbuf.server.replica;

import java.util.function.Consumer;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Reply;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/**
 * Turns an owner's admitted puts into entries. A round's first put is appended at once, so a quiet
 * node copies nothing. The further ones are {@link JoinedPuts joined}, unless they are large or a
 * replica is short of room. Other commands may overtake those, as they may a put that waits.
 */
final class PutJoiner {
  private final EventReplica replica;
  private final Store store;
  private final Space space;
  private final GroupCommit groupCommit;
  private final ByteLimits limits;
  private @Nullable JoinedPuts joined;

  PutJoiner(ReplicaEnvironment node, EventReplica replica) {
    this.replica = replica;
    store = node.store();
    space = node.space();
    groupCommit = node.groupCommit();
    limits = node.limits();
  }

  /** What has been admitted, and is not yet in the log. */
  int bytes() {
    return joined == null ? 0 : joined.bytes();
  }

  void propose(
      OwnerState owner,
      long run,
      Fragments fragments,
      long[] fingerprints,
      boolean roomy,
      Consumer<Reply> waiter) {
    int bytes = Command.Put.bytesOf(fragments);
    boolean joins =
        roomy
            && replica.awaitsRound()
            && bytes <= limits.joinedPut()
            && limits.joinedEntry() <= space.entryRoomBytes();
    if (joined != null && !(joins && joined.takes(owner, run, fragments))) {
      append();
    }
    if (joins) {
      joined =
          joined != null ? joined : new JoinedPuts(owner, run, store.buffer(limits.joinedEntry()));
      joined.add(fragments, fingerprints, waiter);
      groupCommit.onProposed(bytes, 0);
    } else {
      Stamped put = owner.stamp(new Command.Put(run, fragments.table(), fingerprints));
      replica.propose(Stamped.CODEC, put, fragments.values(), waiter);
    }
  }

  /** If the group or the room has gone meanwhile, the clients send their puts again. */
  void append() {
    JoinedPuts puts = joined;
    if (puts == null) {
      return;
    }
    joined = null;
    if (puts.owner.lasts() && puts.bytes() <= space.entryRoomBytes()) {
      CoverageMark.PUTS_JOINED.reached();
      replica.appendForRound(
          Stamped.CODEC.encode(puts.owner.stamp(puts.command())), puts.values(), puts::answer);
    } else {
      puts.answer(new Reply.InDoubt());
    }
    puts.values().release();
  }
}
