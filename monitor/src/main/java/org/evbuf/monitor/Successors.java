package org.evbuf.monitor;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.evbuf.protocol.ReadoutReport;

/**
 * Finds the silent readouts whose place a new name has taken. A default name changes with its
 * process, and nothing says whom a newcomer follows. So those that it may follow, of its own host
 * if any, are replaced only once they all have a newcomer.
 */
final class Successors {
  private record Change(long agoMs, ReadoutReport readout, boolean came) {}

  /** The silent readouts of a subdetector or of one of its hosts, and how many have come since. */
  private static final class Vacancies {
    final Set<String> names = new HashSet<>();
    int newcomers;
  }

  private final Vacancies all = new Vacancies();
  private final Map<String, Vacancies> byHost = new HashMap<>();

  private Successors() {}

  /** It goes through the readouts' comings and silences once, in the order of time. */
  static Set<String> replaced(List<ReadoutReport> readouts, Predicate<ReadoutReport> isSilent) {
    List<Change> changes = new ArrayList<>();
    for (ReadoutReport each : readouts) {
      // One event is a put by hand, and takes no readout's place.
      if (each.progress().first() != each.progress().last()) {
        changes.add(new Change(each.knownMs(), each, true));
      }
      if (isSilent.test(each)) {
        changes.add(new Change(each.silentMs(), each, false));
      }
    }
    changes.sort(Comparator.comparingLong(Change::agoMs).thenComparing(Change::came).reversed());
    Map<Integer, Successors> bySubdetector = new HashMap<>();
    Set<String> replaced = new HashSet<>();
    for (Change change : changes) {
      BitSet.valueOf(change.readout.subdetectors()).stream()
          .forEach(
              each ->
                  bySubdetector
                      .computeIfAbsent(each, first -> new Successors())
                      .take(change, replaced));
    }
    return replaced;
  }

  private void take(Change change, Set<String> replaced) {
    String name = change.readout.name();
    Vacancies ofHost =
        byHost.computeIfAbsent(
            name.substring(0, name.lastIndexOf(':') + 1), first -> new Vacancies());
    if (!change.came) {
      all.names.add(name);
      ofHost.names.add(name);
      return;
    }
    ofHost.newcomers += ofHost.names.isEmpty() ? 0 : 1;
    all.newcomers += all.names.isEmpty() ? 0 : 1;
    if (all.newcomers >= all.names.size()) {
      replaced.addAll(all.names);
      all.names.clear();
      all.newcomers = 0;
      byHost.clear();
    } else if (ofHost.newcomers >= ofHost.names.size()) {
      replaced.addAll(ofHost.names);
      all.names.removeAll(ofHost.names);
      all.newcomers -= ofHost.newcomers;
      ofHost.names.clear();
      ofHost.newcomers = 0;
    }
  }
}
