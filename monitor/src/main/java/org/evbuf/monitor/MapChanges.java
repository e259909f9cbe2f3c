package org.evbuf.monitor;

import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.named;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.RunRecord;

/** What has changed between two maps, in sentences. Nodes and groups share one each. */
final class MapChanges {
  private final ClusterMap before;
  private final ClusterMap after;
  private final List<String> lines = new ArrayList<>();

  private MapChanges(ClusterMap before, ClusterMap after) {
    this.before = before;
    this.after = after;
  }

  static List<String> between(ClusterMap before, ClusterMap after) {
    MapChanges changes = new MapChanges(before, after);
    if (before.version() != after.version()) {
      changes.nodes();
      changes.groups();
      after.runTable().unclosedOrChangedSince(before.runTable()).forEach(changes::run);
    }
    return changes.lines;
  }

  private void nodes() {
    tell("Joined: ", ids(after, node -> true), ids(before, node -> true));
    tell(
        "Declared lost, on an operator's order: ",
        ids(after, ClusterMap.Node::lost),
        ids(before, ClusterMap.Node::lost));
    Map<Long, String> out = ids(after, ClusterMap.Node::out);
    Map<Long, String> wasOut = ids(before, ClusterMap.Node::out);
    tell("Taken out, on an operator's order: ", out, wasOut);
    tell("No longer taken out: ", wasOut, out);
    tell(
        "Draining, on an operator's order: ",
        ids(after, node -> node.draining() && !node.lost()),
        ids(before, ClusterMap.Node::draining));
    tell("Drained, and now in no group: ", drained(after), drained(before));
    Map<Long, String> stillThere = ids(before, node -> true);
    stillThere.keySet().retainAll(ids(after, node -> true).keySet());
    Map<Long, String> wasDraining = ids(before, ClusterMap.Node::draining);
    wasDraining.keySet().retainAll(stillThere.keySet());
    tell(
        "No longer draining, on an operator's order: ",
        wasDraining,
        ids(after, ClusterMap.Node::draining));
    tell("Removed, being drained or replaced: ", ids(before, node -> true), stillThere);
  }

  private static Map<Long, String> ids(ClusterMap map, Predicate<ClusterMap.Node> which) {
    Map<Long, String> addresses = new LinkedHashMap<>();
    map.nodes().stream().filter(which).forEach(node -> addresses.put(node.id(), node.address()));
    return addresses;
  }

  private static Map<Long, String> drained(ClusterMap map) {
    Map<Long, String> drained = ids(map, node -> node.draining() && !node.lost());
    if (!drained.isEmpty()) {
      map.groups().forEach(group -> group.candidates().forEach(drained::remove));
    }
    return drained;
  }

  private void tell(String what, Map<Long, String> nodes, Map<Long, String> except) {
    List<String> addresses =
        nodes.entrySet().stream()
            .filter(node -> !except.containsKey(node.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    if (!addresses.isEmpty()) {
      lines.add(what + named("node", addresses));
    }
  }

  private void groups() {
    if (after.groups().size() > before.groups().size()) {
      lines.add(
          "Laid out "
              + count(after.groups().size() - Math.max(1, before.groups().size()), "new group"));
    }
    long retargeted =
        IntStream.range(0, Math.min(before.groups().size(), after.groups().size()))
            .filter(group -> !targetOf(before, group).equals(targetOf(after, group)))
            .count();
    if (retargeted > 0 && isSettled(before)) {
      lines.add(
          "Moving replicas to other nodes, starting with those of " + count(retargeted, "group"));
    }
    if (isSettled(after) && (retargeted > 0 || !isSettled(before))) {
      lines.add("Every replica is in its place");
    }
  }

  private static Set<Long> targetOf(ClusterMap map, int group) {
    return Set.copyOf(map.groups().get(group).target());
  }

  private static boolean isSettled(ClusterMap map) {
    return map.groups().stream()
        .allMatch(group -> group.members().voters().isEmpty() || group.settled());
  }

  private void run(RunRecord run) {
    Optional<RunRecord> old = before.run(run.run());
    String name = "Run " + run.run();
    if (old.isEmpty()) {
      lines.add(name + " was opened with " + count(run.settings().subdetectors(), "subdetector"));
    }
    List<RunRecord.LeftOut> oldSpans = old.map(RunRecord::leftOut).orElse(List.of());
    for (RunRecord.LeftOut span : run.leftOut()) {
      if (!oldSpans.contains(span)) {
        lines.add(
            String.format(
                "%s goes without subdetector %s from event %s%s, on an operator's order",
                name,
                span.subdetector(),
                Long.toUnsignedString(span.first()),
                span.last() == -1 ? "" : " only to event " + Long.toUnsignedString(span.last())));
      }
    }
    Optional<Ending> ending = run.settings().endingOf(Optional.empty());
    if (ending.isPresent()
        && old.filter(was -> was.settings().endings().contains(ending.get())).isEmpty()) {
      lines.add(name + " was told to close: " + ending.get());
    }
    if (run.state() != old.map(RunRecord::state).orElse(RunRecord.State.OPEN)) {
      lines.add(name + (run.state() == RunRecord.State.CLOSED ? " was closed" : " is closing"));
    }
  }
}
