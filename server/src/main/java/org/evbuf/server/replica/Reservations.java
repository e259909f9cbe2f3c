package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The room that an owner has its replicas set aside, each in its node's {@link RoomLedger}. They
 * are asked in the order of their ids, so that of two owners that want the same room, one gets it.
 * After a no, the others are let go.
 */
public final class Reservations {

  enum State {
    ASKING,
    HELD,
    DENIED
  }

  static final class Reservation {
    private final boolean granted;
    private final Set<Long> holders = new TreeSet<>();
    private Room room;
    private State state = State.ASKING;

    private Reservation(Room room, boolean granted) {
      this.room = room;
      this.granted = granted;
    }

    State state() {
      return state;
    }

    Room room() {
      return room;
    }
  }

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final RoomLedger ownLedger;
  private final Replica replica;
  private final long term;
  private final Supplier<List<Long>> members;
  private final List<Reservation> all = new ArrayList<>();
  private final Deque<Reservation> unanswered = new ArrayDeque<>();

  /** The nodes that hold more than is needed, and have yet to be told. */
  private final Set<Long> untold = new TreeSet<>();

  private long version;

  /** For the first of the unanswered. */
  private PeerMessage.@Nullable HoldRoom question;

  private long askedNode;
  private long askedMs;

  /** {@code members} gives the nodes that must agree. */
  Reservations(
      ReplicaEnvironment node,
      RoomLedger ownLedger,
      Replica replica,
      Supplier<List<Long>> members) {
    clockMs = node.clockMs();
    peers = node.peers();
    this.ownLedger = ownLedger;
    this.replica = replica;
    term = replica.term();
    this.members = members;
  }

  /** Only what is {@code granted} may come out of the last reserve. */
  Reservation ask(Room room, boolean granted) {
    Reservation reservation = new Reservation(room, granted);
    all.add(reservation);
    unanswered.add(reservation);
    askNext();
    return reservation;
  }

  /** The entries that used the rest must be in the log by the next {@link #flush}. */
  void shrink(Reservation reservation, Room room) {
    Invariant.check(room.fitsIn(reservation.room), "a grant exceeds the room that was set aside");
    if (!room.equals(reservation.room)) {
      reservation.room = room;
      untold.addAll(reservation.holders);
    }
  }

  /** As {@link #shrink}, to nothing, and in any state. */
  void release(Reservation reservation) {
    if (question != null && reservation.equals(unanswered.peek())) {
      question = null;
      untold.add(askedNode);
    }
    untold.addAll(reservation.holders);
    all.remove(reservation);
    unanswered.remove(reservation);
  }

  /** Call it in every turn. */
  void flush() {
    if (question != null && clockMs.getAsLong() - askedMs >= Cadence.RETRY_MS) {
      askedMs = clockMs.getAsLong();
      if (members.get().contains(askedNode)) {
        send(askedNode, question);
      } else {
        question = null;
      }
    }
    if (!untold.isEmpty()) {
      // A newer message would outdate the question.
      List<Long> nodes = untold.stream().filter(node -> !isAsked(node)).toList();
      nodes.forEach(node -> send(node, statement(node, Room.NONE, false)));
    }
    askNext();
  }

  private boolean isAsked(long node) {
    return question != null && node == askedNode;
  }

  private void askNext() {
    while (question == null && !unanswered.isEmpty()) {
      Reservation next = unanswered.element();
      Long node =
          members.get().stream()
              .filter(member -> !next.holders.contains(member))
              .min(Long::compare)
              .orElse(null);
      if (node == null) {
        unanswered.remove().state = State.HELD;
      } else {
        askedNode = node;
        askedMs = clockMs.getAsLong();
        question = statement(node, next.room, next.granted);
        send(node, question);
      }
    }
  }

  private PeerMessage.HoldRoom statement(long node, Room more, boolean granted) {
    untold.remove(node);
    Room kept =
        all.stream()
            .filter(reservation -> reservation.holders.contains(node))
            .map(Reservation::room)
            .reduce(Room.NONE, Room::plus);
    return new PeerMessage.HoldRoom(
        replica.group, term, ++version, kept, replica.log().lastIndex(), more, granted);
  }

  private void send(long node, PeerMessage.HoldRoom message) {
    if (node != peers.selfId()) {
      peers.send(node, message);
      return;
    }
    PeerMessage.RoomHeld answer = ownLedger.answer(message);
    if (answer != null) {
      note(answer);
    }
  }

  void onMessage(long from, PeerMessage.OfRoom message) {
    if (message instanceof PeerMessage.RoomHeld answer) {
      note(answer);
      askNext();
    } else {
      untold.add(from);
    }
  }

  private void note(PeerMessage.RoomHeld answer) {
    if (question == null || answer.term() != term || answer.version() != question.version()) {
      return;
    }
    question = null;
    Reservation asked = unanswered.element();
    if (answer.agreed()) {
      asked.holders.add(askedNode);
    } else {
      asked.state = State.DENIED;
      release(asked);
    }
  }
}
