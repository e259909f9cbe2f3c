package org.evbuf.audit.check;

import java.util.Collection;
import java.util.List;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Ledger;

/** Holds a history against the promises. It objects only to what no order of the calls explains. */
public final class Checker {
  private Checker() {}

  public static List<Violation> check(List<Entry> entries) {
    IndexedHistory facts = new IndexedHistory(entries);
    for (Entry.Stall stall : facts.all(Entry.Stall.class)) {
      facts.violations.add(new Violation(Promise.PROGRESS, "a stall", stall.toString()));
    }
    FragmentRules fragments = new FragmentRules(facts);
    facts.all(Entry.Read.class).forEach(fragments::check);
    for (EventHistory eventHistory : facts.eventHistories.values()) {
      fragments.check(eventHistory);
      new ClaimRules(facts, eventHistory).check();
    }
    facts.all(Entry.Count.class).forEach(count -> checkEnd(facts, count));
    return facts.violations;
  }

  private static void checkEnd(IndexedHistory facts, Entry.Count count) {
    Collection<EventHistory> eventHistories =
        facts.between(new Event(count.run(), 0), new Event(count.run(), -1));
    long finished = 0;
    long archived = 0;
    for (EventHistory eventHistory : eventHistories) {
      boolean deleted = eventHistory.anyAct(act -> act.mayHaveDone(Kind.DELETE));
      facts.forbid(
          eventHistory.saved() && !deleted,
          Promise.PROGRESS,
          "an event was never finished",
          count,
          eventHistory);
      finished += deleted ? 1 : 0;
      archived += eventHistory.reachedArchiver() ? 1 : 0;
    }
    Ledger ledger = count.ledger();
    boolean exact =
        ledger.held() == 0
            && ledger.begun() == finished
            && ledger.deleted() + ledger.archived() == finished
            && ledger.archived() == archived;
    if (!exact) {
      String evidence =
          "%s, but clients finished %d and archived %d".formatted(count, finished, archived);
      facts.violations.add(new Violation(Promise.LEDGER, "the counts are off", evidence));
    }
  }
}
