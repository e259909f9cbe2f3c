package org.evbuf.client.core.claim;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.client.Outcome;
import org.evbuf.client.Verdict;
import org.evbuf.client.WorkOptions;
import org.evbuf.client.WorkerLoop;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Times here are the fake loop's. */
class WorkerLoopTest implements WorkerLoop.Listener {
  private final FakeCluster cluster = new FakeCluster(5);
  private final EvbufClient client = cluster.client();
  private final WorkOptions options = WorkOptions.of(Queue.READY, 32).withListener(this);
  private final List<CompletableFuture<Verdict>> running = new ArrayList<>();
  private final List<String> heard = new ArrayList<>();

  @Override
  public void onOutcome(Claim claim, Action.Kind kind, Outcome outcome, long sentNanos) {
    heard.add(kind + " " + claim.event() + " " + outcome.answer());
  }

  @Override
  public void onHandlerFailure(Claim claim, Throwable failure) {
    heard.add(failure.getMessage());
  }

  @Override
  public void onClaimFailure(EvbufException failure) {
    heard.add(failure.answer().name());
  }

  /** Starts a loop whose handlers end when the test says so. */
  private WorkerLoop start(WorkOptions options, int events) {
    LongStream.range(0, events).forEach(cluster.node(1)::offer);
    WorkerLoop loop =
        client.workAsync(
            options,
            claim -> {
              running.add(new CompletableFuture<>());
              return running.get(running.size() - 1);
            });
    cluster.loop.pass(20);
    return loop;
  }

  private void finish(int count) {
    IntStream.range(0, count).forEach(i -> running.remove(0).complete(Verdict.DELETE));
  }

  @Test
  void itFillsItsSlotsAndNoMoreWithFewRequests() {
    start(options, 1_000);
    while (!running.isEmpty()) {
      assertThat(running).hasSizeLessThanOrEqualTo(32);
      finish(1);
      cluster.loop.pass(8);
    }
    cluster.loop.pass(300);
    assertThat(heard).hasSize(1_000).doesNotHaveDuplicates().allMatch(line -> line.endsWith("OK"));
    assertThat(cluster.received(Request.Claim.class)).hasSizeLessThan(130);
    assertThat(cluster.received(Request.Act.class))
        .hasSizeLessThan(50)
        .noneMatch(Request.Act::awaited);
  }

  @ParameterizedTest
  @CsvSource({"32, 20, 0", "32, 20, 15", "32, 250, 200", "1, 20, 0", "256, 50, 40"})
  void inABacklogItsSlotsStayBusyWithinItsBounds(int slots, int handlerMs, int spreadMs) {
    int events = 60 * slots;
    cluster.node(1).oldestAgeMs = 1_000;
    cluster.node(1).commitMs = 4;
    LongStream.range(0, events).forEach(cluster.node(1)::offer);
    AtomicInteger handlers = new AtomicInteger();
    Random random = new Random(1);
    client.workAsync(
        WorkOptions.of(Queue.READY, slots).withListener(this),
        claim -> {
          CompletableFuture<Verdict> verdict = new CompletableFuture<>();
          handlers.incrementAndGet();
          cluster.loop.schedule(
              handlerMs + random.nextInt(-spreadMs, spreadMs + 1),
              () -> {
                handlers.decrementAndGet();
                verdict.complete(Verdict.DELETE);
              });
          return verdict;
        });
    IntSummaryStatistics busy = new IntSummaryStatistics();
    while (!cluster.node(1).ready.isEmpty()) {
      cluster.loop.pass(1);
      busy.accept(handlers.get());
      long answered = heard.stream().filter(line -> line.startsWith("DELETE")).count();
      assertThat(events - cluster.node(1).ready.size() - answered).isLessThanOrEqualTo(3L * slots);
    }
    assertThat(busy.getMax()).isEqualTo(slots);
    assertThat(busy.getAverage() / slots).isGreaterThan(0.95);
    assertThat(sent(Action.Kind.GIVE_BACK)).isEmpty();
  }

  /** Handlers have ended events 0 to 31 and begun 32 to 63, and 64 to 95 were claimed ahead. */
  private WorkerLoop startInABacklog(int events) {
    cluster.node(1).oldestAgeMs = 1_000;
    WorkerLoop loop = start(options, events);
    finish(32);
    cluster.loop.pass(20);
    assertThat(running).hasSize(32);
    return loop;
  }

  @Test
  void eventsThatWaitBehindHungHandlersAreGivenBackAndNoMoreAreClaimed() {
    startInABacklog(200);
    cluster.loop.pass(100);
    assertThat(sent(Action.Kind.GIVE_BACK)).hasSize(32).allMatch(event -> event >= 64);
    cluster.loop.pass(5_000);
    assertThat(cluster.node(1).ready).hasSize(200 - 96);
  }

  @Test
  void aStopGivesBackTheWaitingEventsAtOnce() {
    CompletableFuture<Void> ended = startInABacklog(200).stop();
    cluster.loop.pass(5);
    assertThat(sent(Action.Kind.GIVE_BACK)).hasSize(32);
    finish(32);
    cluster.loop.await(ended);
    assertThat(running).isEmpty();
  }

  @Test
  void anEventThatHasFailedNeverWaitsForASlot() {
    cluster.failed.add(70L);
    cluster.suspects.add(71L);
    startInABacklog(200);
    assertThat(sent(Action.Kind.GIVE_BACK)).containsExactly(70L, 71L);
  }

  @Test
  void onceTheBacklogIsOverNewEventsAreLeftToOthers() {
    startInABacklog(70);
    cluster.node(1).oldestAgeMs = 0;
    cluster.node(1).offer(70);
    cluster.loop.pass(50);
    assertThat(cluster.node(1).ready).containsExactly(70L);
  }

  @Test
  void aClaimsPatienceFollowsTheHandlersTimeAndNotTheCommits() {
    cluster.node(1).commitMs = 64;
    start(options, 100);
    while (running.isEmpty()) {
      cluster.loop.pass(1);
    }
    cluster.loop.pass(32);
    finish(32);
    cluster.loop.pass(20);

    assertThat(cluster.received(Request.Claim.class))
        .extracting(Request.Claim::patienceMs)
        .endsWith(2);
  }

  @Test
  void aFewFreeSlotsAreRefilledAfterALinger() {
    start(options, 100);
    finish(1);
    cluster.loop.pass(90);
    assertThat(running).hasSize(31);
    cluster.loop.pass(30);
    assertThat(running).hasSize(32);
  }

  @Test
  void aFailedHandlerReleasesItsEvent() {
    LongStream.range(0, 3).forEach(cluster.node(1)::offer);
    client.workAsync(
        options,
        claim ->
            claim.event() == 0
                ? CompletableFuture.failedFuture(new IOException("no tape"))
                : CompletableFuture.completedFuture(
                    claim.event() == 1 ? Verdict.keep("../x") : null));
    cluster.loop.pass(300);
    assertThat(heard)
        .containsExactly(
            "no tape",
            Action.STREAM_RULE,
            "the handler gave no verdict",
            "RELEASE 0 OK",
            "RELEASE 1 OK",
            "RELEASE 2 OK");
  }

  @Test
  void stoppingGivesBackWhatIsOnItsWayAndWaitsForTheRest() {
    WorkerLoop loop = start(options, 1);
    cluster.node(1).commitMs = 50;
    cluster.node(1).offer(1);
    cluster.loop.pass(20);
    CompletableFuture<Void> ended = loop.stop();
    cluster.node(2).offer(2);
    cluster.loop.pass(1_000);
    assertThat(ended).isNotDone();
    finish(1);
    cluster.loop.await(ended);
    assertThat(heard).containsExactly("GIVE_BACK 1 OK", "DELETE 0 OK");
    assertThat(cluster.node(2).ready).containsExactly(2L);
  }

  @Test
  void itRenewsUntilTheHandlerEnds() {
    start(options.withLease(Duration.ofSeconds(3)), 1);
    cluster.loop.pass(2_500);
    running.get(0).complete(Verdict.NONE);
    cluster.loop.pass(10_000);
    assertThat(heard).containsExactly("RENEW 0 OK", "RENEW 0 OK");
  }

  @Test
  void nothingIsGatheredOnAShortLease() {
    start(options.withLease(Duration.ofMillis(100)), 1);
    cluster.loop.pass(300);
    finish(1);
    cluster.loop.pass(3);
    assertThat(heard).hasSizeGreaterThan(5).endsWith("DELETE 0 OK");
    assertThat(cluster.received(Request.Act.class)).allMatch(Request.Act::awaited);
  }

  @Test
  void unansweredVerdictsBoundWhatItHoldsAndAreRenewedUntilTheyPass() {
    refuseKeeps();
    LongStream.range(0, 100).forEach(cluster.node(1)::offer);
    WorkOptions four = WorkOptions.of(Queue.READY, 4).withLease(Duration.ofSeconds(3));
    client.workAsync(four.withListener(this), claim -> completedFuture(Verdict.KEEP));
    cluster.loop.pass(30_000);
    assertThat(cluster.node(1).ready).hasSize(88);
    heard.clear();
    cluster.loop.pass(1_300);
    assertThat(Set.copyOf(heard)).hasSize(12).allMatch(line -> line.matches("RENEW .* OK"));
    cluster.node(1).script = request -> null;
    cluster.loop.pass(1_000);
    assertThat(heard).filteredOn(line -> line.matches("KEEP .* OK")).hasSize(100);
  }

  @Test
  void aKeepThatNeverFindsRoomIsGivenBack() {
    refuseKeeps();
    start(options.withLongestHold(Duration.ofSeconds(20)), 1);
    running.get(0).complete(Verdict.KEEP);
    cluster.loop.pass(26_000);
    assertThat(heard).endsWith("KEEP 0 FULL");
    assertThat(sent(Action.Kind.GIVE_BACK)).containsExactly(0L);
  }

  @Test
  void pastTheLongestHoldASingleKeepIsRenewedOnlyWhileItsCallerRepeatsIt() {
    refuseKeeps();
    cluster.node(1).offer(0);
    ClaimOptions one =
        ClaimOptions.of(Queue.READY)
            .withLease(Duration.ofSeconds(3))
            .withLongestHold(Duration.ofSeconds(5));
    Claim claim = cluster.loop.await(client.claim(one)).get(0);
    for (int tries = 0; tries < 2; tries++) {
      int before = sent(Action.Kind.RENEW).size();
      assertThat(cluster.loop.await(claim.keep()).answer()).isEqualTo(Answer.FULL);
      cluster.loop.pass(ActionBatcher.LINGER_MS * 2);
      int after = sent(Action.Kind.RENEW).size();
      assertThat(after - before).isGreaterThanOrEqualTo(4);
      cluster.loop.pass(2_000);
      assertThat(sent(Action.Kind.RENEW)).hasSize(after);
    }
  }

  @Test
  void aSecondClaimOverlapsTheFirstOnceHalfTheSlotsAreFree() {
    start(options, 100);
    cluster.node(1).commitMs = 50;
    int before = cluster.received(Request.Claim.class).size();
    for (int freed : List.of(8, 15, 1)) {
      finish(freed);
      cluster.loop.pass(5);
    }
    assertThat(cluster.received(Request.Claim.class).stream().skip(before))
        .extracting(Request.Claim::max)
        .containsExactly(8, 16);
  }

  @Test
  void aReleaseThatWasInDoubtIsNotCalledStale() {
    start(options, 1);
    cluster.node(1).script = request -> request instanceof Request.Act ? new Reply.InDoubt() : null;
    running.get(0).complete(Verdict.RELEASE);
    cluster.loop.pass(7_000);
    answerActions(action -> Answer.STALE_TOKEN.code());
    cluster.loop.pass(500);
    assertThat(heard).containsExactly("RELEASE 0 UNKNOWN");
  }

  @Test
  void quickHandlersAreNotHeldToTheBeat() {
    LongStream.range(0, 1_000).forEach(cluster.node(1)::offer);
    client.workAsync(options, claim -> completedFuture(Verdict.DELETE));
    cluster.loop.pass(ActionBatcher.LINGER_MS);
    assertThat(cluster.node(1).ready).isEmpty();
  }

  @Test
  void aWorkerHoldsOneSuspectAtATimeInAllItsLoops() {
    cluster.suspects.addAll(List.of(0L, 1L));
    start(options, 1);
    start(options, 0);
    cluster.node(1).offer(1);
    cluster.loop.pass(20);
    cluster.node(1).offer(2);
    cluster.loop.pass(3_000);
    assertThat(sent(Action.Kind.GIVE_BACK)).containsExactly(1L);
    assertThat(running).as("the first suspect, and the ordinary event").hasSize(2);
    finish(2);
    cluster.node(1).offer(1);
    cluster.loop.pass(100);
    assertThat(running).hasSize(1);
  }

  @Test
  void aStallLengthensTheLeaseUpToItsCapAndForAWhile() {
    LeaseLength length = new LeaseLength(options.withLease(Duration.ofSeconds(3)));
    length.lengthenFor(1_000, 0);
    assertThat(length.at(0)).hasSeconds(3);
    length.lengthenFor(5_000, 0);
    assertThat(length.at(59_999)).hasSeconds(15);
    assertThat(length.at(60_000)).hasSeconds(3);
    length.lengthenFor(3_600_000, 100_000);
    length.lengthenFor(2_000, 200_000);
    assertThat(length.at(579_999)).hasMinutes(2);
    assertThat(length.at(580_000)).hasSeconds(6);
    assertThat(length.at(604_000)).hasSeconds(3);
  }

  private void refuseKeeps() {
    answerActions(
        action -> action.kind() == Action.Kind.KEEP ? Reply.Answers.AGAIN : Answer.OK.code());
  }

  private void answerActions(Function<Action, Byte> codeOf) {
    cluster.node(1).script =
        request -> {
          if (!(request instanceof Request.Act act)) {
            return null;
          }
          byte[] codes = new byte[act.actions().size()];
          for (int i = 0; i < codes.length; i++) {
            codes[i] = codeOf.apply(act.actions().get(i));
          }
          return new Reply.Answers(codes, 0, "");
        };
  }

  private List<Long> sent(Action.Kind kind) {
    return cluster.received(Request.Act.class).stream()
        .flatMap(act -> act.actions().stream())
        .filter(action -> action.kind() == kind)
        .map(Action::event)
        .toList();
  }

  @Test
  void anAwaitedActionTakesItsGroupsGatheredOnesAlongInOrder() {
    cluster.loop.await(client.prepare(FakeCluster.RUN));
    cluster.loop.pass(
        ActionBatcher.LINGER_MS - Math.floorMod(cluster.loop.nowMs(), ActionBatcher.LINGER_MS));
    Action first = delete(cluster.firstEventOf(1));
    Action second = delete(first.event() + 1);
    CompletableFuture<Outcome> gathered = client.actGathered(first);
    CompletableFuture<Outcome> elsewhere = client.actGathered(delete(cluster.firstEventOf(2)));
    cluster.loop.pass(10);
    cluster.loop.await(client.act(second));
    assertThat(gathered).isCompleted();
    assertThat(cluster.received(Request.Act.class))
        .containsExactly(new Request.Act(1, List.of(first, second), true));
    client.close();
    cluster.loop.pass(0);
    assertThat(elsewhere).isCompletedWithValueMatching(outcome -> !outcome.ok());
  }

  private static Action delete(long event) {
    return new Action(Action.Kind.DELETE, FakeCluster.RUN, event, 1, "");
  }

  @Test
  void itOutlivesAnOutageButNotARefusal() {
    cluster.nodes.forEach(FakeNode::kill);
    WorkerLoop loop = start(options, 1);
    cluster.loop.pass(30_000);
    assertThat(heard).containsOnly("NO_MAJORITY");
    cluster.nodes.forEach(FakeNode::revive);
    cluster.loop.pass(5_000);
    finish(1);
    for (FakeNode node : cluster.nodes) {
      node.script =
          ask -> ask instanceof Request.Watch ? new Reply.Refused(Answer.DENIED, "") : null;
    }
    assertThatThrownBy(() -> cluster.loop.await(loop.ended())).hasMessageContaining("DENIED");
  }

  @Test
  void aBadLeaseOrAClosedClientEndsIt() {
    WorkerLoop invalid = start(options.withLease(Duration.ZERO), 0);
    assertThatThrownBy(() -> cluster.loop.await(invalid.ended())).hasMessageContaining("a lease");
    WorkerLoop busy = start(options, 100);
    client.close();
    assertThatThrownBy(() -> cluster.loop.await(busy.ended())).hasMessageContaining("closed");
  }
}
