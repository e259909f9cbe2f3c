package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.server.raft.RaftState;

/**
 * Gives a new or far-behind replica its group's state. That is the index alone: the replica then
 * follows the log at once, and {@link PayloadRepair} fetches whichever payloads it lacks.
 */
final class StateTransfers {
  private static final int MAX_SENDING = 4;

  /** How long the receiver gets to checkpoint a state and say so, before it is sent again. */
  private static final long PATIENCE_MS = 2000;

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

  private final Shared node;
  private final Replicas replicas;
  private final List<Sending> sending = new ArrayList<>();
  private final Map<Route, Long> notBeforeMs = new HashMap<>();
  private final Map<Integer, Receiving> receiving = new HashMap<>();

  StateTransfers(Shared node, Replicas replicas) {
    this.node = node;
    this.replicas = replicas;
  }

  void tick() {
    long nowMs = node.nowMs();
    notBeforeMs.values().removeIf(atMs -> atMs < nowMs);
    receiving.values().removeIf(partial -> nowMs - partial.heardMs > PATIENCE_MS);
    sending.removeIf(this::send);
    // One a tick, since writing out a large state holds up the event loop.
    boolean started = sending.size() >= MAX_SENDING;
    for (Replica replica : replicas.held()) {
      for (long to : replica.needState) {
        Route route = new Route(replica.group, to);
        if (!started
            && replica.raft.leadership() != null
            && fitsHeap(replica.machine().imageBytes())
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
    long indexBytes = node.settings().indexBytes();
    long heldBytes = replicas.held().stream().mapToLong(held -> held.machine().imageBytes()).sum();
    long roomBytes = Math.max(indexBytes / 8, (indexBytes - heldBytes) / 2);
    return pieces == 0 || pieces * node.store().sizes().chunkBytes() + bytes <= roomBytes;
  }

  /** Sends as many pieces as the link takes, and says whether the transfer has ended. */
  private boolean send(Sending transfer) {
    long to = transfer.route.node;
    while (!transfer.pieces.isEmpty() && node.peers().canSendBulk(to)) {
      node.peers().sendBulk(to, transfer.pieces.remove());
    }
    boolean ended =
        transfer.pieces.isEmpty()
            || !node.peers().live(to)
            || node.nowMs() - transfer.startedMs > ABANDON_MS;
    if (ended) {
      notBeforeMs.put(transfer.route, node.nowMs() + PATIENCE_MS);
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
              if (piece.readableBytes() >= node.store().sizes().chunkBytes()) {
                encoded.add(ByteBufUtil.getBytes(piece));
                piece.clear();
              }
              item.write(piece);
            });
    encoded.add(ByteBufUtil.getBytes(piece));
    RaftState state = replica.raft.state();
    RaftState.Position at = new RaftState.Position(state.index(), state.indexTerm());
    long transfer = node.random().nextLong();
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

  void onPiece(long from, Replica replica, PeerMessage.State piece) {
    if (piece.piece() == 0) {
      receiving.remove(piece.group());
      if (fitsHeap((long) piece.pieces() * node.store().sizes().chunkBytes())) {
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
    partial.heardMs = node.nowMs();
    if (partial.pieces.size() == piece.pieces()) {
      receiving.remove(piece.group());
      long bytes = partial.pieces.stream().mapToLong(items -> items.length).sum();
      if (replica.raft.wantsState(from, piece.term(), piece.at())
          && node.space().admitState(bytes, replica.machine().imageBytes())) {
        replica.receive(piece.at(), piece.members(), partial.pieces);
        replicas.relist();
      }
    }
  }
}
