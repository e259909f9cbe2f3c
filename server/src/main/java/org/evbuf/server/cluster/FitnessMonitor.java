package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.fitness.Assessor;
import org.evbuf.server.fitness.Observation;
import org.evbuf.server.fitness.ProcessorMeter;
import org.evbuf.server.fitness.Supply;
import org.evbuf.server.peer.LinkMonitor;
import org.evbuf.server.peer.NodeLoad;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.Leadership;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.scheduler.PutDelay;
import org.evbuf.server.scheduler.SyncDelay;
import org.evbuf.server.support.Ticks;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gathers what this node's {@link Assessor} goes by, and what the node tells others of itself. */
public final class FitnessMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(FitnessMonitor.class);

  private static final int JUST_HEARD_MS = 2 * Ticks.PER_HEARTBEAT * Ticks.TICK_MS;

  /** By then a restarted node has its readouts back, and has compiled the path of a put. */
  private static final int COLD_MS = 15_000;

  /** A probe takes this long at the rate that is in doubt. */
  private static final int PROBE_MS = 250;

  private final NodeSettings settings;
  private final LongSupplier clockMs;
  private final PeerTable peers;
  private final Replicas replicas;
  private final Load load;
  private final PutDelay putDelay;
  private final SyncDelay syncDelay;
  private final IntSupplier clients;
  private final Consumer<NodeDecision> decisions;
  private final ProcessorMeter processor = new ProcessorMeter(Assessor.PERIOD_MS);
  private final Assessor assessor = new Assessor();
  private final long coldUntilMs;
  private Set<Long> neighbours = Set.of();
  private List<Long> unreached = List.of();
  private Fitness fitness = Fitness.USUAL;
  private boolean unreachable;
  private int roundTripMs;
  private int uplinkBytesPerS;
  private int askedProbeBytes;
  private long assessedMs;

  public FitnessMonitor(
      NodeSettings settings,
      LongSupplier clockMs,
      PeerTable peers,
      Replicas replicas,
      Load load,
      PutDelay putDelay,
      SyncDelay syncDelay,
      IntSupplier clients,
      Consumer<NodeDecision> decisions) {
    this.settings = settings;
    this.clockMs = clockMs;
    this.peers = peers;
    this.replicas = replicas;
    this.load = load;
    this.putDelay = putDelay;
    this.syncDelay = syncDelay;
    this.clients = clients;
    this.decisions = decisions;
    coldUntilMs = clockMs.getAsLong() + (replicas.held().isEmpty() ? 0 : COLD_MS);
  }

  public void setNeighbours(Set<Long> nodes) {
    neighbours = nodes;
  }

  /** Whether most of this node's clients are cut off from it. */
  public void setUnreachable(boolean cutOff) {
    unreachable = cutOff;
  }

  /**
   * Says whether the reason for the verdict has changed.
   *
   * @param diskBusyMs the time of the sync or read that the disk is at
   */
  public boolean tick(long diskBusyMs) {
    long nowMs = clockMs.getAsLong();
    long elapsedMs = nowMs - assessedMs;
    if (elapsedMs < Assessor.PERIOD_MS - Ticks.TICK_MS / 2) {
      return false;
    }
    assessedMs = nowMs;
    settings.processors().read().ifPresent(times -> processor.add(nowMs, times));
    Fitness before = fitness;
    fitness = assessor.assess(observe(diskBusyMs), elapsedMs);
    if (fitness.reason() == before.reason()) {
      return false;
    } else if (!fitness.fit()) {
      decisions.accept(
          NodeDecision.verdict(nowMs, NodeDecision.Kind.OWN_VERDICT, fitness, peers.selfId()));
      LOG.warn(
          "This node is unfit to own groups: {}. It gets {}% of a core, syncs take {} ms, round trips {} ms, and its uplink has shown {} kB/s",
          fitness.reason().text(),
          processor.percent(),
          syncDelay.longestMs(),
          roundTripMs,
          uplinkBytesPerS / 1000);
    } else if (!before.fit()) {
      LOG.info("This node is fit again");
    }
    peers.greet(neighbours);
    return true;
  }

  private Observation observe(long diskBusyMs) {
    List<Supply> living = new ArrayList<>();
    List<Supply> justHeard = new ArrayList<>();
    List<Long> down = new ArrayList<>();
    int nearestMs = Integer.MAX_VALUE;
    long congestedBytesPerS = 0;
    long wantedProbeBytes = 0;
    uplinkBytesPerS = 0;
    for (long node : neighbours) {
      if (peers.fitnessOf(node).down()) {
        down.add(node);
      }
      if (peers.live(node)) {
        NodeLoad there = peers.healthOf(node).load();
        living.add(there.supply());
        if (peers.heardWithin(node, JUST_HEARD_MS)) {
          justHeard.add(there.supply());
        }
        wantedProbeBytes = Math.max(wantedProbeBytes, there.probeBytes());
        nearestMs = Math.min(nearestMs, peers.links.roundTripMsTo(node));
        uplinkBytesPerS = Math.max(uplinkBytesPerS, peers.links.bytesPerSTo(node));
        congestedBytesPerS +=
            peers.links.dataLinkCongested(node) ? peers.links.bytesPerSTo(node) : 0;
      }
    }
    unreached = down;
    roundTripMs = nearestMs == Integer.MAX_VALUE ? 0 : nearestMs;
    boolean congested = replicas.leading().stream().anyMatch(this::waitsForALink);
    int probeBytes = boundedProbe(assessor.doubtedBytesPerS() * PROBE_MS / 1000);
    askedProbeBytes = congested ? probeBytes : 0;
    peers.links.setRateProbeBytes(boundedProbe(Math.max(probeBytes, wantedProbeBytes)));
    return new Observation(
        supply(),
        living,
        justHeard,
        diskBusyMs,
        congested ? OptionalLong.of(congestedBytesPerS) : OptionalLong.empty(),
        peers.links.linkFault().worse(ownFault()));
  }

  /** A follower that reads slowly congests its link too, so only fit ones count. */
  private boolean waitsForALink(Replica replica) {
    Leadership<?> leadership = replica.leadership();
    return leadership != null
        && leadership.commitLagTicks() >= LinkMonitor.CONGESTED_MS / Ticks.TICK_MS
        && replica.members().voters().stream()
            .anyMatch(
                voter ->
                    peers.links.dataLinkCongested(voter)
                        && peers.healthOf(voter).load().fitness().fit());
  }

  private static int boundedProbe(long bytes) {
    return (int) Math.min(bytes, LinkMonitor.MAX_RATE_PROBE_BYTES);
  }

  private Reason ownFault() {
    if (peers.healthOf(peers.selfId()).overfull()) {
      return Reason.OVERFULL;
    } else if (unreachable) {
      return Reason.UNREACHABLE;
    }
    return settings.warming().getAsBoolean() ? Reason.WARMING : Reason.NONE;
  }

  private Supply supply() {
    return new Supply(processor.percent(), syncDelay.longestMs(), roundTripMs, uplinkBytesPerS);
  }

  /** What this node tells the others. */
  public NodeLoad ownLoad() {
    long nowMs = clockMs.getAsLong();
    return new NodeLoad(
        load.waitMs(),
        putDelay.usualMs(),
        (int) (100 * load.room()),
        replicas.ledGroups(),
        clients.getAsInt(),
        nowMs < coldUntilMs,
        supply(),
        fitness,
        askedProbeBytes,
        unreached);
  }
}
