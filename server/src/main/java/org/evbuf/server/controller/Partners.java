package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.RunRecord;

/**
 * The groups that serve a slot together in the open runs. Repair and balancing keep them apart, as
 * {@link JudgeChoice} had them, so that the nodes whose loss stops one don't stop another.
 */
final class Partners {
  /** Of the newest runs. With more, every choice of a node would be as bad as any other. */
  private static final int MOST_TABLES = 4;

  private final Map<Integer, List<Integer>> byGroup = new HashMap<>();

  Partners(ClusterMap map) {
    Set<Judges> seen = new HashSet<>();
    List<RunRecord> runs = map.runTable().unclosed();
    for (int at = runs.size() - 1; at >= 0 && seen.size() < MOST_TABLES; at--) {
      RunRecord run = runs.get(at);
      if (run.state() == RunRecord.State.OPEN && run.judges().exist() && seen.add(run.judges())) {
        int[] groups = map.groupListOf(run);
        Judges.Table table = run.judges().unpack(groups.length);
        for (int slot = 0; slot < groups.length; slot++) {
          join(groups[slot], groups[table.standIns()[slot]]);
          join(groups[slot], groups[table.referees()[slot]]);
          join(groups[table.standIns()[slot]], groups[table.referees()[slot]]);
        }
      }
    }
  }

  private void join(int one, int other) {
    byGroup.computeIfAbsent(one, first -> new ArrayList<>()).add(other);
    byGroup.computeIfAbsent(other, first -> new ArrayList<>()).add(one);
  }

  List<Integer> of(int group) {
    return byGroup.getOrDefault(group, List.of());
  }
}
