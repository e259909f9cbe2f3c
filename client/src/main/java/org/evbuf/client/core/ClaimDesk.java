package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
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
final class ClaimDesk implements Sources.Listener, Sweeper.Chore {
  /** A node that answers pings but not a claim has probably lost its majority. */
  private static final int STUCK_MS = 1_000;

  private static final int EMPTY_HANDED_REST_MS = 5;

  /** Run when the client closes. */
  final Set<Runnable> closing = new LinkedHashSet<>();

  private final Context context;
  private final Directory directory;
  private final Leases leases;
  private final long worker;
  private final Sources sources;
  private final Scout scout;
  private final Alarm alarm;
  private long lastCallMs;
  private final List<ClaimCall> calls = new ArrayList<>();
  private final Set<Order> orders = new LinkedHashSet<>();
  private int lastMax = 1;

  ClaimDesk(
      Queue queue,
      Optional<Runs> runs,
      Context context,
      Peers peers,
      Directory directory,
      Leases leases,
      long worker) {
    this.context = context;
    this.directory = directory;
    this.leases = leases;
    this.worker = worker;
    this.sources = new Sources(queue, runs, context, peers, directory, this);
    this.scout = new Scout(context, sources);
    this.alarm = new Alarm(context.loop, this::advance);
  }

  ClaimCall claim(ClaimOptions options, CompletableFuture<List<Claim>> result) {
    lastCallMs = context.nowMs();
    ClaimCall call = new ClaimCall(options, result, context.nowMs(), sources.serial());
    Context.when(
        directory.known(context.deadlineMs()),
        atlas -> {
          calls.add(call);
          wake();
        },
        result::completeExceptionally);
    return call;
  }

  /** Ends the call with the events that are on their way to it, if any. */
  void withdraw(ClaimCall call) {
    call.withdrawn = true;
    if (!call.served) {
      call.result.complete(List.of());
    }
  }

  @Override
  public void onOffer(Source source, Source.Asked answering) {
    scout.onOffer(source, answering, context.nowMs());
    wake();
  }

  @Override
  public void onNoOffer() {
    wake();
  }

  @Override
  public void onRefused(Answer answer, String message) {
    List<ClaimCall> refused = List.copyOf(calls);
    calls.clear();
    refused.forEach(call -> call.result.completeExceptionally(new EvbufException(answer, message)));
  }

  /** Frees the calls whose time is up, or whose requests went to a node that has fallen silent. */
  @Override
  public boolean sweep(long nowMs) {
    for (Order order : List.copyOf(orders)) {
      if (!order.source.responsive()
          || nowMs - order.sentMs >= STUCK_MS
          || order.owners.stream().anyMatch(call -> pastDeadline(call, nowMs))) {
        order.source.forgetOffer();
        order.free();
        wake();
      }
    }
    return !orders.isEmpty();
  }

  @Override
  public void close() {
    onRefused(Answer.INVALID, Context.CLOSED);
    List.copyOf(closing).forEach(Runnable::run);
  }

  /** Whether nobody has used it for longer than any call takes to begin. */
  boolean unused() {
    return calls.isEmpty()
        && orders.isEmpty()
        && closing.isEmpty()
        && context.nowMs() - lastCallMs > 2 * context.timeoutMs();
  }

  void wake() {
    if (!calls.isEmpty()) {
      alarm.ringSoon();
    }
  }

  private void advance() {
    calls.stream().filter(call -> call.withdrawn).toList().forEach(this::withdraw);
    calls.removeIf(call -> call.result.isDone());
    if (calls.isEmpty()) {
      return;
    }
    long nowMs = context.nowMs();
    if (sources.all().stream().noneMatch(source -> source.peer.usable())) {
      // Offers are what tell a worker of a newer map, and none will come. The seeds may know more.
      directory.suspectStale();
    }
    placeOrders(nowMs);
    int wanted = calls.stream().mapToInt(call -> call.served ? 0 : call.max).sum();
    // A worker loop's call grows while it waits, so the last request tells better what the next
    // takes.
    long againMs = scout.look(Math.max(lastMax, Math.min(wanted, Limits.MAX_BATCH_EVENTS)), nowMs);
    for (ClaimCall call : calls) {
      if (!call.served) {
        againMs = Math.min(againMs, nowMs < call.waitUntilMs ? call.waitUntilMs : end(call, nowMs));
      }
    }
    if (wanted > 0) {
      alarm.ringBy(againMs);
    }
  }

  private void placeOrders(long nowMs) {
    for (int first = 0; first < calls.size(); first++) {
      if (calls.get(first).served || pastDeadline(calls.get(first), nowMs)) {
        continue;
      }
      Source source = scout.choose(nowMs);
      if (source == null) {
        return;
      }
      List<ClaimCall> merged = new ArrayList<>();
      int max = 0;
      int offered = Math.max(1, source.events(nowMs));
      for (int i = first; i < calls.size() && max < offered; i++) {
        ClaimCall call = calls.get(i);
        if (!call.served
            && call.mergesWith(calls.get(first))
            && max + call.max <= Limits.MAX_BATCH_EVENTS) {
          merged.add(call);
          max += call.max;
        }
      }
      lastMax = max;
      new Order(source, merged, max, nowMs).send();
    }
  }

  private boolean pastDeadline(ClaimCall call, long nowMs) {
    return nowMs - call.waitUntilMs >= context.timeoutMs();
  }

  /** Ends a call whose wait is over if the search was thorough, or returns when to look again. */
  private long end(ClaimCall call, long nowMs) {
    if (!pastDeadline(call, nowMs) && !searched(call, nowMs)) {
      return nowMs + Sweeper.PERIOD_MS;
    }
    if (sources.anyAnswers(call.afterSerial)) {
      call.result.complete(List.of());
    } else {
      String message = "no node can be asked for events (" + sources.trouble() + ")";
      call.result.completeExceptionally(new EvbufException(Answer.NO_MAJORITY, message));
    }
    return Alarm.NEVER;
  }

  /**
   * A call that has waited relies on its watches. One that hasn't, or has none, asks every node.
   */
  private boolean searched(ClaimCall call, long nowMs) {
    if (sources.oldest(nowMs) != null) {
      return false;
    }
    boolean watched = call.waitMs > 0 && sources.anyAnswers(call.afterSerial);
    return watched ? scout.covering() : sources.survey(call.afterSerial, nowMs);
  }

  /** One claim request. */
  private final class Order implements Peer.Handler {
    final Source source;
    final List<ClaimCall> owners;
    final Request.Claim request;
    final long sentMs;
    final long serial;

    Order(Source source, List<ClaimCall> owners, int max, long sentMs) {
      this.source = source;
      this.owners = owners;
      this.request = owners.get(0).request(max, worker, sources.minAgeMs(source, sentMs));
      this.sentMs = sentMs;
      this.serial = sources.nextSerial(source);
    }

    void send() {
      owners.forEach(call -> call.served = true);
      source.take(request.max());
      source.claimsInFlight++;
      orders.add(this);
      context.sweeper.add(ClaimDesk.this);
      source.peer.send(request, this);
    }

    void free() {
      if (orders.remove(this)) {
        owners.forEach(call -> call.served = false);
      }
    }

    @Override
    public void onReply(Reply reply) {
      if (!(reply instanceof Reply.Claimed claimed)) {
        onEnd();
        sources.onOtherReply(source, reply);
        return;
      }
      sources.onAnswer(source, sentMs);
      List<Lease> granted = leases.open(source.peer, claimed, request, sentMs);
      onEnd();

      if (granted.isEmpty()
          && claimed.left().events() > 0
          && claimed.left().oldestAgeMs() >= request.minAgeMs()) {
        // It has events that it can't give just now, and would offer them again at once.
        source.restUntilMs = context.nowMs() + EMPTY_HANDED_REST_MS;
      }
      handOut(granted);
      sources.onOffer(source, claimed.left(), serial, Source.Asked.NOTHING);
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      onEnd();
      sources.onLost(source, ending, reason);
    }

    private void onEnd() {
      source.claimsInFlight--;
      free();
    }

    /** To the calls that asked or, if they have given up, to any like them. */
    @SuppressWarnings("FutureReturnValueIgnored") // If giving back fails, the lease runs out.
    private void handOut(List<Lease> granted) {
      int given = 0;
      // A lease that may have ended already could be another worker's event by now.
      if (context.nowMs() - sentMs < request.leaseMs()) {
        for (ClaimCall call : owners) {
          given += give(call, granted, given);
        }
        for (int i = 0; given < granted.size() && i < calls.size(); i++) {
          if (!calls.get(i).served && calls.get(i).mergesWith(owners.get(0))) {
            given += give(calls.get(i), granted, given);
          }
        }
      }
      granted.subList(given, granted.size()).forEach(Lease::giveBack);
      calls.removeIf(call -> call.result.isDone());
    }

    private int give(ClaimCall call, List<Lease> granted, int from) {
      List<Lease> share = granted.subList(from, Math.min(granted.size(), from + call.max));
      if (share.isEmpty() || !call.result.complete(List.copyOf(share))) {
        return 0;
      }
      share.forEach(lease -> leases.hold(lease, ClaimCall.ms(call.options.longestHold())));
      return share.size();
    }
  }
}
