package org.evbuf.bench.time;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.bench.record.Conditions.Change;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.Milestones.Copies;
import org.evbuf.bench.record.Milestones.Holding;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.Workload.Fault.Kind;

/** Finds a run's phases, and when each machine had done its part of them. */
final class Spans {
  private static final Set<Kind> DEATHS =
      EnumSet.of(Kind.KILL, Kind.POWER_LOSS, Kind.WIPE, Kind.ROLLBACK, Kind.CORRUPT);

  private final Measurements run;
  private final Workload workload;
  private final long loadMs;
  private final List<Hit> deaths;

  private Spans(Measurements run) {
    this.run = run;
    workload = run.workload();
    loadMs = Math.round(1000 * workload.seconds());
    deaths = run.hits().stream().filter(hit -> DEATHS.contains(hit.kind())).toList();
  }

  /** In the order in which they began. One in which no machine had a part is left out. */
  static List<Span> of(Measurements run) {
    Spans spans = new Spans(run);
    List<Span> all = new ArrayList<>();
    all.add(spans.forming());
    all.add(spans.connecting());
    all.add(spans.puts("all puts", 0, Span.NEVER));
    all.addAll(spans.bursts());
    all.add(spans.backlog());
    spans.deaths.forEach(death -> all.add(spans.repair(death)));
    all.add(spans.lastEvents());
    return all.stream()
        .filter(span -> !span.finishedMs().isEmpty())
        .sorted(Comparator.comparingLong(Span::fromMs))
        .toList();
  }

  /** From the start of the first node's process, which is unknown for a cluster of one's own. */
  private Span forming() {
    long fromMs =
        run.nodeUsage().stream()
            .flatMap(log -> log.samples().stream().limit(1))
            .filter(first -> first.get(Usage.Count.CPU_MS) == 0)
            .mapToLong(this::timeMs)
            .min()
            .orElse(0);
    return Span.of(
        "forming and warm-up",
        true,
        fromMs,
        fromMs >= 0 ? Map.of() : byNode(0, node -> leftMs(node, fromMs, Holding.FORMING::equals)));
  }

  private Span connecting() {
    long fromMs = 0;
    Map<String, Long> finishedMs = new HashMap<>();
    for (ShareRecord share : run.shares()) {
      for (Usage sample : share.connecting().samples()) {
        fromMs = Math.min(fromMs, timeMs(sample));
        finishedMs.put(Machines.nameOf(share), timeMs(sample));
      }
    }
    return Span.of("connecting", false, fromMs, finishedMs);
  }

  /** Those of the first run. Puts are recorded by second, so a burst takes in whole seconds. */
  private List<Span> bursts() {
    Workload.Run first = workload.runs().get(0);
    Workload.Burst burst = first.burst();
    List<Span> bursts = new ArrayList<>();
    for (double atS = first.startS();
        burst.factor() > 1 && burst.onS() >= 1 && atS < first.stopS();
        atS += burst.periodS()) {
      long untilMs = Math.round(1000 * Math.min(atS + burst.onS(), first.stopS()));
      bursts.add(puts("burst " + (bursts.size() + 1), Math.round(1000 * atS), untilMs));
    }
    return bursts;
  }

  /** A share has finished when all its puts that fell due in this time have their answer. */
  private Span puts(String name, long fromMs, long untilMs) {
    Span span = new Span(name, false, fromMs, untilMs, new HashMap<>());
    for (ShareRecord share : run.shares()) {
      long[] answerMs = share.totals().seconds().lastAnswerMs();
      IntStream.range(0, answerMs.length)
          .filter(second -> span.hasSecond(second) && answerMs[second] > 0)
          .forEach(
              second ->
                  span.finishedMs().merge(Machines.nameOf(share), answerMs[second], Math::max));
    }
    return span;
  }

  /** Of the nodes that had a backlog when the workers started. */
  private Span backlog() {
    long fromMs = Math.round(1000 * workload.workers().startS());
    Map<String, Long> finishedMs =
        byNode(Span.NEVER, node -> leftMs(node, fromMs, Holding.BACKLOG::equals));
    finishedMs.values().removeIf(ms -> ms == fromMs);
    return Span.of("backlog's drain", true, fromMs, finishedMs);
  }

  private Span lastEvents() {
    return Span.of(
        "last events",
        true,
        loadMs,
        byNode(
            Span.NEVER,
            node -> {
              Change<Holding> last = node.get(node.size() - 1);
              return last.value() == Holding.NOTHING ? Math.max(loadMs, last.atMs()) : Span.NEVER;
            }));
  }

  /** Its machines are those that got the lost copies. A group that never did stands for one. */
  private Span repair(Hit death) {
    long fromMs = death.atUs() / 1000;
    Map<String, Long> finishedMs = new HashMap<>();
    run.cluster()
        .milestones()
        .copies()
        .forEach(
            (group, changes) -> {
              List<String> before = at(changes, fromMs).voters();
              long lackingMs = leftMs(changes, fromMs, copies -> !copies.lacking());
              if (lackingMs == Span.NEVER || before.stream().noneMatch(death.nodes()::contains)) {
                return;
              }
              long wholeMs = leftMs(changes, lackingMs, Copies::lacking);
              Stream<String> newcomers =
                  at(changes, wholeMs).voters().stream().filter(voter -> !before.contains(voter));
              Stream<String> returned =
                  before.stream()
                      .filter(voter -> death.overUs() != null && death.nodes().contains(voter));
              String taker =
                  Stream.concat(newcomers, returned).findFirst().orElse("group " + group);
              finishedMs.merge(taker, wholeMs, Math::max);
            });
    String name = "repair after the " + death.kind().name().toLowerCase(Locale.ROOT);
    return Span.of(name, true, fromMs, finishedMs);
  }

  /** Leaves out the nodes that had died for good by this time. */
  private Map<String, Long> byNode(long aliveAtMs, ToLongFunction<List<Change<Holding>>> finish) {
    Map<String, Long> finishedMs = new HashMap<>();
    run.cluster()
        .milestones()
        .holdings()
        .forEach((node, changes) -> finishedMs.put(node, finish.applyAsLong(changes)));
    deaths.stream()
        .filter(death -> death.overUs() == null && death.atUs() / 1000 < aliveAtMs)
        .forEach(death -> death.nodes().forEach(finishedMs::remove));
    return finishedMs;
  }

  /** The first time from this one on at which it was in no such state. */
  private static <T> long leftMs(List<Change<T>> changes, long fromMs, Predicate<T> state) {
    if (changes.get(0).atMs() <= fromMs && !state.test(at(changes, fromMs))) {
      return fromMs;
    }
    return changes.stream()
        .filter(change -> change.atMs() > fromMs && !state.test(change.value()))
        .mapToLong(Change::atMs)
        .findFirst()
        .orElse(Span.NEVER);
  }

  private static <T> T at(List<Change<T>> changes, long timeMs) {
    return changes.stream()
        .filter(change -> change.atMs() <= timeMs)
        .reduce(changes.get(0), (earlier, later) -> later)
        .value();
  }

  private long timeMs(Usage sample) {
    return sample.epochMs() - run.startEpochMs();
  }
}
