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
 * Times the waits of runs and blocks that are {@link Ending ending}. None of it is replicated: a
 * wait that this owner of the controller hasn't timed is the map's whole one, so no two clocks need
 * agree. Orders and closes are decided in one sequence, while no edit is committing.
 */
public final class EndingWaits {
  private record Scope(long run, Optional<Long> block) {}

  private static final class Wait {
    long leftMs;
    long countedMs;

    Wait(Ending ending, long nowMs) {
      leftMs = ending.waitMs();
      countedMs = nowMs;
    }
  }

  private Map<Scope, Wait> waits = new HashMap<>();
  private long mapVersion;

  /** Time doesn't count while the run is busy, or this process was paused. */
  public void tick(long nowMs, LongPredicate isBusy) {
    waits.forEach(
        (scope, wait) -> {
          long stepMs = nowMs - wait.countedMs;
          wait.countedMs = nowMs;
          if (stepMs > 0 && stepMs <= NodeLiveness.QUIET_MS && !isBusy.test(scope.run)) {
            wait.leftMs -= stepMs;
          }
        });
  }

  /** Takes up the committed endings, and drops the others. No edit may be under way. */
  public void follow(ClusterMap committed, long nowMs) {
    if (committed.version() == mapVersion) {
      return;
    }
    mapVersion = committed.version();
    Map<Scope, Wait> before = waits;
    waits = new HashMap<>();
    for (RunRecord run : committed.runTable().unclosed()) {
      for (Ending ending : run.openEndings()) {
        Scope scope = new Scope(run.run(), ending.block());
        waits.put(scope, before.getOrDefault(scope, new Wait(ending, nowMs)));
      }
    }
  }

  /** An order gets its whole wait from now on, and shortens none. The run is as it has left it. */
  public void onOrder(Ending order, RunRecord run, long nowMs) {
    for (Ending ending : run.openEndings()) {
      if (ending.block().equals(order.block())) {
        Wait wait =
            waits.computeIfAbsent(
                new Scope(run.run(), ending.block()), scope -> new Wait(ending, nowMs));
        wait.leftMs = Math.max(wait.leftMs, order.waitMs());
        wait.countedMs = nowMs;
      }
    }
  }

  public boolean anyIsDue(ClusterMap map) {
    return waits.values().stream().anyMatch(wait -> wait.leftMs <= 0) && !dueCloses(map).isEmpty();
  }

  /** The map must have every order that has been decided. */
  public List<Request.ToController> dueCloses(ClusterMap map) {
    List<Request.ToController> closes = new ArrayList<>();
    for (long number : waits.keySet().stream().map(Scope::run).distinct().sorted().toList()) {
      // A close takes in the earlier blocks, so it waits for theirs.
      map.run(number).stream()
          .flatMap(run -> run.openEndings().stream())
          .takeWhile(ending -> isOver(number, ending))
          .forEach(ending -> closes.add(closeOf(number, ending)));
    }
    return closes;
  }

  private boolean isOver(long run, Ending ending) {
    Wait wait = waits.get(new Scope(run, ending.block()));
    return wait != null && wait.leftMs <= 0;
  }

  private static Request.ToController closeOf(long run, Ending ending) {
    return ending.block().isEmpty()
        ? new Request.CloseRun(run)
        : new Request.CloseBlock(run, ending.block().get());
  }
}
