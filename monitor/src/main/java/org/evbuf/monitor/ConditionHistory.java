package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.monitor.Episode.Spell;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.RunRecord;

/** Follows findings over time, gathers them into episodes, and charges each cost to one. */
final class ConditionHistory {
  /** A finding that is back within this time is the same condition, so flapping is told once. */
  static final long QUIET_MS = 5_000;

  /** For this long, what an acute episode leaves behind and what clients report belong to it. */
  private static final long TAIL_MS = 60_000;

  /** After a longer gap in the watch, a condition that is found again may well be another. */
  private static final long LONGEST_GAP_MS = 600_000;

  /**
   * Updates further apart than this leave a gap in the watch. No poll that is answered takes so
   * long.
   */
  private static final long SHORTEST_GAP_MS = 6_000;

  private static final int MOST_ENDED = 200;
  private static final String NO_READOUT = "no readout";

  /** All that outlasts a restart. */
  static final class State {
    List<Episode> open = new ArrayList<>();

    /** The latest first. */
    List<Episode> ended = new ArrayList<>();

    CostMeter costs = new CostMeter();
    long updatedMs;

    /** The addresses of the cluster's nodes, by which a page with other seeds finds this. */
    List<String> nodes = List.of();
  }

  final State state;
  private final Consumer<String> log;

  /** False until the first update. */
  private boolean watching;

  /** If so, the next poll may wait long for the cluster to come back. */
  private boolean wasUnreachable;

  /** Whether stopped groups held the busy signal up at the last update. */
  private boolean stopped;

  /** 0 unless readouts have sent to an open run, and all have stopped unasked. */
  private long noReadoutSinceMs;

  /** The cluster's count of unserved puts when an outage last explained them. */
  private long explainedPuts;

  ConditionHistory(Consumer<String> log) {
    this(new State(), log);
  }

  ConditionHistory(State state, Consumer<String> log) {
    this.state = state;
    this.log = log;
  }

  void update(long nowMs, Summary summary) {
    state.costs.read(summary.facts());
    if (!summary.facts().nodes().isEmpty()) {
      state.nodes = summary.facts().nodes().stream().map(Summary.Node::address).toList();
    }
    List<Finding> findings = new ArrayList<>(summary.findings());
    dropCostsOfAnOutage(nowMs, findings, summary.facts().unservedPuts());
    noReadout(nowMs, summary).ifPresent(findings::add);
    long stepMs = nowMs - state.updatedMs;
    if (stopped && stepMs > 0 && stepMs <= SHORTEST_GAP_MS) {
      acute().ifPresent(episode -> episode.stoppedMs += stepMs);
    }
    stopped = summary.facts().busy().cause() == BusySignal.Cause.STOPPED;
    update(nowMs, findings);
  }

  /**
   * Puts that failed in an outage are charged to its episode, and are no condition of their own.
   */
  private void dropCostsOfAnOutage(long nowMs, List<Finding> findings, long unservedPuts) {
    if (lastAcute(nowMs).or(this::acute).filter(ConditionHistory::hasOtherCause).isPresent()
        && findings.removeIf(finding -> finding.key().equals(Finding.FAILED_IN_OUTAGE))) {
      explainedPuts = unservedPuts;
    } else if (unservedPuts == explainedPuts) {
      findings.removeIf(finding -> finding.key().equals(Finding.UNSERVED));
    }
  }

  private static boolean hasOtherCause(Episode episode) {
    return !episode.spells.containsKey(Finding.FAILED_IN_OUTAGE);
  }

  /** The acute episode that has just ended. */
  private Optional<Episode> lastAcute(long nowMs) {
    return state.ended.stream()
        .filter(episode -> episode.acute() && nowMs - episode.endMs() < TAIL_MS)
        .findFirst();
  }

  private Optional<Episode> acute() {
    return state.open.stream().filter(Episode::acute).findFirst();
  }

  /** The status can't tell this from a beam that has ended, but the history should have it. */
  private Optional<Finding> noReadout(long nowMs, Summary summary) {
    List<Long> runs =
        summary.facts().runs().stream()
            .filter(run -> run.state() == RunRecord.State.OPEN && run.ledger().begun() > 0)
            .map(Summary.Run::run)
            .toList();
    if (runs.isEmpty() || summary.facts().perSecond().fragments() > 0 || isExplained(summary)) {
      noReadoutSinceMs = 0;
      return Optional.empty();
    }
    noReadoutSinceMs = noReadoutSinceMs == 0 ? nowMs : noReadoutSinceMs;
    if (watching && nowMs - noReadoutSinceMs < QUIET_MS) {
      return Optional.empty();
    }
    // At the first update it isn't known for how long they have been quiet.
    noReadoutSinceMs = watching ? noReadoutSinceMs : nowMs - QUIET_MS;
    String text = "no readout is sending to " + Words.named("run", runs);
    return Optional.of(Finding.standing(NO_READOUT, 0, text, ""));
  }

  private static boolean isExplained(Summary summary) {
    return summary.facts().busy().cause() != BusySignal.Cause.NONE
        || summary.facts().perSecond().refusedFragments() > 0
        || summary.findings().stream()
            .map(Finding::key)
            .anyMatch(key -> key.startsWith(Finding.FAILED))
        || summary.facts().groups().stoppedShare() > 0;
  }

  /** Takes a node's own findings, and its count of refusals since it started. */
  void update(long nowMs, List<Finding> findings, long refusedFragments) {
    state.costs.readNode("", refusedFragments);
    update(nowMs, findings);
  }

  private void update(long nowMs, List<Finding> findings) {
    long lastMs = state.updatedMs;
    Set<String> present = findings.stream().map(Finding::key).collect(Collectors.toSet());
    boolean unreachable = present.contains(Finding.UNREACHABLE);
    watching &= nowMs - lastMs <= (wasUnreachable ? TAIL_MS : SHORTEST_GAP_MS) || unreachable;
    wasUnreachable = unreachable;
    if (!watching && lastMs != 0) {
      bridgeGap(lastMs, nowMs, present);
    }
    findings.forEach(finding -> see(nowMs, finding));
    acute().ifPresent(state.costs::charge);
    lastAcute(nowMs)
        .or(() -> state.open.stream().reduce((older, newer) -> newer))
        .ifPresent(state.costs::chargeUnserved);
    if (!unreachable) {
      endAbsent(present, watching ? nowMs : lastMs, nowMs);
    }
    state.updatedMs = nowMs;
    watching = true;
  }

  /** What a gap has cost belongs to an episode only if that goes on from before it until after. */
  private void bridgeGap(long fromMs, long toMs, Set<String> present) {
    if (toMs - fromMs > LONGEST_GAP_MS) {
      endAbsent(Set.of(), fromMs, toMs);
    } else if (!present.contains(Finding.UNREACHABLE)) {
      endAbsent(present, fromMs, toMs);
    }
    acute().ifPresent(state.costs::charge);
    if (state.costs.any()) {
      addUnwatched(fromMs, toMs);
    }
  }

  /** A row blames those at fault in its time, so a later change of them ends its spell. */
  private void endSpellOfOthers(long nowMs, Finding finding) {
    for (Episode episode : state.open) {
      Spell spell = episode.spells.get(finding.key());
      if (spell == null || spell.over || spell.subjects.equals(finding.subjects())) {
        continue;
      }
      boolean returning =
          nowMs < episode.tailUntilMs && spell.subjects.containsAll(finding.subjects());
      if (!returning && !episode.takesNewConditions(nowMs)) {
        spell.goneMs = spell.goneMs == 0 ? nowMs : spell.goneMs;
        spell.over = true;
        logEnd(spell, "");
      }
    }
  }

  private void see(long nowMs, Finding finding) {
    String key = finding.key();
    endSpellOfOthers(nowMs, finding);
    Episode episode =
        state.open.stream()
            .filter(each -> each.spells.containsKey(key) && !each.spells.get(key).over)
            .findFirst()
            .orElseGet(() -> begin(nowMs, finding));
    episode.spells.computeIfAbsent(key, any -> newSpell(nowMs, key)).see(finding);
  }

  private Spell newSpell(long nowMs, String key) {
    Spell spell = new Spell();
    spell.startMs = key.equals(NO_READOUT) ? noReadoutSinceMs : nowMs;
    return spell;
  }

  /** Returns the episode of a condition that has just begun. */
  private Episode begin(long nowMs, Finding finding) {
    log.accept("Began: " + finding.text());
    return state.open.stream()
        .filter(episode -> episode.takesNewConditions(nowMs))
        .max(Comparator.comparing(Episode::acute))
        .orElseGet(
            () -> {
              Episode episode = new Episode();
              episode.startKnown = watching;
              state.open.add(episode);
              return episode;
            });
  }

  private void addUnwatched(long fromMs, long toMs) {
    Spell spell = new Spell();
    spell.cause = "this page's server was down or frozen, so the cause is not known";
    spell.startMs = fromMs;
    spell.goneMs = toMs;
    spell.over = true;
    Episode episode = new Episode();
    episode.startKnown = true;
    episode.spells.put("unwatched", spell);
    state.costs.charge(episode);
    keep(episode);
  }

  private void endAbsent(Set<String> present, long goneMs, long nowMs) {
    for (Episode episode : List.copyOf(state.open)) {
      episode.spells.forEach(
          (key, spell) -> {
            if (!spell.over && !present.contains(key)) {
              spell.goneMs = spell.goneMs == 0 ? goneMs : spell.goneMs;
              boolean wasOver = episode.over();
              spell.over = nowMs - spell.goneMs >= QUIET_MS;
              if (spell.over) {
                logEnd(spell, !wasOver && episode.over() ? costsOf(episode) : "");
              }
            }
          });
      if (episode.over()) {
        end(episode);
      }
    }
  }

  private void logEnd(Spell spell, String costs) {
    log.accept(
        "Ended after " + Words.duration(spell.goneMs - spell.startMs) + costs + ": " + spell.cause);
  }

  private static String costsOf(Episode episode) {
    List<String> costs = new ArrayList<>();
    if (episode.deadTimeMs() > 0) {
      costs.add(Words.duration(episode.deadTimeMs()) + " of dead time");
    }
    if (episode.refusedFragments > 0) {
      costs.add(Words.count(episode.refusedFragments, "refusal"));
    }
    return costs.isEmpty() ? "" : ", with " + String.join(" and ", costs);
  }

  /** The standing conditions that outlast it go on as an episode of their own. */
  private void end(Episode episode) {
    state.open.remove(episode);
    Episode tail = new Episode();
    tail.startKnown = episode.startKnown;
    episode.spells.forEach(
        (key, spell) -> {
          if (!spell.over) {
            tail.spells.put(key, spell.copy());
          }
        });
    // One that began as the episode ended was no cause of it.
    long endMs = episode.endMs();
    boolean anyNew =
        episode.spells.values().removeIf(spell -> !spell.over && spell.startMs >= endMs);
    if (!tail.spells.isEmpty()) {
      tail.tailUntilMs = anyNew ? 0 : endMs + TAIL_MS;
      state.open.add(tail);
    }
    if (endMs >= episode.tailUntilMs || episode.refusedFragments > 0) {
      keep(episode);
    }
  }

  private void keep(Episode episode) {
    state.ended.add(0, episode);
    if (state.ended.size() > MOST_ENDED) {
      state.ended.remove(MOST_ENDED);
    }
  }

  /** Those that last come first, and then the latest to end. */
  List<Episode.Row> episodes() {
    return Stream.concat(state.open.stream(), state.ended.stream())
        .map(Episode::row)
        .sorted(
            Comparator.comparingLong(
                    (Episode.Row each) -> each.endMs() == 0 ? Long.MAX_VALUE : each.endMs())
                .thenComparingLong(Episode.Row::startMs)
                .reversed())
        .toList();
  }
}
