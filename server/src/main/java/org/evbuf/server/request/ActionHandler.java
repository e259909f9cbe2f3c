package org.evbuf.server.request;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.NodeHealth;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.store.Space;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Refusals;

/** Proposes workers' actions on their claims. */
public final class ActionHandler {
  /** A group may hold this much of results even when full, so that archivers can still drain it. */
  private static final long MAX_RESERVE_BYTES = 256 << 10;

  private final Space space;
  private final PeerTable peers;
  private final Stats stats;

  public ActionHandler(Space space, PeerTable peers, Stats stats) {
    this.space = space;
    this.peers = peers;
    this.stats = stats;
  }

  void act(OwnerState owner, Request.Act request, Consumer<Reply> caller) {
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
    } else if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else if (extraBytes == 0 || hasRoom(owner, extraBytes)) {
      propose(owner, request, extraBytes, caller);
    } else {
      CoverageMark.RESULT_HELD_BACK.reached();
      proposeWithoutResults(owner, request, caller);
    }
  }

  private static int extraBytes(Request.Act request, int action) {
    return Decision.extraBytes(request.actions().get(action).stream(), request.result(action));
  }

  /** Results stay in every replica's index until they are archived, so they need room there. */
  private boolean hasRoom(OwnerState owner, long bytes) {
    NodeHealth health = owner.health();
    long reserveBytes = Math.min(MAX_RESERVE_BYTES, space.capacityBytes() >> 11);
    return (health.intake() == NodeHealth.Intake.ALL
            && owner.proposedDecisionBytes + bytes <= health.indexCreditBytes())
        || (owner.proposedDecisionBytes + owner.queries().decisionBytes() < reserveBytes
            && space.fitsResults(health.headroomBytes(), owner.proposedDecisionBytes + bytes));
  }

  /**
   * Proposes only the actions that add no result. They must not wait, since deletes free space. A
   * keep whose token doesn't hold adds none: it is a repeat or stale, and the log says which.
   */
  private void proposeWithoutResults(
      OwnerState owner, Request.Act request, Consumer<Reply> caller) {
    Set<Command.Key> waiting = new HashSet<>();
    IntList plain = new IntArrayList();
    List<Action> actions = new ArrayList<>();
    for (int i = 0; i < request.actions().size(); i++) {
      Action action = request.actions().get(i);
      Command.Key key = new Command.Key(action.run(), action.event());
      if (extraBytes(request, i) > 0
          && owner.queries().holds(action.run(), action.event(), action.token())) {
        waiting.add(key);
      } else if (action.kind() == Action.Kind.RENEW || !waiting.contains(key)) {
        // Anything else that follows a waiting keep would overtake it.
        plain.add(i);
        actions.add(
            extraBytes(request, i) == 0
                ? action
                : new Action(action.kind(), action.run(), action.event(), action.token(), ""));
      }
    }
    if (plain.isEmpty()) {
      caller.accept(
          new Reply.Busy(Answer.FULL, "there is no room for results until archivers take some"));
      return;
    }
    propose(
        owner,
        new Request.Act(request.group(), actions, request.awaited()),
        0,
        outcome -> {
          if (outcome instanceof Reply.Answers answers) {
            byte[] codes = new byte[request.actions().size()];
            Arrays.fill(codes, Reply.Answers.AGAIN);
            for (int i = 0; i < plain.size(); i++) {
              codes[plain.getInt(i)] = answers.codes()[i];
            }
            caller.accept(new Reply.Answers(codes, answers.fillPermille(), answers.message()));
          } else {
            caller.accept(outcome);
          }
        });
  }

  private void propose(
      OwnerState owner, Request.Act request, long extraBytes, Consumer<Reply> caller) {
    List<Action> actions = request.actions();
    Command command =
        request.results().isPresent()
            ? new Command.ActWithResults(actions, request.results().get())
            : new Command.Act(actions);
    owner.proposedDecisionBytes += extraBytes;
    Consumer<Reply> waiter =
        outcome -> {
          owner.proposedDecisionBytes -= extraBytes;
          caller.accept(
              outcome instanceof Reply.Answers answers
                  ? counted(actions, answers.codes())
                  : outcome);
        };
    if (request.awaited()) {
      owner.propose(command, waiter);
    } else {
      owner.proposeGathered(command, waiter);
    }
  }

  private Reply counted(List<Action> actions, byte[] codes) {
    String problem = "";
    for (int i = 0; i < codes.length; i++) {
      switch (Answer.of(codes[i])) {
        case OK -> stats.finishedEvents += actions.get(i).kind().finishes() ? 1 : 0;
        case INVALID -> problem = "the event is already kept: an archiver deletes or releases it";
        default -> stats.staleActions++;
      }
    }
    return new Reply.Answers(codes, peers.healthOf(peers.selfId()).fillPermille(), problem);
  }
}
