package org.evbuf.audit.cluster;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.evbuf.audit.clients.Farm;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.History;

/**
 * Chooses each fault's target, its length and any fault beside it. While only a minority is at
 * fault every group must serve, and after any fault the cluster must return to all copies of
 * everything.
 */
public final class FaultScheduler {
  /** Past the 10 s of silence after which a node's replicas are rebuilt elsewhere. */
  private static final int LONG_HOLD_MS = 12_000;

  /** No fault with a bound on its stalls can fill a node from here. */
  private static final int AMPLE_ROOM_PERMILLE = 250;

  private final Testbed bed;
  private final Cluster cluster;
  private final SplittableRandom random;
  private final boolean harsh;
  private final NodeFaults nodes;
  private final DiskFaults disks;
  private final NetworkFaults links;
  private final HalfDeadFaults sicknesses;
  private final LoadFaults loads;
  private final OperatorFaults orders;
  private final MixedFaults mixes;
  private boolean disksDamaged;

  /** If {@code harsh}, a fault may last long, meet a full buffer, or have another follow it. */
  public FaultScheduler(Testbed bed, boolean harsh) {
    this.bed = bed;
    this.harsh = harsh;
    cluster = bed.cluster();
    random = bed.random();
    nodes = new NodeFaults(bed);
    disks = new DiskFaults(bed);
    links = new NetworkFaults(bed);
    sicknesses = new HalfDeadFaults(bed);
    loads = new LoadFaults(bed);
    orders = new OperatorFaults(bed);
    mixes = new MixedFaults(bed);
  }

  /** Causes the fault, ends it, and waits for full health. */
  public void inflict(Fault fault) throws IOException, InterruptedException, Stalled {
    int node = random.nextInt(fault.restartsNodes() ? bed.spared() : 0, cluster.nodes.size());
    int holdMs = harsh && random.nextInt(6) == 0 ? LONG_HOLD_MS : random.nextInt(300, 2000);
    // Without a backlog a disk holds hardly anything that is still needed.
    boolean backlog =
        fault == Fault.FLIP_BITS || (harsh && random.nextInt(3) == 0 && !fault.setsItsBacklog());
    boolean aftershock = harsh && random.nextInt(3) == 0 && fault.restartsNodes();
    bed.note(
        "%s (node %d, %d ms)%s%s"
            .formatted(
                fault,
                node,
                holdMs,
                backlog ? ", when full" : "",
                aftershock ? ", and a crash" : ""));
    if (backlog) {
      bed.fill();
    }
    Runnable boundStalls = watchStalls(fault);
    if (cluster.shape.minority() > 1) {
      strikeTwo(fault, node, holdMs);
    } else {
      strike(fault, node, holdMs);
    }
    cluster.startAll();
    if (aftershock) {
      boundStalls.run();
      Thread.sleep(random.nextInt(500, 4000));
      if (random.nextBoolean()) {
        bed.killAllBut(List.of(), 0);
      } else {
        cluster.kill(List.of(node));
      }
      cluster.startAll();
    }
    if (backlog) {
      Thread.sleep(holdMs);
    }
    bed.load().setFarm(Farm.RUNNING);
    bed.awaitCopies();
    bed.awaitService();
    if (!aftershock) {
      boundStalls.run();
    }
    if (fault == Fault.KILL_IN_CLOSE) {
      strikeItsBacklog(node, holdMs);
    }
    disksDamaged |= fault == Fault.FLIP_BITS || fault == Fault.DAMAGED_TAIL;
    // Clients never see spoilt bytes, because a node gets them again from a peer.
    Optional<String> damage = disksDamaged ? Optional.empty() : cluster.loggedDamage();
    if (damage.isPresent()) {
      throw new Stalled("damage that nobody had caused: " + damage.get());
    }
  }

  /** The fault's bound on stalls holds from now until the result is run. */
  private Runnable watchStalls(Fault fault) throws InterruptedException, Stalled {
    if (fault.maxStallMs().isEmpty()) {
      return () -> {};
    }
    int maxMs = fault.maxStallMs().getAsInt();
    boolean ampleRoom =
        !fault.setsItsBacklog()
            && bed.reports().stream()
                .allMatch(report -> report.gauges().fillPermille() < AMPLE_ROOM_PERMILLE);
    History history = bed.history();
    long startUs = history.nowUs();
    return () ->
        history.add(
            new Entry.MinorityFault(history.since(startUs), fault.name(), maxMs, ampleRoom));
  }

  /**
   * The farm needs over a minute for the events of the closed run, which would count against any
   * wait for room. So they meet a fault that has no such wait, and are then finished.
   */
  private void strikeItsBacklog(int node, int holdMs)
      throws IOException, InterruptedException, Stalled {
    Fault kind = anyCleanFailure();
    bed.note("  %s (node %d) meets its backlog".formatted(kind, node));
    Runnable boundStalls = watchStalls(kind);
    strike(kind, node, holdMs);
    cluster.startAll();
    bed.awaitCopies();
    bed.awaitService();
    boundStalls.run();
    bed.finishRuns();
  }

  private Fault anyCleanFailure() {
    List<Fault> kinds = List.of(Fault.KILL_ONE, Fault.WIPE, Fault.PAUSE, Fault.ISOLATE);
    return kinds.get(random.nextInt(kinds.size()));
  }

  /** Five replicas must bear any two failures, so a fault of one node gets a second beside it. */
  private void strikeTwo(Fault fault, int node, int holdMs)
      throws IOException, InterruptedException, Stalled {
    int second = bed.pick(1, List.of(node)).get(0);
    switch (fault) {
      case KILL_ONE, PAUSE, ISOLATE, CUT_PAIR, CUT_ONE_WAY -> {
        failToo(second);
        strike(fault, node, holdMs);
      }
      case WIPE, ROLL_BACK -> {
        strike(fault, node, holdMs);
        failToo(second);
        bed.endure(holdMs);
      }
      default -> strike(fault, node, holdMs);
    }
    cluster.nodes.get(second).signal("CONT");
    cluster.network.heal();
  }

  private void failToo(int node) throws IOException, InterruptedException {
    Fault kind = anyCleanFailure();
    bed.note("  and %s (node %d)".formatted(kind, node));
    switch (kind) {
      case KILL_ONE -> cluster.kill(List.of(node));
      case WIPE -> cluster.destroy(List.of(node));
      case PAUSE -> cluster.nodes.get(node).signal("STOP");
      default -> links.partition(kind, node);
    }
  }

  private void strike(Fault fault, int node, int holdMs)
      throws IOException, InterruptedException, Stalled {
    switch (fault) {
      case KILL_ONE -> nodes.kill(node, holdMs);
      case KILL_ALL -> bed.killAllBut(List.of(), holdMs);
      case KILL_MAJORITY -> nodes.killMajority(node, holdMs);
      case KILL_GATEWAY -> cluster.gateway.kill();
      case PAUSE -> nodes.pause(node, holdMs);
      case WIPE -> cluster.destroy(List.of(node));
      case ROLL_BACK -> disks.rollBack(node, holdMs);
      case FLIP_BITS -> disks.flipBits(node, holdMs);
      case FILL -> loads.fill(holdMs);
      case CLOG -> loads.clog(harsh);
      case DRAIN -> nodes.drain(node);
      case ISOLATE, CUT_PAIR, CUT_ONE_WAY -> {
        links.partition(fault, node);
        bed.endure(holdMs);
        cluster.network.heal();
      }
      case LAG_NODE -> endLag(links.lagNode(node), holdMs);
      case LAG_CLIENTS -> {
        links.lagClients(holdMs);
        endLag(node, holdMs);
      }
      case SLOW_DISK -> disks.slowDown(oneOrAll(node), holdMs);
      case DEAD_DATA_LINKS -> sicknesses.killDataLinks(node);
      case LARGE_PACKETS_LOST -> sicknesses.dropLargePackets(node);
      case DEAF_WHEN_FULL -> sicknesses.deafenWhenFull(node);
      case HUNG_DISK -> sicknesses.hangDisk(node);
      case KILL_IN_CLOSE -> loads.killInClose(oneOrAll(node));
      case SPARSE -> loads.killAfterSparseEvents(holdMs);
      case FLOOD_AND_HOLD -> loads.floodAndHold();
      case CHURN -> loads.churn(false);
      case CHURN_DEFAULT_WINDOW -> loads.churn(true);
      case ALWAYS_RELEASE -> loads.alwaysRelease();
      case DESTROY_WHEN_FULL -> nodes.destroyWhenFull(node);
      case DESTROY_IN_BURST -> nodes.destroyInBurst(node, holdMs);
      case DESTROY_IN_BACKLOG -> nodes.destroyInBacklog(node);
      case LATE_WITNESS -> disks.rollBackWithLateWitness(node);
      case DAMAGED_TAIL -> disks.damageTail(node);
      case ROLL_BACK_BEHIND_CUT -> disks.rollBackBehindCut(node);
      case FAILOVERS -> mixes.failOver(List.of());
      case DISKS_IN_FAILOVERS -> mixes.failOver(bed.minorityWith(node));
      case DECLARE_LOST -> orders.declareLost(node, holdMs);
      case ZONE_OUT -> orders.takeZoneOut(node, LONG_HOLD_MS);
      case DISCARD -> orders.discard(oneOrAll(node));
      case STOP_GROUPS -> nodes.stopGroups(node, holdMs);
      case COUNT_COPIES -> disks.countCopies();
    }
  }

  /** Ends the lag, after a while or, if harsh, after another fault. */
  private void endLag(int victim, int holdMs) throws IOException, InterruptedException, Stalled {
    if (harsh && random.nextInt(4) > 0) {
      List<Fault> sequels = List.of(Fault.KILL_ONE, Fault.PAUSE, Fault.DRAIN);
      Fault sequel = sequels.get(random.nextInt(cluster.shape.hasSpareNode() ? 3 : 2));
      // As likely within a handover as after it.
      int afterMs = 1 << random.nextInt(4, 12);
      bed.note("  %s (node %d) follows in %d ms".formatted(sequel, victim, afterMs));
      Thread.sleep(afterMs);
      strike(sequel, victim, holdMs);
    } else {
      bed.endure(holdMs);
    }
    links.endLag();
  }

  private List<Integer> oneOrAll(int node) {
    return random.nextBoolean() ? List.of(node) : bed.allBut(List.of());
  }
}
