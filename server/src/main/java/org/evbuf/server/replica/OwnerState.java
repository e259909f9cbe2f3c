package org.evbuf.server.replica;

import io.netty.buffer.Unpooled;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunTable;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RecentOrders;
import org.evbuf.server.events.ClaimSelector;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.LossMark;
import org.evbuf.server.events.MissedOrders;
import org.evbuf.server.events.Payloads;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.ResultRoom;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.events.RunSurvey;
import org.evbuf.server.events.Stamped;
import org.evbuf.server.events.Timers;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.raft.PayloadHolders;
import org.evbuf.server.raft.RaftLog;
import org.evbuf.server.rulings.Holder;
import org.evbuf.server.rulings.RangeHolders;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Fingerprinter;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps for one term as the owner of a group of events. It proposes the entries that
 * timers and changes of the map call for.
 */
public final class OwnerState {

  /** Claims, actions and marks pile up if the group hears but can't commit. */
  private static final int MAX_UNCOMMITTED_COMMANDS = 2048;

  /** So much for a group's runs needs no room, so that even an overfull one takes a few. */
  private static final int USUAL_RUN_BYTES = 4 << 10;

  final long term;
  public final EventReplica replica;
  public final ClaimSelector selector;
  public final Timers timers;
  public final RoomGrants grants;
  public final OrdinaryRoom ordinaryRoom;
  final Reservations reservations;
  public final RunSurvey survey;
  public final RangeHolders holders;
  public final RecentOrders recentOrders;
  public final IndexCredit indexCredit = new IndexCredit();
  public final ShareCredit shareCredit;

  /** With the group's key, or else one that this owner will log before any put. */
  public final Fingerprinter fingerprinter;

  private final Store store;
  private final Space space;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Stats stats;

  /** The newest config of each run that is in the log, applied or not. */
  private final Map<Long, RunConfig> proposedConfig = new HashMap<>();

  /** The runs as they were when the group last had all their changes. */
  private RunTable followedRuns = ClusterMap.NONE.runTable();

  /** What the configs that are not yet applied add to a checkpoint. */
  private long proposedRunBytes;

  /** Whether a new run has found no room since the map was last followed. */
  private boolean runsWait;

  private long mapVersion;
  private int commandsUnderWay;
  private int timersUnderWay;
  private boolean resumed;
  private boolean stepping;
  private boolean closedARun;
  private boolean awaitsOrders;
  private boolean keyLogged;

  OwnerState(
      ReplicaEnvironment node,
      Stats stats,
      RoomLedger ledger,
      RulingRouter router,
      LongToDoubleFunction likelySharePermille,
      EventReplica replica) {
    store = node.store();
    space = node.space();
    cachedMap = node.cachedMap();
    peers = node.peers();
    this.stats = stats;
    this.replica = replica;
    term = replica.term();
    recentOrders = RecentOrders.ofEvents(node.clockMs().getAsLong());
    selector = new ClaimSelector(replica.events());
    timers = new Timers(replica.events(), store.sizes().stepEvents());
    timers.followLevel(store.log()::level);
    timers.followShares(peers.shares::fullForMs);
    shareCredit = new ShareCredit(likelySharePermille);
    replica
        .events()
        .resultRoom()
        .takeOver(store.sizes().resultReserveBytes(), shareCredit::isSpent);
    reservations = new Reservations(node, ledger, replica, this::answeringMembers);
    grants =
        new RoomGrants(
            node,
            replica.events(),
            reservations,
            () -> grantable(ledger),
            run -> hasUsedItsShare(run) && ledger.isShareFullOfDeleted(run));
    ordinaryRoom = new OrdinaryRoom(node.clockMs(), reservations);
    survey = new RunSurvey(replica.events(), replica.group);
    holders =
        new RangeHolders(
            new OwnersRulingHost(node, router, this), router.paces, replica.group, peers.selfId());
    replica.events().followMap(cachedMap.map());
    awaitsOrders = replica.log().history().lastSkip(term).isPresent();
    OptionalLong key = replica.queries().fingerprintKey();
    keyLogged = key.isPresent();
    fingerprinter = new Fingerprinter(key.orElseGet(() -> node.random().nextLong() | 1));
  }

  /** Proposes the {@link #fingerprinter}'s key if the log lacks it. False if there is no room. */
  public boolean logFingerprintKey() {
    if (!keyLogged && space.fitsControl()) {
      keyLogged = true;
      propose(new Command.SetFingerprintKey(fingerprinter.key()), reply -> {});
    }
    return keyLogged;
  }

  /**
   * A log that has gone on without a witness may lack orders that were acknowledged. The voter that
   * gave the witness up has them in its map. So a new owner of such a log does nothing for clients
   * until it has its voters' maps, and has applied their orders.
   */
  public boolean awaitsOrders() {
    awaitsOrders =
        awaitsOrders
            && (peers.anyHasNewerMap(replica.members().voters())
                || MissedOrders.exist(replica.events(), cachedMap.map(), replica.group));
    return awaitsOrders;
  }

  public Queries queries() {
    return replica.queries();
  }

  /** Whether a client's command without payload may be proposed now. */
  public boolean takesCommand() {
    return commandsUnderWay < MAX_UNCOMMITTED_COMMANDS && space.fitsControl();
  }

  public void propose(Command command, Consumer<Reply> waiter) {
    propose(command, 0, waiter);
  }

  /** See {@link GroupCommit#onProposed} for {@code patienceMs}. */
  public void propose(Command command, int patienceMs, Consumer<Reply> waiter) {
    replica.propose(
        Stamped.CODEC, stamp(command), Unpooled.EMPTY_BUFFER, patienceMs, counted(waiter));
  }

  /** As {@link #propose}, for a command that nobody waits for, and which so can share a round. */
  public void proposeGathered(Command command, Consumer<Reply> waiter) {
    replica.proposeGathered(Stamped.CODEC, stamp(command), counted(waiter));
  }

  /** The log entry for a command that is about to be proposed. */
  public Stamped stamp(Command command) {
    if (!resumed) {
      resumed = true;
      replica.propose(Stamped.CODEC, timers.resumption(), Unpooled.EMPTY_BUFFER, reply -> {});
    }
    return timers.stamp(command);
  }

  private Consumer<Reply> counted(Consumer<Reply> waiter) {
    commandsUnderWay++;
    return outcome -> {
      commandsUnderWay--;
      waiter.accept(outcome);
    };
  }

  /** Marks a span, in several entries if it holds many events, and answers with the receipt. */
  public void mark(
      Command.Mark order, long markedBefore, BooleanSupplier stillWanted, Consumer<Reply> caller) {
    Command.MarkSpan span = order.span();
    long lastEvent = queries().endOfStep(span, store.sizes().stepEvents());
    propose(
        order.part(span.firstEvent(), lastEvent),
        outcome -> {
          if (outcome instanceof Reply.Count marked && lastEvent == span.lastEvent()) {
            caller.accept(receipt(order.orderId(), markedBefore + marked.count()));
          } else if (outcome instanceof Reply.Count marked
              && lasts()
              && takesCommand()
              && stillWanted.getAsBoolean()) {
            mark(
                order.part(lastEvent + 1, span.lastEvent()),
                markedBefore + marked.count(),
                stillWanted,
                caller);
          } else {
            caller.accept(new Reply.InDoubt());
          }
        });
  }

  public void takeBack(Command.TakeBack order, Consumer<Reply> caller) {
    propose(
        order,
        outcome ->
            caller.accept(
                outcome instanceof Reply.Count ended
                    ? receipt(order.orderId(), ended.count())
                    : outcome));
  }

  /** What this send has changed counts even if the group has forgotten it meanwhile. */
  private Reply receipt(long orderId, long ownEvents) {
    Reply.Receipt kept = queries().receiptOf(orderId);
    return new Reply.Receipt(Math.max(kept.events(), ownEvents), kept.forgotten());
  }

  /** See {@link RunSurvey#describe}. {@code fillPermille} is that of the fullest node anywhere. */
  public NodeReport.Run describe(long run, long quietMs, int maxCounts, int fillPermille) {
    boolean full = fillPermille >= BusySignal.FALL_PERMILLE || grants.hasOffers(run);
    return survey.describe(
        run, quietMs, maxCounts, full ? grants.holdup(run, maxCounts) : Optional.empty());
  }

  /** Whether the run has taken all of its share of some node, and so may begin no event. */
  public boolean hasUsedItsShare(long run) {
    return peers.shares.isUsedUp(run);
  }

  /** With the credit that the replicas give just now. */
  public ResultRoom resultRoom() {
    followCredit(health());
    return replica.events().resultRoom();
  }

  /** A result of the run has found room. */
  public void onResultBooked(long run, int bytes) {
    RunConfig config = queries().config(run);
    if (config != null && config.settings().hasShare()) {
      shareCredit.count(config, new Room(bytes, bytes), health().whole());
    }
  }

  private void followCredit(NodeHealth health) {
    ResultRoom.Credit credit =
        health.intake() == NodeHealth.Intake.ALL
            ? new ResultRoom.Credit(health.indexCreditBytes(), health.backlogBytes())
            : new ResultRoom.Credit(0, healthOfFollowing().backlogBytes());
    replica.events().resultRoom().setCredit(credit);
  }

  public boolean lasts() {
    return replica.serving() && replica.term() == term;
  }

  /** The worst condition among the nodes of the group's replicas that are neither dead nor sick. */
  public NodeHealth health() {
    Membership members = replica.members();
    NodeHealth worst = NodeHealth.UNKNOWN;
    for (long voter : members.voters()) {
      worst = worst.worst(healthOf(voter));
    }
    for (long learner : members.learners()) {
      worst = worst.worst(healthOf(learner));
    }
    return worst;
  }

  /**
   * The members that take entries. One that has stopped doing so, or is about to, needs the group's
   * state, which fits it only once the group has drained. So it must not hold that up, unless a
   * majority needs it.
   */
  private Stream<Long> followingMembers() {
    Leadership<StoredEntry> leadership = replica.leadership();
    Membership members = replica.members();
    Stream<Long> all = Stream.concat(members.voters().stream(), members.learners().stream());
    LongPredicate follows =
        member ->
            member == peers.selfId()
                || (leadership != null
                    && !leadership.stuck(member)
                    && !peers.healthOf(member).overfull());
    return members.isQuorum(follows) ? all.filter(follows::test) : all;
  }

  /** As {@link #health}, of the members that take entries. */
  public NodeHealth healthOfFollowing() {
    return followingMembers().map(this::healthOf).reduce(NodeHealth.UNKNOWN, NodeHealth::worst);
  }

  private List<Long> answeringMembers() {
    return followingMembers()
        .filter(member -> member == peers.selfId() || (peers.live(member) && !peers.sick(member)))
        .toList();
  }

  /** Only a node that refuses new events tells what it has left. */
  private NodeHealth.Grantable grantable(RoomLedger ledger) {
    return healthOfFollowing()
        .shortage()
        .map(NodeHealth.Shortage::grantable)
        .orElseGet(() -> new NodeHealth.Grantable(ledger.grantableRoom(), Room.NONE));
  }

  private NodeHealth healthOf(long member) {
    if (member != peers.selfId() && peers.sick(member)) {
      return NodeHealth.UNKNOWN;
    }
    NodeHealth health = peers.healthOf(member);
    return lags(member) && replica.members().isQuorum(this::keepsUp)
        ? health.withoutCredits()
        : health;
  }

  /** Such a follower refuses entries, and catches up as it frees its room. */
  private boolean lags(long member) {
    return member != peers.selfId()
        && peers.healthOf(member).collectsTooSlowly(2L * store.sizes().segmentBytes());
  }

  private boolean keepsUp(long voter) {
    return voter == peers.selfId() || (peers.live(voter) && !peers.sick(voter) && !lags(voter));
  }

  public long uncommittedBytes() {
    RaftLog<StoredEntry> log = replica.log();
    return log.bytesBetween(log.commit(), log.lastIndex());
  }

  /** Whether every replica is sure to have room for this much more. */
  public boolean replicasHaveRoom(NodeHealth health, int bytes) {
    long uncommitted = uncommittedBytes();
    return uncommitted + bytes
        <= (uncommitted == 0
            ? health.entryBytes()
            : Math.min(health.creditBytes(), creditOfAbsentVoters()));
  }

  /**
   * If another voter fails, one that is away must take all that is uncommitted when it returns. It
   * has the room that it had when it left, and at least that of {@link Space#admitBlocking}.
   */
  private long creditOfAbsentVoters() {
    long leastBytes = Math.min(Limits.MAX_BATCH_BYTES, store.sizes().segmentBytes() / 2);
    long bytes = Long.MAX_VALUE;
    for (long voter : replica.members().voters()) {
      bytes = Math.min(bytes, Math.max(leastBytes, peers.lastCreditOf(voter)));
    }
    return bytes;
  }

  /** The run's config, which is proposed if the log lacks it. Null if this node knows of none. */
  public @Nullable RunConfig config(long run) {
    RunConfig known = knownConfig(run);
    RunRecord record = known != null ? null : cachedMap.map().run(run).orElse(null);
    return record == null ? known : learn(record);
  }

  /** Which group holds an event of this group's own slot, or of the one that it stands in for. */
  public Holder holderOf(long run, long event) {
    RunConfig config = loggedOrMappedConfig(run);
    if (config == null) {
      return Holder.UNKNOWN;
    } else if (!config.mayHold(event)) {
      return Holder.ELSEWHERE;
    }
    return !config.judged() || queries().begun(run, event)
        ? Holder.HERE
        : holders.holderOf(run, event);
  }

  /** As {@link #config}, but it proposes nothing, and so needs no room. */
  public @Nullable RunConfig loggedOrMappedConfig(long run) {
    RunConfig known = knownConfig(run);
    RunRecord record =
        known != null || replica.events().awaitsMap()
            ? null
            : cachedMap.map().run(run).orElse(null);
    return record == null ? known : RunConfig.of(cachedMap.map(), record, replica.group);
  }

  private @Nullable RunConfig knownConfig(long run) {
    RunConfig proposed = proposedConfig.get(run);
    return proposed != null ? proposed : queries().config(run);
  }

  /** Whether the map has the run, and the group has yet to find room for it. */
  public boolean lacksRoomFor(long run) {
    return mapRevisionOfUnknown(run) > 0 && (runsWait || !space.fitsControl());
  }

  /** The map's revision of a run of this group that its log lacks, or 0. */
  public int mapRevisionOfUnknown(long run) {
    ClusterMap map = cachedMap.map();
    return knownConfig(run) != null || replica.events().awaitsMap()
        ? 0
        : map.run(run)
            .map(record -> RunConfig.of(map, record, replica.group))
            .map(RunConfig::revision)
            .orElse(0);
  }

  /** Makes sure that no later owner goes by an older map than this node's. */
  public void requireMap(Consumer<Reply> waiter) {
    propose(new Command.RequireMap(cachedMap.map().version()), waiter);
  }

  /**
   * Followers take a config as they take a delete, so the owner must see to its room. A new run
   * waits for that, unless it is closed. Leave-outs stay in the map, and need no room.
   */
  private @Nullable RunConfig learn(RunRecord record) {
    RunConfig config =
        space.fitsControl() && !replica.events().awaitsMap()
            ? RunConfig.of(cachedMap.map(), record, replica.group)
            : null;
    if (config == null) {
      return null;
    }
    RunConfig known = knownConfig(config.run());
    if (known == null) {
      recentOrders.onOpened(config.run());
    }
    RunConfig bare = config.withLeftOutInMap();
    if (known == null
        && !config.closed()
        && !hasRoomForRuns(growthOf(bare, null), newReserveBytes(config))) {
      runsWait = true;
      return null;
    } else if (config.leftOut().isEmpty()) {
      return configure(config, growthOf(config, known));
    }
    CoverageMark.LEFT_OUT_IN_MAP.reached();
    timers.lastStepToward(config).ifPresent(marks -> propose(marks, reply -> {}));
    requireMap(reply -> {});
    return configure(bare, growthOf(bare, known));
  }

  /** Each stage has a reserve for results, which the group's runs share. */
  private long newReserveBytes(RunConfig config) {
    long newStages =
        Math.max(0, config.settings().stages().filters() - queries().mostFilterStages());
    return newStages * store.sizes().resultReserveBytes();
  }

  private static long growthOf(RunConfig config, @Nullable RunConfig known) {
    long knownBytes = known == null ? 0 : Footprint.ofSavedRun(known);
    return Math.max(0, Footprint.ofSavedRun(config) - knownBytes);
  }

  private RunConfig configure(RunConfig config, long bytes) {
    proposedConfig.put(config.run(), config);
    proposedRunBytes += bytes;
    propose(
        new Command.Configure(config),
        reply -> {
          proposedConfig.remove(config.run(), config);
          proposedRunBytes -= bytes;
          closedARun |= config.closed();
          holders.onRunChanged(config.run());
        });
    return config;
  }

  /** Every group gets a run at once, and hears late what the others took. */
  private boolean hasRoomForRuns(long moreBytes, long reserveBytes) {
    long bytes = proposedRunBytes + moreBytes;
    ClusterMap.Shape shape = cachedMap.map().shape();
    long ofNodeBytes = 2 * bytes * shape.groupsPerNode() * shape.replicas();
    NodeHealth health = healthOfFollowing();
    boolean fits =
        space.fitsRuns(health.headroomBytes(), ofNodeBytes)
            && (reserveBytes == 0 || Space.takenByIndexBytes(reserveBytes) <= health.creditBytes());
    return !runsWait
        && (fits || queries().savedRunBytes() + bytes + reserveBytes <= USUAL_RUN_BYTES);
  }

  /** Puts changes to runs into the log. */
  public void followMap() {
    replica.events().followMap(cachedMap.map());
    if ((mapVersion != cachedMap.map().version() || runsWait)
        && !stepping
        && space.fitsControl()
        && !replica.events().awaitsMap()) {
      mapVersion = cachedMap.map().version();
      runsWait = false;
      for (RunRecord record : cachedMap.map().runTable().unclosedOrChangedSince(followedRuns)) {
        if (endedHere(record)) {
          continue;
        }
        RunConfig known = knownConfig(record.run());
        if (known == null
            ? record.state() != RunRecord.State.CLOSED
            : known.revision() < record.revision()) {
          if (stepToward(record)) {
            return;
          }
          learn(record);
        }
      }
      if (space.fitsControl() && !runsWait) {
        followedRuns = cachedMap.map().runTable();
      } else {
        // Some changes may have found no room.
        mapVersion = 0;
      }
    }
  }

  /** Whether the run is closed, and the group has nothing left of it that a change could affect. */
  public boolean hasEnded(long run) {
    return cachedMap.map().run(run).filter(this::endedHere).isPresent();
  }

  /** A new owner asks this of every run there ever was, so it unpacks no retired one. */
  private boolean endedHere(RunRecord record) {
    return !queries().active(record.run())
        && !proposedConfig.containsKey(record.run())
        && (record.state() == RunRecord.State.CLOSED || queries().closed(record.run()));
  }

  /** If the run's new config would mark many events at once, marks some first and says so. */
  private boolean stepToward(RunRecord record) {
    RunConfig config = RunConfig.of(cachedMap.map(), record, replica.group);
    Command step = config == null ? null : timers.stepToward(config);
    if (step != null) {
      CoverageMark.MARKED_IN_STEPS.reached();
      stepping = true;
      mapVersion = 0;
      propose(
          step,
          reply -> {
            stepping = false;
            if (reply instanceof Reply.Done && lasts()) {
              followMap();
            }
          });
    }
    return stepping;
  }

  /** Whether the group has closed a run since the last call. */
  public boolean takeClosedARun() {
    boolean closed = closedARun;
    closedARun = false;
    return closed;
  }

  /** Only the owner hears that no voter can give a payload, and its successor must know it too. */
  private void markLostPayloads() {
    Payloads payloads = replica.payloads();
    PayloadHolders holders = Objects.requireNonNull(replica.leadership()).holders();
    boolean onAll = holders.foundLostOnAll();
    if ((onAll ? payloads.lacksOnlyLostOnAll() : payloads.lacksOnlyLost())
        || replica.members().voters().size() == 1
        || !holders.foundOutOfReach()) {
      return;
    }
    Payloads.Wanted lost =
        payloads.nextUnmarked(
            onAll ? LossMark.LOST : LossMark.OUT_OF_REACH, store.sizes().stepEvents());
    if (lost != null) {
      timersUnderWay++;
      propose(
          onAll ? new Command.MarkLost(lost) : new Command.MarkOutOfReach(lost),
          reply -> timersUnderWay--);
    }
  }

  /**
   * Proposes what is due.
   *
   * @param unreadMs for how long clients' calls may have been lying unread
   * @param takesCalls if the node doesn't, that is a lapse in this owner's service
   */
  public void runTimers(long unreadMs, boolean takesCalls) {
    NodeHealth health = health();
    followCredit(health);
    holders.tick();
    indexCredit.age(replica.log());
    shareCredit.age(replica.log());
    ordinaryRoom.age(replica.log());
    grants.tick(run -> health.nearlyFull() || hasUsedItsShare(run));
    if (!takesCalls || awaitsOrders() || timersUnderWay > 0 || !takesCommand()) {
      return;
    }
    logFingerprintKey();
    markLostPayloads();
    timers.onServing(unreadMs, health.intake() != NodeHealth.Intake.ALL);
    // In a full buffer, the missing copies may need the room that the timeouts make.
    if (!replica.takesPuts() && health.fillPermille() < BusySignal.FALL_PERMILLE) {
      timers.onRefusingPuts();
    }
    timers.followRoomForNumbers(!health.crowdedByNumbers(), peers.shares::fillPermille);
    replica.events().blockRetention().setCrowded(health.crowdedByLedgers());
    List<Command> due = timers.due(health.goneShareBytes(), health.fillPermille());
    for (Command command : due) {
      timersUnderWay++;
      propose(
          command,
          reply -> {
            timersUnderWay--;
            stats.expiredLeases += reply instanceof Reply.Count expired ? expired.count() : 0;
          });
    }
  }
}
