package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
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
  private Map<Scope, Long> leftMs = new HashMap<>();
  private long mapVersion;
  private long lastTickMs;

  /**
   * Returns the closes that are due. Time doesn't count while readouts may be held up: if the run
   * is busy, or this process was paused.
   */
  public List<Request.ToController> tick(ClusterMap map, long nowMs, LongPredicate isBusy) {
    long stepMs = nowMs - lastTickMs;
    lastTickMs = nowMs;
    if (stepMs > 0 && stepMs <= NodeLiveness.QUIET_MS) {
      leftMs.replaceAll((scope, ms) -> isBusy.test(scope.run) ? ms : ms - stepMs);
    }
    if (map.version() != mapVersion) {
      follow(map);
    }
    List<Request.ToController> closes = new ArrayList<>();
    for (RunRecord run : endingRuns) {
      // A close takes in the earlier blocks, so it waits for theirs.
      run.openEndings().stream()
          .takeWhile(ending -> isOver(run.run(), ending))
          .forEach(ending -> closes.add(closeOf(run.run(), ending)));
    }
    return closes;
  }

  /** A repeat gets its whole wait too, from now on. */
  public void onOrder(Request.End order) {
    leftMs.computeIfPresent(
        new Scope(order.run(), order.ending().block()),
        (scope, ms) -> Math.max(ms, order.ending().waitMs()));
  }

  private boolean isOver(long run, Ending ending) {
    return leftMs.getOrDefault(new Scope(run, ending.block()), 0L) <= 0;
  }

  private void follow(ClusterMap map) {
    mapVersion = map.version();
    endingRuns =
        map.runTable().unclosed().stream().filter(run -> !run.openEndings().isEmpty()).toList();
    Map<Scope, Long> before = leftMs;
    leftMs = new HashMap<>();
    for (RunRecord run : endingRuns) {
      for (Ending ending : run.openEndings()) {
        Scope scope = new Scope(run.run(), ending.block());
        leftMs.put(scope, before.getOrDefault(scope, (long) ending.waitMs()));
      }
    }
  }

  private static Request.ToController closeOf(long run, Ending ending) {
    return ending.block().isEmpty()
        ? new Request.CloseRun(run)
        : new Request.CloseBlock(run, ending.block().get());
  }
}
