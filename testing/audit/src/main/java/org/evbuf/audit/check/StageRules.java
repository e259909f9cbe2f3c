package org.evbuf.audit.check;

import java.util.Comparator;
import java.util.Optional;
import org.evbuf.audit.history.FeatureEntry;
import org.evbuf.audit.history.FeatureEntry.Acted;
import org.evbuf.audit.history.FeatureEntry.Claimed;
import org.evbuf.audit.history.FeatureEntry.Ended;
import org.evbuf.audit.history.FeatureEntry.Hold;
import org.evbuf.audit.history.Interval;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;

/** Who may claim an event of a run with stages, and when. */
record StageRules(StagedHistory run, StagedEvent event) {
  void check() {
    for (Claimed claim : event.claims) {
      checkStage(claim);
      checkHolds(claim);
      run.forbid(
          hadEnded(claim.stage(), claim.when()),
          Promise.ENDED,
          "a claim after the run's end",
          claim,
          event);
    }
    for (Acted act : event.acts) {
      run.forbid(
          act.answer() == Answer.STALE_TOKEN && event.got(act.token(), Answer.OK),
          Promise.STAGES,
          "a verdict that won was called stale",
          act,
          event);
      boolean wonLate =
          act.answer() == Answer.OK
              && event.acts.stream()
                  .filter(send -> send.token() == act.token())
                  .allMatch(send -> hadEnded(send.stage(), send.when()));
      run.forbid(wonLate, Promise.ENDED, "a claim outlived the run's end", act, event);
    }
  }

  private void checkStage(Claimed claim) {
    boolean archiver = claim.stage() == FeatureEntry.ARCHIVE;
    boolean passed =
        event
            .mayHaveWon()
            .anyMatch(
                act ->
                    act.target() == claim.stage()
                        && act.when().mayAffect(claim.when())
                        && act.result().equals(claim.result()));
    run.forbid(
        claim.stage() > 0 && !archiver && !passed,
        Promise.STAGES,
        "a claim without its pass's result",
        claim,
        event);
    // A kept span overrules a delete.
    boolean spared =
        archiver && !run.spansOf(event, order -> order.mayAffect(claim.when())).isEmpty();
    boolean left =
        event.won().anyMatch(act -> act.token() < claim.token() && act.target() > claim.stage());
    run.forbid(
        left && !spared,
        Promise.STAGES,
        "an event came back to a stage that it had left",
        claim,
        event);
    boolean fell =
        event.claims.stream()
            .anyMatch(
                other -> other.when().precedes(claim.when()) && other.token() >= claim.token());
    run.forbid(fell, Promise.ONE_CLAIM, "a token didn't rise from stage to stage", claim, event);
  }

  private void checkHolds(Claimed claim) {
    // One operator gives a run's orders, each after the last has succeeded.
    Optional<Hold> last =
        run.all(Hold.class)
            .filter(order -> order.stage() == claim.stage() && order.when().mayAffect(claim.when()))
            .filter(order -> !order.held() || order.when().precedes(claim.when()))
            .max(Comparator.comparingLong(order -> order.when().startUs()));
    run.forbid(
        last.filter(Hold::held).isPresent(), Promise.HELD, "a claim in a held stage", claim, last);
    int waitMs = run.settings().stages().claimAfterMs();
    boolean early =
        event.saved().stream()
            .anyMatch(
                value ->
                    event.puts.stream()
                        .noneMatch(
                            put ->
                                put.value().equals(value)
                                    && put.when().mayBeOlder(waitMs, claim.when())));
    run.forbid(
        early && claim.stage() != FeatureEntry.ARCHIVE,
        Promise.HELD,
        "a claim within --claim-after",
        claim,
        event);
  }

  private boolean hadEnded(int stage, Interval when) {
    return run.all(Ended.class)
        .anyMatch(
            end ->
                end.when().precedes(when)
                    && (end.queue() == Queue.KEPT || stage != FeatureEntry.ARCHIVE));
  }
}
