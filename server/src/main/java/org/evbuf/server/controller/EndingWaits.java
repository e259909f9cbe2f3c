package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;

/**
 * Times the waits of runs and blocks that are {@link Ending ending}. None of it is replicated, so a
 * new owner of the controller begins them again, and no two clocks need agree.
 */
public final class EndingWaits {
  private record Scope(long run, Optional<Long> block) {}

  private List<RunRecord> endingRuns = List.of();
  private Map<Scope, Long> waitedMs = Map.of();
  private long mapVersion;
  private long lastTickMs;

  /**
   * Returns the closes that are due. Time doesn't count while readouts may be held up: if the
   * cluster is busy, or this process was paused.
   */
  public List<Request.ToController> tick(ClusterMap map, long nowMs, boolean busy) {
    long stepMs = nowMs - lastTickMs;
    lastTickMs = nowMs;
    if (!busy && stepMs > 0 && stepMs <= NodeLiveness.QUIET_MS && !waitedMs.isEmpty()) {
      waitedMs.replaceAll((scope, ms) -> ms + stepMs);
    }
    if (map.version() != mapVersion) {
      follow(map);
    }
    List<Request.ToController> closes = new ArrayList<>();
    for (RunRecord run : endingRuns) {
      // A close takes in the earlier blocks, so it waits for theirs.
      run.settings().endings().stream()
          .takeWhile(ending -> isOver(run.run(), ending))
          .forEach(ending -> closes.add(closeOf(run.run(), ending)));
    }
    return closes;
  }

  private boolean isOver(long run, Ending ending) {
    return waitedMs.getOrDefault(new Scope(run, ending.block()), 0L) >= ending.waitMs();
  }

  private void follow(ClusterMap map) {
    mapVersion = map.version();
    endingRuns =
        map.runTable().unclosed().stream()
            .filter(run -> run.state() == RunRecord.State.OPEN)
            .filter(run -> !run.settings().endings().isEmpty())
            .toList();
    Map<Scope, Long> before = waitedMs;
    waitedMs = new HashMap<>();
    for (RunRecord run : endingRuns) {
      for (Ending ending : run.settings().endings()) {
        Scope scope = new Scope(run.run(), ending.block());
        waitedMs.put(scope, before.getOrDefault(scope, 0L));
      }
    }
  }

  private static Request.ToController closeOf(long run, Ending ending) {
    return ending.block().isEmpty()
        ? new Request.CloseRun(run)
        : new Request.CloseBlock(run, ending.block().get());
  }
}
