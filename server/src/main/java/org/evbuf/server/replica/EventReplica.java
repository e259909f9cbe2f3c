package org.evbuf.server.replica;

import java.util.List;
import org.evbuf.protocol.Membership;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.PayloadKey;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.events.Queries;
import org.evbuf.server.raft.DamagedShare;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;

/** A replica of a group of events. Unlike the controller's, it has payloads, and may lack some. */
public final class EventReplica extends Replica {

  /** While the farm keeps up, nearly every event is deleted sooner than this. */
  public static final long LATE_COPY_MS = 3000;

  private final ReplicaState<EventMachine> state;
  private final Space space;

  /** How much of what has been fetched into the present state is in a durable checkpoint. */
  private long savedFetchedBytes;

  /** Applied since the last put, or else since this process got the state. */
  private long entriesSincePut;

  EventReplica(
      ReplicaEnvironment node, ReplicaState<EventMachine> state, RaftReplay<StoredEntry> replayed) {
    super(node, state, replayed);
    this.state = state;
    space = node.space();
  }

  public EventMachine events() {
    return state.machine();
  }

  public Queries queries() {
    return events().queries();
  }

  public Payloads payloads() {
    return events().payloads();
  }

  /** Whether the payloads that it lacks are due at once. */
  public boolean mustFetchNow() {
    return raft.mustFetchNow();
  }

  @Override
  public PayloadStatus payloadStatus() {
    Payloads payloads = payloads();
    if (payloads.repairing() || payloads.fetchedAtLastRepair() > savedFetchedBytes) {
      return PayloadStatus.REPAIRING;
    }
    return payloads.lackingBytes() > 0 || payloads.fetchedBytes() > savedFetchedBytes
        ? PayloadStatus.LATE
        : PayloadStatus.COMPLETE;
  }

  @Override
  long lackingDigest() {
    return payloads().fetchedBytes() == savedFetchedBytes ? payloads().lackingDigest() : 0;
  }

  /** See {@link org.evbuf.server.raft.RaftHost#lacksLost}. */
  public boolean lacksLost() {
    return payloads().lacksLost(savedFetchedBytes);
  }

  DamagedShare damagedShare() {
    long bytes = payloads().damagedCopies().bytes();
    if (bytes == 0) {
      return DamagedShare.NONE;
    }
    return bytes == payloads().lackingBytes() ? DamagedShare.ALL : DamagedShare.SOME;
  }

  @Override
  public long indexBytes() {
    return queries().footprint().heapBytes();
  }

  /** What a checkpoint of its state takes at most, once its log is applied. */
  public long comingSnapshotBytes() {
    return state.comingSnapshotBytes(log());
  }

  /** How much more of results every replica can take, however full it is. */
  public long resultRoomBytes() {
    return state.resultRoomBytes();
  }

  @Override
  void apply(StoredEntry entry) {
    super.apply(entry);
    space.index.onGrown(events().takeBegunBytes());
    entriesSincePut = events().takeAppliedPut() ? 0 : entriesSincePut + 1;
  }

  /** No later entry is a put. This one need not be, as a state doesn't tell how it came about. */
  public long lastPutIndex() {
    List<StoredEntry> unapplied = unapplied();
    for (int count = unapplied.size(); count > 0; count--) {
      if (!PayloadKey.ofEntry(unapplied.get(count - 1).command).isEmpty()) {
        return commit() + count;
      }
    }
    return commit() - entriesSincePut;
  }

  @Override
  public boolean awaitsCheckpoint() {
    return super.awaitsCheckpoint()
        || (payloads().fetchedBytes() > savedFetchedBytes
            && mustFetchNow()
            && payloads().lackingBytes() == 0);
  }

  @Override
  Runnable afterCheckpoint() {
    boolean installed = installing();
    long fetchedBytes = payloads().fetchedBytes();
    return () -> {
      boolean fetched = fetchedBytes > savedFetchedBytes;
      savedFetchedBytes = fetchedBytes;
      if (installed) {
        raft.onCheckpointed();
      } else if (fetched) {
        raft.onSavedOutsideLog();
      }
    };
  }

  @Override
  void onStateReplaced() {
    savedFetchedBytes = 0;
    entriesSincePut = 0;
  }

  @Override
  void onNewGeneration() {
    entriesSincePut = 0;
  }

  @Override
  public IncomingState expectState() {
    return new Incoming();
  }

  /** Takes an owner's state. Payloads that this replica already holds are kept. */
  private void receive(RaftState.Position at, Membership members, EventMachine next) {
    CoverageMark.STATE_INSTALLED.reached();
    next.received(events());
    for (StoredEntry entry : unapplied()) {
      if (entry.hasValues()) {
        next.keepPayloadsOf(entry.command, entry.valuesPosition());
      }
    }
    state.replace(next);
    onStateReplaced();
    restart(at, members);
  }

  private final class Incoming implements IncomingState {
    private final EventMachine next = state.emptyMachine();

    @Override
    public EventMachine machine() {
      return next;
    }

    @Override
    public void install(RaftState.Position at, Membership members) {
      receive(at, members, next);
    }

    @Override
    public void makeRoom() {
      events().dropPayloadsDeletedIn(next);
    }
  }
}
