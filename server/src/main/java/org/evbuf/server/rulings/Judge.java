package org.evbuf.server.rulings;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.server.support.CoverageMark;

/** An owner's only way to its group's own rulings in one run. */
final class Judge {
  private static final int FEW_SPANS = 16;

  private record Proposal(Rulings.Slot slot, RuledSpan span) {}

  private final RulingHost host;
  private final long generationAtOpening;
  private final Runnable onRuled;
  private final Set<Proposal> underWay = new HashSet<>();

  Judge(RulingHost host, long generationAtOpening, Runnable onRuled) {
    this.host = host;
    this.generationAtOpening = generationAtOpening;
    this.onRuled = onRuled;
  }

  /**
   * A salvage may have lost rulings that were told, and applied some that never committed. So the
   * group then makes, tells and uses none in the runs that were opened before.
   */
  boolean isSilenced() {
    return host.generation() != generationAtOpening;
  }

  /** Only applied rulings count: a failover may drop the others. */
  RuledSpans stored(Rulings.Slot slot) {
    return isSilenced() ? new RuledSpans() : host.rulings().of(slot);
  }

  /**
   * Scattered numbers take a span each. Once those are many, a ruling reaches back to the one
   * before it, so that the two merge.
   */
  Rounds spanFor(Rulings.Slot slot, Rounds wanted) {
    return isCrowded(slot, host.maxSpans() / 4) ? stored(slot).reachingBack(wanted) : wanted;
  }

  /** Call until {@link #stored} has a ruling on the span, which may be another. */
  void rule(Rulings.Slot slot, RuledSpan span, boolean urgent) {
    if (isSilenced()) {
      return;
    }
    Rounds rounds = span.rounds();
    if (span.ruling() != Ruling.HOME
        && isCrowded(slot, host.maxSpans())
        && stored(slot).at(rounds.first() - 1) != Ruling.AWAY
        && stored(slot).at(rounds.first()) != Ruling.AWAY) {
      // Only a change of holder adds a span now. Each AWAY may still be followed by one HOME.
      CoverageMark.RULINGS_CAPPED.reached();
      propose(new Proposal(slot, new RuledSpan(rounds, Ruling.HOME)), urgent);
    } else {
      propose(new Proposal(slot, span), urgent);
    }
  }

  /**
   * Follows each applied pledge on these rounds with its ruling, and says whether any is still
   * open. Until none is, the rounds must get no other ruling.
   *
   * <p>An uncommitted entry may be replaced, and yet come back with a restored disk. An AWAY that
   * does so is harmless: its pledge was committed, so no HOME replaced it. A pledge that does so
   * proves nothing, but gives no right either.
   */
  boolean redeemPledges(Rulings.Slot slot, Rounds rounds) {
    Ruling ruling = host.mayHaveLostRulings(slot.run()) ? Ruling.HOME : Ruling.AWAY;
    List<RuledSpan> open =
        host.rulings().pledgesOf(slot).stream().filter(pledge -> pledges(pledge, rounds)).toList();
    if (!isSilenced()) {
      open.forEach(
          pledge -> propose(new Proposal(slot, new RuledSpan(pledge.rounds(), ruling)), true));
    }
    return !open.isEmpty()
        || underWay.stream().anyMatch(each -> each.slot.equals(slot) && pledges(each.span, rounds));
  }

  private static boolean pledges(RuledSpan span, Rounds rounds) {
    return span.ruling() == Ruling.PLEDGE && span.rounds().overlaps(rounds);
  }

  /** A slot with few spans doesn't pay for another's. */
  private boolean isCrowded(Rulings.Slot slot, int spansOfAll) {
    return host.rulings().spanCount() >= spansOfAll && stored(slot).size() >= FEW_SPANS;
  }

  private void propose(Proposal proposal, boolean urgent) {
    Runnable then =
        () -> {
          underWay.remove(proposal);
          onRuled.run();
        };
    if (underWay.add(proposal) && !host.propose(proposal.slot, proposal.span, urgent, then)) {
      underWay.remove(proposal);
    }
  }
}
