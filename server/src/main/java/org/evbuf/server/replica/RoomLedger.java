package org.evbuf.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.Cadence;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The room that this node has set aside for the {@link Reservations} of its groups' owners. It is
 * not stored. Each of an owner's messages states all that it still has here, so any may be lost.
 */
public final class RoomLedger {

  /** Room that an owner has let go of, for which the entries up to this one may be on their way. */
  private record Released(Room room, long term, long index) {}

  private static final class Account {
    final Deque<Released> released = new ArrayDeque<>();
    long term;
    long version;
    boolean agreed;
    Room held = Room.NONE;
  }

  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final IntFunction<@Nullable Replica> replicaOf;
  private final Map<Integer, Account> accounts = new TreeMap<>();

  /** The groups whose owners may be using room that this node set aside before it restarted. */
  private final Set<Integer> unheard = new TreeSet<>();

  /** Of asking the owners whether they still need their room. */
  private final Cadence checks = new Cadence(Cadence.RESEND_MS);

  private Set<Long> sharesFullOfDeleted = Set.of();
  private long restartedMs;

  private Room setAside = Room.NONE;
  private Room aboveReserve = Room.NONE;
  private Room withReserve = Room.NONE;

  RoomLedger(LongSupplier clockMs, PeerTable peers, IntFunction<@Nullable Replica> replicaOf) {
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicaOf = replicaOf;
  }

  /** Gives out no room until the group's owner has said what it has here. */
  public void onRestartWith(int group) {
    unheard.add(group);
    restartedMs = clockMs.getAsLong();
  }

  /**
   * Takes the node's free room, without its last reserve and with it. Both must count every entry
   * that has been applied.
   */
  public void setFree(Room aboveReserve, Room withReserve) {
    this.aboveReserve = aboveReserve;
    this.withReserve = withReserve;
    if (!setAside.isNone()) {
      accounts.forEach(this::freeWhatHasArrived);
      recount();
    }
  }

  private void freeWhatHasArrived(int group, Account account) {
    Replica replica = replicaOf.apply(group);
    boolean gone = replica == null || replica.blank();
    long index = replica == null ? 0 : replica.commit();
    long term = replica == null || gone ? Long.MAX_VALUE : replica.log().termAt(index);
    account.released.removeIf(released -> hasArrived(released, term, index));
    account.held = term > account.term ? Room.NONE : account.held;
  }

  private static boolean hasArrived(Released released, long appliedTerm, long appliedIndex) {
    return appliedTerm > released.term || appliedIndex >= released.index;
  }

  private void recount() {
    setAside = sumOfAccounts();
  }

  private Room sumOfAccounts() {
    Room sum = Room.NONE;
    for (Account account : accounts.values()) {
      sum = sum.plus(account.held);
      for (Released released : account.released) {
        sum = sum.plus(released.room);
      }
    }
    return sum;
  }

  /** Takes the runs whose deleted events fill over half of their share of this node. */
  public void setSharesFullOfDeleted(Set<Long> runs) {
    sharesFullOfDeleted = runs;
  }

  boolean isShareFullOfDeleted(long run) {
    return sharesFullOfDeleted.contains(run);
  }

  /** What is left for puts that may complete nothing. */
  public Room ordinaryRoom() {
    return unheard.isEmpty() ? aboveReserve.minus(setAside) : Room.NONE;
  }

  /** What is left for grants. Together they leave a margin, for the padding of their entries. */
  public Room grantableRoom() {
    return unheard.isEmpty() ? withReserve.minus(setAside).minus(setAside.dividedBy(8)) : Room.NONE;
  }

  /** One group's part of that for further events: half of what is left of half the free room. */
  public Room shareOfGroup() {
    return withReserve.dividedBy(2).minus(setAside).dividedBy(2);
  }

  public void onMessage(long from, PeerMessage.HoldRoom message) {
    PeerMessage.RoomHeld answer = answer(message);
    if (answer != null) {
      peers.send(from, answer);
    }
  }

  /** Null if it asks nothing, or must ask again. */
  PeerMessage.@Nullable RoomHeld answer(PeerMessage.HoldRoom message) {
    Account account = accounts.computeIfAbsent(message.group(), first -> new Account());
    int order =
        message.term() == account.term
            ? Long.compare(message.version(), account.version)
            : Long.compare(message.term(), account.term);
    if (order < 0) {
      return null;
    } else if (order > 0) {
      keepOnly(account, message);
      unheard.remove(message.group());
      if (!unheard.isEmpty()) {
        return null;
      }
      account.version = message.version();
      account.agreed = fits(message.more(), message.granted());
      account.held = account.agreed ? account.held.plus(message.more()) : account.held;
      recount();
    }
    return message.more().isNone()
        ? null
        : new PeerMessage.RoomHeld(message.group(), account.term, account.version, account.agreed);
  }

  private void keepOnly(Account account, PeerMessage.HoldRoom message) {
    Room unused = account.held.minus(message.kept());
    if (!unused.isNone()) {
      account.released.add(new Released(unused, message.term(), message.lastIndex()));
    }
    account.held = message.kept();
    account.term = message.term();
    account.version = message.version() - 1;
    recount();
  }

  private boolean fits(Room more, boolean granted) {
    return more.fitsIn(granted ? grantableRoom() : ordinaryRoom());
  }

  public void tick() {
    long nowMs = clockMs.getAsLong();
    Invariant.check(setAside.equals(sumOfAccounts()), "the room set aside is miscounted");
    unheard.removeIf(group -> hasNoOwnerToHear(group, nowMs));
    if (checks.take(nowMs) || !unheard.isEmpty()) {
      unheard.forEach(this::askOwner);
      accounts.forEach(
          (group, account) -> {
            if (!account.held.isNone()) {
              askOwner(group);
            }
          });
    }
  }

  private boolean hasNoOwnerToHear(int group, long nowMs) {
    long owner = ownerOf(group);
    return owner == peers.selfId()
        || (nowMs - restartedMs > PeerTable.LISTEN_MS
            && (owner == 0 || !peers.live(owner) || peers.sick(owner)));
  }

  private void askOwner(int group) {
    long owner = ownerOf(group);
    if (owner != 0 && owner != peers.selfId()) {
      peers.send(owner, new PeerMessage.AskRoomKept(group));
    }
  }

  private long ownerOf(int group) {
    Replica replica = replicaOf.apply(group);
    return replica == null || replica.blank() ? 0 : replica.leader();
  }
}
