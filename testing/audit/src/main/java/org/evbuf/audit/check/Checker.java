package org.evbuf.audit.check;

import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import org.evbuf.audit.history.Entry;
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
    StallRule.check(facts);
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
    Collection<EventHistory> events = facts.ofRun(count.run());
    for (EventHistory event : events) {
      boolean stranded = event.saved() && !mayBeDeleted(event) && !event.mayBeDiscarded();
      facts.forbid(stranded, Promise.PROGRESS, "an event was never finished", count, event);
    }
    Ledger ledger = count.ledger();
    long counted = ledger.deleted() + ledger.archived();
    long archived = count(events, EventHistory::reachedArchiver);
    // Only a discard leaves it open whether a put or a delete in doubt has worked.
    long mostFinished = count(events, Checker::mayBeDeleted);
    long leastFinished =
        count(
            events,
            event ->
                (mayBeDeleted(event) && !event.mayBeDiscarded())
                    || event.anyAct(act -> act.did(Kind.DELETE)));
    long leastBegun = count(events, event -> !event.proofs.isEmpty());
    long mostBegun =
        count(
            events,
            event ->
                mayBeDeleted(event)
                    || (event.mayBeDiscarded()
                        && event.puts.stream().anyMatch(Entry.Put::mayHaveStored)));
    long discarded =
        events.stream().anyMatch(EventHistory::mayBeDiscarded) ? ledger.discarded() : 0;
    boolean exact =
        ledger.held() == 0
            && ledger.begun() == counted + discarded
            && leastBegun <= ledger.begun()
            && ledger.begun() <= mostBegun
            && leastFinished <= counted
            && counted <= mostFinished
            && ledger.archived() == archived;
    if (!exact) {
      String evidence =
          "%s, but clients began %d to %d, finished %d to %d and archived %d"
              .formatted(count, leastBegun, mostBegun, leastFinished, mostFinished, archived);
      facts.violations.add(new Violation(Promise.LEDGER, "the counts are off", evidence));
    }
  }

  private static boolean mayBeDeleted(EventHistory event) {
    return event.anyAct(act -> act.mayHaveDone(Kind.DELETE));
  }

  private static long count(Collection<EventHistory> events, Predicate<EventHistory> test) {
    return events.stream().filter(test).count();
  }
}
