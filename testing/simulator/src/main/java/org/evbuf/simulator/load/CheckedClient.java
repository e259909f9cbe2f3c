package org.evbuf.simulator.load;

import static org.evbuf.simulator.world.Violation.Rule.REFUSED_NOT_DROPPED;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Fragment;
import org.evbuf.client.Outcome;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.client.core.ClientCore;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.protocol.Stages;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.simulator.check.Checker;
import org.evbuf.simulator.check.Decisions;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;
import org.jspecify.annotations.Nullable;

/**
 * The real client on a simulated host. Each call and its answer pass through the {@link Checker}.
 */
public final class CheckedClient {
  private static final int LINGER_MS = 5;
  private static final int GRACE_STEPS = 3;
  private static final int GRACE_STEP_MS = 100;

  private final Timeline timeline;
  private final Checker checker;
  private final Host host;
  private final long deadlineMs;
  private final EvbufClient client;

  public CheckedClient(
      Timeline timeline, SeededRandom random, Checker checker, Host host, ClientOptions options) {
    this.timeline = timeline;
    this.checker = checker;
    this.host = host;
    deadlineMs = options.deadline().toMillis();
    client = new ClientCore(options, new SimLoop(host.program()), host, random.generator());
  }

  TriggerTypes typesOf(long run) {
    return checker.typesOf(run);
  }

  Stages stagesOf(long run) {
    return checker.stagesOf(run);
  }

  public Host host() {
    return host;
  }

  /** The client itself, for calls about which the checker is to know nothing. */
  public EvbufClient unchecked() {
    return client;
  }

  public Pending<PutResult> put(Key key, byte[] value) {
    return put(key, "", value);
  }

  public Pending<PutResult> put(Key key, String type, byte[] value) {
    Consumer<Answer> check = checker.put(key, type, value);
    CompletableFuture<PutResult> result =
        client.put(key.run(), key.event(), key.subdetector(), type, value);
    return follow(
            "put " + key + (type.isEmpty() ? "" : " as " + type) + " of " + value.length,
            result,
            PutResult::answer,
            0)
        .onEnd(check);
  }

  public Pending<List<Fragment>> get(Key key) {
    Span span = new Span(key.event(), key.subdetector(), key.event(), key.subdetector());
    Consumer<List<Fragment>> check = checker.read(key.run(), span, Selection.ALL);
    CompletableFuture<List<Fragment>> result =
        client
            .get(key.run(), key.event(), key.subdetector())
            .thenApply(
                found ->
                    found.stream()
                        .map(v -> new Fragment(key.event(), key.subdetector(), v))
                        .toList());
    return follow("get " + key, result).onValue(check);
  }

  /** Reads every page, and gives up at the first that fails. */
  public Pending<List<Fragment>> scan(long run, Span span, Selection selection) {
    Pending<List<Fragment>> all =
        new Pending<List<Fragment>>().onValue(checker.read(run, span, selection));
    nextPage("scan " + run + " " + span, client.scan(run, span, selection), new ArrayList<>(), all);
    return all;
  }

  private void nextPage(
      String name, Scan scan, List<Fragment> gathered, Pending<List<Fragment>> all) {
    Pending<List<Fragment>> page = follow(name, scan.next());
    page.onEnd(
        answer -> {
          if (answer != Answer.OK) {
            all.end(answer, null);
          } else if (gathered.addAll(page.value())) {
            nextPage(name, scan, gathered, all);
          } else {
            all.end(answer, gathered);
          }
        });
  }

  public Pending<List<Claim>> claim(ClaimOptions options) {
    return claim(options, false, () -> client.claim(options));
  }

  public Pending<List<Claim>> claim(long run, long event, ClaimOptions options) {
    return claim(
        options,
        true,
        () -> client.claim(run, event, options).thenApply(one -> one.stream().toList()));
  }

  private Pending<List<Claim>> claim(
      ClaimOptions options, boolean byNumber, Supplier<CompletableFuture<List<Claim>>> call) {
    Consumer<Grant> check =
        checker.claim(
            options.queue(),
            options.runs().orElse(Runs.ALL).stage(),
            (int) options.lease().toMillis(),
            byNumber);
    Consumer<Grant> checkOrder =
        options.queue() == Queue.READY && options.runs().isEmpty() && !byNumber
            ? checker.claimOfAnyRun()
            : grant -> {};
    long askedMs = host.program().clockMs();
    return follow(
            "claim " + options.queue(),
            call.get(),
            claims -> Answer.OK,
            options.maxWait().toMillis())
        .onValue(
            claims -> {
              for (Claim claim : claims) {
                timeline.trace("%s got %s", host, claim.grant());
                check.accept(claim.grant());
                checkOrder.accept(claim.grant());
                if (claim.sentNanos() < TimeUnit.MILLISECONDS.toNanos(askedMs)) {
                  throw new Violation(
                      Violation.Rule.ONE_FENCED_CLAIM,
                      "the lease of %s began before it was asked for",
                      nameOf(claim));
                }
                if (options
                    .runs()
                    .filter(
                        runs ->
                            !runs.includes(claim.run())
                                || !(runs.types().isEmpty() || runs.types().contains(claim.type())))
                    .isPresent()) {
                  throw new Violation(
                      Violation.Rule.ONE_FENCED_CLAIM,
                      "%s is of another run or type than was asked for",
                      nameOf(claim));
                }
                if (claim.grant().inline()) {
                  checker.onFragments(
                      claim.grant(), options.selection(), claim.fragments().getNow(List.of()));
                }
              }
              checker.onBatch(options.queue(), claims.stream().map(Claim::grant).toList());
            });
  }

  public Pending<List<Fragment>> read(Claim claim, Selection selection) {
    Consumer<Answer> check = checker.fencedRead(claim.grant());
    return follow("read " + nameOf(claim), claim.read(selection))
        .onEnd(check)
        .onValue(fragments -> checker.onFragments(claim.grant(), selection, fragments));
  }

  public Pending<Outcome> act(Claim claim, Action.Kind kind) {
    Consumer<Answer> check = checker.act(claim.grant(), kind);
    CompletableFuture<Outcome> result =
        switch (kind) {
          case RENEW -> claim.renew();
          case RELEASE -> claim.release();
          case GIVE_BACK -> claim.giveBack();
          case DELETE -> claim.delete();
          case PASS -> claim.pass("", Decisions.of(claim.token()).result());
          case KEEP -> {
            Decision decision = Decisions.of(claim.token());
            yield claim.keep(decision.streams(), decision.result());
          }
        };
    return follow(kind + " " + nameOf(claim), result, Outcome::answer, 0).onEnd(check);
  }

  /** As {@link #act}, for a worker that doesn't wait. */
  public Pending<Outcome> actGathered(Claim claim, Action.Kind kind) {
    Consumer<Answer> check = checker.act(claim.grant(), kind);
    Decision decision =
        kind == Action.Kind.KEEP
            ? Decisions.of(claim.token())
            : new Decision(
                "",
                kind == Action.Kind.PASS
                    ? Decisions.of(claim.token()).result()
                    : Decision.NO_RESULT);
    CompletableFuture<Outcome> result =
        client.act(
            new Action(kind, claim.run(), claim.event(), claim.token(), decision.stream()),
            decision.result(),
            true);
    return follow("gathered " + kind + " " + nameOf(claim), result, Outcome::answer, 0)
        .onEnd(check);
  }

  public Pending<RunRecord> openRun(long run, RunSettings settings) {
    Runnable opened = checker.open(run, settings);
    return admin("open " + run + " " + settings, admin -> admin.openRun(run, settings))
        .onValue(record -> opened.run());
  }

  public Pending<RunRecord> closeRun(long run) {
    Runnable closed = checker.close(run);
    return admin("close " + run, admin -> admin.closeRun(run)).onValue(record -> closed.run());
  }

  public Pending<RunRecord> closeBlock(long run, long block) {
    Runnable closed = checker.closeBlock(run, block);
    return admin("close " + run + " block " + block, admin -> admin.closeBlock(run, block))
        .onValue(record -> closed.run());
  }

  public Pending<RunRecord> end(long run, Ending ending) {
    Consumer<RunRecord> ended = checker.end(run, ending);
    return admin("end " + run + ": " + ending, admin -> admin.end(run, ending)).onValue(ended);
  }

  public Pending<BlockLedger> blockLedger(long run, long block) {
    Consumer<BlockLedger> check = checker.blockLedger(run, block);
    return admin("ledger " + run + " block " + block, admin -> admin.blockLedger(run, block))
        .onValue(check);
  }

  public Pending<Boolean> hasEnded(long run, Queue queue) {
    Consumer<Boolean> check = checker.hasEnded(run, queue);
    return admin("ended " + run, admin -> admin.hasEnded(run, queue)).onValue(check);
  }

  public Pending<RunRecord> changeRun(long run, RunChange change) {
    Runnable done = checker.change(run, change);
    return admin("change " + run + " " + change, admin -> admin.changeRun(run, change))
        .onValue(record -> done.run());
  }

  /** The run must be known to be closed. */
  public Pending<Ledger> discardRun(long run) {
    Consumer<Ledger> check = checker.discard(run);
    return admin("discard " + run, admin -> admin.discardRun(run)).onValue(check);
  }

  public Pending<Long> markIncomplete(long run, long firstEvent, long lastEvent) {
    checker.mark(run, firstEvent, lastEvent);
    return admin("mark " + run, admin -> admin.markIncomplete(run, firstEvent, lastEvent));
  }

  public Pending<RunRecord> expect(long run, int subdetector, long fromEvent, boolean expected) {
    checker.leaveOut(run, subdetector);
    return admin(
        "expect " + expected, admin -> admin.expect(run, subdetector, fromEvent, expected));
  }

  public Pending<RunRecord> leaveOut(long run, int subdetector, long first, long last) {
    checker.leaveOut(run, subdetector);
    return admin("leave out", admin -> admin.expect(run, List.of(subdetector), first, last, false));
  }

  public Pending<Optional<HeldEvent.Holder>> takeBack(long run, long event) {
    Consumer<Optional<HeldEvent.Holder>> check = checker.takeBack(run, event);
    return admin("take back " + run + "/" + event, admin -> admin.takeBack(run, event))
        .onValue(check);
  }

  public Pending<SpanLedger> ledger(long run, long firstEvent, long lastEvent) {
    Consumer<SpanLedger> check = checker.ledger(run, firstEvent, lastEvent);
    return admin("ledger " + run, admin -> admin.ledger(run, firstEvent, lastEvent)).onValue(check);
  }

  /** For calls that no promise is about. */
  public <T> Pending<T> admin(String name, Function<Admin, CompletableFuture<T>> call) {
    return follow(name, call.apply(client.admin()));
  }

  private <T> Pending<T> follow(String name, CompletableFuture<T> future) {
    return follow(name, future, value -> Answer.OK, 0);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback only schedules a step.
  private <T> Pending<T> follow(
      String name, CompletableFuture<T> future, Function<T, Answer> answerOf, long waitMs) {
    timeline.trace("%s calls %s", host, name);
    Pending<T> pending = new Pending<>();
    long sentMs = timeline.nowMs();
    future.whenComplete(
        (value, failure) ->
            host.program()
                .afterUs(
                    0,
                    () -> {
                      Answer answer =
                          failure == null ? answerOf.apply(value) : answerTo(name, failure);
                      timeline.trace(
                          "%s hears %s: %s", host, name, failure == null ? answer : failure);
                      if (answer == Answer.DAMAGED) {
                        checker.refusals().onDamaged(name, sentMs);
                      } else if (endedFetching(failure)) {
                        checker.refusals().onEndedFetching(host, name, sentMs, deadlineMs);
                      }
                      pending.end(answer, value);
                    }));
    Program program = host.program();
    // The deadline runs from when the client's loop takes the call, which a pause can put off.
    program.afterMs(
        LINGER_MS,
        () -> program.afterMs(deadlineMs + waitMs, () -> requireEnd(name, pending, GRACE_STEPS)));
    return pending;
  }

  private static boolean endedFetching(@Nullable Throwable failure) {
    return failure != null && EvbufException.of(failure).detail().equals(Reply.Fetching.MESSAGE);
  }

  private static Answer answerTo(String name, Throwable failure) {
    Throwable cause = failure instanceof EvbufException ? failure : failure.getCause();
    if (cause instanceof EvbufException refusal) {
      return refusal.answer();
    }
    throw new IllegalStateException(name + " failed without an answer", failure);
  }

  /** The grace comes in steps, so that a pause can't use it up before the client has had a tick. */
  private void requireEnd(String name, Pending<?> pending, int stepsLeft) {
    if (pending.ended()) {
      return;
    }
    if (stepsLeft == 0) {
      throw new Violation(REFUSED_NOT_DROPPED, "%s: %s has outlived its deadline", host, name);
    }
    host.program().afterMs(GRACE_STEP_MS, () -> requireEnd(name, pending, stepsLeft - 1));
  }

  private static String nameOf(Claim claim) {
    return claim.run() + "/" + Long.toUnsignedString(claim.event()) + " token " + claim.token();
  }
}
