package org.evbuf.server.capacity;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunRecord;
import org.evbuf.server.replica.EventReplica;

/** The stages of open runs for which this node's groups have no reserve yet. */
final class AwaitedStages {
  private long mapVersion = -1;
  private final Int2IntMap stagesByGroup = new Int2IntOpenHashMap();

  /** The most that one of the replicas lacks. */
  int most(ClusterMap map, Iterable<EventReplica> replicas) {
    if (map.version() != mapVersion) {
      follow(map);
    }
    int most = 0;
    for (EventReplica replica : replicas) {
      if (!replica.blank()) {
        most =
            Math.max(most, stagesByGroup.get(replica.group) - replica.queries().mostFilterStages());
      }
    }
    return most;
  }

  private void follow(ClusterMap map) {
    mapVersion = map.version();
    Map<Integer, Integer> stagesByList = new HashMap<>();
    for (RunRecord run : map.runTable().unclosed()) {
      int stages = run.settings().stages().filters();
      if (stages > 1 && run.state() == RunRecord.State.OPEN) {
        stagesByList.merge(run.groupList(), stages, Math::max);
      }
    }
    stagesByGroup.clear();
    stagesByList.forEach(
        (list, stages) -> {
          for (int group : map.groupLists().get(list)) {
            stagesByGroup.put(group, Math.max(stagesByGroup.get(group), stages));
          }
        });
  }
}
