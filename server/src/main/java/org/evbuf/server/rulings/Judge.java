package org.evbuf.server.rulings;

import java.util.HashSet;
import java.util.Set;
import org.evbuf.server.support.CoverageMark;

/** An owner's only way to its group's own rulings in one run. */
final class Judge {
  private record Proposal(Rulings.Slot slot, RuledSpan span) {}

  private static final boolean ONCE = "once".equals(System.getenv("RULINGS"));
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

  /** Call until {@link #stored} has a ruling on the span, which may be another. */
  void rule(Rulings.Slot slot, RuledSpan span, boolean urgent) {
    if (isSilenced() || underWay.contains(new Proposal(slot, span))) {
      return;
    }
    if (host.rulings().spanCount() >= host.maxSpans()) {
      // HOME on all the rest merges a slot's spans but for its AWAYs, and it never gets more.
      CoverageMark.RULINGS_CAPPED.reached();
      Rulings.Slot largest = host.rulings().largestUnfinished().orElse(slot);
      propose(new Proposal(largest, new RuledSpan(Rounds.ALL, Ruling.HOME)), urgent);
    }
    propose(new Proposal(slot, ONCE ? new RuledSpan(Rounds.ALL, Ruling.HOME) : span), urgent);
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
