package org.evbuf.server.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.replica.IncomingState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.support.CoverageMark;

/**
 * Takes one state from its first piece to its install, a slice at a time. It is built beside the
 * replica's own and takes over in a single step, so a crash or a change of owner on the way leaves
 * the replica as it was.
 */
final class StateReceipt {
  /** It comes before the items. */
  static final Codec<RaftState> RAFT_STATE = Codec.of(RaftState.class);

  enum Stage {
    READING,
    COMPARING,
    ADOPTING,
    MAKING_ROOM,
    // The ends.
    INSTALLED,
    /** The replica has something that the state doesn't account for. */
    REFUSED,
    GIVEN_UP
  }

  final Replica replica;
  final PeerMessage.StateOffer offer;
  final long from;
  private final Space space;
  private final IncomingState incoming;
  private Stage stage = Stage.READING;
  private RaftState raftState = RaftState.BLANK;
  private BooleanSupplier replicaUnchanged = () -> true;
  private int pieces;
  private long bytes;

  /** When the offer or the last piece came. */
  long heardMs;

  StateReceipt(long from, Replica replica, PeerMessage.StateOffer offer, Space space, long nowMs) {
    this.from = from;
    this.replica = replica;
    this.offer = offer;
    this.space = space;
    incoming = replica.expectState();
    heardMs = nowMs;
  }

  boolean reading() {
    return stage == Stage.READING;
  }

  int pieces() {
    return pieces;
  }

  /** Returns false if a piece is lost or damaged, so that the state can't be finished. */
  boolean onPiece(PeerMessage.State piece, long nowMs) {
    if (!reading() || piece.piece() < pieces) {
      return true;
    } else if (piece.piece() > pieces || !piece.intact()) {
      return false;
    }
    ByteBuf in = Unpooled.wrappedBuffer(piece.items());
    if (pieces++ == 0) {
      raftState = RAFT_STATE.read(in);
    }
    StateMachine machine = incoming.machine();
    while (in.isReadable()) {
      machine.snapshot().touch(machine.readItem(in));
    }
    bytes += piece.items().length;
    heardMs = nowMs;
    if (piece.last()) {
      replicaUnchanged = replica.unchangedFromNow();
      stage = Stage.COMPARING;
    }
    return true;
  }

  /** Once it has been read: works through about so many bytes of the index. */
  Stage step(int itemBytes) {
    if (!replicaUnchanged.getAsBoolean()) {
      CoverageMark.INSTALL_GIVEN_UP.reached();
      stage = Stage.GIVEN_UP;
    }
    if (stage == Stage.COMPARING && incoming.compare(raftState, itemBytes)) {
      stage = afterComparing();
    }
    if (stage == Stage.ADOPTING && incoming.adopt(itemBytes)) {
      stage = afterAdopting();
    }
    // The next checkpoint frees that room, and the state is offered again.
    if (stage == Stage.MAKING_ROOM && incoming.makeRoom(itemBytes)) {
      stage = Stage.GIVEN_UP;
    }
    if (stage == Stage.GIVEN_UP) {
      incoming.giveUp();
    }
    return stage;
  }

  private Stage afterComparing() {
    if (!replica.wantsState(from, raftState)) {
      return Stage.GIVEN_UP;
    } else if (incoming.isOfAnotherHistory()) {
      replica.diverge(from);
      return Stage.GIVEN_UP;
    } else if (!incoming.mayReplace()) {
      return Stage.REFUSED;
    }
    return fits() ? Stage.ADOPTING : Stage.MAKING_ROOM;
  }

  /** Time has passed, so all is asked again. */
  private Stage afterAdopting() {
    if (!replica.wantsState(from, raftState) || !incoming.losesNothing() || !fits()) {
      return Stage.GIVEN_UP;
    }
    long oldHeapBytes = replica.indexBytes();
    long oldSnapshotBytes = replica.snapshotBytes();
    incoming.install(raftState);
    space.reserve.add(replica.group, Math.max(0, replica.snapshotBytes() - oldSnapshotBytes));
    space.index.onGrown(Math.max(0, replica.indexBytes() - oldHeapBytes));
    return Stage.INSTALLED;
  }

  /** The state may have grown since it was offered. */
  private boolean fits() {
    return space.fitsState(Math.max(bytes, offer.snapshotBytes()), replica.snapshotBytes());
  }
}
