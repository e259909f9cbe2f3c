package org.evbuf.server.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunTable;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.Footprint;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** An owner's configs of its group's runs. It carries their changes from the map into the log. */
public final class RunConfigs {
  /** So much for a group's runs needs no room, so that even an overfull one takes a few. */
  private static final int USUAL_RUN_BYTES = 4 << 10;

  private final int resultReserveBytes;
  private final Space space;
  private final MapMachine cachedMap;
  private final OwnerState owner;
  private final EventReplica replica;

  /** The newest config of each run that is in the log, applied or not. */
  private final Map<Long, RunConfig> proposedConfig = new HashMap<>();

  /** The runs as they were when the group last had all their changes. */
  private RunTable followedRuns = ClusterMap.NONE.runTable();

  /** What the configs that are not yet applied add to a checkpoint. */
  private long proposedRunBytes;

  /** Whether a new run has found no room since the map was last followed. */
  private boolean runsWait;

  private long mapVersion;
  private boolean stepping;
  private boolean closedARun;

  RunConfigs(ReplicaEnvironment node, OwnerState owner, EventReplica replica) {
    resultReserveBytes = node.store().sizes().resultReserveBytes();
    space = node.space();
    cachedMap = node.cachedMap();
    this.owner = owner;
    this.replica = replica;
  }

  /** The run's config, which is proposed if the log lacks it. Null if this node knows of none. */
  public @Nullable RunConfig learn(long run) {
    RunConfig known = knownConfig(run);
    RunRecord record = known != null ? null : cachedMap.map().run(run).orElse(null);
    return record == null ? known : learn(record);
  }

  /** As {@link #learn(long)}, but it proposes nothing, and so needs no room. */
  public @Nullable RunConfig loggedOrMapped(long run) {
    RunConfig known = knownConfig(run);
    RunRecord record =
        known != null || replica.events().awaitsMap()
            ? null
            : cachedMap.map().run(run).orElse(null);
    return record == null ? known : RunConfig.of(cachedMap.map(), record, replica.group);
  }

  private @Nullable RunConfig knownConfig(long run) {
    RunConfig proposed = proposedConfig.get(run);
    return proposed != null ? proposed : replica.queries().config(run);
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
    owner.propose(new Command.RequireMap(cachedMap.map().version()), waiter);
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
      owner.recentOrders.onOpened(config.run());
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
    owner.timers.lastStepToward(config).ifPresent(marks -> owner.propose(marks, reply -> {}));
    requireMap(reply -> {});
    return configure(bare, growthOf(bare, known));
  }

  /** Each stage has a reserve for results, which the group's runs share. */
  private long newReserveBytes(RunConfig config) {
    long newStages =
        Math.max(0, config.settings().stages().filters() - replica.queries().mostFilterStages());
    return newStages * resultReserveBytes;
  }

  private static long growthOf(RunConfig config, @Nullable RunConfig known) {
    long knownBytes = known == null ? 0 : Footprint.ofSavedRun(known);
    return Math.max(0, Footprint.ofSavedRun(config) - knownBytes);
  }

  private RunConfig configure(RunConfig config, long bytes) {
    proposedConfig.put(config.run(), config);
    proposedRunBytes += bytes;
    owner.propose(
        new Command.Configure(config),
        reply -> {
          proposedConfig.remove(config.run(), config);
          proposedRunBytes -= bytes;
          closedARun |= config.closed();
          owner.holders.onRunChanged(config.run());
        });
    return config;
  }

  /** Every group gets a run at once, and hears late what the others took. */
  private boolean hasRoomForRuns(long moreBytes, long reserveBytes) {
    long bytes = proposedRunBytes + moreBytes;
    ClusterMap.Shape shape = cachedMap.map().shape();
    long ofNodeBytes = 2 * bytes * shape.groupsPerNode() * shape.replicas();
    NodeHealth health = owner.members.ofFollowing();
    boolean fits =
        space.fitsRuns(health.headroomBytes(), ofNodeBytes)
            && (reserveBytes == 0 || Space.takenByIndexBytes(reserveBytes) <= health.creditBytes());
    return !runsWait
        && (fits || replica.queries().savedRunBytes() + bytes + reserveBytes <= USUAL_RUN_BYTES);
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
    return !replica.queries().active(record.run())
        && !proposedConfig.containsKey(record.run())
        && (record.state() == RunRecord.State.CLOSED || replica.queries().closed(record.run()));
  }

  /** If the run's new config would mark many events at once, marks some first and says so. */
  private boolean stepToward(RunRecord record) {
    RunConfig config = RunConfig.of(cachedMap.map(), record, replica.group);
    Command step = config == null ? null : owner.timers.stepToward(config);
    if (step != null) {
      CoverageMark.MARKED_IN_STEPS.reached();
      stepping = true;
      mapVersion = 0;
      owner.propose(
          step,
          reply -> {
            stepping = false;
            if (reply instanceof Reply.Done && owner.lasts()) {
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
}
