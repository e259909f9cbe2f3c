package org.evbuf.monitor;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Conditions that came together, and what they cost. If any is {@link Finding#acute acute}, it
 * lasts as long as those do. Times are by the wall clock. The history's file holds these fields by
 * name.
 */
final class Episode {
  /** A standing condition that follows another this closely, as repair does a crash, joins it. */
  private static final long JOIN_MS = 15_000;

  /** A condition that passed sooner is a step between two others, and explains nothing. */
  private static final long BRIEF_MS = 2_000;

  private static final int MOST_EARLIER = 4;

  /** One condition, from its first sight. */
  static final class Spell {
    /** What was found when it was at its worst. */
    String cause = "";

    /** Whom that blames. */
    Set<String> subjects = Set.of();

    /** Earlier causes that blame others, with those. */
    Map<String, Set<String>> earlier = new LinkedHashMap<>();

    long weight = Long.MIN_VALUE;
    boolean acute;
    long startMs;

    /** 0 while it is found. */
    long goneMs;

    /** It has stayed away, so it is not just flapping. */
    boolean over;

    void see(Finding finding) {
      Set<String> unnamed = new HashSet<>(finding.subjects());
      unnamed.removeAll(subjects);
      earlier.values().forEach(unnamed::removeAll);
      if (!unnamed.isEmpty() || finding.weight() > weight) {
        earlier.put(cause, subjects);
        earlier.values().removeIf(finding.subjects()::containsAll);
        cause = finding.text();
        subjects = finding.subjects();
        weight = finding.weight();
      }
      acute = finding.acute();
      goneMs = 0;
      over = false;
    }

    private Stream<String> causes() {
      int untold = earlier.size() - MOST_EARLIER;
      return Stream.concat(
          earlier.keySet().stream().limit(MOST_EARLIER),
          Stream.of(untold > 0 ? cause + ", after " + untold + " more of the kind" : cause));
    }

    Spell copy() {
      Spell copy = new Spell();
      copy.subjects = subjects;
      copy.earlier.putAll(earlier);
      copy.cause = cause;
      copy.weight = weight;
      copy.acute = acute;
      copy.startMs = startMs;
      copy.goneMs = goneMs;
      return copy;
    }
  }

  /**
   * What the page shows.
   *
   * @param startKnown false if it was going on when the page's server started
   * @param endMs 0 while it lasts
   * @param causes in the order in which they came
   * @param unreachable for part of it the cluster could not be asked, and may have counted nothing
   */
  record Row(
      long startMs,
      boolean startKnown,
      long endMs,
      List<String> causes,
      long refusedFragments,
      long deadMs,
      boolean unreachable) {}

  /** By the finding's key. */
  Map<String, Spell> spells = new LinkedHashMap<>();

  boolean startKnown;
  long refusedFragments;
  long deadMs;

  /**
   * For how long the status said that stopped groups held the signal up. A minority of the nodes
   * counts that as dead time only while a trigger follows the signal.
   */
  long stoppedMs;

  /** If it ends before this, it was only the tail of an acute episode, which names it already. */
  long tailUntilMs;

  boolean acute() {
    return spells.values().stream().anyMatch(spell -> spell.acute);
  }

  private Stream<Spell> decisive() {
    boolean acute = acute();
    return spells.values().stream().filter(spell -> spell.acute == acute);
  }

  long deadTimeMs() {
    return Math.max(deadMs, stoppedMs);
  }

  boolean over() {
    return decisive().allMatch(spell -> spell.over);
  }

  long startMs() {
    return spells.values().stream().mapToLong(spell -> spell.startMs).min().orElseThrow();
  }

  /** 0 while it lasts. */
  long endMs() {
    return decisive().anyMatch(spell -> spell.goneMs == 0)
        ? 0
        : decisive().mapToLong(spell -> spell.goneMs).max().orElseThrow();
  }

  boolean takesNewConditions(long nowMs) {
    return acute()
        || (tailUntilMs == 0
            && spells.values().stream().anyMatch(spell -> nowMs - spell.startMs < JOIN_MS));
  }

  Row row() {
    List<String> lasting =
        spells.values().stream()
            .filter(spell -> spell.goneMs == 0 || spell.goneMs - spell.startMs >= BRIEF_MS)
            .flatMap(Spell::causes)
            .toList();
    List<String> causes =
        lasting.isEmpty() ? spells.values().stream().flatMap(Spell::causes).toList() : lasting;
    return new Row(
        startMs(),
        startKnown,
        endMs(),
        causes,
        refusedFragments,
        deadTimeMs(),
        spells.containsKey(Finding.UNREACHABLE));
  }
}
