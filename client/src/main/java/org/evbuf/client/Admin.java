package org.evbuf.client;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.protocol.wire.Release;

/** Runs and the cluster. A call that can't be done fails with an {@link EvbufException}. */
public interface Admin {
  /**
   * The same calls, made for another process. An order on a run, or a take-back, asks it before
   * each step. So one that it has given up undoes no later one, however late it got here.
   */
  Admin onBehalfOf(Requester requester);

  /** Opens a run. Repeating it with the same settings succeeds while the run is open. */
  default CompletableFuture<RunRecord> openRun(long run, RunSettings settings) {
    return openRun(run, settings, Description.NONE);
  }

  /** The same, with names for its subdetectors, or labels. */
  CompletableFuture<RunRecord> openRun(long run, RunSettings settings, Description description);

  /** Stops a run's puts and marks its filling events incomplete. It may be repeated. */
  CompletableFuture<RunRecord> closeRun(long run);

  /**
   * Closes a block and all earlier ones for good: their filling events are marked incomplete, and
   * new fragments get {@code EVENT_CLOSED}. It is answered as {@link #changeRun} is, and may be
   * repeated.
   */
  CompletableFuture<RunRecord> closeBlock(long run, long block);

  /**
   * Ends a run or block at an event. Later events are shut out at once, and earlier ones may go on
   * filling for the whole wait, which stands still while puts of them are held up. The cluster then
   * closes it. This doesn't wait for that: it is answered as {@link #changeRun} is. A repeat may
   * lengthen the wait, but not name another event.
   */
  CompletableFuture<RunRecord> end(long run, Ending ending);

  /**
   * A run's record, with its settings, names and labels. Any role may ask. While the controller
   * doesn't answer, it is as some node last heard.
   */
  CompletableFuture<RunRecord> run(long run);

  /** The run's block size, or 0. Any role may ask, and only the first call needs a node. */
  CompletableFuture<Long> blockSize(long run);

  /**
   * A block's account. Workers may ask too. It fails with {@code TOO_LATE} once it is forgotten.
   */
  CompletableFuture<BlockLedger> blockLedger(long run, long block);

  /**
   * Whether the run is closed, and no event of it is left for this queue's workers, or can come to
   * them. Workers may ask too. It asks one node while the run is open, and then all its groups.
   */
  CompletableFuture<Boolean> hasEnded(long run, Queue queue);

  /**
   * Changes an open run's settings. It succeeds once they are in force in every group. If one can't
   * be reached the answer is {@code UNKNOWN}, and that group follows when it can.
   */
  CompletableFuture<RunRecord> changeRun(long run, RunChange change);

  /**
   * Has a stage of an open or closed run give out no more claims. Puts and the claims that are out
   * go on. It is answered as {@link #changeRun} is.
   *
   * @param stage a filter stage's name, {@code archive}, or empty for all filter stages
   */
  default CompletableFuture<RunRecord> hold(long run, String stage) {
    return changeRun(run, RunChange.NONE.withHold(stage, true));
  }

  /** Ends a stage's {@link #hold}, or every stage's if the name is empty. */
  default CompletableFuture<RunRecord> resume(long run, String stage) {
    return changeRun(run, RunChange.NONE.withHold(stage, false));
  }

  /**
   * Sends every event of a span that is not yet deleted, or is yet to come, to the archivers in
   * this stream. Filters get no more of them, and a delete by one that holds a claim becomes a
   * keep. It can't be undone, and is answered as {@link #changeRun} is.
   */
  default CompletableFuture<RunRecord> keep(long run, KeptSpan span) {
    return changeRun(run, RunChange.NONE.keeping(span));
  }

  /**
   * Gives up a closed run's ready and claimed events for good, unfiltered. Their tokens turn stale.
   * Kept and quarantined events stay. After {@code UNKNOWN} it may be done in part: repeat it.
   *
   * @return the run's ledger afterwards
   */
  CompletableFuture<Ledger> discardRun(long run);

  /** A run's start, stop, busy time, refused puts and spacing. Any role may ask. */
  CompletableFuture<RunSummary> summary(long run);

  /** Every run that was ever opened. */
  default CompletableFuture<List<RunRecord>> runs() {
    return map().thenApply(ClusterMap::runs);
  }

  /**
   * Makes the filling events of a span claimable as they are. If only some of its groups can be
   * reached, those mark theirs, and the answer is {@code UNKNOWN}.
   *
   * @return how many it marked, over all its sends
   */
  CompletableFuture<Long> markIncomplete(long run, long firstEvent, long lastEvent);

  /**
   * Notes whose files a replay is about to put into an open run. It fails with {@code INVALID} if
   * an earlier replay has named another run. Repeating it is safe.
   */
  CompletableFuture<RunRecord> beginReplay(long run, Provenance.Source source);

  /**
   * Marks a filling event incomplete for a replay, which has put every fragment that the event was
   * archived with. The run's ledger counts such events apart.
   *
   * @return 1, or 0 if the event was not filling
   */
  CompletableFuture<Long> markReplayed(long run, long event);

  /**
   * Takes subdetectors out of the expected set for a span of events, with both its ends, or puts
   * them back: all of them, or none. Other events stay as they were. It is answered as {@link
   * #changeRun} is.
   */
  CompletableFuture<RunRecord> expect(
      long run, List<Integer> subdetectors, long fromEvent, long throughEvent, boolean expected);

  /** The same from an event on. */
  default CompletableFuture<RunRecord> expect(
      long run, List<Integer> subdetectors, long fromEvent, boolean expected) {
    return expect(run, subdetectors, fromEvent, -1, expected);
  }

  default CompletableFuture<RunRecord> expect(
      long run, int subdetector, long fromEvent, boolean expected) {
    return expect(run, List.of(subdetector), fromEvent, expected);
  }

  /** Where the run's events are, counted by the owner of every one of its groups. */
  CompletableFuture<Ledger> ledger(long run);

  /**
   * Where a span's events are, and up to which number all are finished. Unless the span covers the
   * whole run, each owner walks over its held and lately deleted events for it.
   */
  CompletableFuture<SpanLedger> ledger(long run, long firstEvent, long lastEvent);

  /** The groups in which a salvage may have lost events of the span. No ledger counts those. */
  CompletableFuture<List<Gap>> gaps(long run, long firstEvent, long lastEvent);

  /**
   * Up to {@code max} (256 at most) of the events that have been filling longest, with what they
   * lack.
   */
  CompletableFuture<List<HeldEvent>> oldestFilling(long run, int max);

  /** Up to {@code max} (256 at most) of the oldest events that filters or archivers hold. */
  CompletableFuture<List<HeldEvent>> oldestClaimed(long run, int max);

  /**
   * Ends the event's present claim, and never a later one. The event goes back to the front of its
   * queue with nothing counted against it, and the holder's token is stale.
   *
   * @return the claim that this call has ended. Nothing if there was none, or if it ended in
   *     another way first, as by its holder's delete
   */
  CompletableFuture<Optional<HeldEvent.Holder>> takeBack(long run, long event);

  /** What the controller has heard from the nodes or, if it is down, what they say themselves. */
  CompletableFuture<ClusterStatus> status();

  /**
   * Asks every node that it can find: at the map's addresses, at the seeds, and wherever those have
   * heard another. It needs no controller.
   */
  CompletableFuture<NodeSurvey> survey();

  /** The controller's map or, if it is down, the newest that a node has. */
  CompletableFuture<ClusterMap> map();

  /** The map that this client goes by, which may be old. It asks a node only if it has none. */
  CompletableFuture<ClusterMap> knownMap();

  /**
   * Asks the node at {@code host:port}, which need not be in a cluster. Like {@link #form} and
   * {@link #salvage}, it fails at once with {@code NO_MAJORITY} if nothing listens there.
   */
  CompletableFuture<NodeReport> describe(String address);

  /** The seeds that the node at {@code host:port} was started with. */
  CompletableFuture<List<String>> seeds(String address);

  /**
   * By their names in its {@link #seeds}, the own addresses of those that answered the node at
   * {@code host:port} while it looked for a cluster.
   */
  CompletableFuture<Map<String, String>> seedAddresses(String address);

  /** The slowest puts and the last elections of the node at {@code host:port}. */
  CompletableFuture<Delays> delays(String address);

  /** What one node has seen of the readouts of these runs. */
  CompletableFuture<List<ReadoutReport>> readouts(String address, List<Long> runs);

  /**
   * The clock of the node at {@code host:port}, in milliseconds since 1970. It is set from its
   * machine's when the node starts, and never again.
   */
  CompletableFuture<Long> clockMs(String address);

  /**
   * Founds a cluster on the node at {@code host:port}. Send it to one node only, which is a seed of
   * the others.
   */
  CompletableFuture<Void> form(String address, ClusterMap.Shape shape);

  /** Starts or ends moving every replica off the node with this id. */
  default CompletableFuture<ClusterMap> drain(long node, boolean draining) {
    return drain(List.of(node), draining);
  }

  /** The same for several nodes. If it is refused, it is refused for all. */
  CompletableFuture<ClusterMap> drain(List<Long> nodes, boolean draining);

  /**
   * Declares silent nodes lost for good, which ends every wait for them and starts their repair.
   * They never vote or count again. It is refused unless each of their groups has a majority up
   * without them. Even then, it ends the controller's own restart wait for them.
   */
  CompletableFuture<ClusterMap> declareLost(List<Long> nodes);

  /**
   * Has a zone hand its groups over, and puts off the repair of its nodes for so long from now, or
   * until a node of another zone fails. Stop its nodes only once {@link #groupsNeeding} is empty.
   * It is refused if any group would lose its majority.
   */
  CompletableFuture<ClusterMap> takeOut(String zone, Duration time);

  /**
   * The groups that a zone which is out still owns, or whose other voters still lack a payload. It
   * fails with {@code INVALID} if the zone is not out.
   */
  CompletableFuture<List<Integer>> groupsNeeding(String zone);

  /** Ends a zone's time out. Any of its nodes that is still down is then repaired. */
  CompletableFuture<ClusterMap> bringBack(String zone);

  /**
   * The release that the node at {@code host:port} runs, and the one that a restart would bring.
   */
  CompletableFuture<Reply.Installed> installed(String address);

  /**
   * Has that node exit, unless it runs this release, so that its supervisor starts it anew. It
   * fails with {@code INVALID} unless the release is {@link #installed}, and has the cluster's
   * level. The node doesn't ask whether its groups can do without it, and may be gone before it has
   * answered.
   */
  CompletableFuture<Void> restart(String address, Release onto);

  /**
   * Orders the cluster to go over to a level, after which no older release can run a node. It fails
   * with {@code INVALID} unless every node reports a release that has the level. The map's {@code
   * level} follows within seconds.
   */
  CompletableFuture<ClusterMap> finalizeLevel(int level);

  /**
   * Makes that node's replica the only voter of a group whose majority is gone for good. The other
   * replicas that run become its learners, and give it the payloads that it lacks.
   */
  default CompletableFuture<Void> salvage(String address, int group) {
    return salvage(address, group, List.of());
  }

  /**
   * The same, where a {@link #survey} has shown that the nodes with these ids run, but can't vote
   * in the group. The node would otherwise count them toward a majority, and refuse.
   */
  CompletableFuture<Void> salvage(String address, int group, List<Long> voteless);

  /**
   * The same, but it takes this survey's word on which replicas run, and gives the group's gaps in
   * its last runs.
   */
  CompletableFuture<List<Gap>> salvage(
      String address, int group, List<Long> voteless, NodeSurvey survey);
}
