package org.evbuf.monitor;

import static java.util.stream.Collectors.joining;
import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;
import static org.evbuf.monitor.Words.number;
import static org.evbuf.monitor.Words.verb;

import java.util.List;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;

/** What holds events up: readouts and filters. Each method adds what it finds. */
final class EventFindings {
  /** Events that are ready for this long are a backlog, and no longer just in passing. */
  static final long BACKLOG_AFTER_MS = 2_000;

  /** A subdetector that is missing this many times less often than the worst is not named. */
  private static final int NOISE_RATIO = 50;

  /** A farm must beat its input by this much to be catching up, and not just by chance. */
  private static final double CATCHING_UP = 1.05;

  /** Rates are two seconds old, so only by now do they show why a backlog began. */
  private static final long SLOW_AFTER_MS = BACKLOG_AFTER_MS + 2_000;

  private static final int MOST_SILENT = 8;

  private final Summary.Facts facts;
  private final Traffic traffic;
  private final List<Finding> found;

  EventFindings(Summary.Facts facts, Traffic traffic, List<Finding> found) {
    this.facts = facts;
    this.traffic = traffic;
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
              : "missing from "
                  + verb(silent.size(), "", "up to ")
                  + count(run.lacking().get(0).events(), "recent event");

      String text =
          String.format(
              "%s of run %s %s silent (%s)",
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
    String culprit = ReadoutFindings.culprit(run, subdetectors);
    return culprit.isEmpty() ? detail : culprit + "; " + detail;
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
              "%s of run %s %s stuck%s (%s)",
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
                  "Resend the stuck events' fragments, or use evbuf mark-incomplete. evbuf run oldest "
                      + run.run()
                      + " lists them.")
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
              "Once its readout is mended, use evbuf run put-back."));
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
              events,
              count(events, "event") + " timed out incomplete in the last " + Series.SECONDS + " s",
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
              "Restart the worker, or run evbuf take-back %s %s. evbuf run oldest %s lists every claim.",
              run.run(), oldest.event(), run.run());
      found.add(
          standing("overdue " + run.run(), oldest.heldMs(), text, advice)
              .about(List.of(oldest.worker())));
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

  /** Of the events that {@code stages} hasn't put down to failing or absent workers. */
  void farm(StageFindings stages) {
    Rates rates = facts.perSecond();
    if (!hasBacklog(facts, traffic) || claimsWereHeldUp()) {
      return;
    }
    boolean explained = facts.runs().stream().anyMatch(stages::explains);
    long oldestMs = explained ? stages.oldestUnexplainedMs() : facts.waits().oldestReadyMs();
    if (explained && oldestMs < BACKLOG_AFTER_MS) {
      return;
    }
    long ready =
        facts.runs().stream().mapToLong(stages::unexplainedEvents).sum()
            + (rates.filtered() == 0 ? facts.ledger().claimed() : 0);
    List<Long> withoutWorkers = withoutWorkers(stages);
    String backlog = count(ready, "event") + " waiting" + Countdown.of(facts, ready);
    String speedUp = "Add workers, or lower the trigger rate.";
    if (rates.filtered() == 0) {
      boolean trying = facts.ledger().claimed() > 0 || facts.recent().failedClaims() > 0;
      found.add(
          trying
              ? acute(
                  "no farm",
                  ready,
                  "no worker finishes events (" + backlog + ")",
                  "Read the workers' logs: they hang or fail.")
              : acute(
                  "no farm",
                  ready,
                  "no worker claims events (" + backlog + ")",
                  "Start the farm, and check which runs it claims."));
    } else if (oldestMs >= SLOW_AFTER_MS && !withoutWorkers.isEmpty()) {
      found.add(
          acute(
                  "no farm for a run",
                  ready,
                  "no worker claims the events of "
                      + named("run", withoutWorkers)
                      + " ("
                      + backlog
                      + ")",
                  "Check which runs the farm claims.")
              .about(withoutWorkers));
    } else if (explained) {
      // The rates count the explained events as they come in, so they can't tell the farm's speed.
      if (oldestMs >= SLOW_AFTER_MS && 1000.0 * ready >= BACKLOG_AFTER_MS * rates.filtered()) {
        found.add(
            acute(
                "slow farm",
                0,
                "other workers have a backlog (" + backlog + ")",
                "Mend what fails or is missing first. If the backlog stays, add workers."));
      }
    } else if (!isCatchingUp(rates)
        && oldestMs >= SLOW_AFTER_MS
        && 1000.0 * ready >= BACKLOG_AFTER_MS * rates.built()
        && !traffic.series(Count.DELETED, Count.KEPT).resuming()) {
      String text =
          String.format(
              "the farm %s (it finishes %s of %s events/s; %s)",
              rates.filtered() < rates.built() ? "is too slow" : "is not catching up",
              number(rates.filtered()),
              number(rates.built()),
              backlog);
      found.add(acute("slow farm", ready, text, speedUp));
    } else if (facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE
        && 2 * ready > facts.ledger().held()) {
      found.add(acute("slow farm", 0, "the farm has a backlog (" + backlog + ")", speedUp));
    }
  }

  /**
   * If no put got through either, until the owners changed just now, then no claim could. Nor can
   * one commit while a disk stalls.
   */
  boolean claimsWereHeldUp() {
    boolean justBack =
        10 * traffic.series(Count.ELECTIONS_WON).sum(Survey.LATELY_S) > facts.groups().count()
            && traffic.series(Count.FRAGMENTS).pausedWithin(Survey.LATELY_S);
    Summary.Waits waits = facts.waits();
    boolean diskStalls =
        waits.slowestSyncMs() >= BACKLOG_AFTER_MS / 2
            && waits.oldestReadyMs() - waits.slowestSyncMs() < BACKLOG_AFTER_MS;
    return justBack || diskStalls || traffic.hadOutageWithin(Survey.LATELY_S);
  }

  /**
   * A claim ends an event's wait even if it comes to nothing, so the number of events has to tell.
   */
  static boolean hasBacklog(Summary.Facts facts, Traffic traffic) {
    long unfinished = offered(facts) + facts.ledger().claimed();
    long input =
        traffic
            .series(Count.BUILT)
            .sum(facts.recent().failedClaims() > 0 ? Survey.LATELY_S : Series.SECONDS);
    return facts.waits().oldestReadyMs() >= BACKLOG_AFTER_MS
        || (facts.perSecond().filtered() == 0
            && facts.perSecond().built() > 0
            && unfinished > input);
  }

  /** The runs of which no filter takes an event, though the farm keeps up with all others. */
  private List<Long> withoutWorkers(StageFindings stages) {
    List<Summary.Run> untouched =
        facts.runs().stream()
            .filter(run -> run.unclaimedMs() >= SLOW_AFTER_MS && !stages.explains(run))
            .toList();
    long others =
        facts.runs().stream()
            .filter(run -> !untouched.contains(run))
            .mapToLong(stages::unexplainedEvents)
            .sum();
    boolean keepingUp =
        untouched.size() < facts.runs().size()
            && 1000.0 * others < BACKLOG_AFTER_MS * facts.perSecond().filtered();
    return keepingUp ? untouched.stream().map(Summary.Run::run).toList() : List.of();
  }

  /** No farm is to blame for the ready events that it may not take. */
  private static long offered(Summary.Facts facts) {
    return facts.ledger().ready()
        - facts.runs().stream().mapToLong(run -> run.holds().events()).sum();
  }

  static boolean isCatchingUp(Rates rates) {
    return rates.filtered() > CATCHING_UP * rates.built();
  }
}
