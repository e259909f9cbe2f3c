package org.evbuf.server.request;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Stages;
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
  /** A full group may hold this much of results, beyond its reserve if its replicas have room. */
  private static final long MAX_HELD_BYTES = 256 << 10;

  private record ClaimKey(long run, long event, long token) {}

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
      proposeWithinReserve(owner, request, caller);
    }
  }

  private static int extraBytes(Request.Act request, int action) {
    return Decision.extraBytes(request.actions().get(action).stream(), request.result(action));
  }

  /** Results stay in every replica's index until they are archived, so they need room there. */
  private boolean hasRoom(OwnerState owner, long bytes) {
    NodeHealth health = owner.health();
    long heldBytes = Math.min(MAX_HELD_BYTES, space.capacityBytes() >> 11);
    return (health.intake() == NodeHealth.Intake.ALL
            && owner.proposedDecisionBytes + bytes <= health.indexCreditBytes())
        || (owner.proposedDecisionBytes + owner.queries().decisionBytes() < heldBytes
            && space.fitsResults(
                owner.headroomOfFollowingBytes(), owner.proposedDecisionBytes + bytes));
  }

  /**
   * Proposes only the actions whose results fit the group's reserve, or that add none. They must
   * not wait, since deletes free space. A keep whose token doesn't hold adds none: it is a repeat
   * or stale, and the log says which.
   */
  private void proposeWithinReserve(OwnerState owner, Request.Act request, Consumer<Reply> caller) {
    Set<ClaimKey> waiting = new HashSet<>();
    IntList taken = new IntArrayList();
    List<Action> actions = new ArrayList<>();
    List<byte[]> results = new ArrayList<>();
    long takenBytes = 0;
    for (int i = 0; i < request.actions().size(); i++) {
      Action action = request.actions().get(i);
      ClaimKey key = new ClaimKey(action.run(), action.event(), action.token());
      int bytes = extraBytes(request, i);
      int stage = bytes > 0 ? owner.queries().stageAfter(action) : Stages.NONE;
      boolean adds = stage != Stages.NONE;
      long neededBytes = owner.proposedDecisionBytes + takenBytes + bytes;
      // Anything but a renewal would overtake a keep of its claim that waits.
      if ((adds && neededBytes > owner.replica.resultRoomBytes(stage))
          || (action.kind() != Action.Kind.RENEW && waiting.contains(key))) {
        CoverageMark.RESULT_HELD_BACK.reached();
        waiting.add(key);
        continue;
      }
      taken.add(i);
      takenBytes += adds ? bytes : 0;
      results.add(adds ? request.result(i) : Decision.NO_RESULT);
      actions.add(
          adds || bytes == 0 || action.kind() == Action.Kind.PASS
              ? action
              : new Action(action.kind(), action.run(), action.event(), action.token(), ""));
    }
    if (taken.isEmpty()) {
      caller.accept(
          new Reply.Busy(
              Answer.FULL,
              "there is no room for results until archivers or the next stage take some"));
      return;
    }
    propose(
        owner,
        new Request.Act(
            request.group(),
            actions,
            request.awaited(),
            takenBytes == 0 ? Optional.empty() : Optional.of(results)),
        takenBytes,
        outcome -> {
          if (outcome instanceof Reply.Answers answers) {
            byte[] codes = new byte[request.actions().size()];
            Arrays.fill(codes, Reply.Answers.AGAIN);
            for (int i = 0; i < taken.size(); i++) {
              codes[taken.getInt(i)] = answers.codes()[i];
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
        case INVALID ->
            problem =
                actions.get(i).kind() == Action.Kind.PASS
                    ? "the run has no such later stage: the last one deletes or keeps"
                    : "the event is already kept: an archiver deletes or releases it";
        default -> stats.staleActions++;
      }
    }
    return new Reply.Answers(codes, peers.healthOf(peers.selfId()).fillPermille(), problem);
  }
}
