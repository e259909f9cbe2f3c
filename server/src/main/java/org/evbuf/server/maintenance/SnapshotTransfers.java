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
import org.evbuf.server.raft.Leadership;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a new or far-behind replica its group's state. That is the index alone: the replica then
 * follows the log at once, and {@link PayloadRepair} fetches whichever payloads it lacks.
 *
 * <p>The owner first offers the state, and both sides set {@link IndexRoom heap} aside for it. An
 * offer that doesn't fit is repeated. Meanwhile it counts as used, and so gets freed room before
 * new events do.
 *
 * <p>A transfer goes on for as long as its link delivers, however slowly. The end that gives one up
 * says so, with the answer that declines an offer.
 *
 * <p>A turn sends, installs and releases at most a slice each, whatever the size of the states.
 */
public final class SnapshotTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotTransfers.class);

  private static final int MAX_SENDING = 4;

  /** So that a node behind a slow link leaves places for the others. */
  private static final int MAX_SENDING_TO_NODE = MAX_SENDING / 2;

  /**
   * The pace of states for learners. A repair would otherwise move all of a dead node's at once,
   * which with small fragments is seconds of work. A voter may be needed for a majority, so its
   * state never waits.
   */
  private static final long LEARNER_BYTES_PER_MS = 16 << 10;

  /** After its last piece is queued, a state is offered again so soon, unless it has arrived. */
  private static final long RESEND_MS = 2000;

  /** The mean wait after an offer has been declined. */
  private static final long DECLINED_MS = 400;

  /** A state that hasn't been offered for this long is no longer awaited. */
  private static final long AWAITED_MS = 2 * RESEND_MS;

  /**
   * A replica that is set aside looks at a state this often, as readouts may resend what it has.
   */
  private static final long SET_ASIDE_MS = 30_000;

  private static final int ENTRY_HEAP_BYTES = 84;

  private record Route(int group, long node) {}

  private record Offered(IndexRoom.Awaited needs, long atMs) {}

  private static final class Sending {
    final Route route;
    final PeerMessage.StateOffer offer;

    /** By the time that this node has run. */
    final long offeredMs;

    /** Null until the offer is accepted. */
    IncrementalSnapshot.@Nullable Copy copy;

    int pieces;

    Sending(Route route, PeerMessage.StateOffer offer, long offeredMs) {
      this.route = route;
      this.offer = offer;
      this.offeredMs = offeredMs;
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
    for (StateReceipt receipt : List.copyOf(receiving.values())) {
      if (receipt.reading()
          && peers.links.ranMs() - receipt.heardMs
              > peers.links.resetMs(receipt.from) + peers.links.queuedMs(receipt.from)) {
        drop(receipt, "its next piece has not come");
      }
    }
    replacedBytes
        .keySet()
        .removeIf(
            group ->
                !replicas.getOrBlank(group).installing()
                    && !replicas.getOrBlank(group).releasing());
    for (Sending transfer : List.copyOf(sending)) {
      endIfStopped(transfer);
    }
    countHeap();
    boolean started = sending.size() >= MAX_SENDING;
    for (Replica replica : replicas.held()) {
      for (long to : replica.needState) {
        Route route = new Route(replica.group, to);
        if (!started
            && replica.leads()
            && hasPlaceFor(to)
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

  private void tellGivenUp(long node, long transfer) {
    peers.send(node, new PeerMessage.StateAnswer(transfer, false));
  }

  // The owner's side.

  private boolean hasPlaceFor(long node) {
    return !peers.links.dataLinkStalled(node)
        && sending.stream().filter(each -> each.route.node == node).count() < MAX_SENDING_TO_NODE;
  }

  private void offer(Replica replica, Route route) {
    PeerMessage.StateOffer offer =
        new PeerMessage.StateOffer(
            replica.group,
            replica.raftState(),
            replica.members().voters().contains(route.node),
            random.nextLong(),
            replica.indexBytes(),
            replica.snapshotBytes());
    sending.add(new Sending(route, offer, peers.links.ranMs()));
    countHeap();
    peers.send(route.node, offer);
  }

  public void onAnswer(PeerMessage.StateAnswer answer) {
    for (Sending transfer : List.copyOf(sending)) {
      boolean answered = transfer.offer.transfer() == answer.transfer();
      if (answered && transfer.copy == null) {
        begin(transfer, answer.accepted());
      } else if (answered && !answer.accepted()) {
        abandon(transfer, "the receiver has given it up");
      }
    }
    for (StateReceipt receipt : List.copyOf(receiving.values())) {
      if (receipt.offer.transfer() == answer.transfer() && receipt.reading()) {
        // The owner has logged why.
        forget(receipt);
      }
    }
  }

  private void endIfStopped(Sending transfer) {
    long node = transfer.route.node;
    if (transfer.copy == null) {
      if (peers.links.ranMs() - transfer.offeredMs > peers.links.resetMs(node)) {
        end(transfer, 0);
      }
    } else if (!stillLeads(transfer)) {
      abandon(transfer, "this node no longer owns the group");
    } else if (peers.links.givenUp(node)) {
      abandon(transfer, "the receiver is silent");
    } else if (peers.links.dataLinkStalled(node)) {
      abandon(transfer, "its link has stalled");
    }
  }

  private void abandon(Sending transfer, String reason) {
    LOG.warn(
        "Stopped sending the state of group {} to {} after {} pieces: {}",
        transfer.route.group,
        peers.addressOf(transfer.route.node),
        transfer.pieces,
        reason);
    tellGivenUp(transfer.route.node, transfer.offer.transfer());
    end(transfer, RESEND_MS);
  }

  private void begin(Sending transfer, boolean accepted) {
    Replica replica = replicas.getOrBlank(transfer.route.group);
    Leadership<?> leadership = replica.leadership();
    if (!accepted) {
      // At random, or two full nodes might always be offering each other a state at the same time.
      end(transfer, random.nextLong(2 * DECLINED_MS));
      return;
    } else if (leadership == null
        || !stillLeads(transfer)
        || !leadership.needsState(transfer.route.node)) {
      // The offer may have crossed the word that the last state has arrived.
      tellGivenUp(transfer.route.node, transfer.offer.transfer());
      end(transfer, 0);
      return;
    }
    ByteBuf head = Unpooled.buffer();
    StateReceipt.RAFT_STATE.write(head, replica.raftState());
    StateMachine machine = replica.machine();
    transfer.copy = machine.snapshot().copy(head, machine.eagerItems(), sliceBytes());
    // More entries would take more heap than the state, and longer to send than another.
    leadership.keepLogFor(transfer.route.node, replica.snapshotBytes() / ENTRY_HEAP_BYTES);
    nextLearnerMs =
        Math.max(nextLearnerMs, clockMs.getAsLong())
            + replica.snapshotBytes() / LEARNER_BYTES_PER_MS;
  }

  private boolean stillLeads(Sending transfer) {
    Replica replica = replicas.getOrBlank(transfer.route.group);
    return replica.leads() && replica.term() == transfer.offer.term();
  }

  /** The transfers whose links have room take turns. */
  private boolean sendPiece() {
    for (Sending transfer : sending) {
      IncrementalSnapshot.Copy copy = transfer.copy;
      if (copy != null && stillLeads(transfer) && peers.canSendBulk(transfer.route.node)) {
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
        sending.remove(transfer);
        sending.add(transfer);
        if (!copy.hasNext()) {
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
    StateReceipt earlier = receiving.get(replica.group);
    if (earlier != null && earlier.offer.transfer() == offer.transfer()) {
      return;
    }
    boolean wanted = replica.wantsState(from, offer.state());
    // An offer overtakes the pieces that are queued, so one of the same term says nothing of them.
    if (earlier != null && earlier.reading() && earlier.offer.term() < replica.term()) {
      drop(earlier, "the group has another owner");
    }
    boolean accepted = false;
    if (wanted
        && !unwantedUntilMs.containsKey(replica.group)
        && !receiving.containsKey(replica.group)
        && !replica.holdsMessagesBack()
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
      countHeap();
      // The state may show that stored payloads have been deleted, and so make its own room.
      boolean storesPayloads =
          replica instanceof EventReplica events && events.payloads().storedBytes() > 0;
      accepted =
          space.index.fitsState(offer.heapBytes(), oldHeapBytes, offer.voter())
              && (storesPayloads || space.fitsState(offer.snapshotBytes(), oldSnapshotBytes));
      if (accepted) {
        receiving.put(
            replica.group, new StateReceipt(from, replica, offer, space, peers.links.ranMs()));
        countHeap();
      }
    }
    peers.send(from, new PeerMessage.StateAnswer(offer.transfer(), accepted));
  }

  public void onPiece(long from, PeerMessage.State piece) {
    StateReceipt receipt = receiving.get(piece.group());
    if (receipt == null || receipt.offer.transfer() != piece.transfer()) {
      tellGivenUp(from, piece.transfer());
    } else if (!receipt.onPiece(piece, peers.links.ranMs())) {
      drop(receipt, "a piece was lost");
    }
  }

  private void drop(StateReceipt receipt, String reason) {
    LOG.warn(
        "Dropped the state of group {} from {} after {} pieces: {}",
        receipt.replica.group,
        peers.addressOf(receipt.from),
        receipt.pieces(),
        reason);
    tellGivenUp(receipt.from, receipt.offer.transfer());
    forget(receipt);
  }

  private void forget(StateReceipt receipt) {
    receiving.remove(receipt.replica.group);
    countHeap();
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
