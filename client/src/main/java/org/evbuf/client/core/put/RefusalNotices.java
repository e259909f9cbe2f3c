package org.evbuf.client.core.put;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.evbuf.client.core.routing.Router;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Request;

/**
 * Tells any node of the puts that have ended unsaved or are held up. So the status needs no
 * controller, and readouts in trouble don't all look for one.
 */
final class RefusalNotices {
  /** More than can be open. */
  private static final int MAX_HELD_RUNS = 4096;

  private final ClientContext context;
  private final Router router;
  private final Runnable onUntold;

  // Guarded by this.
  private final NavigableMap<Long, RefusalCounts> untold = new TreeMap<>();
  private final NavigableMap<Long, Long> lowestHeld = new TreeMap<>();

  /** {@code onUntold} runs on the loop when a notice has found no node. */
  RefusalNotices(ClientContext context, Router router, Runnable onUntold) {
    this.context = context;
    this.router = router;
    this.onUntold = onUntold;
  }

  /** Any thread may call it. Returns whether nothing was waiting. */
  synchronized boolean add(long run, RefusalCounts counts) {
    return merge(untold, run, counts, RefusalCounts::plus, RefusalReport.MAX_RUNS);
  }

  /** Likewise. */
  synchronized boolean hold(long run, long event) {
    return merge(lowestHeld, run, event, HeldPut::lower, MAX_HELD_RUNS);
  }

  /** The highest runs stay. */
  private static <T> boolean merge(
      NavigableMap<Long, T> byRun, long run, T more, BinaryOperator<T> sum, int mostRuns) {
    boolean first = byRun.isEmpty();
    byRun.merge(run, more, sum);
    if (byRun.size() > mostRuns) {
      byRun.pollFirstEntry();
    }
    return first;
  }

  synchronized void send() {
    if ((untold.isEmpty() && lowestHeld.isEmpty()) || context.disconnected) {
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
    do {
      List<HeldPut> held = new ArrayList<>();
      while (!lowestHeld.isEmpty() && held.size() < RefusalReport.MAX_RUNS) {
        Map.Entry<Long, Long> highest = lowestHeld.pollLastEntry();
        held.add(new HeldPut(highest.getKey(), highest.getValue()));
      }
      // Never again to another node: one that was only paused would count it too.
      node.get().tell(new Request.NoteRefusals(runs, held));
      runs = List.of();
    } while (!lowestHeld.isEmpty());
  }
}
