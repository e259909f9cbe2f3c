package org.evbuf.simulator.cluster;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Boot;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.config.NodeSettings;
import org.evbuf.server.core.CallGate;
import org.evbuf.server.core.NodeCore;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.peer.Marker;
import org.evbuf.server.replica.RecoveredState;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.UnusableDiskException;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.CpuCost;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.SimDisk;
import org.evbuf.simulator.world.Timeline;
import org.jspecify.annotations.Nullable;

/** A host and a disk, on which the real {@link NodeCore} is started and stopped. */
public final class SimNode {
  private static final int SETTLED_MS = 3_000;

  private final Timeline timeline;
  private final SeededRandom random;
  private final Host host;
  private final SimDisk disk;
  private NodeSettings settings;
  private final Map<Long, ByteBuffer> markers = new HashMap<>();
  private MemoryBudget memory = MemoryBudget.unlimited();
  private boolean hasCauseToWait;
  private boolean awaitsController;
  private @Nullable Runnable cure;
  private boolean mayFollow;
  private long unsettledMs;
  private long dumpedUs = Long.MIN_VALUE;
  private @Nullable NodeCore core;
  private ClusterMap newestMap = ClusterMap.NONE;
  private long clockErrorMs;
  private long bootId;
  private CpuCost cost = CpuCost.FREE;

  SimNode(Timeline timeline, SeededRandom random, Host host, SimDisk disk, NodeSettings settings) {
    this.timeline = timeline;
    this.random = random;
    this.host = host;
    this.disk = disk;
    this.settings = settings;
    bootId = Integer.toUnsignedLong(settings.address().hashCode());
    configure(settings.zone(), settings.dumped());
  }

  public Host host() {
    return host;
  }

  public SimDisk disk() {
    return disk;
  }

  public String zone() {
    return settings.zone();
  }

  /** Call while it is stopped. */
  public void setZone(String zone) {
    configure(zone, settings.dumped());
  }

  /** Leaves the receipt of {@code evbuf dump --release}. Call while it is stopped. */
  public void releaseByDump() {
    RecoveredState state = new RecoveredState(new Recovery(disk, settings.sizes()), () -> 0);
    state.load();
    configure(zone(), state.prepareDump());
    dumpedUs = timeline.nowUs();
  }

  /** A fragment that a node has dropped from a log, as a dump gives it. */
  @SuppressWarnings("ArrayRecordComponent")
  public record DroppedPut(Key key, byte[] value) {}

  /** Those that a dump would find after a power cut. */
  public List<DroppedPut> droppedPuts() {
    StoredGroups stored = new StoredGroups(disk.durablePart(), settings.sizes());
    return stored.groups().stream()
        .flatMap(group -> stored.read(group).dropped().stream())
        .flatMap(dropped -> dropped.layers().stream().flatMap(List::stream))
        .flatMap(SimNode::putsOf)
        .toList();
  }

  private static Stream<DroppedPut> putsOf(StoredEvent event) {
    Grant grant = event.grant();
    return IntStream.of(event.saved())
        .mapToObj(
            each ->
                new DroppedPut(
                    new Key(grant.run(), grant.event(), each), event.read(each).value()));
  }

  public boolean dumpedSince(long timeUs) {
    return dumpedUs >= timeUs;
  }

  private void configure(String zone, DumpReceipt dumped) {
    settings =
        new NodeSettings(
            settings.address(),
            zone,
            settings.seeds(),
            settings.indexBytes(),
            settings.sizes(),
            settings.limits(),
            settings.warming(),
            host.processor(),
            dumped,
            () -> new Boot(bootId, timeline.nowMs()));
  }

  public boolean up() {
    return core != null && host.program().alive();
  }

  /** Whether it is up, and not half dead for good. Nothing is demanded of any other. */
  public boolean works() {
    return up() && cure == null;
  }

  /** Whether its replicas count as copies, if their owners say so. */
  boolean follows() {
    return works() || (up() && mayFollow);
  }

  /** It stays half dead until {@link #heal}. */
  public void onHalfDead(Runnable itsCure, boolean mayStillFollow) {
    cure = itsCure;
    mayFollow = mayStillFollow;
  }

  public void heal() {
    if (cure != null) {
      cure.run();
      cure = null;
    }
  }

  /** Does nothing if it is up. */
  public void start() {
    if (up()) {
      return;
    }
    hasCauseToWait |= disk.rotten();
    awaitsController = true;
    unsettledMs = timeline.nowMs();
    Program program = host.boot();
    program.shiftClock(clockErrorMs);
    NodeCore started = recover(program);
    configure(zone(), DumpReceipt.NONE);
    newestMap = map();
    core = started;
    host.listen(new CallGate(started));
    program.setCost(cost);
    program.drive(() -> turn(started), started::dueMs);
    timeline.trace("%s starts as %d", this, started.report().id());
  }

  private void turn(NodeCore running) {
    try {
      running.turn();
    } catch (UnusableDiskException refusal) {
      // The process ends, and meets the same refusal when it is started again.
      kill();
      start();
    }
  }

  /** That of its latest start. */
  public MemoryBudget memory() {
    return memory;
  }

  private NodeCore recover(Program program) {
    try {
      memory = new MemoryBudget(settings.limits().budgetBytes());
      return new NodeCore(
          settings,
          memory,
          disk,
          this::markerOf,
          host,
          host,
          program::clockMs,
          random.fork().generator());
    } catch (UnusableDiskException refusal) {
      if (!disk.rotten()) {
        throw refusal;
      }
      // What the message tells an operator to do.
      disk.wipe();
      return recover(program);
    }
  }

  private ByteBuffer markerOf(long id) {
    return markers.computeIfAbsent(id, first -> ByteBuffer.allocate(Marker.BYTES));
  }

  /** Whether it has lost power, or started on a damaged or older disk, and not settled since. */
  public boolean hasCauseToWait() {
    return hasCauseToWait;
  }

  /**
   * Call often while it is up. Once all its waits are long over, their cause excuses no more. Only
   * a controller with an owner can tell it which groups are newer than its start, and need no wait.
   */
  void noteTrust(ClusterMap newest, boolean controllerHasOwner) {
    awaitsController &= !controllerHasOwner;
    if (!host.program().running()
        || awaitsController
        || !replicas().stream().allMatch(SimNode::serves)
        || votesBlank()
        || lacksAGroupOf(newest)) {
      unsettledMs = timeline.nowMs();
    } else if (timeline.nowMs() - unsettledMs > SETTLED_MS) {
      hasCauseToWait = false;
    }
  }

  /** Only the report shows such a voter. Its witnesses bind it until it has their state. */
  private boolean votesBlank() {
    return report().replicas().stream().anyMatch(replica -> replica.lastIndex() == 0);
  }

  /** Its wait there begins only once it hears from that group. */
  private boolean lacksAGroupOf(ClusterMap newest) {
    long id = report().id();
    return newest.groups().stream()
        .filter(group -> group.members().voters().contains(id))
        .anyMatch(group -> replicas().stream().noneMatch(replica -> replica.group == group.id()));
  }

  private static boolean serves(Replica replica) {
    return replica.rollbackGuard().waitOver() && replica.leader() != 0;
  }

  /** Call while it is stopped. */
  public void restore(SimDisk.Backup backup) {
    hasCauseToWait = true;
    disk.restore(backup);
  }

  /** Copies the machine's disk and markers. Run the result while it is stopped, to restore both. */
  public Runnable snapshot() {
    SimDisk.Backup backup = disk.backUp();
    Map<Long, ByteBuffer> memory = new HashMap<>();
    markers.forEach((id, marker) -> memory.put(id, copyOf(marker)));
    return () -> {
      restore(backup);
      memory.forEach((id, marker) -> markers.put(id, copyOf(marker)));
    };
  }

  private static ByteBuffer copyOf(ByteBuffer marker) {
    return ByteBuffer.allocate(Marker.BYTES).put(0, marker, 0, Marker.BYTES);
  }

  /** Ends the process. The machine keeps its markers. */
  public void kill() {
    timeline.trace("%s is killed", this);
    host.kill();
    disk.onKill();
  }

  /** Stops it, and leaves nothing of its cluster. */
  void wipe() {
    kill();
    disk.wipe();
    core = null;
    newestMap = ClusterMap.NONE;
  }

  public void cutPower() {
    timeline.trace("%s loses power", this);
    markers.clear();
    bootId += 1L << Integer.SIZE;
    hasCauseToWait = true;
    host.cutPower();
    disk.onPowerCut();
  }

  /** The node stops, and the writes that it was syncing are in any state. */
  public void failSync() {
    kill();
    disk.onFailedSync();
  }

  /** Sets how wrong the wall clock will be at the next start. */
  public void setClockErrorMs(long clockErrorMs) {
    this.clockErrorMs = clockErrorMs;
  }

  /** From now on, and after each restart. */
  public void setCost(CpuCost cost) {
    this.cost = cost;
    host.program().setCost(cost);
  }

  /** The running core, or the last one. */
  NodeCore core() {
    return Objects.requireNonNull(core, "the node has never started");
  }

  public NodeReport report() {
    return core().report();
  }

  public List<Replica> replicas() {
    return core().replicas();
  }

  /** The newest that it has had. A restart may take the node itself back to an older one. */
  public ClusterMap map() {
    return core != null && core.map().supersedes(newestMap) ? core.map() : newestMap;
  }

  @Override
  public String toString() {
    return host.toString();
  }
}
