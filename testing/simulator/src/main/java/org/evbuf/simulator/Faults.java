package org.evbuf.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.check.Checker;
import org.evbuf.simulator.check.RefusalRules;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.ForgedValues;
import org.evbuf.simulator.load.Workload;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;

/**
 * Draws overlapping faults, from a subset of the kinds that differs by seed. Any number of nodes
 * may be down or cut off at once, but {@link DiskHarm} limits those that lose synced bytes.
 */
final class Faults {

  private static final int HOUR_MS = 3_600_000;
  private static final int MOST_JOINS = 2;

  /** A hung disk or a stalled link is told from a slow one within this time. */
  private static final int NOTICE_MS = 5_000;

  /** So many bytes of a payload occur nowhere else on a disk. */
  private static final int UNIQUE_BYTES = 8;

  enum Kind {
    KILL,
    KILL_AHEAD_OF_A_PEER,
    POWER_CUT,
    POWER_CUT_OF_ALL,
    FAILED_SYNC,
    PAUSED_NODE,
    PAUSED_CLIENT,
    PARTITION,
    ONE_WAY_PARTITION,
    PARTIAL_PARTITION,
    UNREACHABLE_NODE,
    RESETS,
    BAD_WEATHER,
    SLOW_DISK,
    SLOW_PROCESSOR,
    OVERLOAD,
    STALLED_DISK,
    CLOCK,
    JOIN,
    DRAIN,
    BIT_ROT,
    ROTTEN_PAYLOAD,
    DAMAGED_TAIL,
    WIPED_DISK,
    OLDER_DISK,
    LAGGING_NODE,
    LOST_HOLDER,
    FORGOTTEN_DATA_LINKS,
    HALF_DEAD,
    LOST_WRITES,
    MISPLACED_WRITES,
    UNAPPLIED_TAIL,
    LATE_GRANTS;

    boolean losesData() {
      return this == BIT_ROT
          || this == ROTTEN_PAYLOAD
          || this == DAMAGED_TAIL
          || this == LOST_WRITES
          || this == MISPLACED_WRITES
          || this == WIPED_DISK
          || this == OLDER_DISK
          || this == LOST_HOLDER;
    }
  }

  private interface WriteFault {
    void strike(SimDisk disk, long sinceUs, double share);
  }

  private final Simulation simulation;
  private final Workload workload;
  private final Timeline timeline;
  private final Network network;
  private final Cluster cluster;
  private final SeededRandom random;
  private final List<Kind> kinds;
  private final int meanGapMs;
  private final CpuCost usualCost;
  private final List<Runnable> undos = new ArrayList<>();
  private final DiskHarm harm;
  private final RefusalRules refusals;
  private long quietUntilMs;
  private int holdersLost;
  private boolean draining;
  private boolean grantsLate;
  private boolean stopped;

  /** Starts at once. */
  Faults(Simulation simulation, Workload workload) {
    this.workload = workload;
    this.simulation = simulation;
    timeline = simulation.timeline();
    network = simulation.network();
    cluster = simulation.cluster();
    random = simulation.random().fork();
    double share = random.oneOf(15, 30, 60, 100) / 100.0;
    kinds = Arrays.stream(Kind.values()).filter(kind -> random.chance(share)).toList();
    meanGapMs = random.spread(150, 2_000);
    timeline.trace("faults every %d ms: %s", meanGapMs, kinds);
    usualCost = random.chance(0.5) ? CpuCost.FREE : new CpuCost(random.between(5, 50), 0.002);
    cluster.nodes().forEach(node -> node.setCost(usualCost));
    harm = new DiskHarm(simulation);
    refusals = simulation.checker().refusals();
    refusals.enforce();
    drawLater();
    network.tap(this::delayIfGrant);
    double ambushShare = random.oneOf(0, 0, 3, 15) / 100.0;
    network.tap(
        (from, to, message) -> {
          if (delicate(message) && random.chance(ambushShare)) {
            Host victim = random.chance(0.5) ? from : to;
            cluster.nodes().stream()
                .filter(node -> node.host() == victim)
                .forEach(node -> timeline.afterUs(random.spread(1, 20_000), () -> strike(node)));
          }
        });
  }

  /**
   * Elections, handovers and state transfers are over in milliseconds, so chance alone seldom hits
   * them.
   */
  private static boolean delicate(Object message) {
    return message instanceof Packet packet
        && packet.messages().stream()
            .anyMatch(
                each ->
                    (each instanceof PeerMessage.State state && state.piece() == 0)
                        || each instanceof PeerMessage.Rejoin
                        || (each instanceof PeerMessage.Raft raft
                            && (raft.message() instanceof RaftMessage.TimeoutNow
                                || (raft.message() instanceof RaftMessage.VoteRequest request
                                    && !request.pre()))));
  }

  /** Begins no fault for this long. */
  void holdOff(int durationMs) {
    quietUntilMs = timeline.nowMs() + durationMs;
  }

  /** Ends every fault. Unless it is to {@code hurry}, it waits for the witnesses of a rollback. */
  void stop(boolean hurry) {
    stopped = true;
    undoAll();
    if (hurry) {
      harm.hurry();
    }
    workload.rest(true);
    timeline.runUntil(() -> !harm.holdsNodesBack(), Integer.MAX_VALUE);
    workload.rest(false);
    harm.onFaultsOver();
  }

  boolean lostTheOnlyCopy() {
    return harm.lostTheOnlyCopy();
  }

  /** How often a disk was lost while one of its payloads lacked a copy. */
  int holdersLost() {
    return holdersLost;
  }

  /** Takes down for good as many nodes as every group can do without. */
  void loseMinority() {
    int count = loseHarmed();
    if (count > 0) {
      List<SimNode> holders = simulation.majorityRule().holdersOfLateCopy();
      if (!holders.isEmpty()) {
        holdersLost++;
        loseAheadOfTheOthers(random.pick(holders), holders);
        count--;
      }
    }
    for (; count > 0; count--) {
      random.pick(cluster.upNodes()).cutPower();
    }
  }

  /** As {@link #loseMinority}, but those whose disks are unharmed go on running, half dead. */
  void sickenMinority() {
    for (int count = loseHarmed(); count > 0; count--) {
      SimNode node = random.pick(cluster.upNodes());
      Sickness sickness = drawSickness(node);
      node.onHalfDead(sickness.afflict(node, network), sickness.mayFollow());
      excuseUntilNoticed();
    }
  }

  /** Returns how many more nodes every group can do without. */
  private int loseHarmed() {
    if (!harm.formed()) {
      simulation.awaitFullCopies();
    }
    refusals.copiesOutOfReach.occurs();
    harm.harmed().forEach(SimNode::cutPower);
    return cluster.layout().shape().replicas() / 2 - harm.harmed().size();
  }

  private Sickness drawSickness(SimNode node) {
    Sickness sickness = random.pick(List.of(Sickness.values()));
    timeline.trace("%s is half dead: %s", node, sickness);
    return sickness;
  }

  private void excuseUntilNoticed() {
    timeline.afterMs(
        NOTICE_MS, refusals.copiesOutOfReach.lastsUntil(refusals.overload.lastsUntil(() -> {})));
  }

  /** If it is the owner and logs something meanwhile, a spare is elected. */
  private void loseAheadOfTheOthers(SimNode node, List<SimNode> holders) {
    List<Host> others = holders.stream().map(SimNode::host).toList();
    Runnable heal =
        refusals.copiesOutOfReach.lastsUntil(
            network.cut((from, to) -> from == node.host() && others.contains(to)));
    timeline.runFor(random.oneOf(0, 100, 250));
    node.cutPower();
    heal.run();
  }

  private void drawLater() {
    timeline.afterMs(
        random.between(1, 2 * meanGapMs),
        () -> {
          if (!stopped) {
            drawLater();
            strike(random.pick(cluster.nodes()));
          }
        });
  }

  private void strike(SimNode node) {
    if (!stopped && !kinds.isEmpty() && timeline.nowMs() >= quietUntilMs) {
      Kind kind = random.pick(kinds);
      if (!kind.losesData() || mayLoseData()) {
        inject(kind, node);
      }
    }
  }

  private void inject(Kind kind, SimNode node) {
    timeline.trace("fault %s at %s", kind, node);
    switch (kind) {
      case KILL -> stopForAWhile(node, SimNode::kill);
      case KILL_AHEAD_OF_A_PEER -> killAheadOfAPeer(node);
      case POWER_CUT -> stopForAWhile(node, SimNode::cutPower);
      case POWER_CUT_OF_ALL -> cutPowerOfAll();
      case FAILED_SYNC -> stopForAWhile(node, SimNode::failSync);
      case PAUSED_NODE -> pause(node.host().program());
      case PAUSED_CLIENT -> pause(random.pick(simulation.clientHosts()).program());
      case PARTITION -> undoLater(network.isolate(sideOf(node)));
      case ONE_WAY_PARTITION -> cutOneWay(node.host());
      case PARTIAL_PARTITION -> cutPair(node.host(), random.pick(simulation.hosts()));
      case UNREACHABLE_NODE -> cutFromClients(node.host());
      case LATE_GRANTS -> delayGrants();
      case RESETS -> resetLinks(random.pick(simulation.hosts()));
      case BAD_WEATHER -> spoilWeather();
      case SLOW_DISK -> slowDown(node.disk());
      case SLOW_PROCESSOR -> slowProcessor(node);
      case OVERLOAD -> overload();
      case STALLED_DISK -> undoLater(refusals.overload.lastsUntil(node.disk().stall()));
      case CLOCK -> upsetClock(node);
      case JOIN -> join();
      case DRAIN -> drain(node);
      case BIT_ROT -> rot(harm.victimFor(node, random));
      case ROTTEN_PAYLOAD -> rotPayload(harm.victimFor(node, random));
      case DAMAGED_TAIL -> harmWhileDown(node, SimDisk::damageTail);
      case LOST_WRITES -> spoilCatchUp(node, SimDisk::loseWritesSince);
      case MISPLACED_WRITES -> spoilCatchUp(node, SimDisk::misplaceWritesSince);
      case UNAPPLIED_TAIL -> growUnappliedTail(node);
      case WIPED_DISK -> harmWhileDown(node, SimDisk::wipe);
      case OLDER_DISK -> harm.rollBack(node, random, () -> stopped);
      case LAGGING_NODE -> undoLater(network.lag(node.host(), random.spread(15, 150)));
      case LOST_HOLDER -> loseHolderOfLateCopy();
      case FORGOTTEN_DATA_LINKS -> {
        node.host().silenceDataLinks();
        excuseUntilNoticed();
      }
      case HALF_DEAD ->
          undoLater(refusals.overload.lastsUntil(drawSickness(node).afflict(node, network)));
    }
  }

  private void stopForAWhile(SimNode node, Consumer<SimNode> how) {
    if (node.up()) {
      // The worst moments are inside a sync, which would seldom be hit by chance.
      node.disk().duringNextSync(random.oneOf(0, 200), () -> stopNow(node, how));
    }
  }

  /** The follower that got its payloads falls behind, so a spare, which lacks some, is elected. */
  private void killAheadOfAPeer(SimNode node) {
    Host peer = random.pick(cluster.nodes()).host();
    int aheadMs = random.between(30, 250);
    undoLater(network.cut((from, to) -> from == node.host() && to == peer), aheadMs);
    timeline.afterMs(aheadMs - 1, () -> stopNow(node, SimNode::cutPower));
  }

  private void stopNow(SimNode node, Consumer<SimNode> how) {
    if (node.up() && !stopped) {
      how.accept(node);
      undoLater(() -> restart(node));
    }
  }

  /** Sometimes the node crashes again before it has finished recovering. */
  private void restart(SimNode node) {
    node.start();
    if (random.chance(0.15)) {
      timeline.afterUs(
          random.spread(100, 20_000),
          () -> stopNow(node, random.chance(0.5) ? SimNode::kill : SimNode::cutPower));
    }
  }

  private void cutPowerOfAll() {
    random
        .pick(cluster.nodes())
        .disk()
        .duringNextSync(
            200, () -> cluster.nodes().forEach(node -> stopNow(node, SimNode::cutPower)));
  }

  private void pause(Program program) {
    if (program.running()) {
      program.pause();
      undoLater(program::resume);
    }
  }

  private List<Host> sideOf(SimNode node) {
    double share = random.oneOf(0, 30, 50) / 100.0;
    return simulation.hosts().stream()
        .filter(host -> host == node.host() || random.chance(share))
        .toList();
  }

  private void resetLinks(Host host) {
    refusals.copiesOutOfReach.occurs();
    host.resetLinks(random.oneOf(30, 100) / 100.0);
  }

  private void cutOneWay(Host host) {
    undoLater(
        network.cut(random.chance(0.5) ? (from, to) -> from == host : (from, to) -> to == host));
  }

  /** One pair of hosts, or a node and all other nodes while its clients still reach it. */
  private void cutPair(Host one, Host other) {
    List<Host> others =
        random.chance(0.5) ? List.of(other) : cluster.nodes().stream().map(SimNode::host).toList();
    undoLater(
        network.cut(
            (from, to) ->
                (from == one && others.contains(to)) || (to == one && others.contains(from))));
  }

  private void cutFromClients(Host node) {
    undoLater(network.cut((from, to) -> to == node && simulation.clientHosts().contains(from)));
  }

  /** Calls end without their grants, which then arrive while like calls wait. */
  private void delayGrants() {
    setGrantsLate(true);
    undoLater(() -> setGrantsLate(false), random.between(1_000, 4_000));
  }

  private void setGrantsLate(boolean late) {
    grantsLate = late;
    workload.claimAlike(late);
  }

  private void delayIfGrant(Host node, Host client, Object message) {
    if (grantsLate
        && message instanceof Response response
        && response.reply() instanceof Reply.Claimed claimed
        && !claimed.grants().isEmpty()
        && random.chance(0.3)) {
      undoLater(
          network.cut((from, to) -> from == node && to == client), random.between(300, 1_400));
    }
  }

  /** No disk keeps up with the readouts, so no choice of followers helps. */
  private void overload() {
    int durationMs = random.between(1_000, 6_000);
    int slowestUs = 1000 * random.between(100, 500);
    List<SimNode> nodes = cluster.nodes();
    nodes.forEach(node -> node.disk().setSlowestUs(slowestUs));
    undoLater(
        refusals.overload.lastsUntil(
            () -> nodes.forEach(node -> node.disk().setSlowestUs(SimDisk.USUAL_SLOWEST_US))),
        durationMs);
    if (random.chance(0.3)) {
      workload.surge(durationMs);
    }
  }

  private void spoilWeather() {
    network.setWeather(
        new Network.Weather(
            random.oneOf(0, 2, 30) / 100.0,
            random.spread(5, 500),
            random.oneOf(0, 1, 5, 25) / 100.0));
    undoLater(() -> network.setWeather(Network.Weather.FAIR));
  }

  private void slowDown(SimDisk disk) {
    disk.setSlowestUs(1000 * random.spread(10, 500));
    undoLater(refusals.overload.lastsUntil(() -> disk.setSlowestUs(SimDisk.USUAL_SLOWEST_US)));
  }

  private void slowProcessor(SimNode node) {
    node.setCost(new CpuCost(random.spread(50, 500), 0.05));
    undoLater(refusals.overload.lastsUntil(() -> node.setCost(usualCost)));
  }

  /** A running node's clock is monotonic, so only a restart can set it back. */
  private void upsetClock(SimNode node) {
    simulation.checker().onWrongClock();
    node.host().program().driftClock(random.between(90, Checker.FASTEST_CLOCK_PERCENT));
    node.setClockErrorMs(random.oneOf(-1, 1) * (long) random.spread(100, HOUR_MS));
    if (random.chance(0.5)) {
      simulation.checker().onClockJump();
      node.host().program().shiftClock(random.spread(100, HOUR_MS));
    }
  }

  private void join() {
    if (cluster.nodes().size() < cluster.layout().shape().nodes() + MOST_JOINS) {
      cluster.addNodes(1);
    }
  }

  private void drain(SimNode node) {
    if (node.up() && !draining) {
      draining = true;
      long id = node.report().id();
      simulation.operator().admin("drain", admin -> admin.drain(id, true));
      undoLater(
          () ->
              simulation
                  .operator()
                  .admin("undrain", admin -> admin.drain(id, false))
                  .onEnd(answer -> draining = false));
    }
  }

  private boolean mayLoseData() {
    harm.forgetIfRepaired();
    return harm.formed();
  }

  private void rot(SimNode node) {
    if (harm.admit(node)) {
      for (int blocks = random.spread(1, 30); blocks > 0; blocks--) {
        node.disk().rot();
      }
    }
  }

  /** Random damage nearly always costs the whole disk. This leaves the node in its groups. */
  private void rotPayload(SimNode node) {
    List<byte[]> values =
        simulation.majorityRule().payloadsOn(node).stream()
            .filter(value -> value.length >= UNIQUE_BYTES)
            .toList();
    if (!values.isEmpty() && harm.admit(node)) {
      byte[] value = random.pick(values);
      node.disk().rot(Arrays.copyOf(value, UNIQUE_BYTES), ForgedValues.weakestByteOf(value));
    }
  }

  /** A peer misses what the node writes for a while, and then catches up from those very blocks. */
  private void spoilCatchUp(SimNode node, WriteFault fault) {
    long sinceUs = timeline.nowUs();
    int awayMs = random.spread(200, 3_000);
    undoLater(network.isolate(List.of(random.pick(cluster.nodes()).host())), awayMs);
    timeline.afterMs(
        awayMs - 1,
        () -> {
          if (!stopped && harm.admit(node)) {
            fault.strike(node.disk(), sinceUs, random.oneOf(5, 30, 100) / 100.0);
          }
        });
  }

  /** The other disks stall, so that the node goes on appending entries which can't commit. */
  private void growUnappliedTail(SimNode node) {
    int stallMs = random.spread(300, 4_000);
    for (SimNode other : cluster.nodes()) {
      if (other != node) {
        undoLater(refusals.overload.lastsUntil(other.disk().stall()), stallMs);
      }
    }
    workload.surge(stallMs / 2);
    if (random.chance(0.5)) {
      timeline.afterMs(stallMs / 2, () -> stopNow(node, SimNode::kill));
    }
  }

  private boolean harmWhileDown(SimNode node, Consumer<SimDisk> how) {
    if (!harm.admit(node)) {
      return false;
    }
    node.cutPower();
    how.accept(node.disk());
    undoLater(() -> restart(node));
    return true;
  }

  /** Empties one of the few disks that have a payload, at times as all others lose power. */
  private void loseHolderOfLateCopy() {
    List<SimNode> holders = simulation.majorityRule().holdersOfLateCopy();
    if (!holders.isEmpty() && harmWhileDown(random.pick(holders), SimDisk::wipe)) {
      holdersLost++;
      if (random.chance(0.3)) {
        cluster.nodes().forEach(node -> stopNow(node, SimNode::cutPower));
      }
    }
  }

  /** Most faults are short, but some outlast the 10 s after which repair starts. */
  private void undoLater(Runnable undo) {
    undoLater(
        undo, random.chance(0.08) ? random.between(10_000, 14_000) : random.spread(10, 4_000));
  }

  private void undoLater(Runnable mend, int afterMs) {
    Runnable undo = refusals.copiesOutOfReach.lastsUntil(mend);
    undos.add(undo);
    timeline.afterMs(
        afterMs,
        () -> {
          if (undos.remove(undo)) {
            undo.run();
          }
        });
  }

  private void undoAll() {
    timeline.trace("all faults end");
    List<Runnable> all = List.copyOf(undos);
    undos.clear();
    all.forEach(Runnable::run);
  }
}
