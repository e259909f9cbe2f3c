package org.evbuf.server.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.store.Checksums;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.IndexRoom;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * Gives a new or far-behind replica its group's state. That is the index alone: the replica then
 * follows the log at once, and {@link PayloadRepair} fetches whichever payloads it lacks.
 *
 * <p>The owner first offers the state, and both sides set {@link IndexRoom heap} aside for it. An
 * offer that doesn't fit is repeated. Meanwhile it counts as used, and so gets freed room before
 * new events do.
 *
 * <p>A turn sends, installs and releases at most a slice each, whatever the size of the states.
 */
public final class SnapshotTransfers {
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

  /** A transfer ends if its link has taken no piece for this long. */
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

    /** When it was offered, or its last piece sent. */
    long sentMs;

    /** Null until the offer is accepted. */
    IncrementalSnapshot.@Nullable Copy copy;

    int pieces;

    Sending(Route route, PeerMessage.StateOffer offer, long sentMs) {
      this.route = route;
      this.offer = offer;
      this.sentMs = sentMs;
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
  private long dueMs = Long.MAX_VALUE;

  // By group.
  private final Map<Integer, Offered> offered = new HashMap<>();
  private final Map<Integer, StateReceipt> receiving = new LinkedHashMap<>();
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
    receiving.values().removeIf(each -> each.reading() && nowMs - each.heardMs > RESEND_MS);
    replacedBytes
        .keySet()
        .removeIf(
            group ->
                !replicas.getOrBlank(group).installing()
                    && !replicas.getOrBlank(group).releasing());
    for (Sending transfer : List.copyOf(sending)) {
      if (nowMs - transfer.sentMs > (transfer.copy == null ? RESEND_MS : ABANDON_MS)
          || !peers.live(transfer.route.node)) {
        end(transfer, transfer.copy == null ? 0 : RESEND_MS);
      }
    }
    countHeap();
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

  /** Call it in every turn. */
  public void step() {
    // Each has its turn, so that sending holds up no install.
    boolean worked = sendPiece();
    worked |= installSlice();
    worked |= releaseSlice();
    dueMs = worked ? clockMs.getAsLong() + 1 : Long.MAX_VALUE;
  }

  /** When it wants another turn. One that waits for a link is woken by a tick at the latest. */
  public long dueMs() {
    return dueMs;
  }

  private void countHeap() {
    long bytes = 0;
    for (Sending transfer : sending) {
      bytes += transfer.offer.snapshotBytes();
    }
    for (StateReceipt receipt : receiving.values()) {
      bytes += receipt.offer.heapBytes();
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
    for (Sending transfer : List.copyOf(sending)) {
      if (transfer.offer.transfer() == answer.transfer() && transfer.copy == null) {
        begin(transfer, answer.accepted());
      }
    }
  }

  private void begin(Sending transfer, boolean accepted) {
    if (!accepted || !stillLeads(transfer)) {
      // At random, or two full nodes might always be offering each other a state at the same time.
      end(transfer, random.nextLong(2 * DECLINED_MS));
      return;
    }
    Replica replica = replicas.getOrBlank(transfer.route.group);
    ByteBuf head = Unpooled.buffer();
    StateReceipt.RAFT_STATE.write(head, replica.raftState());
    StateMachine machine = replica.machine();
    transfer.copy = machine.snapshot().copy(head, machine.eagerItems(), sliceBytes());
    transfer.sentMs = clockMs.getAsLong();
    nextLearnerMs =
        Math.max(nextLearnerMs, transfer.sentMs) + replica.snapshotBytes() / LEARNER_BYTES_PER_MS;
  }

  private boolean stillLeads(Sending transfer) {
    Replica replica = replicas.getOrBlank(transfer.route.group);
    return replica.leads() && replica.term() == transfer.offer.term();
  }

  /** The transfers whose links have room take turns. */
  private boolean sendPiece() {
    for (Sending transfer : sending) {
      IncrementalSnapshot.Copy copy = transfer.copy;
      if (copy != null && peers.canSendBulk(transfer.route.node)) {
        byte[] items = copy.next();
        PeerMessage.StateOffer offer = transfer.offer;
        peers.sendBulk(
            transfer.route.node,
            new PeerMessage.State(
                offer.group(),
                offer.term(),
                offer.transfer(),
                transfer.pieces++,
                !copy.hasNext(),
                items,
                Checksums.of(items)));
        transfer.sentMs = clockMs.getAsLong();
        sending.remove(transfer);
        sending.add(transfer);
        if (!copy.hasNext() || !stillLeads(transfer)) {
          end(transfer, RESEND_MS);
        }
        return true;
      }
    }
    return false;
  }

  private void end(Sending transfer, long pauseMs) {
    if (transfer.copy != null) {
      transfer.copy.close();
    }
    sending.remove(transfer);
    notBeforeMs.put(transfer.route, clockMs.getAsLong() + pauseMs);
    countHeap();
  }

  private int sliceBytes() {
    return store.sizes().chunkBytes();
  }

  // The receiver's side.

  public void onOffer(long from, Replica replica, PeerMessage.StateOffer offer) {
    boolean accepted = false;
    StateReceipt earlier = receiving.get(replica.group);
    if (replica.wantsState(from, offer.state())
        && !unwantedUntilMs.containsKey(replica.group)
        && (earlier == null || earlier.reading())
        && !replica.releasing()) {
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
        receiving.put(replica.group, new StateReceipt(from, replica, offer, space, nowMs));
        countHeap();
      }
    }
    peers.send(from, new PeerMessage.StateAnswer(offer.transfer(), accepted));
  }

  public void onPiece(PeerMessage.State piece) {
    StateReceipt receipt = receiving.get(piece.group());
    if (receipt != null) {
      receipt.onPiece(piece, clockMs.getAsLong());
    }
  }

  private boolean installSlice() {
    for (StateReceipt receipt : receiving.values()) {
      if (!receipt.reading()) {
        installSlice(receipt);
        return true;
      }
    }
    return false;
  }

  private void installSlice(StateReceipt receipt) {
    int group = receipt.replica.group;
    long oldHeapBytes = receipt.replica.indexBytes();
    switch (receipt.step(sliceBytes())) {
      case INSTALLED -> {
        offered.remove(group);
        replacedBytes.put(group, oldHeapBytes);
      }
      case REFUSED -> {
        offered.remove(group);
        unwantedUntilMs.put(group, clockMs.getAsLong() + SET_ASIDE_MS);
      }
      case GIVEN_UP -> {
        if (receipt.replica.releasing()) {
          replacedBytes.merge(group, receipt.offer.heapBytes(), Long::sum);
        }
      }
      default -> {
        return;
      }
    }
    receiving.remove(group);
    replicas.relist();
    countHeap();
  }

  private boolean releaseSlice() {
    for (Replica replica : replicas.all()) {
      if (replica.releasing()) {
        replica.releaseSlice(sliceBytes());
        return true;
      }
    }
    return false;
  }
}
