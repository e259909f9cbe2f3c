package org.evbuf.client.core.claim;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.routing.EndorsedMap;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.DeadlineTimer;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.RttEstimator;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.net.Link;

/**
 * Serves one client's claims of one queue and choice of runs. Calls share their watches and merge
 * into requests, and each call is in one request at a time, so a worker takes no more than it asked
 * for.
 */
public final class ClaimScheduler implements NodeOffers.Listener, DeadlineTimer.Task {
  private static final Comparator<PendingClaim> SUSPECT_TAKERS_FIRST =
      Comparator.comparing(call -> !call.takesSuspect.getAsBoolean());

  /** An idle worker would have claimed an event that has been ready for so long. */
  private static final int BACKLOG_MS = 100;

  /** Run when the client closes. */
  final Set<Runnable> closing = new LinkedHashSet<>();

  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final LeaseManager leases;
  private final long worker;
  private final NodeOffers offers;
  private final NodeSelector selector;
  private final CoalescingTimer timer;
  private long lastCallMs;
  private final List<PendingClaim> calls = new ArrayList<>();
  private final Set<ClaimRequest> inFlight = new LinkedHashSet<>();
  private final ClaimWindow window;

  /** The requests whose replies seem to be on their way, whether or not calls still wait. */
  private final Set<ClaimRequest> expected = new LinkedHashSet<>();

  private int lastMax = 1;

  ClaimScheduler(
      Queue queue,
      Optional<Runs> runs,
      ClientContext context,
      ConnectionPool connections,
      MapRefresher maps,
      LeaseManager leases,
      long worker) {
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    this.leases = leases;
    this.worker = worker;
    this.offers = new NodeOffers(queue, runs, context, connections, maps, this);
    this.selector = new NodeSelector(context, offers);
    this.window = new ClaimWindow(queue);
    this.timer = new CoalescingTimer(context.loop, this::advance);
  }

  /** Queues a call, once the client has an endorsed map. {@link #advance} takes it from there. */
  public PendingClaim claim(ClaimOptions options, CompletableFuture<List<Claim>> result) {
    lastCallMs = context.nowMs();
    PendingClaim call = new PendingClaim(options, result, context.nowMs(), offers.serial());
    ClientContext.when(
        EndorsedMap.await(context, maps, context.deadlineMs()),
        mapIndex -> {
          calls.add(call);
          wake();
        },
        result::completeExceptionally);
    return call;
  }

  /** Ends the call with the events that are on their way to it, if any. */
  void withdraw(PendingClaim call) {
    call.withdrawn = true;
    if (!call.requested) {
      call.result.complete(List.of());
    }
  }

  @Override
  public void onOffer(NodeOffer node, NodeOffer.Asked answering) {
    selector.onOffer(node, answering, context.nowMs());
    wake();
  }

  @Override
  public void onNoOffer() {
    wake();
  }

  @Override
  public void onRefused(Answer answer, String message) {
    List<PendingClaim> refused = List.copyOf(calls);
    calls.clear();
    refused.forEach(call -> call.result.completeExceptionally(new EvbufException(answer, message)));
  }

  /** Frees the calls whose time is up, or whose requests went to a node that has fallen silent. */
  @Override
  public boolean sweep(long nowMs) {
    for (ClaimRequest sent : List.copyOf(expected)) {
      if (!sent.node.responsive()) {
        sent.onStuck();
      } else if (nowMs >= sent.pingAtMs) {
        sent.ping(nowMs);
      }
      if (sent.callers.stream().anyMatch(call -> pastDeadline(call, nowMs))) {
        sent.stopWaiting();
      }
    }
    return !expected.isEmpty();
  }

  @Override
  public void close() {
    onRefused(Answer.INVALID, ClientContext.CLOSED);
    List.copyOf(closing).forEach(Runnable::run);
  }

  /**
   * Whether it can be dropped: it is idle, and no call can still be waiting for a map to join it.
   */
  boolean unused() {
    return calls.isEmpty()
        && inFlight.isEmpty()
        && closing.isEmpty()
        && context.nowMs() - lastCallMs > 2 * context.timeoutMs();
  }

  boolean seesBacklog() {
    NodeOffer node = offers.oldest(context.nowMs());
    return node != null && context.nowMs() - node.oldestReadyAtMs >= BACKLOG_MS;
  }

  void wake() {
    if (!calls.isEmpty()) {
      timer.fireSoon();
    }
  }

  /** Sends the waiting calls to nodes that offer events, and looks for offers for the rest. */
  private void advance() {
    calls.stream()
        .filter(call -> call.withdrawn || (call.needsBacklog && !seesBacklog()))
        .toList()
        .forEach(this::withdraw);
    calls.removeIf(call -> call.result.isDone());
    Reply.Refused replaced = connections.replaced();
    if (replaced != null) {
      onRefused(replaced.answer(), replaced.message());
    }
    if (calls.isEmpty()) {
      return;
    }
    long nowMs = context.nowMs();
    if (offers.all().stream().noneMatch(node -> node.connection.usable() && !node.declines)) {
      // A worker learns of a newer map from offers, and no node is left to make one. So fetch the
      // map, which also asks the seeds.
      maps.suspectStale();
    }
    sendRequests(nowMs);
    int wanted = calls.stream().mapToInt(call -> call.requested ? 0 : call.max).sum();
    // A worker loop's call grows while it waits, so the size of the last request is the better
    // guess at the next.
    long againMs =
        selector.look(Math.max(lastMax, Math.min(wanted, Limits.MAX_BATCH_EVENTS)), nowMs);
    for (PendingClaim call : calls) {
      if (!call.requested) {
        againMs = Math.min(againMs, nowMs < call.waitUntilMs ? call.waitUntilMs : end(call, nowMs));
      }
    }
    if (wanted > 0) {
      timer.fireBy(againMs);
    }
  }

  private void sendRequests(long nowMs) {
    // Otherwise a call that passes suspects over would use up every offer of one.
    calls.sort(SUSPECT_TAKERS_FIRST);
    int queueMs =
        ClaimWindow.queueMs(calls.stream().mapToInt(call -> call.leaseMs).min().orElseThrow());
    for (int first = 0; first < calls.size() && !window.full(); first++) {
      if (calls.get(first).requested || pastDeadline(calls.get(first), nowMs)) {
        continue;
      }
      NodeOffer node = selector.choose(nowMs);
      if (node == null || !connections.clusterConfirmed(timer)) {
        return;
      }
      int share = window.share(calls.get(first).options.selection(), calls.size());
      List<PendingClaim> merged = mergeFrom(first, Math.max(1, node.events(nowMs)), share);
      lastMax = merged.stream().mapToInt(call -> Math.min(call.max, share)).sum();
      new ClaimRequest(node, merged, lastMax, share, queueMs, nowMs).send();
    }
  }

  /** The waiting call at this index and later ones like it, until they want all that is offered. */
  private List<PendingClaim> mergeFrom(int first, int offered, int share) {
    List<PendingClaim> merged = new ArrayList<>();
    int max = 0;
    for (int i = first; i < calls.size() && max < offered; i++) {
      PendingClaim call = calls.get(i);
      int events = Math.min(call.max, share);
      if (!call.requested
          && call.mergesWith(calls.get(first))
          && max + events <= Limits.MAX_BATCH_EVENTS) {
        merged.add(call);
        max += events;
      }
    }
    return merged;
  }

  private boolean pastDeadline(PendingClaim call, long nowMs) {
    return nowMs - call.waitUntilMs >= context.timeoutMs();
  }

  /**
   * For a call whose wait is over: ends it if enough nodes have been asked, or else returns when to
   * check again.
   */
  private long end(PendingClaim call, long nowMs) {
    if (!pastDeadline(call, nowMs) && !searched(call, nowMs)) {
      return nowMs + DeadlineTimer.PERIOD_MS;
    }
    if (call.grantedTooLate && pastDeadline(call, nowMs)) {
      String message = "events take longer to arrive than their lease of " + call.leaseMs + " ms";
      call.result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, message));
    } else if (!window.full() && offers.anyAnswers(call.afterSerial)) {
      call.result.complete(List.of());
    } else {
      String trouble = window.full() ? "replies to earlier claims fill the link" : offers.trouble();
      String message = "no node can be asked for events (" + trouble + ")";
      call.result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, message));
    }
    return CoalescingTimer.NEVER;
  }

  /**
   * Whether the call may end without events. After a wait, the watches that stayed silent are
   * evidence enough; a call with no wait or no live watch must first poll every node.
   */
  private boolean searched(PendingClaim call, long nowMs) {
    // A request takes all that it asks for off its node's offer, and may get less.
    if (offers.oldest(nowMs) != null || !inFlight.isEmpty() || window.full()) {
      return false;
    }
    boolean watched = call.waitMs > 0 && offers.anyAnswers(call.afterSerial);
    boolean polled = watched ? selector.hasPolledAll() : offers.survey(call.afterSerial, nowMs);
    return connections.clusterConfirmed(timer) && polled;
  }

  /** One claim request. */
  private final class ClaimRequest implements NodeConnection.Handler {
    final NodeOffer node;
    final List<PendingClaim> callers;
    final Request.Claim request;
    final long sentMs;
    final long serial;
    final ClaimWindow.Reservation reservation;

    /** The most events that one call gets. */
    final int share;

    /** How long its reply should take at most. */
    int queueMs;

    long pingAtMs;

    ClaimRequest(
        NodeOffer node, List<PendingClaim> callers, int max, int share, int queueMs, long sentMs) {
      this.node = node;
      this.callers = callers;
      this.request =
          callers
              .get(0)
              .request(max, worker, context.options.name(), offers.minAgeMs(node, sentMs));
      this.sentMs = sentMs;
      this.serial = offers.nextSerial(node);
      this.share = share;
      this.queueMs = queueMs;
      this.pingAtMs = sentMs + queueMs;
      this.reservation = window.reserve(request.with(), Math.min(max, node.events(sentMs)), sentMs);
    }

    void send() {
      callers.forEach(call -> call.requested = true);
      node.take(request.max());
      node.claimsInFlight++;
      inFlight.add(this);
      expected.add(this);
      context.deadlines.add(ClaimScheduler.this);
      node.connection.send(request, this);
    }

    /**
     * A reply that only waits for a slow link comes before a later ping's, and asking again would
     * add to that. If the ping's comes first, the node is slow, which fewer events would not mend.
     * After a second, it has probably lost its majority.
     */
    void ping(long nowMs) {
      long stuckMs = sentMs + RttEstimator.STUCK_MS;
      pingAtMs = CoalescingTimer.NEVER;
      node.connection.send(
          Request.Locate.PING,
          new NodeConnection.Handler() {
            @Override
            public void onReply(Reply reply) {
              if (nowMs >= stuckMs) {
                onStuck();
              } else {
                queueMs = ClaimWindow.MAX_QUEUE_MS;
                pingAtMs = stuckMs;
              }
            }

            @Override
            public void onLost(Link.Ending ending, String reason) {}
          });
    }

    /** It waits for its node and not for the link, so it must hold up no claim elsewhere. */
    void onStuck() {
      if (release()) {
        stopWaiting();
        wake();
      }
    }

    /** Returns whether it still had room in the window. */
    boolean release() {
      boolean held = expected.remove(this);
      if (held) {
        window.release(reservation);
      }
      return held;
    }

    void stopWaiting() {
      if (inFlight.contains(this)) {
        node.forgetOffer();
        free();
        wake();
      }
    }

    /** Its reply is still taken, but one that is caught in a stopped group may never come. */
    void free() {
      if (inFlight.remove(this)) {
        node.claimsInFlight--;
        callers.forEach(call -> call.requested = false);
      }
    }

    @Override
    public void onReply(Reply reply) {
      boolean wasExpected = release();
      if (!(reply instanceof Reply.Claimed claimed)) {
        free();
        offers.onOtherReply(node, reply);
        return;
      }
      long bytes =
          claimed.fragments().table().length + (long) claimed.fragments().values().readableBytes();
      window.onReply(request.with(), claimed.grants().size(), bytes);
      if (wasExpected) {
        window.resize(reservation, bytes, queueMs, context.nowMs());
      }
      offers.onAnswer(node, sentMs);
      List<Lease> granted = leases.open(node.connection, claimed, request, sentMs);
      free();

      if (granted.isEmpty()
          && claimed.left().events() > 0
          && claimed.left().oldestAgeMs() >= request.minAgeMs()) {
        // The node has events that it can't grant just now. Back off, or it would offer them again
        // at once.
        node.backoffUntilMs = context.nowMs() + NodeOffers.BACKOFF_MS;
      }
      handOut(granted);
      offers.onOffer(node, claimed.left(), serial, NodeOffer.Asked.NOTHING);
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      release();
      free();
      offers.onLost(node, ending, reason);
    }

    /**
     * Gives the leases to the calls that asked for them, and gives back the rest. Any other call
     * may be newer than the grants, and than a hold or discard that followed them.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // If giving back fails, the lease runs out.
    private void handOut(List<Lease> granted) {
      int given = 0;
      // A lease that may have ended already could be another worker's event by now.
      boolean tooLate = !granted.isEmpty() && context.nowMs() - sentMs >= request.leaseMs();
      callers.forEach(call -> call.grantedTooLate = tooLate);
      if (!tooLate) {
        for (PendingClaim call : callers) {
          given += give(call, granted, given);
        }
      }
      granted.subList(given, granted.size()).forEach(Lease::giveBack);
      calls.removeIf(call -> call.result.isDone());
    }

    private int give(PendingClaim call, List<Lease> granted, int from) {
      int to = Math.min(granted.size(), from + Math.min(call.max, share));
      List<Lease> own = granted.subList(from, to);
      if (own.isEmpty() || !call.result.complete(List.copyOf(own))) {
        return 0;
      }
      own.forEach(lease -> leases.hold(lease, PendingClaim.ms(call.options.longestHold())));
      return own.size();
    }
  }
}
