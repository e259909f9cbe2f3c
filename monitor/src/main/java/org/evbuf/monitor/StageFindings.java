package org.evbuf.monitor;

import static java.util.stream.Collectors.toMap;
import static org.evbuf.monitor.Finding.acute;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.number;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.evbuf.monitor.Finding.Severity;
import org.evbuf.protocol.BusySignal;

/** The stage, trigger type, stream or hold that events wait for. Each method adds what it finds. */
final class StageFindings {
  /** Time enough for a shifter to end a hold. */
  private static final long WARNING_S = 600;

  private final Summary.Facts facts;
  private final Map<Long, Summary.Run> runs;
  private final boolean overloaded;
  private final List<Finding> found;

  StageFindings(Summary.Facts facts, Traffic traffic, List<Finding> found) {
    this.facts = facts;
    runs = facts.runs().stream().collect(toMap(Summary.Run::run, run -> run));
    overloaded =
        ClusterFindings.causeLately(facts, traffic) == BusySignal.Cause.OVERLOADED
            && ReadoutFindings.lateByThemselves(facts).isEmpty();
    this.found = found;
  }

  /** A hold is an operator's wish, until it is about to cost the others their room. */
  void holds(Summary.Run run) {
    long events =
        run.backlogs().stream()
            .filter(Summary.Backlog::held)
            .mapToLong(Summary.Backlog::events)
            .sum();
    long seconds = facts.fill().secondsUntilBusy();
    Summary.Share share = run.share();
    boolean costly =
        isNearlyFull() || (seconds >= 0 && seconds <= WARNING_S) || (share != null && share.busy());
    if (events > 0) {
      String stages = String.join(", ", run.holds().stages());
      String text =
          "run " + run.run() + " is held at " + stages + " (" + waiting(events, "event") + ")";
      found.add(
          Finding.of(
                  costly ? Severity.URGENT : Severity.NOTE,
                  "held " + run.run(),
                  events,
                  text,
                  "To end the hold: " + resume(run))
              .at(List.of(run.run()), stages));
    }
  }

  static String resume(Summary.Run run) {
    return "evbuf run resume " + run.run();
  }

  private boolean isNearlyFull() {
    return facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE;
  }

  private String waiting(long events, String noun) {
    return count(events, noun) + " waiting" + Countdown.of(facts, events);
  }

  void stages() {
    for (Stage stage : facts.stages()) {
      (stage.isArchive() ? ofArchive(stage) : ofFilters(stage))
          .ifPresent(
              finding -> found.add(finding.about(stage.runs()).at(stage.runs(), stage.name())));
    }
  }

  private List<Summary.Run> runsOf(Stage stage) {
    return stage.runs().stream().map(run -> Objects.requireNonNull(runs.get(run))).toList();
  }

  private List<Summary.Backlog> backlogsOf(Stage stage) {
    return runsOf(stage).stream()
        .flatMap(run -> run.backlogs().stream())
        .filter(backlog -> backlog.stage().equals(stage.name()))
        .toList();
  }

  private Optional<Finding> ofFilters(Stage stage) {
    boolean named = runsOf(stage).stream().anyMatch(run -> !run.ledger().stages().isEmpty());
    String where =
        (named ? "stage " + stage.name() + " of " : "") + Words.named("run", stage.runs());
    String waiting = waiting(stage.waiting(), "event");
    // Its workers have just begun, or gain on it, so the room's countdown is out of date.
    String behind =
        "the farm has a backlog in "
            + where
            + " ("
            + (stage.inPerSecond() == null ? waiting : count(stage.waiting(), "event") + " waiting")
            + ")";
    double in = Objects.requireNonNullElse(stage.inPerSecond(), 0.0);
    double out = Objects.requireNonNullElse(stage.outPerSecond(), 0.0);
    String readLogs =
        "Read the logs of the workers of " + where + ". They hang, fail or have died.";
    // The ladder gives workers only the time that puts leave over.
    String speedUp =
        overloaded
            ? "Workers yield to puts in an overload, so more of them won't help until that ends."
            : "Add workers for " + where + ", or lower the trigger rate.";
    return Optional.ofNullable(
        switch (stage.state()) {
          case FAILING ->
              urgent(
                  stage,
                  "the workers of "
                      + where
                      + " keep failing on "
                      + count(
                          backlogsOf(stage).stream().mapToLong(Summary.Backlog::failing).sum(),
                          "event")
                      + " ("
                      + waiting
                      + ")",
                  readLogs);
          case UNCLAIMED ->
              urgent(
                  stage,
                  "no worker claims " + (named ? "" : "events of ") + where + " (" + waiting + ")",
                  "Start a worker for " + where + ".");
          case UNFINISHED ->
              urgent(
                  stage,
                  "no worker finishes events of %s (%s claimed, %s)"
                      .formatted(where, number((double) stage.claimed()), waiting),
                  readLogs + " To see who has the claims: evbuf run oldest " + stage.runs().get(0));
          case SLOW ->
              urgent(
                  stage,
                  "the farm %s %s (it finishes %s of %s events/s; %s)"
                      .formatted(
                          out < in ? "is too slow for" : "is not catching up on",
                          where,
                          number(out),
                          number(in),
                          waiting),
                  speedUp);
          case BEHIND -> backlog(stage, stage.inPerSecond() == null, behind, speedUp);
          // A trigger that pauses for room goes on long before the backlog is gone.
          case DRAINING ->
              backlog(
                  stage,
                  false,
                  isNearlyFull()
                      ? behind
                      : "the farm is catching up on "
                          + where
                          + " ("
                          + untilGone(stage, "event")
                          + ")",
                  speedUp);
          case HELD, OK -> null;
        });
  }

  private static Finding urgent(Stage stage, String text, String advice) {
    return acute(
        Words.lower(stage.state()) + " stage " + stage.name(), stage.waiting(), text, advice);
  }

  /** One that isn't known to grow is no fault, unless it fills the buffer. */
  private Finding backlog(Stage stage, boolean mayGrow, String text, String advice) {
    return mayGrow || (isNearlyFull() && 2 * stage.waiting() > facts.ledger().held())
        ? urgent(stage, text, advice)
        : Finding.of(Severity.NOTE, "backlog", stage.waiting(), text, "");
  }

  private static String untilGone(Stage stage, String noun) {
    long seconds = stage.secondsUntilEmpty();
    return count(stage.waiting(), noun)
        + " waiting"
        + (seconds < 0 ? "" : ", gone in " + Words.about(seconds));
  }

  void types(Summary.Run run) {
    List<String> types = StageSurvey.unattendedTypes(run);
    if (!types.isEmpty() && facts.perSecond().filtered() > 0) {
      String which = Words.named("type", types) + " of run " + run.run();
      long events = StageSurvey.readyOf(run, types);
      found.add(
          acute(
                  "no farm for a type of run " + run.run(),
                  events,
                  "no worker claims " + which + " (" + waiting(events, "event") + ")",
                  "Start a worker for " + which + ".")
              .about(types));
    }
  }

  private Optional<Finding> ofArchive(Stage stage) {
    long events = stage.waiting() + stage.claimed();
    String noun =
        runsOf(stage).stream().allMatch(run -> run.ledger().kept() == 0)
            ? "quarantined event"
            : "kept event";
    String backlog = " (" + waiting(events, noun) + ")";
    boolean archiving = facts.perSecond().archived() > 0;
    boolean filling =
        facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE / 2
            && 2 * events > facts.ledger().held();
    String streams =
        backlogsOf(stage).stream()
            .max(Comparator.comparingLong(Summary.Backlog::oldestMs))
            .map(oldest -> Words.plain(oldest.streams()))
            .orElse("");
    if (runsOf(stage).stream().anyMatch(Summary.Run::archivingFailed)) {
      return Optional.of(
          standing(
              "failing archiver",
              events,
              "an archiver fails to write its events" + backlog,
              "Read the archiver's log, and check its disk."));
    } else if (stage.state() == Stage.State.DRAINING) {
      return Optional.of(
          backlog(
              stage,
              false,
              "archiving is catching up (" + untilGone(stage, noun) + ")",
              "Start another archiver."));
    } else if (stage.state() == Stage.State.HELD || (stage.state() == Stage.State.OK && !filling)) {
      return Optional.empty();
    } else if (archiving && !streams.isEmpty()) {
      return Optional.of(
          standing(
              "archive " + streams,
              events,
              "events of stream "
                  + streams
                  + " have waited "
                  + Words.duration(stage.oldestMs())
                  + " for an archiver"
                  + backlog,
              "Start an archiver for them: evbuf archive --stream " + streams + " --out DIR"));
    }
    return Optional.of(
        standing(
            "archive",
            events,
            (archiving ? "archiving is too slow" : "nothing is being archived") + backlog,
            "Start " + (archiving ? "another" : "an") + " archiver: evbuf archive --out DIR"));
  }
}
