package org.evbuf.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.audit.check.Checker;
import org.evbuf.audit.check.FeatureChecker;
import org.evbuf.audit.check.Growth;
import org.evbuf.audit.check.Violation;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Sent;
import org.evbuf.protocol.Answer;

/**
 * An audit's verdict.
 *
 * @param tally how often each kind of call got each answer, which shows what the audit reached
 */
record Report(List<Violation> violations, Map<String, Long> tally, List<Growth> growth) {
  private static final int SHOWN_PER_RULE = 3;

  static Report of(List<Entry> entries, List<FeatureEntry> features, List<Growth> growth) {
    List<Violation> violations = new ArrayList<>(Checker.check(entries));
    growth.forEach(gauge -> violations.addAll(gauge.violations()));
    Map<String, Long> tally = new TreeMap<>();
    for (Entry entry : entries) {
      tally.merge(label(entry), 1L, Long::sum);
      if (entry instanceof Entry.Put put && put.answer() == Answer.SAVED) {
        tally.merge("bytes saved", (long) put.value().length(), Long::sum);
      }
    }
    violations.addAll(FeatureChecker.check(features));
    features.forEach(entry -> tally.merge("farm " + label(entry), 1L, Long::sum));
    return new Report(violations, tally, growth);
  }

  private static String label(FeatureEntry entry) {
    if (entry instanceof Sent put) {
      return "put " + put.answer();
    } else if (entry instanceof Acted act) {
      return act.kind() + " " + act.answer();
    } else if (entry instanceof Claimed claim) {
      return "claim "
          + FeatureEntry.STAGES.get(claim.stage())
          + (claim.freed().isEmpty() ? "" : " partial");
    }
    return entry.getClass().getSimpleName();
  }

  private static String label(Entry entry) {
    if (entry instanceof Entry.Put put) {
      return "put " + put.answer();
    } else if (entry instanceof Entry.Act act) {
      return act.kind() + " " + act.answer();
    } else if (entry instanceof Entry.TokenRead read) {
      return "read by token " + read.answer();
    } else if (entry instanceof Entry.TakeBack call) {
      return "take back " + (call.token().isPresent() ? "ended a claim" : call.answer());
    } else if (entry instanceof Entry.Discard discard) {
      return "discard " + discard.answer();
    } else if (entry instanceof Entry.Claim claim) {
      Object state = claim.offer().quarantined() ? "quarantined" : claim.offer().incomplete();
      return "claim " + claim.queue() + " " + state;
    }
    return entry.getClass().getSimpleName();
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder(tally + "\n");
    growth.forEach(gauge -> text.append(gauge).append('\n'));
    Map<String, Integer> byRule = new HashMap<>();
    for (Violation violation : violations) {
      if (byRule.merge(violation.rule(), 1, Integer::sum) <= SHOWN_PER_RULE) {
        text.append(violation).append('\n');
      }
    }
    return text + (violations.isEmpty() ? "OK: every promise was kept" : "BROKEN: " + byRule);
  }
}
