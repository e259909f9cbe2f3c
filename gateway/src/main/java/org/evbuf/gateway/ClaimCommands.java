package org.evbuf.gateway;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;

/** A worker's commands. */
final class ClaimCommands {
  static final int DEFAULT_LEASE_MS = 30_000;
  static final int MAX_WAIT_MS = 3_600_000;

  /** A reply starts with its count. A read of more than this goes over the rest twice to get it. */
  private static final int MOST_GATHERED_BYTES = 64 << 20;

  private ClaimCommands() {}

  static CompletableFuture<Result> claim(Session session, Arguments arguments) {
    Queue queue = Queue.READY;
    int count = 1;
    int leaseMs = DEFAULT_LEASE_MS;
    long waitMs = 0;
    long worker = session.worker;
    Selection selection = Selection.ALL;
    Runs runs = null;
    Long event = null;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "COUNT" -> count = arguments.count(keyword);
        case "LEASE" -> leaseMs = arguments.count(keyword);
        case "WAIT" -> waitMs = arguments.number(keyword, 0, MAX_WAIT_MS);
        case "WITH" -> selection = arguments.selection();
        case "WORKER" -> worker = arguments.number(keyword, 1, Long.MAX_VALUE);
        case "RUN" -> runs = Runs.parse(arguments.text("the runs"));
        case "EVENT" -> event = arguments.event(keyword);
        case "KEPT" -> queue = Queue.KEPT;
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    ClaimOptions options =
        ClaimOptions.of(queue)
            .withMax(count)
            .withLease(Duration.ofMillis(leaseMs))
            .withWait(Duration.ofMillis(waitMs))
            .withSelection(selection)
            .withWorker(worker)
            // If the gateway renewed, a frozen worker would hold its events.
            .withManualRenewal();
    CompletableFuture<List<Claim>> claims;
    if (event == null) {
      claims =
          session.client.claim(
              runs == null ? options : options.withRuns(runs.first(), runs.last()));
      session.longWait = claims;
    } else if (runs == null || runs.first() != runs.last()) {
      throw arguments.invalid("EVENT needs RUN with one run");
    } else {
      claims =
          session
              .client
              .claim(runs.first(), event, options)
              .thenApply(one -> one.stream().toList());
    }
    return claims.thenCompose(new ClaimedEvents(session.client, session.memory, selection)::gather);
  }

  static CompletableFuture<Result> read(Session session, Arguments arguments) {
    long run = arguments.run();
    long event = arguments.event("event");
    long token = arguments.token();
    Selection selection = arguments.remaining() > 0 ? selectionWith(arguments) : Selection.ALL;
    arguments.end();
    EvbufClient client = session.client;
    EventFragments fragments =
        new EventFragments(
            session.memory, first -> client.readPage(run, event, token, selection, first));
    Result nothing = out -> {};
    return fragments
        .gather(MOST_GATHERED_BYTES)
        .thenCompose(gathered -> fragments.count())
        .handle(
            (count, failure) -> {
              if (failure != null) {
                fragments.discard();
                return Result.of(failure);
              }
              return new PagedResult(
                  nothing, List.of(new PagedResult.Section(nothing, count, fragments)), () -> {});
            });
  }

  private static Selection selectionWith(Arguments arguments) {
    String keyword = arguments.keyword();
    if (!keyword.equals("WITH")) {
      throw arguments.unknownKeyword(keyword);
    }
    return arguments.selection();
  }

  static CompletableFuture<Result> act(Action.Kind kind, Session session, Arguments arguments) {
    return act(kind, session, arguments, false);
  }

  /** An action that the worker doesn't wait for. */
  static CompletableFuture<Result> gather(Session session, Arguments arguments) {
    String command = arguments.keyword();
    Action.Kind kind =
        switch (command) {
          case "EV.RENEW" -> Action.Kind.RENEW;
          case "EV.RELEASE" -> Action.Kind.RELEASE;
          case "EV.GIVEBACK" -> Action.Kind.GIVE_BACK;
          case "EV.DELETE" -> Action.Kind.DELETE;
          case "EV.KEEP" -> Action.Kind.KEEP;
          default -> throw arguments.unknownKeyword(command);
        };
    return act(kind, session, arguments, true);
  }

  private static CompletableFuture<Result> act(
      Action.Kind kind, Session session, Arguments arguments, boolean gathered) {
    long run = arguments.run();
    long event = arguments.event("event");
    long token = arguments.token();
    String stream =
        kind == Action.Kind.KEEP && arguments.remaining() > 0 ? arguments.text("stream") : "";
    byte[] result =
        kind == Action.Kind.KEEP && arguments.remaining() > 0
            ? arguments.bytes("result")
            : Decision.NO_RESULT;
    arguments.end();
    return session
        .client
        .act(new Action(kind, run, event, token, stream), result, gathered)
        .thenApply(outcome -> Result.of(outcome.answer(), outcome.message()));
  }
}
