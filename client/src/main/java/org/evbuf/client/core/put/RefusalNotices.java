package org.evbuf.client.core.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Request;

/** Tells any node of the puts that have ended unsaved, so that the status needs no controller. */
final class RefusalNotices {
  private final ClientContext context;
  private final Router router;
  private final Runnable onUntold;

  // Guarded by this.
  private final NavigableMap<Long, RefusalCounts> untold = new TreeMap<>();

  /** {@code onUntold} runs on the loop when a notice has found no node. */
  RefusalNotices(ClientContext context, Router router, Runnable onUntold) {
    this.context = context;
    this.router = router;
    this.onUntold = onUntold;
  }

  /** Any thread may call it. Returns whether nothing was waiting. A notice has the highest runs. */
  synchronized boolean add(long run, RefusalCounts counts) {
    boolean first = untold.isEmpty();
    untold.merge(run, counts, RefusalCounts::plus);
    if (untold.size() > RefusalReport.MAX_RUNS) {
      untold.pollFirstEntry();
    }
    return first;
  }

  synchronized void send() {
    if (untold.isEmpty() || context.disconnected) {
      return;
    }
    Optional<NodeConnection> node = router.linkedNode();
    if (node.isEmpty()) {
      onUntold.run();
      return;
    }
    List<RefusalReport.OfRun> runs = new ArrayList<>();
    for (Map.Entry<Long, RefusalCounts> run : untold.entrySet()) {
      runs.add(new RefusalReport.OfRun(run.getKey(), run.getValue()));
    }
    untold.clear();
    // Never again to another node: one that was only paused would count it too.
    node.get().tell(new Request.NoteRefusals(runs));
  }
}
