package org.evbuf.server.replica;

import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.SalvageState;
import org.evbuf.protocol.SalvageState.Stage;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Adoption;
import org.evbuf.server.events.EventMachine;
import org.evbuf.server.events.LaterState;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.Remains;
import org.evbuf.server.raft.CopyDemand;
import org.evbuf.server.raft.DamagedShare;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadHolders;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftReplay;
import org.evbuf.server.raft.RaftState;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** A replica of a group of events. Unlike the controller's, it has payloads, and may lack some. */
public final class EventReplica extends Replica {

  private final ReplicaState<EventMachine> state;
  private final Space space;
  private final MapMachine cachedMap;
  private final LongSupplier clockMs;

  /** How much of what has been fetched into the present state is in a durable checkpoint. */
  private long savedFetchedBytes;

  private Completeness completeness = new Completeness();

  private SalvageState salvageState = SalvageState.NONE;

  /** Whether a dump has all the events that it holds. */
  private boolean dumped;

  /** Until a checkpoint has that, a dump would find nothing to release. */
  private boolean savedAsSetAside;

  EventReplica(
      ReplicaEnvironment node, ReplicaState<EventMachine> state, RaftReplay<StoredEntry> replayed) {
    super(node, state, replayed);
    this.state = state;
    space = node.space();
    cachedMap = node.cachedMap();
    clockMs = node.clockMs();
    // The disk doesn't say whether a payload is merely late.
    payloads().repairAll();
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

  public CopyDemand copyDemand() {
    return raft.copyDemand();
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
  public long completeThrough() {
    return Math.min(
        super.completeThrough(),
        completeness.through(appliedThrough(), clockMs.getAsLong(), payloads(), savedFetchedBytes));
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
    if (raft.mayHaveForgotten(log().commit())) {
      payloads().repairAll();
    }
    space.index.onGrown(events().takeBegunBytes());
  }

  @Override
  public void salvage(long generation, List<Long> survivors) {
    Runnable recordGaps =
        () -> events().lastSalvage().begin(group, survivors, cachedMap.map(), clockMs.getAsLong());
    // Uncommitted entries may be a deposed owner's. They can add to the gaps, but not narrow them.
    recordGaps.run();
    if (outdated()) {
      events().lastSalvage().widenGaps();
    }
    events().applyInDoubt(() -> super.salvage(generation, survivors));
    recordGaps.run();
    // Only now, since a run that the group has closed gets no gap.
    events().applyMissedOrders(cachedMap.map());
    salvageState = SalvageState.NONE;
  }

  /** Whether its group has had only one voter since a salvage. */
  public boolean hasLoneHeir() {
    return events().lastSalvage().open() && members().voters().size() == 1;
  }

  /** Whether a salvage has left it so few voters that a commit is on fewer disks than usual. */
  public boolean lacksVoters() {
    return events().lastSalvage().open() && members().majority() < usualCopies();
  }

  /** A majority of the replicas, or of the zones if the cluster has fewer left. */
  private long usualCopies() {
    ClusterMap map = cachedMap.map();
    long zones =
        map.nodes().stream()
            .filter(ClusterMap.Node::inService)
            .map(ClusterMap.Node::zone)
            .distinct()
            .limit(map.shape().replicas())
            .count();
    return zones / 2 + 1;
  }

  /** If it {@link #lacksVoters}, only an owner that has enough filled members can say yes. */
  public boolean takesPuts() {
    return !lacksVoters() || hasUsualCopies(PayloadHolders::filled);
  }

  /** For an owner: whether what it has committed up to there is on the usual number of disks. */
  public boolean hasUsualCopiesThrough(long index) {
    return hasUsualCopies((holders, member) -> holders.holdsThrough(member, index));
  }

  private boolean hasUsualCopies(BiPredicate<PayloadHolders, Long> test) {
    Leadership<StoredEntry> leadership = leadership();
    return leadership != null
        && members().all().stream()
                .filter(
                    member ->
                        member == self
                            || (leadership.answers(member)
                                && test.test(leadership.holders(), member)))
                .count()
            >= usualCopies();
  }

  /** Whether, as that voter, it lacks payloads that another survivor may have. */
  public boolean gathering() {
    return hasLoneHeir() && !payloads().lacksOnlyLost();
  }

  @Override
  public boolean outdated() {
    return blank() && queries().heldEvents() > 0;
  }

  @Override
  boolean keepEvents() {
    ReplicaState.remainsOf(events(), log());
    return !dumped && queries().heldEvents() > 0;
  }

  public SalvageState salvageState() {
    return outdated() && !(isSetAside() && savedAsSetAside)
        ? outdatedAs(Stage.OUTDATED)
        : salvageState;
  }

  private SalvageState outdatedAs(Stage stage) {
    return new SalvageState(stage, List.of(), new Remains(events()).logTimeMs());
  }

  /** What an heir is to report. */
  public void setSalvageState(SalvageState ofHeir) {
    salvageState = ofHeir;
  }

  /** It is {@link #outdated}, and its group can't take over all that it has. */
  public void setAside() {
    salvageState = outdatedAs(Stage.SET_ASIDE);
  }

  public boolean isSetAside() {
    return salvageState.stage() == Stage.SET_ASIDE;
  }

  /** Frees a replica that is set aside, if a dump's receipt is for just what it holds. */
  public void discardIfDumped(long fingerprint) {
    dumped = fingerprint == new Remains(events()).fingerprint();
    discard(Generation.ofTerm(term()));
  }

  @Override
  public boolean awaitsCheckpoint() {
    return super.awaitsCheckpoint()
        || (isSetAside() && !savedAsSetAside)
        || (payloads().fetchedBytes() > savedFetchedBytes
            && copyDemand() != CopyDemand.LATE
            && payloads().lackingBytes() == 0);
  }

  @Override
  Runnable afterCheckpoint() {
    boolean installed = installing();
    long fetchedBytes = payloads().fetchedBytes();
    boolean setAside = isSetAside();
    return () -> {
      savedAsSetAside = setAside;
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
    completeness = new Completeness();
    salvageState = SalvageState.NONE;
    dumped = false;
    savedAsSetAside = false;
  }

  @Override
  public IncomingState expectState() {
    return new Incoming();
  }

  /** Takes an owner's state. Payloads that this replica already holds are kept. */
  private void receive(RaftState raftState, EventMachine next) {
    CoverageMark.STATE_INSTALLED.reached();
    for (StoredEntry entry : unapplied()) {
      if (entry.hasValues()) {
        next.keepPayloadsOf(entry.command, entry.valuesPosition());
      }
    }
    state.replace(next);
    onStateReplaced();
    install(raftState);
  }

  private final class Incoming implements IncomingState {
    private final EventMachine next = state.emptyMachine();
    private @Nullable LaterState later;
    private @Nullable Adoption adoption;

    @Override
    public EventMachine machine() {
      return next;
    }

    @Override
    public boolean compare(RaftState raftState, int itemBytes) {
      long generation = Generation.ofIndex(raftState.index());
      return blank()
          || generation != Generation.ofIndex(commit())
          || Generation.isOfSalvage(generation)
          || later().compare(itemBytes);
    }

    private LaterState later() {
      if (later == null) {
        later = new LaterState(next, events());
      }
      return later;
    }

    @Override
    public boolean isOfAnotherHistory() {
      return later().contradicts();
    }

    @Override
    public boolean mayReplace() {
      Remains remains = new Remains(events());
      if (losesNothing()) {
        return true;
      } else if (!blank()) {
        discard(Generation.ofTerm(term()));
      }
      // No dump is to free what the heir has yet to fetch.
      if (!remains.areNeededBy(next)) {
        setAside();
      }
      return false;
    }

    @Override
    public boolean adopt(int itemBytes) {
      if (adoption == null) {
        adoption = new Adoption(next, events());
      }
      return adoption.step(itemBytes);
    }

    @Override
    public boolean losesNothing() {
      return isVouchedForBy(Generation.ofTerm(term()))
          || new Remains(events()).areAccountedForIn(next);
    }

    @Override
    public void install(RaftState raftState) {
      Objects.requireNonNull(adoption).end();
      receive(raftState, next);
    }

    @Override
    public boolean makeRoom(int itemBytes) {
      return later().dropDeletedPayloads(itemBytes);
    }

    @Override
    public void giveUp() {
      if (adoption != null) {
        adoption.end();
        state.release(next);
      }
    }
  }
}
