package org.evbuf.server.replica;

import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongToDoubleFunction;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Reply;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.RecentOrders;
import org.evbuf.server.events.ClaimSelector;
import org.evbuf.server.events.Command;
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
import org.evbuf.server.raft.PayloadHolders;
import org.evbuf.server.rulings.Holder;
import org.evbuf.server.rulings.RangeHolders;
import org.evbuf.server.store.Room;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.Fingerprinter;

/**
 * What a node keeps for one term as the owner of a group of events. It stamps and proposes the
 * group's commands, and those that its timers call for.
 */
public final class OwnerState {

  /** Claims, actions and marks pile up if the group hears but can't commit. */
  private static final int MAX_UNCOMMITTED_COMMANDS = 2048;

  final long term;
  public final EventReplica replica;
  public final MembersHealth members;
  public final RunConfigs runs;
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

  private int commandsUnderWay;
  private int timersUnderWay;
  private boolean comparing;
  private boolean resumed;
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
    members = new MembersHealth(node, replica);
    runs = new RunConfigs(node, this, replica);
    recentOrders = RecentOrders.ofEvents(node.clockMs().getAsLong());
    selector = new ClaimSelector(replica.events());
    timers = new Timers(replica.events(), store.sizes().stepEvents());
    selector.expect(timers.resumption());
    timers.followLevel(store.log()::level);
    timers.followShares(peers.shares::fullForMs);
    shareCredit = new ShareCredit(likelySharePermille);
    replica
        .events()
        .resultRoom()
        .takeOver(store.sizes().resultReserveBytes(), shareCredit::isSpent);
    reservations = new Reservations(node, ledger, replica, members::answering);
    grants =
        new RoomGrants(
            node,
            replica.events(),
            reservations,
            () -> members.grantable(ledger),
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
            : new ResultRoom.Credit(0, members.ofFollowing().backlogBytes());
    replica.events().resultRoom().setCredit(credit);
  }

  public boolean lasts() {
    return replica.serving() && replica.term() == term;
  }

  /** See {@link MembersHealth#ofAll}. */
  public NodeHealth health() {
    return members.ofAll();
  }

  /** Which group holds an event of this group's own slot, or of the one that it stands in for. */
  public Holder holderOf(long run, long event) {
    RunConfig config = runs.loggedOrMapped(run);
    if (config == null) {
      return Holder.UNKNOWN;
    } else if (!config.mayHold(event)) {
      return Holder.ELSEWHERE;
    }
    return !config.judged() || queries().begun(run, event)
        ? Holder.HERE
        : holders.holderOf(run, event);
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
    // Only when it costs next to nothing: no sync of its own, and none of a full node's last room.
    if (!comparing
        && replica.commit() < replica.log().lastIndex()
        && health.intake() == NodeHealth.Intake.ALL) {
      timers.comparisonDue().ifPresent(this::compare);
    }
  }

  private void compare(Command step) {
    comparing = true;
    proposeGathered(step, reply -> comparing = false);
  }
}
