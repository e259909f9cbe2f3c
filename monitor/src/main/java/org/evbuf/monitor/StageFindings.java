package org.evbuf.monitor;

import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Ledger;

/** The stage, trigger type, stream or hold that events wait for. Each method adds what it finds. */
final class StageFindings {
  static final String ARCHIVE = "archive";
  private static final long UNARCHIVED_AFTER_MS = 30_000;

  /** Fewer may be bad events that healthy workers have left over, and that go into quarantine. */
  private static final int LEAST_FAILING = 10;

  /** A worker waits between its failures. One that has claimed nothing for longer is gone. */
  private static final long FAILING_WORKERS_PAUSE_MS = 30_000;

  /** Time enough for a shifter to end a hold. */
  private static final long WARNING_S = 600;

  private final Summary.Facts facts;
  private final List<Finding> found;

  StageFindings(Summary.Facts facts, List<Finding> found) {
    this.facts = facts;
    this.found = found;
  }

  /** Says where the run is held, if events wait there. */
  static Optional<String> holdOf(Summary.Facts facts, Summary.Run run) {
    long events =
        run.backlogs().stream()
            .filter(Summary.Backlog::held)
            .mapToLong(Summary.Backlog::events)
            .sum();
    return events == 0
        ? Optional.empty()
        : Optional.of(
            String.format(
                "run %s is held at %s (%s waiting%s)",
                run.run(),
                String.join(", ", run.holds().stages()),
                count(events, "event"),
                Countdown.of(facts, events)));
  }

  /** A hold is an operator's wish, until it is about to cost the others their room. */
  void holds(Summary.Run run) {
    long seconds = facts.fill().secondsUntilBusy();
    if (facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE / 2
        || (seconds >= 0 && seconds <= WARNING_S)) {
      holdOf(facts, run)
          .ifPresent(
              text ->
                  found.add(standing("held " + run.run(), run.ledger().held(), text, resume(run))));
    }
  }

  static String resume(Summary.Run run) {
    return "End the hold: evbuf run resume " + run.run() + ".";
  }

  /** If no filter at all finishes events, {@link EventFindings#farm} says so. */
  void failing(Summary.Run run) {
    for (Summary.Backlog backlog : run.backlogs()) {
      if (isFailing(backlog)) {
        String where =
            (run.ledger().stages().isEmpty() ? "" : "stage " + backlog.stage() + " of ")
                + "run "
                + run.run();
        found.add(
            acute(
                "failing farm for " + where,
                backlog.failing(),
                String.format(
                    "the workers of %s keep failing on %s",
                    where, count(backlog.failing(), "event")),
                "Read the logs of the workers of " + where + ": they hang or fail."));
      }
    }
  }

  /** Such events back off, so they show in no queue's age. */
  private boolean isFailing(Summary.Backlog backlog) {
    return !backlog.stage().equals(ARCHIVE)
        && !backlog.held()
        && backlog.failing() >= LEAST_FAILING
        && backlog.unclaimedMs() < FAILING_WORKERS_PAUSE_MS
        && facts.perSecond().filtered() > 0;
  }

  void unattended(Summary.Run run) {
    for (Summary.Backlog backlog : run.backlogs()) {
      if (isUnattended(run, backlog)) {
        String stage = "stage " + backlog.stage() + " of run " + run.run();
        found.add(
            acute(
                "no farm for " + stage,
                backlog.events(),
                String.format(
                    "no worker claims %s (%s waiting%s)",
                    stage, count(backlog.events(), "event"), Countdown.of(facts, backlog.events())),
                "Start a worker for " + stage + "."));
      }
    }
    List<String> types = unattendedTypes(run);
    if (!types.isEmpty()) {
      String which = Words.named("type", types) + " of run " + run.run();
      long events = readyOf(run, types);
      found.add(
          acute(
                  "no farm for a type of run " + run.run(),
                  events,
                  String.format(
                      "no worker claims %s (%s waiting%s)",
                      which, count(events, "event"), Countdown.of(facts, events)),
                  "Start a worker for " + which + ".")
              .about(types));
    }
  }

  /** The types that wait while filters take younger events of the same run. */
  private List<String> unattendedTypes(Summary.Run run) {
    if (facts.perSecond().filtered() == 0
        || run.backlogs().stream().anyMatch(each -> isExplained(run, each))) {
      return List.of();
    }
    long servedMs =
        run.types().stream()
            .filter(type -> type.unclaimedMs() < EventFindings.BACKLOG_AFTER_MS)
            .mapToLong(Summary.Type::oldestMs)
            .max()
            .orElse(Long.MAX_VALUE);
    return run.types().stream()
        .filter(
            type ->
                type.unclaimedMs() - 2 * EventFindings.BACKLOG_AFTER_MS >= servedMs
                    && run.unclaimedMs() < EventFindings.BACKLOG_AFTER_MS)
        .map(Summary.Type::name)
        .toList();
  }

  private static long readyOf(Summary.Run run, List<String> types) {
    return run.ledger().types().stream()
        .filter(type -> types.contains(type.name()))
        .mapToLong(Ledger.OfType::ready)
        .sum();
  }

  /** Of a named stage. Its workers may only be busy with another run's older events. */
  private boolean isUnattended(Summary.Run run, Summary.Backlog backlog) {
    return !run.ledger().stages().isEmpty()
        && !backlog.stage().equals(ARCHIVE)
        && !backlog.held()
        && !isFailing(backlog)
        && backlog.unclaimedMs() >= EventFindings.BACKLOG_AFTER_MS
        && facts.runs().stream()
            .flatMap(other -> other.backlogs().stream())
            .noneMatch(
                other ->
                    other.stage().equals(backlog.stage())
                        && other.unclaimedMs() < EventFindings.BACKLOG_AFTER_MS
                        && other.oldestMs() >= backlog.oldestMs());
  }

  private boolean isExplained(Summary.Run run, Summary.Backlog backlog) {
    return isUnattended(run, backlog) || isFailing(backlog);
  }

  /** Whether one of the run's stages or types lacks working filters. */
  boolean explains(Summary.Run run) {
    return run.backlogs().stream().anyMatch(backlog -> isExplained(run, backlog))
        || !unattendedTypes(run).isEmpty();
  }

  /** How many of its events filters may take in the other stages. */
  long unexplainedEvents(Summary.Run run) {
    long explained =
        run.backlogs().stream()
            .filter(backlog -> isExplained(run, backlog))
            .mapToLong(Summary.Backlog::events)
            .sum();
    return Math.max(
        0,
        run.ledger().ready()
            - run.holds().events()
            - explained
            - readyOf(run, unattendedTypes(run)));
  }

  /** The longest wait for a filter in any other stage that isn't held, and of any other type. */
  long oldestUnexplainedMs() {
    return facts.runs().stream().mapToLong(this::oldestUnexplainedMs).max().orElse(0);
  }

  private long oldestUnexplainedMs(Summary.Run run) {
    List<String> unattended = unattendedTypes(run);
    if (!unattended.isEmpty()) {
      return run.types().stream()
          .filter(type -> !unattended.contains(type.name()))
          .mapToLong(Summary.Type::oldestMs)
          .max()
          .orElse(0);
    }
    return run.backlogs().stream()
        .filter(backlog -> !isExplained(run, backlog))
        .filter(backlog -> !backlog.stage().equals(ARCHIVE) && !backlog.held())
        .mapToLong(Summary.Backlog::oldestMs)
        .max()
        .orElse(0);
  }

  void archive(boolean claimsWereHeldUp) {
    Ledger ledger = facts.ledger();
    List<Summary.Backlog> offered =
        facts.runs().stream()
            .flatMap(run -> run.backlogs().stream())
            .filter(backlog -> backlog.stage().equals(ARCHIVE) && !backlog.held())
            .toList();
    Ledger unheld =
        facts.runs().stream()
            .filter(run -> !run.holds().stages().contains(ARCHIVE))
            .map(Summary.Run::ledger)
            .reduce(Ledger.EMPTY, Ledger::plus);
    long waiting = unheld.kept() + unheld.quarantined();
    boolean archiving = facts.perSecond().archived() > 0;
    boolean filling =
        facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE / 2
            && 2 * waiting > ledger.held();
    boolean overdue = facts.waits().oldestKeptMs() >= UNARCHIVED_AFTER_MS && !claimsWereHeldUp;
    String backlog =
        " ("
            + count(waiting, unheld.kept() == 0 && waiting > 0 ? "quarantined event" : "kept event")
            + " waiting"
            + Countdown.of(facts, waiting)
            + ")";
    Optional<Summary.Backlog> oldest =
        offered.stream()
            .filter(each -> !each.streams().isEmpty())
            .max(Comparator.comparingLong(Summary.Backlog::oldestMs));
    if (facts.runs().stream().anyMatch(Summary.Run::archivingFailed)) {
      found.add(
          standing(
              "failing archiver",
              waiting,
              "an archiver fails to write its events" + backlog,
              "Read the archiver's log, and check its disk."));
    } else if (archiving && (filling || overdue) && oldest.isPresent()) {
      String streams = Words.plain(oldest.get().streams());
      found.add(
          standing(
                  "archive",
                  waiting,
                  "events of stream "
                      + streams
                      + " have waited "
                      + Words.duration(oldest.get().oldestMs())
                      + " for an archiver"
                      + backlog,
                  "Start an archiver for them: evbuf archive --stream " + streams + " --out DIR.")
              .about(List.of(streams)));
    } else if (filling || (!archiving && overdue)) {
      found.add(
          standing(
              "archive",
              waiting,
              (archiving ? "archiving is too slow" : "nothing is being archived") + backlog,
              "Start " + (archiving ? "another" : "an") + " archiver: evbuf archive --out DIR."));
    }
  }
}
