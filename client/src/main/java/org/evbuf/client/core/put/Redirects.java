package org.evbuf.client.core.put;

import static org.evbuf.protocol.Reply.Answers.AGAIN;
import static org.evbuf.protocol.Reply.Answers.CLOSED_HERE;
import static org.evbuf.protocol.Reply.Answers.ELSEWHERE;
import static org.evbuf.protocol.Reply.Answers.TOO_LATE_HERE;
import static org.evbuf.protocol.Reply.Answers.UNRULED;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Outage;
import org.evbuf.client.core.routing.ClosedTotals;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * Settles a batch's puts between its slot's two groups. A payload moves only to the group that is
 * known to hold its range; until then the other is asked by keys alone. A refusal by a group that
 * doesn't know the range to be its own counts only together with the other's.
 */
final class Redirects {
  /** Ample for two judges' commits. A longer wait would hold up the replies behind an offer's. */
  private static final int OFFER_WAIT_MS = 200;

  private final PutBatch batch;
  private final Route route;
  private boolean engaged;
  private @Nullable Inquiry inquiry;
  private @Nullable CompletableFuture<ClosedTotals> totals;

  Redirects(PutBatch batch, Route route) {
    this.batch = batch;
    this.route = route;
  }

  /**
   * Acts on the codes by which the batch's group disowns puts, and returns the answers with {@code
   * AGAIN} in their place. Puts that have moved count as answered.
   */
  Reply.Answers sift(List<PendingPut> puts, Reply.Answers answers) {
    byte[] codes = codesFor(puts, answers);
    for (byte code : codes) {
      engaged |= disowns(code);
    }
    if (!engaged) {
      return answers;
    }
    byte[] sifted = codes.clone();
    for (int i = 0; i < codes.length; i++) {
      puts.get(i).ownCode = codes[i];
      sifted[i] = disowns(codes[i]) ? AGAIN : codes[i];
    }
    settle(puts);
    List<PendingPut> left = puts.stream().filter(Redirects::isDisowned).toList();
    if (!left.isEmpty()) {
      batch.onStep(SlowPut.Kind.UNRULED, route.sender().locator.owner().address);
    }
    inquire(left);
    for (PendingPut put : left) {
      if (put.offered && put.ownCode == UNRULED) {
        put.giveUp(unruled(put), batch.mayBeStored(), answers.fillPermille(), whyUnruled());
      }
    }
    return new Reply.Answers(
        sifted, answers.fillPermille(), answers.message(), answers.creditBytes(), answers.stages());
  }

  /** If so, its group's lack of room says nothing: the other may have saved it. */
  static boolean isDisowned(PendingPut put) {
    return !put.answered() && disowns(put.ownCode);
  }

  /** Asks the other group about those of the puts that it may yet take. */
  void inquire(List<PendingPut> puts) {
    if (inquiry != null || !route.placement().run().judges().exist()) {
      return;
    }
    List<PendingPut> open = new ArrayList<>();
    for (PendingPut put : puts) {
      if (route.isKnownToHold(put.event)) {
        put.othersCode = ELSEWHERE;
      } else if (mayMove(put)) {
        open.add(put);
      }
    }
    if (!open.isEmpty()) {
      engaged = true;
      inquiry = new Inquiry(open);
      route.other().sender().submit(inquiry);
    }
  }

  /** Whether any put may have moved, or been answered here. */
  boolean engaged() {
    return engaged;
  }

  boolean expectsNews() {
    return inquiry != null && nowMs() - inquiry.beganMs < OFFER_WAIT_MS;
  }

  /** What a put waits for, while its batch's group has this outage. */
  Outage outageOf(PendingPut put, Outage ofGroup) {
    return engaged && mayMove(put) ? unruled(put) : ofGroup;
  }

  String whyUnruled() {
    return "neither group %d nor group %d has been given the event's range"
        .formatted(route.group(), route.other().group());
  }

  private Outage unruled(PendingPut put) {
    long ms = route.router().holders.onUnruled(route.placement(), put.event, nowMs());
    long waitedMs = Math.max(ms, batch.ageMs());
    if (waitedMs < Outage.STOPPED_AFTER_MS || !route.router().lacksJudges(route.run())) {
      // Any two of a slot's three groups give a range, so while these two serve it is only late.
      waitedMs = Math.min(waitedMs, Math.max(ownerlessMs(route), ownerlessMs(route.other())));
    }
    return new Outage(route.group(), waitedMs, route.other().group());
  }

  private static long ownerlessMs(Route to) {
    Outage outage = to.sender().outage.current();
    return outage == null ? 0 : outage.ms();
  }

  /** Ends the puts that both groups refuse, and moves those that are the other's. */
  private void settle(List<PendingPut> puts) {
    Route other = route.other();
    List<PendingPut> moved = new ArrayList<>();
    for (PendingPut put : puts) {
      boolean tooLate = put.ownCode == TOO_LATE_HERE || put.othersCode == TOO_LATE_HERE;
      boolean closed = put.ownCode == CLOSED_HERE || put.othersCode == CLOSED_HERE;
      if (tooLate && bothRefuse(put)) {
        refuseByTotals(put);
      } else if (closed && bothRefuse(put)) {
        put.refuse(Answer.RUN_CLOSED, "");
      } else if (put.ownCode == ELSEWHERE && put.othersCode != ELSEWHERE) {
        other.learnThatItHolds(put.event);
        if (!put.answered()) {
          moved.add(put.handOver());
        }
      }
    }
    if (!moved.isEmpty()) {
      batch.passOn(moved, other);
    }
  }

  /** Neither group has the event any more, so it has finished if it ever began. */
  private void refuseByTotals(PendingPut put) {
    if (totals == null) {
      totals =
          ClosedTotals.ask(
              route.router(), route.placement(), put.event, put.event, batch.deadlineMs);
    }
    // It can't fail: the totals never do, and a put catches what its callback throws.
    var unused =
        totals.thenAccept(
            both -> put.refuse(both.includes(put.event) ? Answer.FINISHED : Answer.TOO_LATE, ""));
  }

  private static boolean bothRefuse(PendingPut put) {
    return refusesForGood(put.ownCode) && refusesForGood(put.othersCode);
  }

  private static boolean mayMove(PendingPut put) {
    return !put.answered() && !refusesForGood(put.othersCode);
  }

  private static boolean disowns(byte code) {
    return code == UNRULED || refusesForGood(code);
  }

  private static boolean refusesForGood(byte code) {
    return code == ELSEWHERE || code == CLOSED_HERE || code == TOO_LATE_HERE;
  }

  private static byte[] codesFor(List<PendingPut> puts, Reply.Answers answers) {
    if (answers.codes().length != puts.size()) {
      throw new MalformedException(answers.codes().length + " answers for " + puts.size());
    }
    return answers.codes();
  }

  private long nowMs() {
    return route.sender().context.nowMs();
  }

  /**
   * Asks the other group until it knows whose each range is. Being asked makes it seek a ruling.
   */
  private final class Inquiry extends RetryingCall {
    final long beganMs = nowMs();
    private final List<PendingPut> open;

    Inquiry(List<PendingPut> open) {
      super(batch.deadlineMs, false);
      this.open = open;
    }

    private List<PendingPut> asked() {
      return open.subList(0, Math.min(open.size(), Limits.MAX_BATCH_FRAGMENTS));
    }

    @Override
    public Request request() {
      return new Request.Compare(
          route.other().group(),
          route.run(),
          PendingPut.table(asked()),
          Request.Age.NEW,
          List.of());
    }

    @Override
    public boolean isOffer() {
      return batch.isOffer();
    }

    @Override
    public boolean accept(Reply reply) {
      List<PendingPut> puts = asked();
      byte[] codes = codesFor(puts, expect(Reply.Answers.class, reply));
      for (int i = 0; i < codes.length; i++) {
        PendingPut put = puts.get(i);
        put.othersCode = codes[i];
        if (codes[i] == ELSEWHERE) {
          route.learnThatItHolds(put.event);
        } else if (!disowns(codes[i]) && codes[i] != Answer.INVALID.code()) {
          put.ownCode = ELSEWHERE;
        }
      }
      settle(puts);
      if (puts.stream().anyMatch(PendingPut::answered)) {
        route.sender().dropNeedless();
      }
      open.removeIf(put -> !Redirects.mayMove(put));
      inquiry = isNeedless() ? null : this;
      return inquiry == null;
    }

    /** Once the batch's own group answers again, it will say so if a range isn't its own. */
    @Override
    public boolean isNeedless() {
      return route.sender().isHeldUp(nowMs())
          ? open.stream().noneMatch(Redirects::mayMove)
          : open.stream().noneMatch(Redirects::isDisowned);
    }

    @Override
    public void end(Answer answer, String message) {
      inquiry = null;
    }
  }
}
