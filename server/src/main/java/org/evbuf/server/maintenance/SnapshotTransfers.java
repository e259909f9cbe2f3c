package org.evbuf.server.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.IncomingState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Checksums;
import org.evbuf.server.store.IndexRoom;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new or far-behind replica its group's state. That is the index alone: the replica then
 * follows the log at once, and {@link PayloadRepair} fetches whichever payloads it lacks.
 *
 * <p>The owner first offers the state, and both sides set {@link IndexRoom heap} aside for it. An
 * offer that doesn't fit is repeated. Meanwhile it counts as used, and so gets freed room before
 * new events do.
 */
public final class SnapshotTransfers {
  /** It comes before the items. */
  private static final Codec<RaftState> RAFT_STATE = Codec.of(RaftState.class);

  private static final int MAX_SENDING = 4;

  /**
   * The pace of states for learners. A repair would otherwise move all of a dead node's at once,
   * which with small fragments is seconds of work. A voter may be needed for a majority, so its
   * state never waits.
   */
  private static final long LEARNER_BYTES_PER_MS = 16 << 10;

  /** How long the receiver gets to checkpoint a state and say so, before it is offered again. */
  private static final long RESEND_MS = 2000;

  /** The mean wait after an offer has been declined. */
  private static final long DECLINED_MS = 400;

  /** A state that hasn't been offered for this long is no longer awaited. */
  private static final long AWAITED_MS = 2 * RESEND_MS;

  private static final long ABANDON_MS = 30_000;

  /**
   * A replica that is set aside looks at a state this often, as readouts may resend what it has.
   */
  private static final long SET_ASIDE_MS = 30_000;

  private record Route(int group, long node) {}

  private record Offered(IndexRoom.Awaited needs, long atMs) {}

  private static final class Sending {
    final Route route;
    final PeerMessage.StateOffer offer;
    final long startedMs;

    /** Null until the offer is accepted. */
    @Nullable Deque<PeerMessage.State> pieces;

    Sending(Route route, PeerMessage.StateOffer offer, long startedMs) {
      this.route = route;
      this.offer = offer;
      this.startedMs = startedMs;
    }
  }

  private static final class Receiving {
    final PeerMessage.StateOffer offer;
    final IncomingState incoming;
    RaftState raftState = RaftState.BLANK;
    int pieces;
    long bytes;
    long heardMs;

    Receiving(PeerMessage.StateOffer offer, IncomingState incoming, long heardMs) {
      this.offer = offer;
      this.incoming = incoming;
      this.heardMs = heardMs;
    }
  }

  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final Store store;
  private final Space space;
  private final PeerTable peers;
  private final Replicas replicas;
  private final List<Sending> sending = new ArrayList<>();
  private final Map<Route, Long> notBeforeMs = new HashMap<>();

  private long nextLearnerMs = Long.MIN_VALUE;

  // By group.
  private final Map<Integer, Offered> offered = new HashMap<>();
  private final Map<Integer, Receiving> receiving = new HashMap<>();
  private final Map<Integer, Long> unwantedUntilMs = new HashMap<>();

  /** The heap of a replaced state, which a checkpoint that is under way may still refer to. */
  private final Map<Integer, Long> replacedBytes = new HashMap<>();

  public SnapshotTransfers(
      LongSupplier clockMs,
      RandomGenerator random,
      Store store,
      Space space,
      PeerTable peers,
      Replicas replicas) {
    this.clockMs = clockMs;
    this.random = random;
    this.store = store;
    this.space = space;
    this.peers = peers;
    this.replicas = replicas;
  }

  public void tick() {
    long nowMs = clockMs.getAsLong();
    notBeforeMs.values().removeIf(atMs -> atMs < nowMs);
    unwantedUntilMs
        .entrySet()
        .removeIf(
            until -> until.getValue() < nowMs || !replicas.getOrBlank(until.getKey()).outdated());
    offered.values().removeIf(offer -> nowMs - offer.atMs > AWAITED_MS);
    receiving.values().removeIf(partial -> nowMs - partial.heardMs > RESEND_MS);
    replacedBytes.keySet().removeIf(group -> !replicas.getOrBlank(group).installing());
    sending.removeIf(this::send);
    countHeap();
    // One a tick, since writing out a large state holds up the event loop.
    boolean started = sending.size() >= MAX_SENDING;
    for (Replica replica : replicas.held()) {
      for (long to : replica.needState) {
        Route route = new Route(replica.group, to);
        if (!started
            && replica.leads()
            && (nowMs >= nextLearnerMs || replica.members().voters().contains(to))
            && space.index.fitsCopy(replica.snapshotBytes())
            && notBeforeMs.putIfAbsent(route, Long.MAX_VALUE) == null) {
          started = true;
          offer(replica, route);
        }
      }
      replica.needState.clear();
    }
  }

  private void countHeap() {
    long bytes = 0;
    for (Sending transfer : sending) {
      bytes += transfer.offer.snapshotBytes();
    }
    for (Receiving partial : receiving.values()) {
      bytes += partial.offer.heapBytes();
    }
    for (long replaced : replacedBytes.values()) {
      bytes += replaced;
    }
    IndexRoom.Awaited awaited = IndexRoom.Awaited.NONE;
    for (Offered offer : offered.values()) {
      awaited = awaited.plus(offer.needs);
    }
    space.index.setTransfers(bytes, awaited);
  }

  // The owner's side.

  private void offer(Replica replica, Route route) {
    PeerMessage.StateOffer offer =
        new PeerMessage.StateOffer(
            replica.group,
            replica.raftState(),
            replica.members().voters().contains(route.node),
            random.nextLong(),
            replica.indexBytes(),
            replica.snapshotBytes());
    sending.add(new Sending(route, offer, clockMs.getAsLong()));
    countHeap();
    peers.send(route.node, offer);
  }

  public void onAnswer(PeerMessage.StateAnswer answer) {
    sending.removeIf(
        transfer ->
            transfer.offer.transfer() == answer.transfer()
                && transfer.pieces == null
                && begin(transfer, answer.accepted()));
    countHeap();
  }

  /** Says whether the transfer has ended already. */
  private boolean begin(Sending transfer, boolean accepted) {
    Replica replica = replicas.getOrBlank(transfer.route.group);
    if (accepted && replica.leads()) {
      transfer.pieces = piecesOf(replica, transfer.offer.transfer());
      nextLearnerMs =
          Math.max(nextLearnerMs, clockMs.getAsLong())
              + replica.snapshotBytes() / LEARNER_BYTES_PER_MS;
      return send(transfer);
    }
    // At random, or two full nodes might always be offering each other a state at the same time.
    notBeforeMs.put(transfer.route, clockMs.getAsLong() + random.nextLong(2 * DECLINED_MS));
    return true;
  }

  /** Sends as many pieces as the link takes, and says whether the transfer has ended. */
  private boolean send(Sending transfer) {
    long to = transfer.route.node;
    Deque<PeerMessage.State> pieces = transfer.pieces;
    while (pieces != null && !pieces.isEmpty() && peers.canSendBulk(to)) {
      peers.sendBulk(to, pieces.remove());
    }
    long tookMs = clockMs.getAsLong() - transfer.startedMs;
    boolean ended =
        !peers.live(to)
            || (pieces == null ? tookMs > RESEND_MS : pieces.isEmpty() || tookMs > ABANDON_MS);
    if (ended) {
      notBeforeMs.put(transfer.route, clockMs.getAsLong() + (pieces == null ? 0 : RESEND_MS));
    }
    return ended;
  }

  private Deque<PeerMessage.State> piecesOf(Replica replica, long transfer) {
    List<byte[]> encoded = new ArrayList<>();
    RaftState state = replica.raftState();
    ByteBuf piece = Unpooled.buffer();
    RAFT_STATE.write(piece, state);
    replica
        .machine()
        .items()
        .forEach(
            item -> {
              if (piece.readableBytes() >= store.sizes().chunkBytes()) {
                encoded.add(ByteBufUtil.getBytes(piece));
                piece.clear();
              }
              item.write(piece);
            });
    encoded.add(ByteBufUtil.getBytes(piece));
    Deque<PeerMessage.State> pieces = new ArrayDeque<>();
    for (byte[] items : encoded) {
      pieces.add(
          new PeerMessage.State(
              replica.group,
              state.term(),
              transfer,
              pieces.size(),
              encoded.size(),
              items,
              Checksums.of(items)));
    }
    return pieces;
  }

  // The receiver's side.

  public void onOffer(long from, Replica replica, PeerMessage.StateOffer offer) {
    boolean accepted = false;
    if (replica.wantsState(from, offer.state()) && !unwantedUntilMs.containsKey(replica.group)) {
      long nowMs = clockMs.getAsLong();
      long oldHeapBytes = replica.indexBytes();
      long oldSnapshotBytes = replica.snapshotBytes();
      IndexRoom.Awaited needs =
          new IndexRoom.Awaited(
              Math.max(0, offer.heapBytes() - oldHeapBytes),
              offer.heapBytes(),
              Math.max(0, offer.snapshotBytes() - oldSnapshotBytes));
      offered.put(replica.group, new Offered(needs, nowMs));
      receiving.remove(replica.group);
      countHeap();
      // The state may show that stored payloads have been deleted, and so make its own room.
      boolean storesPayloads =
          replica instanceof EventReplica events && events.payloads().storedBytes() > 0;
      accepted =
          space.index.fitsState(offer.heapBytes(), oldHeapBytes, offer.voter())
              && (storesPayloads || space.fitsState(offer.snapshotBytes(), oldSnapshotBytes));
      if (accepted) {
        receiving.put(replica.group, new Receiving(offer, replica.expectState(), nowMs));
        countHeap();
      }
    }
    peers.send(from, new PeerMessage.StateAnswer(offer.transfer(), accepted));
  }

  public void onPiece(long from, Replica replica, PeerMessage.State piece) {
    Receiving partial = receiving.get(piece.group());
    if (partial == null
        || partial.offer.transfer() != piece.transfer()
        || partial.pieces != piece.piece()
        || !piece.intact()) {
      return;
    }
    ByteBuf in = Unpooled.wrappedBuffer(piece.items());
    if (piece.piece() == 0) {
      partial.raftState = RAFT_STATE.read(in);
    }
    while (in.isReadable()) {
      partial.incoming.machine().readItem(in);
    }
    partial.bytes += piece.items().length;
    partial.heardMs = clockMs.getAsLong();
    if (++partial.pieces == piece.pieces()) {
      receiving.remove(piece.group());
      if (replica.wantsState(from, partial.raftState)) {
        install(from, replica, partial);
      }
      countHeap();
    }
  }

  private void install(long from, Replica replica, Receiving state) {
    if (state.incoming.isOfAnotherHistory(state.raftState)) {
      replica.diverge(from);
      return;
    }
    long oldHeapBytes = replica.indexBytes();
    long oldSnapshotBytes = replica.snapshotBytes();
    if (!state.incoming.mayReplace()) {
      replicas.relist();
      offered.remove(replica.group);
      unwantedUntilMs.put(replica.group, clockMs.getAsLong() + SET_ASIDE_MS);
      return;
    }
    // The state may have grown since it was offered.
    if (space.fitsState(Math.max(state.bytes, state.offer.snapshotBytes()), oldSnapshotBytes)) {
      state.incoming.install(state.raftState);
      space.reserve.add(replica.group, Math.max(0, replica.snapshotBytes() - oldSnapshotBytes));
      replicas.relist();
      offered.remove(replica.group);
      replacedBytes.put(replica.group, oldHeapBytes);
      space.index.onGrown(Math.max(0, replica.indexBytes() - oldHeapBytes));
    } else {
      // The next checkpoint frees that room, and the state is offered again.
      state.incoming.makeRoom();
    }
  }
}
