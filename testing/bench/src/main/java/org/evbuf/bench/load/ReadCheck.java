package org.evbuf.bench.load;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.evbuf.bench.record.Reading;
import org.evbuf.bench.record.Reading.Seen;
import org.evbuf.bench.record.RunLog;
import org.evbuf.bench.workload.RunPlan;
import org.evbuf.client.Fragment;

/** Compares what one read returns with what the readouts made, byte by byte. */
final class ReadCheck {
  private final RunLog log;
  private final RunPlan plan;
  private final int first;
  private final int last;
  private final byte[] seen;
  private boolean strayed;

  /**
   * For a read of the events with these indexes, which should hold the {@code wanted} subdetectors.
   */
  ReadCheck(RunLog log, int first, int last, IntPredicate wanted) {
    this.log = log;
    this.plan = log.plan();
    this.first = first;
    this.last = last;
    seen = new byte[(last - first + 1) * plan.subdetectors()];
    for (int at = 0; at < seen.length; at++) {
      seen[at] = (wanted.test(at % plan.subdetectors()) ? Seen.ABSENT : Seen.NOT_ASKED).code();
    }
  }

  void add(List<Fragment> fragments) {
    int index = first;
    long number = plan.trigger().number(first);
    for (Fragment fragment : fragments) {
      if (fragment.event() != number) {
        number = fragment.event();
        index = plan.trigger().indexOf(number);
      }
      add(index, fragment);
    }
  }

  private void add(int index, Fragment fragment) {
    int subdetector = fragment.subdetector();
    int at = (index - first) * plan.subdetectors() + subdetector;
    if (index < first
        || index > last
        || subdetector >= plan.subdetectors()
        || seen[at] != Seen.ABSENT.code()) {
      strayed = true;
      log.stray(
          fragment.event(),
          "showed subdetector "
              + subdetector
              + " in a read, though it was never put, not asked for, called missing or already shown");
    } else if (plan.payloads().matches(index, subdetector, fragment.value())) {
      seen[at] = Seen.INTACT.code();
    } else {
      boolean rival = Arrays.equals(fragment.value(), plan.payloads().rival(index, subdetector));
      seen[at] = (rival ? Seen.RIVAL : Seen.CHANGED).code();
    }
  }

  /** For a read that failed part way, and so says nothing by what it lacks. */
  void excuseAbsences() {
    for (int at = 0; at < seen.length; at++) {
      if (seen[at] == Seen.ABSENT.code()) {
        seen[at] = Seen.NOT_ASKED.code();
      }
    }
  }

  /** Whether exactly the wanted fragments came, each with the right bytes. */
  boolean clean() {
    for (byte code : seen) {
      if (code != Seen.INTACT.code() && code != Seen.NOT_ASKED.code()) {
        return false;
      }
    }
    return !strayed;
  }

  void record(boolean underClaim, long beganUs, long endedUs) {
    log.add(new Reading(first, underClaim, beganUs, endedUs, seen));
  }
}
