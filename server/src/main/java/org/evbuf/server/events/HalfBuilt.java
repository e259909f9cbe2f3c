package org.evbuf.server.events;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Adds up a node's half-built events by run, to find what its {@link Reserve} is lent for. */
public final class HalfBuilt {
  /** To complete a run with a smaller part of them would free next to nothing. */
  private static final int LEAST_SHARE_DIVISOR = 64;

  /** A few events with wild numbers must not put all others ahead of them. */
  private static final int MAX_STRAYS = 16;

  private static final int STRAYS_DIVISOR = 8;

  private record Part(long events, long lowest, long furthest, int fullAfterMs) {
    Part plus(Part other) {
      boolean further = Long.compareUnsigned(other.furthest, furthest) > 0;
      boolean lower = Long.compareUnsigned(other.lowest, lowest) < 0;
      return new Part(
          events + other.events,
          lower ? other.lowest : lowest,
          further ? other.furthest : furthest,
          fullAfterMs);
    }
  }

  private final Map<Long, Part> byRun = new TreeMap<>();
  private long completed;

  public void add(EventMachine group) {
    completed += group.index.completedEvents;
    for (Run run : group.index.active.inUse()) {
      if (run.filling.first != null) {
        int afterMs = run.config().settings().fullAfterMs();
        Part part = new Part(run.filling.size, run.filling.first.number, furthestOf(run), afterMs);
        byRun.merge(run.number, part, Part::plus);
      }
    }
  }

  private static long furthestOf(Run run) {
    long number = run.held.lastKey();
    for (int left = Math.min(MAX_STRAYS, run.filling.size / STRAYS_DIVISOR); left > 0; left--) {
      number = run.held.headMap(number).lastKey();
    }
    return number;
  }

  /** See {@link Reserve#furthest}. */
  public List<Command.Key> furthest() {
    return largeParts().map(run -> new Command.Key(run.getKey(), run.getValue().furthest)).toList();
  }

  /** Of the same runs, the lowest of the events that are their groups' oldest. */
  public List<Command.Key> lowest() {
    return largeParts().map(run -> new Command.Key(run.getKey(), run.getValue().lowest)).toList();
  }

  public long events() {
    return byRun.values().stream().mapToLong(Part::events).sum();
  }

  /** A running count of the events that got all their fragments. */
  public long completed() {
    return completed;
  }

  /** Of the runs in {@link #furthest}, so that a patient one makes no other wait. */
  public int shortestFullAfterMs() {
    return largeParts().mapToInt(run -> run.getValue().fullAfterMs).min().orElse(0);
  }

  private Stream<Map.Entry<Long, Part>> largeParts() {
    long events = events();
    return byRun.entrySet().stream()
        .filter(run -> run.getValue().events * LEAST_SHARE_DIVISOR >= events);
  }
}
