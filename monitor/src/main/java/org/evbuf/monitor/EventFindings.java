package org.evbuf.monitor;

import static java.util.stream.Collectors.joining;
import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.verb;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;

/** What holds events up: readouts and single workers. Each method adds what it finds. */
final class EventFindings {
  /** A subdetector that is missing this many times less often than the worst is not named. */
  private static final int NOISE_RATIO = 50;

  private static final int MOST_SILENT = 8;

  private final Summary.Facts facts;
  private final List<Finding> found;

  EventFindings(Summary.Facts facts, List<Finding> found) {
    this.facts = facts;
    this.found = found;
  }

  /** It comes before the overload or the full node that it causes. */
  void ranges(Summary.Run run) {
    if (run.state() == RunRecord.State.OPEN && run.ranges() != RangeWidth.Fit.GOOD) {
      String text =
          String.format(
              "the ranges of run %s hold far too %s events",
              run.run(), run.ranges() == RangeWidth.Fit.TOO_NARROW ? "few" : "many");
      found.add(
          standing(
              "ranges " + run.run(),
              0,
              text,
              "Open the next run with --event-spacing " + run.eventSpacing() + "."));
    }
  }

  void silent(Summary.Run run) {
    List<Integer> silent = notable(run.lacking());
    if (isMost(silent, run)) {
      String text =
          String.format(
              "fragments of %s of run %s are late or missing, most often of subdetector %s",
              count(silent.size(), "subdetector"), run.run(), run.subdetector(silent.get(0)));
      found.add(
          acute(
              "late " + run.run(),
              silent.size(),
              text,
              "Look for a cause that the readouts share, such as their network."));
    } else if (!silent.isEmpty()) {
      long stuck = silenceExplainsStuck(run) ? run.stuck().events() : 0;
      String detail =
          stuck > 0
              ? count(stuck, "event") + " stuck" + Countdown.of(facts, facts.ledger().filling())
              : "";
      String text =
          String.format(
              "%s of run %s %s silent%s",
              run.named(silent),
              run.run(),
              verb(silent.size(), "is", "are"),
              withCulprit(run, silent, detail));
      List<Integer> some = silent.stream().limit(MOST_SILENT).sorted().toList();
      found.add(
          acute("silent " + run.run(), stuck, text, ReadoutFindings.mendSilence(run, some))
              .about(ReadoutFindings.blamed(run, silent)));
    }
  }

  private static String withCulprit(Summary.Run run, List<Integer> subdetectors, String detail) {
    String both =
        Stream.of(ReadoutFindings.culprit(run, subdetectors), detail)
            .filter(part -> !part.isEmpty())
            .collect(joining("; "));
    return both.isEmpty() ? "" : " (" + both + ")";
  }

  private static boolean silenceExplainsStuck(Summary.Run run) {
    List<Integer> silent = notable(run.lacking());
    return !silent.isEmpty() && silent.containsAll(notable(run.stuck().lacking()));
  }

  void stuck(Summary.Run run) {
    Summary.Stuck stuck = run.stuck();
    List<Integer> awaited = notable(stuck.lacking());
    if (stuck.events() > 0 && !silenceExplainsStuck(run)) {
      String text =
          String.format(
              "%s of run %s %s stuck%s%s",
              count(stuck.events(), "event"),
              run.run(),
              verb(stuck.events(), "is", "are"),
              awaited.isEmpty() || isMost(awaited, run)
                  ? " half built"
                  : " without " + run.named(awaited),
              withCulprit(run, awaited, "the oldest for " + duration(stuck.oldestMs())));
      found.add(
          standing(
                  "stuck " + run.run(),
                  stuck.events(),
                  text,
                  "Resend the stuck events' fragments, or use evbuf mark-incomplete. To list them: evbuf run oldest "
                      + run.run())
              .about(ReadoutFindings.blamed(run, awaited)));
    }
  }

  private static List<Integer> notable(List<Summary.Lack> worstFirst) {
    return worstFirst.stream()
        .filter(lack -> lack.events() * NOISE_RATIO >= worstFirst.get(0).events())
        .map(Summary.Lack::subdetector)
        .toList();
  }

  /**
   * If most subdetectors are missing about equally often, they share a cause, and naming a few
   * would mislead.
   */
  private static boolean isMost(List<Integer> subdetectors, Summary.Run run) {
    return subdetectors.size() == run.subdetectors()
        || (subdetectors.size() > MOST_SILENT && 2 * subdetectors.size() > run.subdetectors());
  }

  void leftOut(Summary.Run run) {
    if (run.state() == RunRecord.State.OPEN && !run.leftOut().isEmpty()) {
      found.add(
          standing(
              "left out " + run.run() + run.leftOut(),
              0,
              "run " + run.run() + " goes on without " + run.named(run.leftOut()),
              "Once its readout is mended, name the next event: evbuf run put-back %s %s --from EVENT"
                  .formatted(run.run(), Words.commas(run.leftOut()))));
    }
  }

  /** Both of a run's timeouts count, and no report tells them apart. */
  void timeouts(ClusterMap map) {
    long events = facts.recent().timedOut();
    if (events > 0) {
      List<RunSettings> open = map.runTable().unclosed().stream().map(RunRecord::settings).toList();
      String advice = "Check the readouts";
      if (open.stream().anyMatch(run -> run.incompleteAfterMs() > 0)) {
        advice += ", or give the run a longer --incomplete-after";
      }
      if (open.stream().anyMatch(run -> run.fullAfterMs() > 0)) {
        advice += ". A run's --full-after gives events up while it is short of room";
      }
      found.add(
          standing(
              "timeouts",
              facts.ledger().incomplete(),
              "%s timed out incomplete in the last %s s (the runs have %s in all)"
                  .formatted(
                      count(events, "event"),
                      Series.SECONDS,
                      count(Math.max(events, facts.ledger().incomplete()), "incomplete event")),
              advice + "."));
    }
  }

  /** Names the worker with the oldest claim, and counts the others. */
  void overdue() {
    for (Summary.Run run : facts.runs()) {
      if (run.overdue().isEmpty()) {
        continue;
      }
      Summary.Overdue oldest = run.overdue().get(0);
      List<String> events =
          run.overdue().stream()
              .filter(claim -> claim.worker().equals(oldest.worker()))
              .map(Summary.Overdue::event)
              .toList();
      String text =
          String.format(
              "worker %s has %s its claim on %s of run %s for %s without finishing%s",
              ClientName.orNumber(oldest.name(), oldest.worker()),
              oldest.renewed() ? "renewed" : "held",
              someOf(events),
              run.run(),
              duration(oldest.heldMs()),
              events.size() < run.overdue().size() ? ", and others do the same" : "");
      String advice =
          String.format(
              "evbuf run oldest %s lists every claim. Restart the worker, or take its event back: evbuf take-back %s %s",
              run.run(), run.run(), oldest.event());
      found.add(
          standing("overdue " + run.run(), oldest.heldMs(), text, advice)
              .about(List.of(oldest.worker()))
              .at(List.of(run.run()), ""));
    }
  }

  /** It comes before the slow farm that it causes. */
  void hoarders(Summary.Run run, List<Hoarder> worstFirst) {
    List<Hoarder> ofRun = worstFirst.stream().filter(each -> each.run() == run.run()).toList();
    if (ofRun.isEmpty()) {
      return;
    }
    Hoarder worst = ofRun.get(0);
    String text =
        String.format(
            "worker %s claims events of run %s and doesn't finish them%s",
            worst.name(), run.run(), ofRun.size() > 1 ? ", and others do the same" : "");
    found.add(
        standing(
                "hoarder " + run.run(),
                worst.claims(),
                text,
                "Stop the worker and read its log. If it is only slow, let it claim fewer events or renew its leases.")
            .about(ofRun.stream().map(Hoarder::name).toList()));
  }

  /** Reports name only a few events, so a full list may have more behind it. */
  private static String someOf(List<String> events) {
    return events.size() < NodeReport.Run.MOST_NAMED
        ? named("event", events)
        : "events " + String.join(", ", events.subList(0, events.size() - 1)) + " and more";
  }

  /** Archivers may take quarantined events at once, so the number still waiting would miss some. */
  void quarantine() {
    long events = Math.max(facts.ledger().quarantined(), facts.recent().quarantined());
    if (events > 0) {
      // Events are named for a little longer than they are counted.
      events =
          Math.max(events, facts.runs().stream().mapToLong(run -> run.quarantined().size()).sum());
      String names =
          facts.runs().stream()
              .filter(run -> !run.quarantined().isEmpty())
              .limit(2)
              .map(run -> someOf(run.quarantined()) + " of run " + run.run())
              .collect(joining(", and "));
      String text =
          count(events, "event")
              + verb(events, " was", " were")
              + " quarantined, as no filter could finish "
              + verb(events, "it", "them")
              + (names.isEmpty() ? "" : " (" + names + ")");
      found.add(
          standing(
              "quarantine",
              events,
              text,
              "Archive the quarantined events, and find out what the filter fails on."));
    }
  }
}
