package org.evbuf.monitor;

import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.verb;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.NodeReport;

/**
 * A group that has fragments of which no copy can be read.
 *
 * @param events the first few that have such a fragment, each as "run 7 event 42"
 * @param keptOn the nodes with damaged copies, which stay in the group meanwhile
 */
public record Unreadable(int group, List<String> events, List<String> keptOn) {
  public static final String ADVICE =
      "Mend the disks, as the copies are read again, and start any node that is down, as it may have a good one. To give those fragments up, keep their events and run evbuf archive --give-up-damaged, which first stores the others: see \"Unreadable fragments\" in docs/recovery.md.";

  public static List<Unreadable> in(List<NodeReport> up) {
    Map<Integer, Unreadable> groups = new TreeMap<>();
    up.stream()
        .flatMap(report -> report.replicas().stream())
        .filter(replica -> !replica.unreadable().isEmpty())
        .forEach(owner -> groups.put(owner.group(), of(owner, up)));
    return List.copyOf(groups.values());
  }

  private static Unreadable of(NodeReport.Replica owner, List<NodeReport> up) {
    return new Unreadable(
        owner.group(),
        owner.unreadable().stream()
            .map(id -> "run " + id.run() + " event " + Long.toUnsignedString(id.event()))
            .toList(),
        up.stream()
            .filter(
                report ->
                    report.replicas().stream()
                        .anyMatch(one -> one.group() == owner.group() && one.damagedBytes() > 0))
            .map(NodeReport::address)
            .sorted()
            .toList());
  }

  /** Names the groups, and a few of their events. */
  public static String describe(List<Unreadable> groups) {
    int most = NodeReport.Run.MOST_NAMED;
    List<String> events = groups.stream().flatMap(one -> one.events.stream()).limit(most).toList();
    List<String> nodes = groups.stream().flatMap(one -> one.keptOn.stream()).distinct().toList();
    return "%s %s fragments of which no copy can be read (%s%s)%s"
        .formatted(
            named("group", groups.stream().map(Unreadable::group).toList()),
            verb(groups.size(), "has", "have"),
            events.size() == most ? "such as " : "",
            String.join(", ", events),
            nodes.isEmpty() ? "" : ", so no drain of " + named("node", nodes) + " can end");
  }
}
