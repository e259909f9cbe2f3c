package org.evbuf.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.evbuf.client.Admin;
import org.evbuf.client.Requester;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Orders on behalf of another process, which is asked whether it still waits. */
class RelayedOrderTest {
  private static final int DEADLINE_MS = 5_000;
  private static final long PATIENT_MS = 60_000;

  private final FakeCluster cluster = new FakeCluster(3);
  private final FakeLoop loop = cluster.loop;
  private final Reply done = new Reply.Run(cluster.map.run(FakeCluster.RUN).orElseThrow());
  private int questions;

  @Test
  void nothingIsLeftToTheRequestersThreadIfTheLoopOvertakesIt() {
    answerOrdersWith(() -> done);
    CompletableFuture<Long> answer = new CompletableFuture<>();
    CompletableFuture<?> close =
        cluster.client().admin().onBehalfOf(() -> answer).closeRun(FakeCluster.RUN);
    loop.pass(500);

    AtomicBoolean endedOnTheLoop = new AtomicBoolean();
    loop.duringNextExecute(
        () -> {
          loop.pass(500);
          endedOnTheLoop.set(close.isDone());
        });
    answer.complete(PATIENT_MS);

    assertThat(endedOnTheLoop).isTrue();
    assertThat(close).isCompleted();
  }

  @Test
  void anOrderInDoubtEndsOncePastItsDeadline() {
    answerOrdersWith(Reply.InDoubt::new);
    CompletableFuture<?> close = across(3_000, PATIENT_MS).closeRun(FakeCluster.RUN);

    assertThatThrownBy(() -> loop.await(close)).hasMessageContaining("UNKNOWN");
    assertThat(questions).isEqualTo(3);
    assertThat(cluster.received(Request.Ticketed.class)).allMatch(send -> send.leftMs() > 0);
  }

  @Test
  void aCloseThatHasBegunIsAwaitedWithoutFurtherQuestions() {
    long overMs = loop.nowMs() + 3_000;
    answerOrdersWith(
        () -> loop.nowMs() < overMs ? new Reply.Busy(Answer.UNKNOWN, "closing") : done);

    loop.await(across(2_200, PATIENT_MS).closeRun(FakeCluster.RUN));

    assertThat(questions).isEqualTo(1);
  }

  @Test
  void theFirstQuestionTakesNoTimeFromTheRetries() {
    answerOrdersWith(() -> done);
    CompletableFuture<?> close = across(DEADLINE_MS + 1_000, PATIENT_MS).closeRun(FakeCluster.RUN);
    loop.pass(DEADLINE_MS + 1_500);

    assertThat(close).isCompleted();
  }

  @Test
  void aRequesterThatNamesNoDeadlineIsHeldToTheCalls() {
    answerOrdersWith(() -> done);
    CompletableFuture<?> close =
        across(DEADLINE_MS + 1_000, Requester.NO_DEADLINE).closeRun(FakeCluster.RUN);

    assertThatThrownBy(() -> loop.await(close)).hasMessageContaining("NO_MAJORITY");
    assertThat(cluster.received(Request.Ticketed.class)).isEmpty();
  }

  private Admin across(long roundTripMs, long waitsMs) {
    Requester distant =
        () -> {
          questions++;
          CompletableFuture<Long> answer = new CompletableFuture<>();
          loop.schedule(roundTripMs, () -> answer.complete(waitsMs));
          return answer;
        };
    return cluster.client().admin().onBehalfOf(distant);
  }

  /** As at a real node, a ticket serves once, and only in time. */
  private void answerOrdersWith(Supplier<Reply> outcome) {
    Set<Reply.Ticket> spent = new HashSet<>();
    cluster.node(0).script =
        request -> {
          if (request instanceof Request.Ticketed send
              && loop.nowMs() - send.ticket().issuedMs() < send.leftMs()
              && spent.add(send.ticket())) {
            return outcome.get();
          }
          return request instanceof Request.Order || request instanceof Request.Ticketed
              ? new Reply.Ticket(1, 1, loop.taskCount(), loop.nowMs())
              : null;
        };
  }
}
