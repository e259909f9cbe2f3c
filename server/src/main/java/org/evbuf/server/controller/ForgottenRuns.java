package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.RunSettings;
import org.jspecify.annotations.Nullable;

/**
 * Restores the runs and closes that groups have, and that the controller lost with a part of its
 * history.
 */
final class ForgottenRuns {
  /** The controller is in no run's list. */
  private static final int VACANT = ClusterMap.CONTROLLER;

  private final ClusterMap map;
  private final BitSet ownedGroups = new BitSet();
  private final NavigableMap<Long, List<LoggedRun>> byRun = new TreeMap<>();

  /** Only these change a run that the map has: another log may be one that a salvage gave up. */
  private final Set<LoggedRun> ofOwners = new HashSet<>();

  ForgottenRuns(ClusterMap map, List<NodeReport> reports) {
    this.map = map;
    reports.stream().filter(report -> hasCompared(report, map)).forEach(this::hear);
  }

  /** Whether a number that the map lacks may yet turn out to be taken. */
  static boolean mayInclude(long run, ClusterMap map, List<NodeReport> reports) {
    return reports.stream()
        .anyMatch(
            report ->
                !hasCompared(report, map)
                    || report.forgotten().stream().anyMatch(logged -> logged.run() == run));
  }

  /**
   * The groups that may know any run that the map lacks. A loss of history marks each group with
   * {@link ClusterMap.Group#ANY_NODE}, until its owner has a map that {@linkplain #lacksRunOf
   * lacks} none of its runs. Another replica's word won't do, as it may be behind.
   */
  static List<Integer> unheardGroups(ClusterMap map, List<NodeReport> reports) {
    if (MapMachine.historyOf(map.version()) == 0) {
      return List.of();
    }
    BitSet owned = new ForgottenRuns(map, reports).ownedGroups;
    return map.groups().stream()
        .skip(1)
        .filter(group -> group.dropped().contains(ClusterMap.Group.ANY_NODE))
        .map(ClusterMap.Group::id)
        .filter(group -> !owned.get(group))
        .toList();
  }

  static boolean lacksRunOf(int group, ClusterMap map, NodeReport report) {
    return report.forgotten().stream()
        .anyMatch(logged -> logged.group() == group && logged.in(map) == LoggedRun.InMap.MISSING);
  }

  private static boolean hasCompared(NodeReport report, ClusterMap map) {
    return MapMachine.historyOf(report.mapVersion()) >= MapMachine.historyOf(map.version());
  }

  private void hear(NodeReport report) {
    for (NodeReport.Replica replica : report.replicas()) {
      if (replica.trust() == NodeReport.Trust.FULL && replica.group() < map.groups().size()) {
        List<LoggedRun> logs =
            report.forgotten().stream()
                .filter(logged -> logged.group() == replica.group())
                .toList();
        logs.forEach(
            logged -> byRun.computeIfAbsent(logged.run(), first -> new ArrayList<>()).add(logged));
        if (replica.owner()) {
          ownedGroups.set(replica.group());
          ofOwners.addAll(logs);
        }
      }
    }
  }

  /** Of a higher run than these, a report's silence proves nothing. */
  void restore(MapEdit edit) {
    byRun.values().stream().limit(LoggedRun.MOST_REPORTED).forEach(logs -> restore(logs, edit));
  }

  private void restore(List<LoggedRun> logs, MapEdit edit) {
    RunRecord known = map.run(logs.get(0).run()).orElse(null);
    List<LoggedRun> ahead =
        logs.stream()
            .filter(ofOwners::contains)
            .filter(logged -> logged.in(map) == LoggedRun.InMap.BEHIND)
            .toList();
    if (known == null) {
      rebuild(logs, edit);
    } else if (!ahead.isEmpty()) {
      edit.runs().add(overtaking(known, ahead));
    }
  }

  private void rebuild(List<LoggedRun> logs, MapEdit edit) {
    LoggedRun newest = Collections.max(logs, Comparator.comparingInt(LoggedRun::revision));
    int[] groups = groupList(newest, logs);
    if (groups != null) {
      int index =
          map.groupListTable()
              .find(groups)
              .orElse(map.groupLists().size() + edit.groupLists().size());
      if (index >= map.groupLists().size()) {
        edit.groupLists().add(groups);
      }
      RunRecord record =
          new RunRecord(
              newest.run(),
              newest.settings(),
              index,
              State.OPEN,
              RunRecord.RESTORED_REVISION,
              List.of(),
              newest.judges(),
              newest.provenance());
      edit.runs().add(overtaking(record, logs));
    }
  }

  /** The map's settings stand, since an operator may have given them after the salvage. */
  private RunRecord overtaking(RunRecord record, List<LoggedRun> logs) {
    boolean closes = record.state() == State.OPEN && logs.stream().anyMatch(LoggedRun::closed);
    return withReplayOf(logs, record)
        .with(
            withClosesOf(logs, withKeptSpansOf(logs, record.settings())),
            closes ? State.CLOSING : record.state(),
            1 + logs.stream().mapToInt(LoggedRun::revision).reduce(record.revision(), Math::max),
            record.leftOut());
  }

  /** No order ends a replay, so one that a group has was forgotten. */
  private static RunRecord withReplayOf(List<LoggedRun> logs, RunRecord known) {
    return logs.stream()
        .flatMap(logged -> logged.provenance().replayed().stream())
        .findFirst()
        .filter(any -> known.provenance().replayed().isEmpty())
        .map(known::replaying)
        .orElse(known);
  }

  /** No order undoes a close or an ending, so one that a group has was forgotten. */
  private RunSettings withClosesOf(List<LoggedRun> logs, RunSettings known) {
    Blocks blocks = known.blocks();
    RunSettings settings = known;
    for (LoggedRun logged : logs) {
      for (Ending ending : logged.settings().endings()) {
        if (settings.endingOf(ending.block()).isEmpty()
            && ending.block().filter(known.blocks()::isClosed).isEmpty()) {
          settings = settings.ending(ending);
        }
      }
      long closed = logged.settings().blocks().closed();
      blocks = closed == 0 ? blocks : blocks.closedThrough(closed - 1);
    }
    return blocks.equals(known.blocks())
        ? settings
        : LastEvents.closingBlocks(map, settings, blocks.closed() - 1);
  }

  /** No order ends a kept span, so one that a group has was forgotten. */
  private static RunSettings withKeptSpansOf(List<LoggedRun> logs, RunSettings known) {
    RunSettings settings = known;
    for (LoggedRun logged : logs) {
      for (KeptSpan span : logged.settings().keptSpans()) {
        settings = settings.keptSpans().size() < KeptSpan.MOST ? settings.keeping(span) : settings;
      }
    }
    return settings;
  }

  /**
   * A run of all groups has them in their usual order. In another, a slot that no group's owner
   * claims holds nothing, so any other group may take it. Null until then, or if there are too few
   * groups.
   */
  private int @Nullable [] groupList(LoggedRun newest, List<LoggedRun> logs) {
    int[] groups = new int[newest.slots()];
    BitSet taken = new BitSet();
    for (LoggedRun logged : logs) {
      taken.set(logged.group());
      if (logged.isSameRun(newest.provenance(), newest.settings(), groups.length)) {
        groups[logged.slot()] = logged.group();
      }
    }
    boolean certain =
        groups.length == map.groups().size() - 1
            || ownedGroups.nextClearBit(1) >= map.groups().size();
    Iterator<Integer> others =
        IntStream.range(1, map.groups().size())
            .filter(group -> !taken.get(group))
            .boxed()
            .sorted(Comparator.comparingDouble(new SlotOrder(map.shape())::placeOf))
            .iterator();
    for (int slot = 0; slot < groups.length; slot++) {
      if (groups[slot] == VACANT) {
        if (!certain || !others.hasNext()) {
          return null;
        }
        groups[slot] = others.next();
      }
    }
    return groups;
  }
}
