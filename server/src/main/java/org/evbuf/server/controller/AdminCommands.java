package org.evbuf.server.controller;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.GroupLogs;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.LeftOuts;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.raft.Generation;
import org.evbuf.server.support.RoomForRuns;
import org.jspecify.annotations.Nullable;

/**
 * Decides on operators' requests to the controller. Each sees what those before it changed, and all
 * their changes make one edit.
 */
public final class AdminCommands {
  /** Each takes over a kilobyte in every replica, which no full node could refuse. */
  private static final int MAX_UNCLOSED_RUNS = 2048;

  /**
   * How large the map may be before each kind of order, as it travels in one frame. Any order can
   * add a copy of a run's settings, since equal ones are stored once. What matters less stops
   * sooner.
   */
  private enum MapLimit {
    LEAVE_OUTS("leave-outs", 3328 << 10),
    /** A usual run takes a byte or two. */
    NEW_RUNS("runs", 3840 << 10),
    CHANGES("runs", 4096 << 10),
    RESUMPTIONS("runs", 6144 << 10),
    /** A run closes once, so the limit on open runs bounds what closes add. */
    CLOSES("runs", Integer.MAX_VALUE);

    final String what;
    final int bytes;

    MapLimit(String what, int bytes) {
      this.what = what;
      this.bytes = bytes;
    }

    Reply refusal() {
      return invalid(
          "the cluster's record of its %s has reached its limit of %d bytes"
              .formatted(what, bytes));
    }
  }

  /** So much of each run's leave-outs needs no room, as it may be what frees some. */
  private static final int USUAL_LEFT_OUT_BYTES = 64;

  private static final Reply OUTGROWN =
      invalid(
          "the records of the cluster's runs have reached their limit, which is half of a node's"
              + " index or a third of its file. Give the nodes a larger heap, or replace them with larger ones");

  private static final Reply NO_ROOM =
      new Reply.Busy(
          Answer.NO_MAJORITY,
          "a node is too full for more records of runs, until events have been deleted");

  private final ClusterMap committed;
  private final RunSummaries summaries;
  private final NodeLiveness liveness;
  private final RoomForRuns roomForRuns;
  private final long identityDraw;
  private final MapEdit edit;

  private ClusterMap map;

  /** The group list that new runs get, once it has been worked out. */
  private int @Nullable [] newGroupList;

  private @Nullable Judges newJudges;

  /**
   * @param identityDraw see {@link #drawIdentities}
   */
  public AdminCommands(
      ClusterMap committed,
      RunSummaries summaries,
      NodeLiveness liveness,
      RoomForRuns roomForRuns,
      long identityDraw) {
    this.identityDraw = identityDraw;
    this.roomForRuns = roomForRuns;
    this.summaries = summaries;
    this.committed = committed;
    this.liveness = liveness;
    map = committed;
    edit = MapEdit.of(committed);
  }

  /**
   * A run's identity is its number plus this. One draw serves a whole term of the controller, in
   * which no number opens twice, so that the map needs no eight bytes for each run.
   */
  public static long drawIdentities(RandomGenerator random) {
    return random.nextLong(1, Long.MAX_VALUE);
  }

  /** The edit that must commit before any answer is given. It may be empty. */
  public MapEdit edit() {
    return edit;
  }

  /** The committed map, with the edit so far. */
  public ClusterMap map() {
    return map;
  }

  /** Returns the answer, or null if that is the map. */
  public @Nullable Reply decide(Request.ToController request) {
    if (request instanceof Request.OpenRun open) {
      return open(open.run(), open.settings().withEndings(List.of()), open.description());
    } else if (request instanceof Request.CloseRun close) {
      return withRun(close.run(), this::close);
    } else if (request instanceof Request.CloseBlock close) {
      return withRun(close.run(), run -> closeBlock(run, close.block()));
    } else if (request instanceof Request.End end) {
      return withRun(end.run(), run -> end(run, end.ending()));
    } else if (request instanceof Request.ChangeRun change) {
      return withRun(change.run(), run -> change(run, change.change()));
    } else if (request instanceof Request.BeginReplay replay) {
      return withRun(replay.run(), run -> beginReplay(run, replay.source()));
    } else if (request instanceof Request.Expect expect) {
      return withRun(expect.run(), run -> expect(run, expect));
    }
    Reply refusal =
        request instanceof Request.Finalize order
            ? new Finalization(map, liveness).order(order.level(), edit.raises())
            : new NodeOrders(map, liveness, forming(), edit.nodes()).decide(request);
    map = edit.applyTo(committed);
    return refusal;
  }

  private Reply withRun(long run, Function<RunRecord, Reply> action) {
    return map.run(run).map(action).orElseGet(() -> invalid("run " + run + " has not been opened"));
  }

  /** The default window and one of 5 minutes that was asked for are easily confused. */
  private static String difference(RunSettings has, RunSettings wanted) {
    return has.retryWindowGivesWay() && !wanted.retryWindowGivesWay()
        ? "the default retry window, which gives way, and " + has
        : has.toString();
  }

  private Reply open(long run, RunSettings settings, Description description) {
    if (run < 0 || run > Limits.MAX_RUN) {
      return invalid("a run number is 0 to " + Limits.MAX_RUN + ", not " + run);
    }
    if (!settings.blocks().exist() && settings.blocks().closed() != 0) {
      return invalid("a run without a block size can have no closed blocks");
    }
    if (!settings.stages().holdsOnlyItsOwn()) {
      return invalid("a run can hold only the stages that it has");
    }
    int names = description.names().size();
    if (names != 0 && names != settings.subdetectors()) {
      return invalid(
          "there are %d names for %d subdetectors".formatted(names, settings.subdetectors()));
    }
    RunRecord old = map.run(run).orElse(null);
    if (old != null) {
      if (old.state() != State.OPEN) {
        return new Reply.Refused(
            Answer.RUN_CLOSED, "run " + run + " is closed, and a number is never reused");
      } else if (!old.description().equals(description)) {
        return invalid("run " + run + " is already open, with other names or labels");
      }
      RunSettings chosen = old.settings();
      return LastEvents.withoutCloses(chosen)
              .equals(
                  settings
                      .withDefaultWidth(chosen.rangeWidth())
                      .withDefaultSpacing(chosen.eventSpacing())
                      .withKeptSpans(
                          settings.keptSpans().isEmpty()
                              ? chosen.keptSpans()
                              : settings.keptSpans()))
          ? new Reply.Run(old)
          : invalid("run " + run + " is already open, with " + difference(chosen, settings));
    }
    if (map.runTable().unclosed().size() >= MAX_UNCLOSED_RUNS) {
      return invalid(
          MAX_UNCLOSED_RUNS + " runs are open or closing, which is the most. Close some");
    }
    ClusterMap.Shape shape = map.shape();
    if (forming()) {
      long zones = map.nodes().stream().map(ClusterMap.Node::zone).distinct().count();
      return new Reply.Busy(
          Answer.NO_MAJORITY,
          "the cluster is still forming: it has %d of %d nodes, in %d of the %d zones that it needs"
              .formatted(
                  map.nodes().size(),
                  shape.nodes(),
                  Math.min(zones, shape.replicas()),
                  shape.replicas()));
    }
    List<Integer> unheard = ForgottenRuns.unheardGroups(map, liveness.freshReports());
    if (!unheard.isEmpty()) {
      return new Reply.Busy(
          Answer.NO_MAJORITY,
          "the controller may have forgotten a run %d, and can't ask group %d%s. Start the nodes that are down, or do as evbuf status says"
              .formatted(
                  run,
                  unheard.get(0),
                  unheard.size() > 1 ? " and " + (unheard.size() - 1) + " more" : ""));
    } else if (ForgottenRuns.mayInclude(run, map, liveness.freshReports())) {
      return new Reply.Busy(
          Answer.NO_MAJORITY,
          "groups may have a run "
              + run
              + " that the controller has forgotten, and has yet to restore");
    }
    if (newGroupList == null) {
      GroupLogs logs = new GroupLogs(liveness.freshReports());
      int[] heard =
          Arrays.stream(
                  groupList(node -> liveness.fresh(node.id()) != null && liveness.present(node)))
              .filter(group -> founded(map.groups().get(group), logs))
              .toArray();
      if (heard.length < groupList(liveness::present).length) {
        return new Reply.Busy(
            Answer.NO_MAJORITY, "the controller has yet to hear which groups have a majority");
      }
      newGroupList = heard;
    }
    int[] groupList = newGroupList;
    if (groupList.length == 0) {
      return new Reply.Busy(Answer.NO_MAJORITY, "no group has a majority");
    }
    if (mapBytes() + (long) Integer.BYTES * groupList.length > MapLimit.NEW_RUNS.bytes) {
      return MapLimit.NEW_RUNS.refusal();
    } else if (roomForRuns != RoomForRuns.ENOUGH) {
      return roomForRuns == RoomForRuns.OUTGROWN ? OUTGROWN : NO_ROOM;
    }
    int index = map.groupListTable().find(groupList).orElse(map.groupLists().size());
    if (index == map.groupLists().size()) {
      edit.groupLists().add(groupList);
    }
    Judges judges =
        JudgeChoice.areWanted(settings.standIns(), map, groupList)
            ? judgesOf(groupList)
            : Judges.NONE;
    Provenance provenance = Provenance.of(identityDraw + run);
    return record(
        new RunRecord(
            run,
            withWidth(settings),
            index,
            State.OPEN,
            1,
            List.of(),
            judges,
            provenance,
            description));
  }

  private Judges judgesOf(int[] groupList) {
    if (newJudges == null) {
      newJudges = JudgeChoice.choose(map, groupList);
    }
    return newJudges;
  }

  private RunSettings withWidth(RunSettings asked) {
    if (asked.rangeWidth() != RunSettings.AUTOMATIC_WIDTH) {
      return asked;
    }
    RunSettings spaced =
        asked.withDefaultSpacing(summaries.usualSpacing(map, asked.subdetectors()));
    return spaced.withRangeWidth(
        RangeWidth.choose(map, spaced, summaries.usualEventBytes(map, asked.subdetectors())));
  }

  private boolean forming() {
    ClusterMap.Shape shape = map.shape();
    return map.groups().size()
        < Math.min(1 + shape.nodes() * shape.groupsPerNode(), Limits.MAX_GROUPS);
  }

  /** The groups that have a majority if these nodes are up. */
  private int[] groupList(Predicate<ClusterMap.Node> isUp) {
    Set<Long> up =
        map.nodes().stream().filter(isUp).map(ClusterMap.Node::id).collect(Collectors.toSet());
    return map.groups().stream()
        .skip(1)
        .filter(group -> hasMajority(group, up))
        .map(ClusterMap.Group::id)
        .sorted(Comparator.comparingDouble(new SlotOrder(map.shape())::placeOf))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  /** A new group's voters may have lost their disks since their last reports. */
  private static boolean founded(ClusterMap.Group group, GroupLogs logs) {
    return !Generation.isStart(group.members().index())
        || logs.of(group.id()).stream().anyMatch(log -> log.replica().owner())
        || logs.hasMajority(group.id());
  }

  /** A restarted voter soon takes part if all the others are up, and otherwise may wait long. */
  private boolean hasMajority(ClusterMap.Group group, Set<Long> up) {
    return up.containsAll(group.members().voters())
        || group.members().isQuorum(voter -> up.contains(voter) && takesPart(voter, group));
  }

  private boolean takesPart(long voter, ClusterMap.Group group) {
    NodeReport report = liveness.fresh(voter);
    return report == null
        || report.replicas().stream()
            .noneMatch(
                replica ->
                    replica.group() == group.id() && replica.trust() != NodeReport.Trust.FULL);
  }

  private Reply closeBlock(RunRecord run, long block) {
    Blocks blocks = run.settings().blocks();
    Optional<String> problem = blocks.problemWith(run.run(), block);
    if (problem.isPresent()) {
      return invalid(problem.get());
    }
    return run.state() != State.OPEN || blocks.isClosed(block)
        ? new Reply.Run(run)
        : revise(
            MapLimit.CHANGES,
            run,
            LastEvents.closingBlocks(map, run.settings(), block),
            State.OPEN,
            run.leftOut());
  }

  private Reply end(RunRecord run, Ending ending) {
    RunSettings settings = run.settings();
    Blocks blocks = settings.blocks();
    Optional<String> problem =
        ending.block().flatMap(block -> problemWith(run, block, ending.lastEvent()));
    Ending begun = run.endingOf(ending.block()).orElse(null);
    if (problem.isPresent()) {
      return invalid(problem.get());
    } else if (run.state() != State.OPEN || ending.block().filter(blocks::isClosed).isPresent()) {
      return begun != null && LastEvents.contradicts(ending, begun, settings)
          ? invalid(
              "in run %d, %s, which can't be changed".formatted(run.run(), begun.afterItsClose()))
          : new Reply.Run(run);
    } else if (begun != null && begun.lastEvent() != ending.lastEvent()) {
      return invalid(
          "in run %d, %s. A repeat must name the same last event, or likewise none"
              .formatted(run.run(), begun));
    } else if (begun != null && begun.waitMs() >= ending.waitMs()) {
      return new Reply.Run(run);
    }
    RunSettings changed = settings.ending(ending);
    if (changed.openEndings().stream().flatMap(each -> each.block().stream()).count()
        > Ending.MOST_BLOCKS) {
      return invalid(
          "%d blocks of run %d are ending, which is the most. Give shorter waits, or larger blocks"
              .formatted(Ending.MOST_BLOCKS, run.run()));
    }
    MapLimit limit = ending.block().isEmpty() ? MapLimit.CLOSES : MapLimit.CHANGES;
    return revise(limit, run, changed, State.OPEN, run.leftOut());
  }

  private static Optional<String> problemWith(RunRecord run, long block, long lastEvent) {
    Blocks blocks = run.settings().blocks();
    if (!blocks.has(block) || lastEvent == Ending.ANY_EVENT || blocks.of(lastEvent) == block) {
      return blocks.problemWith(run.run(), block);
    }
    return Optional.of(
        "event %s is in block %s, and not in block %s"
            .formatted(
                Long.toUnsignedString(lastEvent),
                Long.toUnsignedString(blocks.of(lastEvent)),
                Long.toUnsignedString(block)));
  }

  private Reply close(RunRecord run) {
    if (run.state() == State.OPEN) {
      revise(
          MapLimit.CLOSES,
          run,
          LastEvents.closingRun(map, run.settings()),
          State.CLOSING,
          run.leftOut());
    }
    return run.state() == State.CLOSED
        ? new Reply.Run(run)
        : new Reply.Busy(
            Answer.UNKNOWN,
            "run "
                + run.run()
                + " is closing, and will be closed once all its groups have a majority");
  }

  private Reply change(RunRecord run, RunChange change) {
    if (run.state() != State.OPEN && change.needsOpenRun()) {
      return closed(run);
    }
    RunSettings settings;
    try {
      settings = change.applyTo(run.settings());
    } catch (IllegalArgumentException e) {
      return invalid(String.valueOf(e.getMessage()));
    }
    MapLimit limit = MapLimit.CHANGES;
    if (settings.equals(run.settings())) {
      return new Reply.Run(run);
    } else if (change.keptSpan().isPresent()
        && settings.storedBytes() > run.settings().storedBytes()) {
      if (roomForRuns == RoomForRuns.AT_RESERVES) {
        return NO_ROOM;
      }
      limit = MapLimit.NEW_RUNS;
    } else if (change.hold().filter(hold -> !hold.held()).isPresent()) {
      limit = MapLimit.RESUMPTIONS;
    }
    return revise(limit, run, settings, run.state(), run.leftOut());
  }

  private Reply beginReplay(RunRecord run, Provenance.Source source) {
    Provenance.Source begun = run.provenance().replayed().orElse(null);
    if (run.state() != State.OPEN) {
      return closed(run);
    } else if (begun == null) {
      return revise(
          MapLimit.CHANGES, run.replaying(source), run.settings(), State.OPEN, run.leftOut());
    }
    return begun.equals(source)
        ? new Reply.Run(run)
        : invalid(
            "run %d is a replay of %s, and the files are of %s: replay each into a run of its own"
                .formatted(run.run(), begun, source));
  }

  private static Reply closed(RunRecord run) {
    return new Reply.Refused(Answer.RUN_CLOSED, "run " + run.run() + " is closed");
  }

  private Reply expect(RunRecord run, Request.Expect expect) {
    Set<Integer> subdetectors = new TreeSet<>(expect.subdetectors());
    long from = expect.fromEvent();
    long through = expect.throughEvent();
    if (run.state() != State.OPEN) {
      return closed(run);
    }
    for (int subdetector : subdetectors) {
      if (subdetector < 0 || subdetector >= run.settings().subdetectors()) {
        return invalid("run " + run.run() + " has no subdetector " + subdetector);
      }
    }
    if (Long.compareUnsigned(from, through) > 0) {
      return invalid(
          "the last event, %s, comes before the first, %s"
              .formatted(Long.toUnsignedString(through), Long.toUnsignedString(from)));
    }
    LeftOutEdit change = new LeftOutEdit(subdetectors, from, through);
    List<LeftOut> spans =
        expect.expected() ? change.putBack(run.leftOut()) : change.leaveOut(run.leftOut());
    if (spans.size() > Limits.MAX_LEAVE_OUTS) {
      return invalid("a run can leave subdetectors out " + Limits.MAX_LEAVE_OUTS + " times");
    }
    return Set.copyOf(spans).equals(Set.copyOf(run.leftOut()))
        ? new Reply.Run(run)
        : setLeftOut(run, LeftOuts.of(spans));
  }

  /** To put some back may take more bytes too, as it parts them from the others of their order. */
  private Reply setLeftOut(RunRecord run, LeftOuts spans) {
    MapLimit limit = MapLimit.CHANGES;
    if (spans.packedBytes() > LeftOuts.of(run.leftOut()).packedBytes()) {
      boolean few = spans.packedBytes() <= USUAL_LEFT_OUT_BYTES;
      if (!few && roomForRuns == RoomForRuns.AT_RESERVES) {
        return NO_ROOM;
      }
      limit = few ? MapLimit.NEW_RUNS : MapLimit.LEAVE_OUTS;
    }
    return revise(limit, run, run.settings(), State.OPEN, spans);
  }

  /** Every change to a run's record comes through here. */
  private Reply revise(
      MapLimit limit, RunRecord run, RunSettings settings, State state, List<LeftOut> leftOut) {
    if (mapBytes() > limit.bytes) {
      return limit.refusal();
    }
    return record(run.with(settings, state, run.revision() + 1, leftOut));
  }

  private Reply record(RunRecord run) {
    edit.runs().add(run);
    map = edit.applyTo(committed);
    return new Reply.Run(run);
  }

  private long mapBytes() {
    ClusterMap withoutRuns =
        new ClusterMap(
            map.clusterId(),
            map.version(),
            map.shape(),
            map.nodes(),
            map.groups(),
            map.groupLists(),
            List.of());
    return ClusterMap.CODEC.size(withoutRuns) + map.runTable().encodedBytes();
  }

  private static Reply invalid(String message) {
    return new Reply.Refused(Answer.INVALID, message);
  }
}
