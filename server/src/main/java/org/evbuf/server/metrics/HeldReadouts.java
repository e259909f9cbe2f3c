package org.evbuf.server.metrics;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;

/** The events of each open run for which readouts have lately told this node of held puts. */
public final class HeldReadouts {
  private static final int SECOND_MS = 1000;

  /** By the second in which it was heard, and then by run. */
  private final NavigableMap<Long, Map<Long, Long>> lowestEvents = new TreeMap<>();

  public void hear(Request.NoteRefusals notice, ClusterMap map, long nowMs) {
    forgetOld(nowMs);
    Map<Long, Long> heard = new HashMap<>();
    notice.held().forEach(put -> heard.merge(put.run(), put.event(), HeldPut::lower));
    // A refusal that comes without its event may be of any.
    notice.runs().stream()
        .filter(refused -> mayBeResent(refused.counts()))
        .forEach(refused -> heard.putIfAbsent(refused.run(), 0L));
    Map<Long, Long> lowest =
        lowestEvents.computeIfAbsent(Math.floorDiv(nowMs, SECOND_MS), second -> new HashMap<>());
    heard.forEach(
        (run, event) -> {
          if (map.run(run).filter(record -> record.state() == RunRecord.State.OPEN).isPresent()) {
            lowest.merge(run, event, HeldPut::lower);
          }
        });
  }

  private static boolean mayBeResent(RefusalCounts counts) {
    return (counts.full() | counts.overloaded() | counts.noMajority() | counts.inDoubt()) != 0;
  }

  private void forgetOld(long nowMs) {
    lowestEvents.headMap(Math.floorDiv(nowMs - HeldPut.COUNTS_FOR_MS, SECOND_MS)).clear();
    // After the clock was set back.
    lowestEvents.tailMap(Math.floorDiv(nowMs, SECOND_MS), false).clear();
  }

  /** One for each run. */
  public List<HeldPut> lowest(long nowMs) {
    forgetOld(nowMs);
    Map<Long, Long> byRun = new TreeMap<>();
    lowestEvents
        .values()
        .forEach(second -> second.forEach((run, event) -> byRun.merge(run, event, HeldPut::lower)));
    return byRun.entrySet().stream()
        .map(each -> new HeldPut(each.getKey(), each.getValue()))
        .toList();
  }
}
