package org.evbuf.server.rulings;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Rulings on one slot's ranges. The first on a range stays, and equal neighbours merge. */
public final class RuledSpans {
  private final NavigableMap<Long, RuledSpan> byFirst = new TreeMap<>();

  public @Nullable Ruling at(long round) {
    RuledSpan span = spanAt(round);
    return span == null ? null : span.ruling();
  }

  /** How many rounds in a row have that ruling, from this one on. */
  long roundsFrom(long round, Ruling ruling) {
    RuledSpan span = spanAt(round);
    return span == null || span.ruling() != ruling ? 0 : span.rounds().last() - round + 1;
  }

  private @Nullable RuledSpan spanAt(long round) {
    Map.Entry<Long, RuledSpan> below = byFirst.floorEntry(round);
    return below != null && below.getValue().rounds().contains(round) ? below.getValue() : null;
  }

  /** The whole of each span that has one of these rounds, in order. */
  public Collection<RuledSpan> overlapping(Rounds rounds) {
    RuledSpan first = spanAt(rounds.first());
    long from = first == null ? rounds.first() : first.rounds().first();
    return byFirst.subMap(from, true, rounds.last(), true).values();
  }

  /** The parts of these rounds that have no ruling, in order. */
  public List<Rounds> gaps(Rounds rounds) {
    List<Rounds> gaps = new ArrayList<>();
    long next = rounds.first();
    for (RuledSpan span : overlapping(rounds)) {
      if (span.rounds().first() > next) {
        gaps.add(new Rounds(next, span.rounds().first() - 1));
      }
      next = span.rounds().last() + 1;
    }
    if (next <= rounds.last()) {
      gaps.add(new Rounds(next, rounds.last()));
    }
    return gaps;
  }

  /** These rounds, and those without a ruling that come straight before them. */
  Rounds reachingBack(Rounds rounds) {
    Map.Entry<Long, RuledSpan> below = byFirst.floorEntry(rounds.first());
    long first = below == null ? 0 : below.getValue().rounds().last() + 1;
    return new Rounds(Math.min(first, rounds.first()), rounds.last());
  }

  /** Gives the ruling to those of its ranges that have none. */
  public void fill(RuledSpan span) {
    gaps(span.rounds()).forEach(gap -> add(gap, span.ruling()));
  }

  private void add(Rounds gap, Ruling ruling) {
    RuledSpan before = spanAt(gap.first() - 1);
    RuledSpan after = byFirst.get(gap.last() + 1);
    long first =
        before != null && before.ruling() == ruling ? before.rounds().first() : gap.first();
    long last = gap.last();
    if (after != null && after.ruling() == ruling) {
      byFirst.remove(last + 1);
      last = after.rounds().last();
    }
    byFirst.put(first, new RuledSpan(new Rounds(first, last), ruling));
  }

  int size() {
    return byFirst.size();
  }

  void clear() {
    byFirst.clear();
  }
}
