package org.evbuf.server.controller;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.BitSet;
import java.util.List;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.NodeReport;
import org.jspecify.annotations.Nullable;

/**
 * How full a node is by its report, and so which moves it has room for. That limits only the moves
 * that can be done without. Repairs and drains go on, and new events then wait for them.
 */
final class NodeRoom {

  /** A learner may get no further than this, so it is no use waiting for more. */
  private static final int STUCK_PERMILLE = 950;

  /** Keeps a move that has begun on an estimate from being called off, and begun again. */
  private static final int MARGIN_PERMILLE = 50;

  /** From here a node's own fill tells best what an event takes there. */
  private static final int TELLING_PERMILLE = 200;

  private final @Nullable NodeReport report;
  private final int fillPermille;
  private final Int2LongMap eventsByGroup = new Int2LongOpenHashMap();
  private final Int2LongMap bytesByGroup = new Int2LongOpenHashMap();
  private final BitSet whole = new BitSet();
  private long events;
  private long bytes;

  /** A node without a report has room for nothing. */
  NodeRoom(@Nullable NodeReport report) {
    this.report = report;
    fillPermille = report == null ? Integer.MAX_VALUE : report.gauges().fillPermille();
    if (report != null) {
      for (NodeReport.Replica replica : report.replicas()) {
        eventsByGroup.put(replica.group(), replica.heldEvents());
        whole.set(replica.group(), replica.whole());
        events += replica.heldEvents();
        bytesByGroup.put(replica.group(), replica.storedBytes() + replica.lackingBytes());
        bytes += bytesByGroup.get(replica.group());
      }
    }
  }

  long usableBytes() {
    return report == null ? 1 : Math.max(1, report.gauges().usableBytes());
  }

  boolean ample() {
    return fillPermille < BusySignal.RISE_PERMILLE - MARGIN_PERMILLE;
  }

  /** How many of these replicas its fill doesn't show in full. A move may outrun a report. */
  int stillToCome(List<Integer> groups) {
    return (int) groups.stream().filter(group -> !whole.get(group)).count();
  }

  /** Whether this node could take the giver's replica, beside so many others of that size. */
  boolean takes(int group, NodeRoom giver, int others) {
    if (report == null || giver.report == null) {
      return false;
    }
    double scale = (double) giver.usableBytes() / usableBytes();
    double replicaPermille =
        fillPermille >= TELLING_PERMILLE && events > 0
            ? permilleOf(group, giver)
            : scale * giver.permilleOf(group, giver);
    // A move that leaves this node less full than the giver is now is worth a narrower margin.
    int relievingPermille = Math.min(giver.fillPermille, limitFor(giver) - MARGIN_PERMILLE / 2);
    return fillPermille + (others + 1) * replicaPermille
        < Math.max(limitFor(giver) - MARGIN_PERMILLE, relievingPermille);
  }

  /** What the holder's replica would take here. Either its events or its bytes may fill a node. */
  private double permilleOf(int group, NodeRoom holder) {
    return fillPermille
        * Math.max(
            (double) holder.eventsByGroup.get(group) / Math.max(1, events),
            (double) holder.bytesByGroup.get(group) / Math.max(1, bytes));
  }

  /** Whether a replica that is on its way here had better stay with its giver. */
  boolean overflows(NodeRoom giver) {
    return report != null && fillPermille >= limitFor(giver);
  }

  private static int limitFor(NodeRoom giver) {
    return Math.max(BusySignal.RISE_PERMILLE, Math.min(giver.fillPermille, STUCK_PERMILLE));
  }
}
