package org.evbuf.gateway;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;

/** A worker's commands. */
final class ClaimCommands {
  static final int MAX_WAIT_MS = 3_600_000;

  /** A reply starts with its count. A read of more than this goes over the rest twice to get it. */
  private static final int MOST_GATHERED_BYTES = 64 << 20;

  record ActionWithResult(Action action, byte[] result) {}

  private ClaimCommands() {}

  static CompletableFuture<Result> claim(Session session, Arguments arguments) {
    // If the gateway renewed, a frozen worker would hold its events.
    ClaimOptions options = defaults(session).withWait(Duration.ZERO).withManualRenewal();
    Long event = null;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "COUNT" -> options = options.withMax(arguments.count(keyword));
        case "WAIT" ->
            options =
                options.withWait(Duration.ofMillis(arguments.number(keyword, 0, MAX_WAIT_MS)));
        case "EVENT" -> event = arguments.event(keyword);
        default -> options = withOption(options, keyword, arguments);
      }
    }
    Optional<Result> denial = session.denialOfClaims(options.queue());
    if (denial.isPresent()) {
      return CompletableFuture.completedFuture(denial.get());
    }
    EvbufClient client = session.client;
    Runs runs = options.runs().orElse(null);
    CompletableFuture<List<Claim>> claims;
    if (event == null) {
      claims = client.claim(options);
      session.cancelOnClose(claims);
    } else if (runs == null || runs.first() != runs.last()) {
      throw arguments.invalid("EVENT needs RUN with one run");
    } else {
      claims = client.claim(runs.first(), event, options).thenApply(one -> one.stream().toList());
    }
    ClaimedEvents events =
        new ClaimedEvents(
            client,
            session.memory,
            options.selection(),
            (kind, grant) -> putBack(client, kind, grant));
    return claims.thenCompose(events::gather).thenApply(gathered -> gathered.reply(out -> {}));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // If it fails, the lease expires.
  static void putBack(EvbufClient client, Action.Kind kind, Grant grant) {
    client.act(new Action(kind, grant.run(), grant.event(), grant.token(), ""));
  }

  static ClaimOptions defaults(Session session) {
    return ClaimOptions.of(Queue.READY).withWorker(session.worker).withName(session.name());
  }

  /** Reads one of the options that claims and worker loops have in common. */
  static ClaimOptions withOption(ClaimOptions options, String keyword, Arguments arguments) {
    return switch (keyword) {
      case "LEASE" -> options.withLease(Duration.ofMillis(arguments.count(keyword)));
      case "WITH" -> options.withSelection(arguments.selection());
      case "WORKER" -> options.withWorker(arguments.number(keyword, 1, Long.MAX_VALUE));
      case "RUN" -> {
        Runs runs = Runs.parse(arguments.text("the runs"));
        yield options.withRuns(runs.first(), runs.last());
      }
      case "STAGE" -> options.withStage(arguments.text("the stage"));
      case "TYPE" -> options.withTypes(arguments.types());
      case "KEPT" -> options.withQueue(Queue.KEPT);
      default -> throw arguments.unknownKeyword(keyword);
    };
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
    return act(kindOf(arguments.keyword(), arguments), session, arguments, true);
  }

  static Action.Kind kindOf(String command, Arguments arguments) {
    return switch (command) {
      case "EV.RENEW" -> Action.Kind.RENEW;
      case "EV.RELEASE" -> Action.Kind.RELEASE;
      case "EV.GIVEBACK" -> Action.Kind.GIVE_BACK;
      case "EV.DELETE" -> Action.Kind.DELETE;
      case "EV.KEEP" -> Action.Kind.KEEP;
      case "EV.PASS" -> Action.Kind.PASS;
      default -> throw arguments.unknownKeyword(command);
    };
  }

  /** Reads the rest of the command. */
  static ActionWithResult actionOf(Action.Kind kind, Arguments arguments) {
    long run = arguments.run();
    long event = arguments.event("event");
    long token = arguments.token();
    String stream = kind.handsOn() && arguments.remaining() > 0 ? arguments.text("stream") : "";
    byte[] result =
        kind.handsOn() && arguments.remaining() > 0
            ? arguments.bytes("result")
            : Decision.NO_RESULT;
    arguments.end();
    return new ActionWithResult(new Action(kind, run, event, token, stream), result);
  }

  private static CompletableFuture<Result> act(
      Action.Kind kind, Session session, Arguments arguments, boolean gathered) {
    ActionWithResult asked = actionOf(kind, arguments);
    return session
        .client
        .act(session.withinRole(asked.action), asked.result, gathered)
        .thenApply(outcome -> Result.of(outcome.answer(), outcome.message()));
  }
}
