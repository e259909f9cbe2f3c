package org.evbuf.monitor;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunRecord;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster, in the shape in which it is given as JSON. Counts come from reports that
 * are up to a second apart; only {@code Admin.ledger} is exact.
 *
 * @param headline whether data is flowing, and the worst loss
 * @param sentence the headline with the first few causes, for those who have room for only a line
 * @param losing physics is being lost, unless the readouts resend or catch up: to dead time, to
 *     refusals or to a silent subdetector
 * @param findings everything that is wrong, the worst first, and causes before their effects
 * @param notes what is worth knowing, and is no fault
 */
public record Summary(
    State state,
    String headline,
    String sentence,
    boolean losing,
    List<Finding> findings,
    @JsonIgnore List<Finding> notes,
    Facts facts) {

  /**
   * A line of the status's list.
   *
   * @param command one that the advice leads up to, or empty
   */
  public record Ranked(
      Finding.Severity severity,
      String text,
      String advice,
      String command,
      List<Long> runs,
      String stage) {}

  /** The findings, and then the notes. */
  @JsonProperty
  public List<Ranked> ranked() {
    return Stream.concat(findings.stream(), notes.stream()).map(Finding::ranked).toList();
  }

  /** What to do about each finding. */
  @JsonProperty
  public List<String> advice() {
    return findings.stream().map(Finding::advice).toList();
  }

  /** As {@code evbuf status --json} prints it. */
  public String toJson() {
    try {
      return StatusPage.FOR_USERS.writeValueAsString(this);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public enum State {
    FLOWING,
    /** Nothing is wrong, and nothing arrives. */
    IDLE,
    /** Something needs attention, but data that arrives gets through, or most of it. */
    DEGRADED,
    STOPPED,
    /** No node answered, or the credentials were refused. */
    UNKNOWN
  }

  /**
   * What the findings were drawn from.
   *
   * @param cluster its name, or empty if it is not known
   * @param unservedPuts those that clients say found no majority or ended in doubt, in all runs
   * @param putsRefusedForGood those that they say no resend can save, in all runs
   * @param controller the address of the controller's leader, or empty if it is down
   * @param heldInReadoutsBytes unsaved puts, as readouts have told the nodes; null below level 15,
   *     and while groups are stopped
   * @param ledger the sum of the runs' ledgers
   * @param recent what became of events in the last 15 seconds
   */
  public record Facts(
      String cluster,
      String controller,
      Rates perSecond,
      Waits waits,
      Fill fill,
      Busy busy,
      long unservedPuts,
      long putsRefusedForGood,
      @Nullable Long heldInReadoutsBytes,
      Ledger ledger,
      Recent recent,
      LateCopies lateCopies,
      List<Run> runs,
      List<Stage> stages,
      Groups groups,
      List<Node> nodes,
      Releases releases) {
    static final Facts NONE =
        new Facts(
            "",
            "",
            Rates.NONE,
            new Waits(0, 0, 0, 0, 0),
            new Fill(0, 0, 0, -1, -1, null),
            new Busy(BusySignal.Cause.NONE, 0, 0),
            0,
            0,
            null,
            Ledger.EMPTY,
            new Recent(0, 0, 0),
            new LateCopies(0, 0),
            List.of(),
            List.of(),
            new Groups(
                0, List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), List.of(), 0,
                List.of(), 0, 0),
            List.of(),
            Releases.NONE);
  }

  /** The worst of any node, over the last second or two. */
  public record Waits(
      int slowestPutMs,
      int slowestSyncMs,
      int slowestReadMs,
      long oldestReadyMs,
      long oldestKeptMs) {}

  /**
   * Rates of events that took an abnormal path, and of claims that filters released or let expire.
   */
  public record Recent(long timedOut, long quarantined, long failedClaims) {}

  /**
   * Payload that is on a majority, and whose last copy is still to come. That is normal. A replica
   * that has waited for a minute counts as one to repair, and no longer here.
   */
  public record LateCopies(long bytes, long oldestMs) {}

  /**
   * The space of the nodes that are up, every copy counted.
   *
   * @param permille of the fullest node, which refuses new events at 1,000
   * @param secondsUntilBusy at the present growth, or -1 if that is more than a day
   * @param secondsUntilFull likewise, if the trigger goes on regardless
   * @param unevenZones null unless they cost room
   */
  public record Fill(
      long capacityBytes,
      long storedBytes,
      int permille,
      long secondsUntilBusy,
      long secondsUntilFull,
      @Nullable UnevenZones unevenZones) {}

  /**
   * The busy signal. The time for which it is up is dead time.
   *
   * @param deadPermille of the last 15 seconds
   * @param deadTimeMs since the cluster was formed
   */
  public record Busy(BusySignal.Cause cause, int deadPermille, long deadTimeMs) {}

  /**
   * A run that is open, or still holds events.
   *
   * @param lacking the subdetectors that recent events waited for in vain, the worst first
   * @param archivingFailed an archiver gave events back unwritten, and they still wait
   * @param leftOut the subdetectors that an operator has taken out of its newest events, or of all
   *     from one on
   * @param eventSpacing how far apart its newest events' numbers are; 0 if it has had too few
   * @param ranges whether their width suits that
   * @param unclaimedMs for how long events have been ready with no filter holding or claiming any
   * @param overdue the oldest few claims that filters don't finish
   * @param quarantined a few such events
   * @param holdup null while the buffer has room
   * @param readouts the worst first; none once the run is closed
   */
  public record Run(
      long run,
      RunRecord.State state,
      int subdetectors,
      Ledger ledger,
      List<Lack> lacking,
      Stuck stuck,
      boolean archivingFailed,
      List<Integer> leftOut,
      long eventSpacing,
      RangeWidth.Fit ranges,
      long unclaimedMs,
      List<Overdue> overdue,
      List<String> quarantined,
      @Nullable Holdup holdup,
      List<Readout> readouts,
      @Nullable Share share,
      Holds holds,
      int headStartMs,
      List<PartialStream> partialStreams,
      @Nullable Blocks blocks,
      List<Backlog> backlogs,
      List<Type> types,
      List<String> endings,
      List<String> names,
      Map<String, String> labels) {
    /** As in {@code 2 (ecal)}, or only the number. */
    String subdetector(int number) {
      return number < names.size() ? number + " (" + names.get(number) + ")" : "" + number;
    }

    String named(List<Integer> numbers) {
      return Words.named("subdetector", numbers.stream().map(this::subdetector).toList());
    }
  }

  /**
   * One of a run's trigger types. The run's ledger counts its events.
   *
   * @param subdetectors as in {@code 0-3,7}
   * @param oldestMs how long its first event has been on offer to filters
   * @param unclaimedMs for how long its events have waited with no filter holding or claiming any
   */
  public record Type(String name, String subdetectors, long oldestMs, long unclaimedMs) {}

  /**
   * What waits in one stage.
   *
   * @param unclaimedMs for how long events have waited with no worker holding or claiming any
   * @param streams those of the oldest event, in the archivers' stage
   * @param failing those on which its workers keep failing, while they finish no others
   * @param served one of them has finished an event in the last few seconds
   */
  public record Backlog(
      String stage,
      boolean held,
      long events,
      long oldestMs,
      long unclaimedMs,
      String streams,
      long failing,
      boolean served) {}

  /**
   * A run's blocks. The numbers are text, as JavaScript would round them.
   *
   * @param firstOpen those before it are closed
   */
  public record Blocks(String size, String firstOpen) {}

  /**
   * What keeps a run's events from its filters.
   *
   * @param events how many are ready, but held or within the claim-after time
   */
  public record Holds(List<String> stages, long events, int claimAfterMs, List<String> keptSpans) {}

  /** A run's share of the buffer, as in {@link org.evbuf.protocol.ShareSignal}. */
  public record Share(int percent, int fillPermille, boolean busy) {}

  /**
   * What a run's unbuilt events wait for in a nearly full buffer.
   *
   * @param event the lowest of them
   * @param unoffered what that one lacks and no readout offers. If nothing, it waits only for room
   * @param offeredBytes the length of the fragments that are offered for it
   * @param suspects what any half-built event lacks and no readout offers
   * @param sinceCompleteMs since an event last got all its fragments
   */
  public record Holdup(
      String event,
      List<Gap> unoffered,
      long offeredBytes,
      List<Gap> suspects,
      long sinceCompleteMs) {}

  /** Events from the first to the last, though maybe not all, lack this subdetector. */
  public record Gap(int subdetector, String firstEvent, String lastEvent) {}

  /** Its numbers are text, as JSON numbers can't hold 64 bits. */
  public record Overdue(String worker, String name, String event, long heldMs, boolean renewed) {}

  /**
   * The events that have been filling for over four seconds.
   *
   * @param lacking counted in a sample of the newest, the worst first
   */
  public record Stuck(long events, long oldestMs, List<Lack> lacking) {
    static final Stuck NONE = new Stuck(0, 0, List.of());
  }

  public record Lack(int subdetector, long events) {}

  /** The node at this address has committed entries that the rest of the group lacks. */
  public record Diverged(int group, String address) {}

  /**
   * The groups that hold events.
   *
   * @param withoutDisks those, the controller too, that would have no majority with every node up
   * @param withoutOwner those that have a majority and are electing
   * @param waiting those that have a majority, but wait for an absent voter after a restart
   * @param awaited the nodes that are down, and that those groups or the controller wait for
   * @param shortOfCopies how many have a majority but fewer whole copies than they should
   * @param sharingZones those, the controller too, that have two copies in one zone
   * @param moving how many have replicas on their way to another node
   * @param repairPendingBytes payload still to be copied
   */
  public record Groups(
      int count,
      List<Integer> withoutMajority,
      List<Integer> withoutDisks,
      List<Integer> withoutOwner,
      List<Integer> waiting,
      List<String> awaited,
      List<Diverged> diverged,
      List<Unreadable> unreadable,
      int shortOfCopies,
      List<Integer> sharingZones,
      int moving,
      long repairPendingBytes) {
    /** Only owners count their groups' events. */
    boolean allOwned() {
      return withoutMajority.isEmpty() && waiting.isEmpty() && withoutOwner.isEmpty();
    }

    double stoppedShare() {
      return (double) (withoutMajority.size() + waiting.size()) / Math.max(1, count);
    }
  }

  /**
   * A node. One that is down has zeros.
   *
   * @param id in hexadecimal, as JSON numbers can't hold 64 bits
   * @param denial why it refuses links, if it is incompatible
   * @param refusedFragments since it started
   */
  public record Node(
      String id,
      String address,
      String server,
      String zone,
      Condition condition,
      String denial,
      int fillPermille,
      int ownedGroups,
      int replicas,
      double bytesPerSecond,
      long refusedFragments,
      int slowestSyncMs,
      int slowestReadMs,
      int slowestPutMs,
      Fitness.Verdict verdict,
      Fitness.Reason reason) {}
}
