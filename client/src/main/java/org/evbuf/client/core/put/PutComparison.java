package org.evbuf.client.core.put;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.evbuf.client.Outcome;
import org.evbuf.client.core.routing.GroupSender;
import org.evbuf.client.core.rpc.RetryingCall;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Asks an owner whether puts are saved already, by key, length and hash. That takes no room on the
 * way or on the node, and the client refuses no put as {@code FULL} without it. It can prove a
 * repeat only by the label of an earlier send, so another that is never sent ends as {@code
 * UNKNOWN}.
 */
final class PutComparison extends RetryingCall {
  /** Ample for the largest fragment on a healthy cluster. */
  private static final int COMMIT_MS = 100;

  private final PutBatch batch;
  private final GroupSender sender;
  private final List<PendingPut> puts;
  private final BooleanSupplier unsent;
  private final Consumer<Outcome> onUnanswered;
  private int answersDue = 1;
  private boolean answeredOnce;
  private boolean precedesSend;

  /**
   * @param unsent whether no send of the puts can still store them, so that a refusal is final
   * @param onUnanswered is given the refusal that is true of the puts which got no answer here
   */
  PutComparison(
      PutBatch batch,
      List<PendingPut> puts,
      long deadlineMs,
      BooleanSupplier unsent,
      Consumer<Outcome> onUnanswered) {
    super(deadlineMs, false);
    this.batch = batch;
    sender = batch.route.sender();
    this.unsent = unsent;

    this.puts = puts;
    this.onUnanswered = onUnanswered;
  }

  /** Has it ask so many times before the payload is sent, with the time for a commit between. */
  void askTimes(int times) {
    precedesSend = true;
    answersDue = times;
  }

  int answersDue() {
    return answersDue;
  }

  @Override
  public int nextBackoffMs() {
    return answeredOnce ? COMMIT_MS : super.nextBackoffMs();
  }

  @Override
  public Request request() {
    return new Request.Compare(
        batch.route.group(),
        batch.route.run(),
        PendingPut.table(puts),
        puts.get(0).value == null ? Request.Put.NO_LABEL : batch.label,
        sender.context.ageOf(puts.get(0).deadlineMs),
        PendingPut.senders(puts));
  }

  @Override
  public boolean isOffer() {
    return puts.get(0).offered;
  }

  @Override
  public void onHeldUp() {
    batch.onHeldUp();
  }

  @Override
  public boolean mayMove() {
    return batch.mayMove();
  }

  @Override
  public boolean isNeedless() {
    return puts.stream().allMatch(PendingPut::answered);
  }

  @Override
  public boolean accept(Reply reply) {
    Reply.Answers answers = batch.redirects.sift(puts, expect(Reply.Answers.class, reply));
    byte[] codes = answers.codes();
    boolean unverified = false;
    for (int i = 0; i < codes.length; i++) {
      if (codes[i] == Reply.Answers.UNVERIFIED) {
        unverified = true;
      } else if (codes[i] == Reply.Answers.ALIKE) {
        puts.get(i).alike = true;
      } else if (codes[i] != Reply.Answers.AGAIN
          && (codes[i] != Answer.FULL.code() || unsent.getAsBoolean())) {
        puts.get(i).answer(Answer.of(codes[i]), answers.fillPermille(), "");
      }
    }
    sender.fillPermille = answers.fillPermille();
    if (puts.get(0).value == null && puts.stream().anyMatch(Redirects::isDisowned)) {
      // No send of a payload follows, which would wait for the ruling.
      return false;
    } else if (unverified && !precedesSend) {
      delayedByUnverifiedRepeat();
      return false;
    } else if (--answersDue > 0 && !puts.stream().allMatch(PendingPut::answered)) {
      answeredOnce = true;
      return false;
    }
    end(Answer.FULL, tooFast(batch.route.group()));
    return true;
  }

  static String tooFast(int group) {
    return "puts come faster than group " + group + " saves them";
  }

  @Override
  public void end(Answer answer, String message) {
    onUnanswered.accept(new Outcome(answer, message));
  }
}
