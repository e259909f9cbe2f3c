package org.evbuf.server.cluster;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.ShareSignal;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.controller.Uptime;
import org.evbuf.server.peer.Distances;
import org.evbuf.server.peer.Level;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.ShareGossip;
import org.evbuf.server.replica.Replicas;
import org.evbuf.server.support.Ticks;

/**
 * Spreads warnings, fill levels and filters' failures to all nodes, without the controller.
 *
 * <p>A node talks to those 1, 2, 3, 9, 27... places from it in the map: 14 of 500, and any node is
 * within 6 hops. A warning loses one from its hop count at each, so once its origin stops renewing
 * it, or dies, it runs out everywhere. The nodes also keep one clock of busy time and one of uptime
 * between them, and each works out the {@link StoppedGroups} from what it hears.
 */
public final class BusyGossip {
  private static final int HEARTBEAT_TICKS = 6 * Ticks.PER_HEARTBEAT;
  private static final int HEARTBEAT_MS = HEARTBEAT_TICKS * Ticks.TICK_MS;
  private static final int FILL_CHANGE_TICKS = 3 * Ticks.PER_HEARTBEAT;

  /** A smaller change waits for the heartbeat, since a working node's fill changes all the time. */
  private static final int FILL_CHANGE_PERMILLE = 10;

  private static final int FORGET_MS = 1500;

  /** Distances take a byte a group, so unchanged ones are repeated seldom, in case of a loss. */
  private static final int REPEAT_DISTANCES_MS = 1000;

  /** Extra hops, so that a warning also arrives when it must go around dead nodes. */
  private static final int SPARE_HOPS = 3;

  /** A longer step of the clock is a pause of this process, in which it knew nothing. */
  static final int MAX_STEP_MS = 1000;

  private record Heard(PeerMessage.Pressure pressure, long atMs) {}

  private final LongSupplier clockMs;
  private final MapMachine cachedMap;
  private final PeerTable peers;
  private final Replicas replicas;
  private final StoppedGroups stopped;
  private final Map<Long, Heard> heard = new HashMap<>();
  private List<Long> targets = List.of();
  private long mapVersion = -1;
  private int hops = 1;
  private PeerMessage.Pressure sent =
      new PeerMessage.Pressure(0, 0, new int[1], BusyTime.NONE, 0, Optional.empty(), List.of());
  private long distancesSentMs;
  private long believedUntilMs;
  private BusySignal signal = new BusySignal(BusySignal.Cause.NONE, 0);
  private boolean informed;
  private boolean needsNoOthers;
  private BusyTime busyTime = BusyTime.NONE;
  private long clusterUptimeMs;
  private long ownUptimeMs;
  private long countedMs;

  public BusyGossip(
      LongSupplier clockMs, MapMachine cachedMap, PeerTable peers, Replicas replicas) {
    this.clockMs = clockMs;
    this.cachedMap = cachedMap;
    this.peers = peers;
    this.replicas = replicas;
    stopped = new StoppedGroups(peers.selfId());
  }

  public void tellFilterFailures() {
    List<PeerMessage.Sighting> news = peers.failures.takeUntold(clockMs.getAsLong());
    if (!news.isEmpty()) {
      targets.forEach(target -> peers.send(target, new PeerMessage.FilterFailed(news)));
    }
  }

  /** Whether the run's trigger is told to pause. */
  public boolean pauses(long run) {
    return signal.busy() || shares().stream().anyMatch(share -> share.run() == run && share.busy());
  }

  public BusySignal signal() {
    return signal;
  }

  /**
   * False for a node that hears none of the others, or counts them all as sick, and so can't speak
   * for the cluster. The only voter of every group can.
   */
  public boolean informed() {
    return informed;
  }

  /**
   * Whether groups seem stopped to a node that reaches no more than half of the nodes. It can't
   * tell if those are dead or only cut off from it, but a client that asks them can. Nor can one
   * tell whose map is behind, as the runs that it judges may have closed.
   */
  public boolean doubtful() {
    return signal.cause() == BusySignal.Cause.STOPPED
        && (!stopped.reachesMostNodes() || peers.anyHasMapAfter(mapVersion, targets));
  }

  public Reply.Signal reply() {
    byte[] served =
        signal.cause() == BusySignal.Cause.STOPPED ? stopped.served().toByteArray() : new byte[0];
    return new Reply.Signal(signal, doubtful(), served, mapVersion, shares());
  }

  public List<ShareSignal> shares() {
    return peers.shares.signals();
  }

  /** A client holds that groups are stopped, so this is dead time even if it is doubtful here. */
  public void onStopBelieved() {
    believedUntilMs = clockMs.getAsLong() + FORGET_MS;
  }

  List<Integer> stoppedGroups() {
    byte[] distances = stopped.distances().groups();
    return IntStream.range(0, distances.length)
        .filter(group -> distances[group] == Distances.UNREACHABLE)
        .boxed()
        .toList();
  }

  /** Since the cluster was formed. */
  BusyTime busyTime() {
    countToNow();
    return busyTime;
  }

  /** For how long any node has run since the cluster was formed. */
  long clusterUptimeMs() {
    countToNow();
    return clusterUptimeMs;
  }

  Uptime uptime(List<Boot> boots) {
    return new Uptime(clusterUptimeMs(), ownUptimeMs, isLeftInDoubt(), boots);
  }

  /** Counts up to now first, or the time since the last tick would be counted twice. */
  void advanceTo(BusyTime otherBusyTime, long otherUptimeMs) {
    countToNow();
    busyTime = busyTime.max(otherBusyTime);
    clusterUptimeMs = Math.max(clusterUptimeMs, otherUptimeMs);
  }

  private boolean isLeftInDoubt() {
    return doubtful() && clockMs.getAsLong() >= believedUntilMs;
  }

  /** Time that this node can't judge is no uptime, so that the controller finds it missing. */
  private void countToNow() {
    long nowMs = clockMs.getAsLong();
    long stepMs = nowMs - countedMs;
    countedMs = nowMs;
    if (stepMs < 0 || stepMs > MAX_STEP_MS || isLeftInDoubt()) {
      ownUptimeMs = 0;
      return;
    }
    ownUptimeMs += stepMs;
    clusterUptimeMs += stepMs;
    if (stepMs > 0) {
      busyTime = busyTime.plus(signal.cause(), stepMs);
    }
  }

  public void hear(PeerMessage.FilterFailed failed) {
    failed.sightings().forEach(failure -> peers.failures.hear(failure, clockMs.getAsLong()));
  }

  public void hear(long from, PeerMessage.Pressure pressure) {
    heard.put(from, new Heard(pressure, clockMs.getAsLong()));
    advanceTo(pressure.busyTime(), pressure.uptimeMs());
    stopped.hear(from, pressure.distances(), clockMs.getAsLong());
  }

  /**
   * Merges this node's own state with what it has heard, and sends the result on if that is due.
   */
  public void tick(
      long number,
      boolean full,
      boolean overloaded,
      int fillPermille,
      Collection<ShareSignal> shares) {
    long nowMs = clockMs.getAsLong();
    // The time up to now counts by the last signal, and by the map that it came from.
    BusyTime counted = busyTime();
    followMap();
    heard.values().removeIf(last -> nowMs - last.atMs > FORGET_MS);
    // The groups go on without a node that doesn't work, so its room is of no account.
    boolean working = !peers.ownFitness().down();
    Level space = Level.own(full && working, working ? fillPermille : 0, hops);
    int overloadedHops = overloaded && working ? hops : 0;
    List<ShareGossip.News> heardShares = new ArrayList<>();
    for (Map.Entry<Long, Heard> each : heard.entrySet()) {
      if (peers.sick(each.getKey())) {
        continue;
      }
      Heard last = each.getValue();
      space = space.merge(new Level(last.pressure.fullHops(), last.pressure.fillWithin()));
      overloadedHops = Math.max(overloadedHops, last.pressure.overloadedHops() - 1);
      heardShares.addAll(last.pressure.shares());
    }
    boolean shareNews = peers.shares.merge(working ? shares : List.of(), heardShares, hops, nowMs);
    boolean news = stopped.tick(cachedMap.map(), replicas.held(), hops, HEARTBEAT_MS, nowMs);
    Optional<Distances> distances =
        news || nowMs - distancesSentMs >= REPEAT_DISTANCES_MS
            ? Optional.of(stopped.distances())
            : Optional.empty();
    PeerMessage.Pressure now =
        new PeerMessage.Pressure(
            space.warningHops(),
            overloadedHops,
            space.fillWithin(),
            counted,
            clusterUptimeMs,
            distances,
            peers.shares.news());
    informed =
        cachedMap.map().clusterId() != 0
            && (needsNoOthers || heard.keySet().stream().anyMatch(node -> !peers.sick(node)));
    signal = new BusySignal(causeOf(now), space.fillPermille());
    boolean moved = differsMuch(now.fillWithin(), sent.fillWithin());
    if (news
        || shareNews
        || now.fullHops() != sent.fullHops()
        || overloadedHops != sent.overloadedHops()
        || number % (moved ? FILL_CHANGE_TICKS : HEARTBEAT_TICKS) == 0) {
      sent = now;
      distancesSentMs = distances.isPresent() ? nowMs : distancesSentMs;
      for (long target : targets) {
        peers.send(target, now);
        peers.links.resetIfSilent(target);
      }
    }
  }

  private static boolean differsMuch(int[] fills, int[] others) {
    boolean differs = fills.length != others.length;
    for (int hop = 0; !differs && hop < fills.length; hop++) {
      differs = Math.abs(fills[hop] - others[hop]) >= FILL_CHANGE_PERMILLE;
    }
    return differs;
  }

  private BusySignal.Cause causeOf(PeerMessage.Pressure pressure) {
    if (pressure.fullHops() > 0) {
      return BusySignal.Cause.FULL;
    } else if (stopped.tooMany()) {
      return BusySignal.Cause.STOPPED;
    }
    return pressure.overloadedHops() > 0 ? BusySignal.Cause.OVERLOADED : BusySignal.Cause.NONE;
  }

  private void followMap() {
    if (mapVersion == cachedMap.map().version()) {
      return;
    }
    mapVersion = cachedMap.map().version();
    List<Long> ids =
        cachedMap.map().nodes().stream()
            .filter(node -> !node.retired())
            .map(ClusterMap.Node::id)
            .toList();
    // Dead nodes could cut the ring in two, but once they are repaired they are in no group.
    Set<Long> placed = new HashSet<>();
    cachedMap.map().groups().forEach(group -> placed.addAll(group.target()));
    List<Long> holders = ids.stream().filter(placed::contains).toList();
    hops = offsetsIn(ids).size() + SPARE_HOPS;
    targets =
        Stream.of(ids, holders.contains(peers.selfId()) ? holders : ids)
            .flatMap(this::neighboursIn)
            .filter(id -> id != peers.selfId())
            .distinct()
            .toList();
    needsNoOthers =
        targets.isEmpty()
            || cachedMap.map().groups().stream()
                .allMatch(group -> group.members().isQuorum(voter -> voter == peers.selfId()));
  }

  private static List<Integer> offsetsIn(List<Long> ring) {
    List<Integer> offsets = new ArrayList<>(List.of(2));
    for (int offset = 1; offset < ring.size(); offset *= 3) {
      offsets.add(offset);
    }
    return offsets;
  }

  private Stream<Long> neighboursIn(List<Long> ring) {
    int place = Math.max(0, ring.indexOf(peers.selfId()));
    return ring.isEmpty()
        ? Stream.empty()
        : offsetsIn(ring).stream()
            .flatMap(offset -> Stream.of(place + offset, place - offset))
            .map(other -> ring.get(Math.floorMod(other, ring.size())));
  }
}
