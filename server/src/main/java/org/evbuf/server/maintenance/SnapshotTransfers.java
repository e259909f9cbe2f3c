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
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;

/**
 * Gives a new or far-behind replica its group's state. That is the index alone: the replica then
 * follows the log at once, and {@link PayloadRepair} fetches whichever payloads it lacks.
 */
public final class SnapshotTransfers {
  private static final int MAX_SENDING = 4;

  /** How long the receiver gets to checkpoint a state and say so, before it is sent again. */
  private static final long RESEND_MS = 2000;

  private static final long ABANDON_MS = 30_000;

  private record Route(int group, long node) {}

  private record Sending(Route route, long startedMs, Deque<PeerMessage.State> pieces) {}

  private static final class Receiving {
    final long transfer;
    final int expectedPieces;
    final List<byte[]> pieces = new ArrayList<>();
    long heardMs;

    Receiving(long transfer, int expectedPieces) {
      this.transfer = transfer;
      this.expectedPieces = expectedPieces;
    }
  }

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final RandomGenerator random;
  private final Store store;
  private final Space space;
  private final PeerTable peers;
  private final Replicas replicas;
  private final List<Sending> sending = new ArrayList<>();
  private final Map<Route, Long> notBeforeMs = new HashMap<>();
  private final Map<Integer, Receiving> receiving = new HashMap<>();

  public SnapshotTransfers(
      NodeSettings settings,
      LongSupplier clockMs,
      RandomGenerator random,
      Store store,
      Space space,
      PeerTable peers,
      Replicas replicas) {
    this.settings = settings;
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
    receiving.values().removeIf(partial -> nowMs - partial.heardMs > RESEND_MS);
    sending.removeIf(this::send);
    // One a tick, since writing out a large state holds up the event loop.
    boolean started = sending.size() >= MAX_SENDING;
    for (Replica replica : replicas.held()) {
      for (long to : replica.needState) {
        Route route = new Route(replica.group, to);
        if (!started
            && replica.raft.leadership() != null
            && fitsHeap(replica.machine().snapshotBytes())
            && notBeforeMs.putIfAbsent(route, Long.MAX_VALUE) == null) {
          started = true;
          Sending transfer = new Sending(route, nowMs, piecesOf(replica));
          if (!send(transfer)) {
            sending.add(transfer);
          }
        }
      }
      replica.needState.clear();
    }
  }

  /** States pass through the heap whole, beside an index that may be full. One always may. */
  private boolean fitsHeap(long bytes) {
    long pieces =
        sending.stream().mapToLong(transfer -> transfer.pieces.size()).sum()
            + receiving.values().stream().mapToLong(partial -> partial.expectedPieces).sum();
    long indexBytes = settings.indexBytes();
    long heldBytes =
        replicas.held().stream().mapToLong(held -> held.machine().snapshotBytes()).sum();
    long roomBytes = Math.max(indexBytes / 8, (indexBytes - heldBytes) / 2);
    return pieces == 0 || pieces * store.sizes().chunkBytes() + bytes <= roomBytes;
  }

  /** Sends as many pieces as the link takes, and says whether the transfer has ended. */
  private boolean send(Sending transfer) {
    long to = transfer.route.node;
    while (!transfer.pieces.isEmpty() && peers.canSendBulk(to)) {
      peers.sendBulk(to, transfer.pieces.remove());
    }
    boolean ended =
        transfer.pieces.isEmpty()
            || !peers.live(to)
            || clockMs.getAsLong() - transfer.startedMs > ABANDON_MS;
    if (ended) {
      notBeforeMs.put(transfer.route, clockMs.getAsLong() + RESEND_MS);
    }
    return ended;
  }

  private Deque<PeerMessage.State> piecesOf(Replica replica) {
    List<byte[]> encoded = new ArrayList<>();
    ByteBuf piece = Unpooled.buffer();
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
    RaftState state = replica.raft.state();
    RaftState.Position at = new RaftState.Position(state.index(), state.indexTerm());
    long transfer = random.nextLong();
    Deque<PeerMessage.State> pieces = new ArrayDeque<>();
    for (byte[] items : encoded) {
      pieces.add(
          new PeerMessage.State(
              replica.group,
              state.term(),
              at,
              state.members(),
              transfer,
              pieces.size(),
              encoded.size(),
              items));
    }
    return pieces;
  }

  public void onPiece(long from, Replica replica, PeerMessage.State piece) {
    if (piece.piece() == 0) {
      receiving.remove(piece.group());
      if (fitsHeap((long) piece.pieces() * store.sizes().chunkBytes())) {
        receiving.put(piece.group(), new Receiving(piece.transfer(), piece.pieces()));
      }
    }
    Receiving partial = receiving.get(piece.group());
    if (partial == null
        || partial.transfer != piece.transfer()
        || partial.pieces.size() != piece.piece()) {
      return;
    }
    partial.pieces.add(piece.items());
    partial.heardMs = clockMs.getAsLong();
    if (partial.pieces.size() == piece.pieces()) {
      receiving.remove(piece.group());
      long bytes = partial.pieces.stream().mapToLong(items -> items.length).sum();
      if (replica.raft.wantsState(from, piece.term(), piece.at())
          && space.admitState(bytes, replica.machine().snapshotBytes())) {
        replica.receive(piece.at(), piece.members(), partial.pieces);
        replicas.relist();
      }
    }
  }
}
