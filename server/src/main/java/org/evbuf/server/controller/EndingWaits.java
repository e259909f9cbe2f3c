package org.evbuf.server.controller;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.HeldPut;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;

/**
 * Times the waits of runs and blocks that are {@link Ending ending}. None of it is replicated: a
 * wait that this owner of the controller hasn't timed is the map's whole one, so no two clocks need
 * agree. Orders and closes are decided in one sequence, while no edit is committing.
 */
public final class EndingWaits {
  private record Scope(long run, Optional<Long> block) {}

  private static final class Wait {
    /** The last that its close would shut out. */
    final long lastEvent;

    long leftMs;
    long countedMs;
    boolean standsStill;

    Wait(RunRecord run, Ending ending, long nowMs) {
      long lastOfBlock = ending.block().map(run.settings().blocks()::lastEvent).orElse(-1L);
      lastEvent = HeldPut.lower(ending.lastEvent(), lastOfBlock);
      leftMs = ending.waitMs();
      countedMs = nowMs;
    }

    boolean covers(@Nullable Long event) {
      return event != null && Long.compareUnsigned(event, lastEvent) <= 0;
    }
  }

  private final long startMs;
  private Map<Scope, Wait> waits = new HashMap<>();
  private long mapVersion;

  public EndingWaits(long nowMs) {
    startMs = nowMs;
  }

  /**
   * Time doesn't count while a readout is held up, or this process was paused. Until readouts have
   * had the means and the time to say so, their busy signal speaks for them.
   */
  public void tick(ClusterMap map, long nowMs, Supplier<List<HeldPut>> held, LongPredicate isBusy) {
    if (waits.isEmpty()) {
      return;
    }
    Map<Long, Long> lowestHeld = new HashMap<>();
    held.get().forEach(put -> lowestHeld.merge(put.run(), put.event(), HeldPut::lower));
    boolean unheard =
        map.level() < HeldPut.REPORTED_FROM_LEVEL
            || Math.abs(nowMs - startMs) < HeldPut.COUNTS_FOR_MS;
    waits.forEach(
        (scope, wait) -> {
          long stepMs = nowMs - wait.countedMs;
          wait.countedMs = nowMs;
          wait.standsStill =
              wait.covers(lowestHeld.get(scope.run)) || (unheard && isBusy.test(scope.run));
          if (stepMs > 0 && stepMs <= NodeLiveness.QUIET_MS && !wait.standsStill) {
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
        waits.put(scope, before.getOrDefault(scope, new Wait(run, ending, nowMs)));
      }
    }
  }

  /** An order gets its whole wait from now on, and shortens none. The run is as it has left it. */
  public void onOrder(Ending order, RunRecord run, long nowMs) {
    for (Ending ending : run.openEndings()) {
      if (ending.block().equals(order.block())) {
        Wait wait =
            waits.computeIfAbsent(
                new Scope(run.run(), ending.block()), scope -> new Wait(run, ending, nowMs));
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

  /** The runs in which some wait stands still. */
  public List<Long> heldRuns() {
    return waits.entrySet().stream()
        .filter(each -> each.getValue().standsStill && each.getValue().leftMs > 0)
        .map(each -> each.getKey().run)
        .distinct()
        .sorted()
        .toList();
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
