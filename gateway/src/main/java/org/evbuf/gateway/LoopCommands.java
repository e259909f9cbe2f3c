package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufException;
import org.evbuf.client.RemoteLoop;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;

/**
 * The commands of a worker loop. A worker waits for news on the connection that opened the loop,
 * and tells its own on another.
 */
final class LoopCommands {
  private static final int MAX_SLOTS = 16_384;
  private static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(15);

  private LoopCommands() {}

  static CompletableFuture<Result> work(Session session, Arguments arguments) {
    int slots = (int) arguments.number("slots", 1, MAX_SLOTS);
    ClaimOptions claim = ClaimCommands.defaults(session);
    Duration patience = DEFAULT_PATIENCE;
    boolean queues = false;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "AHEAD" -> queues = true;
        case "HOLD" -> claim = claim.withLongestHold(duration(keyword, arguments));
        case "PATIENCE" -> patience = duration(keyword, arguments);
        default -> claim = ClaimCommands.withOption(claim, keyword, arguments);
      }
    }
    Optional<Result> denial = session.denialOfClaims(claim.queue());
    if (denial.isPresent()) {
      return completedFuture(denial.get());
    }
    WorkOptions options =
        new WorkOptions(
            claim.queue(),
            slots,
            claim.lease(),
            claim.selection(),
            claim.longestHold(),
            new WorkerLoop.Listener() {},
            claim.runs());
    RelayedLoop opened =
        new RelayedLoop(
            session.client,
            session.memory,
            options,
            claim.worker(),
            claim.name(),
            patience,
            queues);
    long id = session.open(opened);
    // Asking any node shows whether the cluster has been replaced, before the session is tied to
    // it.
    return session
        .client
        .busy()
        .thenApply(
            any -> out -> out.array(2).integer(id).integer(opened.loop.heartbeat().toMillis()));
  }

  private static Duration duration(String keyword, Arguments arguments) {
    return Duration.ofMillis(arguments.number(keyword, 0, Long.MAX_VALUE));
  }

  static CompletableFuture<Result> holds(Session session, Arguments arguments) {
    long run = arguments.run();
    long event = arguments.event("event");
    long token = arguments.token();
    String phase = arguments.remaining() > 0 ? arguments.keyword() : "";
    if (!List.of("", "HELD", "DECIDED").contains(phase)) {
      throw new EvbufException(Answer.INVALID, "HELD or DECIDED must follow the token");
    }
    Duration age = phase.isEmpty() ? Duration.ZERO : duration(phase, arguments);
    arguments.end();
    RelayedLoop relayed = session.loop();
    return withinRole(
        session,
        relayed,
        () -> {
          if (!makeRoom(session, relayed, token)) {
            throw MemoryBudget.full();
          }
          return relayed
              .loop
              .adopt(run, event, token, age, phase.equals("DECIDED"))
              .whenComplete(
                  (held, refusal) -> {
                    if (refusal != null) {
                      relayed.done(token);
                    }
                  })
              .thenApply(held -> Result.OK);
        });
  }

  /** No node has vouched for such claims, so a loop with far more of them gives way. */
  private static boolean makeRoom(Session session, RelayedLoop asking, long token) {
    if (session.memory.isCrowdedWithAdopted()) {
      session.loops.values().stream()
          .max(Comparator.comparingInt(RelayedLoop::adopted))
          .filter(largest -> largest.adopted() > 2 * (asking.adopted() + 1))
          .ifPresent(RelayedLoop::evict);
    }
    return asking.makeRoomFor(token);
  }

  /** A loop's number may be passed on, and a connection may change its role. */
  private static CompletableFuture<Result> withinRole(
      Session session, RelayedLoop relayed, Supplier<CompletableFuture<Result>> command) {
    return session
        .denialOfClaims(relayed.queue())
        .map(CompletableFuture::completedFuture)
        .orElseGet(command);
  }

  static CompletableFuture<Result> next(Session session, Arguments arguments) {
    arguments.end();
    RelayedLoop relayed = session.loop();
    return withinRole(session, relayed, () -> relayed.next(session.thread));
  }

  static CompletableFuture<Result> tell(Session session, Arguments arguments) {
    RelayedLoop relayed = session.loops.get(arguments.number("loop", 1, Long.MAX_VALUE));
    if (relayed == null) {
      throw new EvbufException(
          Answer.UNKNOWN,
          "this gateway has no such loop: its connection has closed, or went to another gateway");
    }
    return withinRole(session, relayed, () -> tell(relayed, arguments));
  }

  private static CompletableFuture<Result> tell(RelayedLoop relayed, Arguments arguments) {
    RemoteLoop loop = relayed.loop;
    String word = arguments.keyword();
    switch (word) {
      case "ALIVE" -> arguments.end();
      case "STOP" -> {
        arguments.end();
        loop.stop();
      }
      case "PAUSE", "RESUME" -> {
        arguments.end();
        loop.setPaused(word.equals("PAUSE"));
      }
      case "STALLED" -> {
        Duration stall = duration(word, arguments);
        arguments.end();
        loop.stalled(stall);
      }
      case "DONE" -> {
        long token = arguments.token();
        arguments.end();
        relayed.done(token);
      }
      default -> decide(relayed, ClaimCommands.kindOf(word, arguments), arguments);
    }
    loop.heard();
    return completedFuture(Result.OK);
  }

  private static void decide(RelayedLoop relayed, Action.Kind kind, Arguments arguments) {
    ClaimCommands.ActionWithResult asked = ClaimCommands.actionOf(kind, arguments);
    long token = asked.action().token();
    try {
      relayed.decide(token, new Verdict(kind, asked.action().stream(), asked.result()));
    } catch (IllegalArgumentException invalid) {
      relayed.loop.reject(token, String.valueOf(invalid.getMessage()));
    }
  }
}
