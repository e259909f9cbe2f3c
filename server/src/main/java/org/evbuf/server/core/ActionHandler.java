package org.evbuf.server.core;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.support.Rare;

/** Proposes workers' actions on their claims. */
final class ActionHandler {
  /**
   * What a group may always hold of results, so that a full buffer drains through its archivers.
   */
  private static final long MAX_RESERVE_BYTES = 256 << 10;

  private final Shared node;

  ActionHandler(Shared node) {
    this.node = node;
  }

  void act(Office office, Request.Act request, Consumer<Reply> caller) {
    String problem =
        request.actions().size() > Limits.MAX_BATCH_EVENTS
            ? "a message holds at most " + Limits.MAX_BATCH_EVENTS + " actions"
            : "";
    long extraBytes = 0;
    for (int i = 0; problem.isEmpty() && i < request.actions().size(); i++) {
      problem = request.actions().get(i).problem(request.result(i));
      extraBytes += extraBytes(request, i);
    }
    if (!problem.isEmpty()) {
      caller.accept(Refusals.invalid(problem));
    } else if (extraBytes > Limits.MAX_BATCH_DECISION_BYTES) {
      caller.accept(
          Refusals.invalid(
              "a message holds at most " + Limits.MAX_BATCH_DECISION_BYTES + " bytes of results"));
    } else if (!office.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else if (extraBytes == 0 || hasRoom(office, extraBytes)) {
      propose(office, request, extraBytes, caller);
    } else {
      Rare.RESULT_HELD_BACK.reached();
      proposePlain(office, request, caller);
    }
  }

  private static int extraBytes(Request.Act request, int action) {
    return Decision.extraBytes(request.actions().get(action).stream(), request.result(action));
  }

  /** Results stay in every replica's index until they are archived, so they need room there. */
  private boolean hasRoom(Office office, long bytes) {
    Vitals vitals = office.vitals();
    long reserveBytes = Math.min(MAX_RESERVE_BYTES, node.space().capacityBytes() >> 11);
    return (vitals.intake() == Vitals.Intake.ALL
            && office.proposedDecisionBytes + bytes <= vitals.indexCreditBytes())
        || office.proposedDecisionBytes + office.queries().decisionBytes() < reserveBytes;
  }

  /** The actions that need no room go on, as they are what makes some. */
  private void proposePlain(Office office, Request.Act request, Consumer<Reply> caller) {
    int[] plain =
        IntStream.range(0, request.actions().size())
            .filter(i -> extraBytes(request, i) == 0)
            .toArray();
    if (plain.length == 0) {
      caller.accept(
          new Reply.Busy(Answer.FULL, "there is no room for results until archivers take some"));
      return;
    }
    List<Action> actions = Arrays.stream(plain).mapToObj(request.actions()::get).toList();
    propose(
        office,
        new Request.Act(request.group(), actions, request.awaited()),
        0,
        outcome -> {
          if (outcome instanceof Reply.Answers answers) {
            byte[] codes = new byte[request.actions().size()];
            Arrays.fill(codes, Reply.Answers.AGAIN);
            for (int i = 0; i < plain.length; i++) {
              codes[plain[i]] = answers.codes()[i];
            }
            caller.accept(new Reply.Answers(codes, answers.fillPermille(), answers.message()));
          } else {
            caller.accept(outcome);
          }
        });
  }

  private void propose(
      Office office, Request.Act request, long extraBytes, Consumer<Reply> caller) {
    List<Action> actions = request.actions();
    Command command =
        request.results().isPresent()
            ? new Command.ActWithResults(actions, request.results().get())
            : new Command.Act(actions);
    office.proposedDecisionBytes += extraBytes;
    Consumer<Reply> waiter =
        outcome -> {
          office.proposedDecisionBytes -= extraBytes;
          caller.accept(
              outcome instanceof Reply.Answers answers
                  ? counted(actions, answers.codes())
                  : outcome);
        };
    if (request.awaited()) {
      office.propose(command, waiter);
    } else {
      office.proposeGathered(command, waiter);
    }
  }

  private Reply counted(List<Action> actions, byte[] codes) {
    String problem = "";
    for (int i = 0; i < codes.length; i++) {
      switch (Answer.of(codes[i])) {
        case OK -> node.stats().finishedEvents += actions.get(i).kind().finishes() ? 1 : 0;
        case INVALID -> problem = "the event is already kept: an archiver deletes or releases it";
        default -> node.stats().staleActions++;
      }
    }
    return new Reply.Answers(codes, node.peers().vitalsOf(node.self()).fillPermille(), problem);
  }
}
