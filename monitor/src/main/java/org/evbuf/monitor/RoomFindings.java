package org.evbuf.monitor;

import static java.util.stream.Collectors.toMap;
import static org.evbuf.monitor.Finding.standing;
import static org.evbuf.monitor.Words.count;
import static org.evbuf.monitor.Words.duration;
import static org.evbuf.monitor.Words.named;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;

/** What takes room that no filter or archiver can free, and how room can be made. */
final class RoomFindings {
  /** Less than the index of the smallest node may take. */
  private static final long LEAST_INDEX_BYTES = 64 << 20;

  /** More than a node's index takes for an event, and for each of its fragments. */
  private static final long EVENT_INDEX_BYTES = 512;

  private static final long FRAGMENT_INDEX_BYTES = 32;

  /** For a signal that is up with room left. No report tells fast growth from a late readout. */
  static final String LOOK_FOR_A_STALL =
      "Look for a readout or a gateway that has stalled, as evbuf readouts shows when each readout was last heard. If none has, the events come too fast for the room that is left. ";

  private static final long QUIET_AFTER_MS = 2_000;

  /** By then the nodes keep no room for what a readout may hold. */
  private static final long GONE_AFTER_MS = 60_000;

  private static final String AWAIT_CLAIM_AFTER =
      "Room comes as the events' --claim-after ends, which can't be shortened. Give the next run a shorter one, or lower the trigger rate.";
  private static final String AWAIT_RETRY_WINDOW =
      "Room comes as the events' --retry-window ends, which can't be shortened. Give the next run a shorter one, or none, as the default gives way.";

  private final Summary.Facts facts;
  private final List<Finding> found;

  /** The most that the held events can take of any node. */
  private final double heldPermille;

  /** The runs that have finished events, and were given a window. They may be closed and empty. */
  private final List<RunRecord> withRetryWindow;

  /** The most that their finished events can take of any node. */
  private final double windowPermille;

  RoomFindings(Summary.Facts facts, Sample sample, List<Finding> found) {
    this.facts = facts;
    this.found = found;
    List<NodeReport> up = sample.up();
    double part = Math.min(1, (double) sample.map().shape().replicas() / up.size());
    double heldBytes = facts.runs().stream().mapToDouble(RoomFindings::mostIndexBytes).sum();
    heldPermille =
        up.stream()
            .map(NodeReport::gauges)
            .mapToDouble(node -> payloadPermille(node) + indexPermille(node, part * heldBytes))
            .max()
            .orElse(0);
    Map<Long, Long> finished =
        up.stream()
            .flatMap(node -> node.runs().stream())
            .collect(
                toMap(
                    NodeReport.Run::run,
                    run -> run.ledger().deleted() + run.ledger().archived(),
                    Long::sum));
    withRetryWindow =
        sample.map().runs().stream()
            .filter(run -> finished.getOrDefault(run.run(), 0L) > 0)
            .filter(run -> !run.settings().retryWindowGivesWay())
            .toList();
    double windowBytes =
        withRetryWindow.stream()
            .mapToDouble(
                run ->
                    indexBytes(finished.getOrDefault(run.run(), 0L), run.settings().subdetectors()))
            .sum();
    windowPermille =
        up.stream()
            .mapToDouble(node -> indexPermille(node.gauges(), part * windowBytes))
            .max()
            .orElse(0);
  }

  private static double indexBytes(long events, int subdetectors) {
    return (double) events * (EVENT_INDEX_BYTES + FRAGMENT_INDEX_BYTES * subdetectors);
  }

  /** An event that was kept or passed on may have results. */
  private static double mostIndexBytes(Summary.Run run) {
    Ledger ledger = run.ledger();
    long results =
        (ledger.kept() + ledger.quarantined()) * Math.max(1, ledger.stages().size())
            + (ledger.ready() + ledger.claimed()) * Math.max(0, ledger.stages().size() - 1);
    return indexBytes(ledger.held(), run.subdetectors())
        + (double) results * Limits.MAX_RESULT_BYTES;
  }

  private static double payloadPermille(NodeReport.Gauges node) {
    long bytes = node.storedBytes() + node.repairPendingBytes() + node.lateCopyBytes();
    return 1000.0 * bytes / Math.max(1, node.usableBytes());
  }

  private static double indexPermille(NodeReport.Gauges node, double bytes) {
    return 1000 * bytes / Math.max(1, Math.min(node.usableBytes(), LEAST_INDEX_BYTES));
  }

  private boolean isNearlyFull() {
    return facts.fill().permille() >= ClusterFindings.NEARLY_FULL_PERMILLE;
  }

  private boolean isFullOfDelayed() {
    long delayed = facts.runs().stream().mapToLong(RoomFindings::delayed).sum();
    return isNearlyFull() && 2 * delayed > facts.ledger().held();
  }

  /** Only owners count their events. */
  private boolean isFullOfOtherThanEvents() {
    return isNearlyFull()
        && facts.groups().allOwned()
        && 2 * heldPermille < facts.fill().permille();
  }

  /** Reports don't count the events in a window, so they are taken to fill what is left over. */
  private boolean isFullOfDeleted() {
    return isFullOfOtherThanEvents() && 2 * windowPermille >= facts.fill().permille();
  }

  private static boolean isNearlyFull(Summary.@Nullable Share share) {
    return share != null && share.fillPermille() >= ClusterFindings.NEARLY_FULL_PERMILLE;
  }

  private static boolean isShareFullOfDelayed(Summary.Run run) {
    return isNearlyFull(run.share()) && 2 * delayed(run) > run.ledger().held();
  }

  private boolean isShareFullOfDeleted(Summary.Run run) {
    Summary.Share share = run.share();
    return share != null
        && isNearlyFull(share)
        && facts.groups().allOwned()
        && withRetryWindow.stream().anyMatch(record -> record.run() == run.run())
        && (run.ledger().held() == 0
            || 2 * heldPermille < share.fillPermille() * share.percent() / 100.0);
  }

  /** Whether the room that the run lacks is taken by something other than half-built events. */
  boolean explainsWait(Summary.Run run) {
    return isFullOfDeleted()
        || isShareFullOfDeleted(run)
        || (isFullOfOtherThanEvents() && facts.ledger().filling() == 0);
  }

  /** The ready events that wait out the run's claim-after time, and are under no hold. */
  static long delayed(Summary.Run run) {
    long held =
        run.backlogs().stream()
            .filter(backlog -> backlog.held() && !backlog.stage().equals(Stage.ARCHIVE))
            .mapToLong(Summary.Backlog::events)
            .sum();
    return run.holds().claimAfterMs() == 0 ? 0 : Math.max(0, run.holds().events() - held);
  }

  /** The wait is an operator's wish, until the events that it keeps leave no room. */
  void claimAfter(Summary.Run run) {
    long events = delayed(run);
    if (events > 0 && (isFullOfDelayed() || isShareFullOfDelayed(run))) {
      String text =
          String.format(
              "run %s keeps %s from the farm for its --claim-after of %s",
              run.run(), count(events, "event"), duration(run.holds().claimAfterMs()));
      found.add(standing("claim after " + run.run(), events, text, AWAIT_CLAIM_AFTER));
    }
  }

  /** One finding for all, as it isn't known whose events take most. */
  void retryWindows() {
    List<RunRecord> runs =
        withRetryWindow.stream()
            .filter(
                record ->
                    isFullOfDeleted()
                        || facts.runs().stream()
                            .anyMatch(
                                run -> run.run() == record.run() && isShareFullOfDeleted(run)))
            .toList();
    if (!runs.isEmpty()) {
      List<Long> numbers = runs.stream().map(RunRecord::run).toList();
      String text =
          String.format(
              "deleted events of %s keep their room for a --retry-window of %s%s",
              named("run", numbers),
              Words.verb(runs.size(), "", "up to "),
              duration(
                  runs.stream().mapToInt(run -> run.settings().retryWindowMs()).max().orElse(0)));
      found.add(standing("retry window", runs.size(), text, AWAIT_RETRY_WINDOW).about(numbers));
    }
  }

  /** The advice for a buffer that is short of room. */
  String makeRoom() {
    UnevenZones uneven = facts.fill().unevenZones();
    String addNodes =
        "add nodes" + (uneven == null ? "" : " in " + named("zone", uneven.limiting()));
    if (isFullOfDelayed() || isFullOfDeleted()) {
      return "To make room sooner, " + addNodes + ".";
    } else if (isFullOfOtherThanEvents()) {
      return "The buffer's events take little of its room, so filtering them won't free much. If it stays full, "
          + addNodes
          + ", or give them a larger heap and capacity.";
    }
    return "Get the buffer's events filtered or archived, or "
        + addNodes
        + facts.runs().stream()
            .max(Comparator.comparingLong(run -> run.ledger().held()))
            .map(run -> ". To see where they are: evbuf run show " + run.run())
            .orElse(".");
  }

  /** The advice for a run that has taken its share. */
  String freeShare(Summary.Run run, Summary.Share share) {
    String more =
        "evbuf run change " + run.run() + " --max-fill " + Math.min(100, 2 * share.percent()) + "%";
    String free = "Filter and archive the run's events.";
    if (run.backlogs().stream().anyMatch(Summary.Backlog::held)) {
      return "Give it more room with " + more + ", or end the hold: " + StageFindings.resume(run);
    } else if (isShareFullOfDelayed(run)) {
      free = "Wait for the run's --claim-after.";
    } else if (isShareFullOfDeleted(run)) {
      free = "Wait for the run's --retry-window.";
    }
    return free + " Or give it more room: " + more;
  }

  /**
   * The end of an early signal's cause. A stalled readout went quiet before those that obey the
   * signal.
   */
  static String firstQuiet(List<Summary.Run> runs) {
    return runs.stream()
        .flatMap(run -> run.readouts().stream())
        .filter(each -> each.state() != Readout.State.REPLACED)
        .filter(each -> each.silentMs() >= QUIET_AFTER_MS && each.silentMs() < GONE_AFTER_MS)
        .max(Comparator.comparingLong(Readout::silentMs))
        .map(
            first ->
                String.format(
                    " (readout %s was the first to go quiet, %s ago)",
                    Words.plain(first.name()), duration(first.silentMs())))
        .orElse("");
  }

  void share(Summary.Run run) {
    Summary.Share share = run.share();
    if (share == null || !share.busy()) {
      return;
    }
    String taken = Words.percent(share.fillPermille());
    boolean early = !isNearlyFull(share);
    String why =
        early
            ? "the fragments that may be on their way could fill its share of the buffer, of which it has taken "
                + taken
                + firstQuiet(List.of(run))
            : "it has taken " + taken + " of its share of the buffer";
    found.add(
        standing(
            "share " + run.run(),
            share.fillPermille(),
            "run " + run.run() + " is told to pause, as " + why,
            (early ? LOOK_FOR_A_STALL : "") + freeShare(run, share)));
  }
}
