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
import org.evbuf.server.events.ResultRoom;
import org.evbuf.server.metrics.Stats;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Refusals;

/** Proposes workers' actions on their claims. */
public final class ActionHandler {

  private record ClaimKey(long run, long event, long token) {}

  private final PeerTable peers;
  private final Stats stats;

  public ActionHandler(PeerTable peers, Stats stats) {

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
    } else if (extraBytes == 0) {
      propose(
          owner,
          new Command.Act(request.actions()),
          request.awaited(),
          counting(request.actions(), caller));
    } else {
      proposeWithinRoom(owner, request, caller);
    }
  }

  private static int extraBytes(Request.Act request, int action) {
    return Decision.extraBytes(request.actions().get(action).stream(), request.result(action));
  }

  /**
   * Proposes only the actions whose results find room, or that add none. They must not wait, since
   * deletes free space. A keep whose token doesn't hold adds none: it is a repeat or stale, and the
   * log says which. The others are to be sent again, or get {@code FULL} if they must give way.
   */
  private void proposeWithinRoom(OwnerState owner, Request.Act request, Consumer<Reply> caller) {
    Set<ClaimKey> waiting = new HashSet<>();
    IntList taken = new IntArrayList();
    List<Action> actions = new ArrayList<>();
    List<byte[]> results = new ArrayList<>();
    ResultRoom room = owner.resultRoom();
    List<ResultRoom.Booking> bookings = new ArrayList<>();
    List<Integer> borrowing = new ArrayList<>();
    byte[] codes = new byte[request.actions().size()];
    Arrays.fill(codes, Reply.Answers.AGAIN);
    boolean anyGivesWay = false;
    for (int i = 0; i < request.actions().size(); i++) {
      Action action = request.actions().get(i);
      ClaimKey key = new ClaimKey(action.run(), action.event(), action.token());
      int bytes = extraBytes(request, i);
      boolean adds = bytes > 0 && room.wouldStore(action);
      // Anything but a renewal would overtake a keep of its claim that waits.
      boolean overtakes = action.kind() != Action.Kind.RENEW && waiting.contains(key);
      ResultRoom.Booking booking = adds && !overtakes ? room.book(action, bytes) : null;
      if (overtakes || (adds && booking == null)) {
        CoverageMark.RESULT_HELD_BACK.reached();
        waiting.add(key);
        if (!overtakes && room.givesWay(action, isFullFor(owner, action.run()))) {
          codes[i] = Answer.FULL.code();
          anyGivesWay = true;
        }
        continue;
      }
      if (booking != null) {
        bookings.add(booking);
        owner.onResultBooked(action.run(), bytes);
        if (booking.borrowed) {
          borrowing.add(taken.size());
        }
      }
      taken.add(i);
      results.add(adds ? request.result(i) : Decision.NO_RESULT);
      actions.add(
          adds || bytes == 0 || action.kind() == Action.Kind.PASS
              ? action
              : new Action(
                  action.kind(),
                  action.run(),
                  action.event(),
                  action.token(),
                  "",
                  action.queues()));
    }
    if (taken.isEmpty()) {
      caller.accept(
          anyGivesWay
              ? new Reply.Answers(codes, fillPermille(), "")
              : new Reply.Busy(
                  Answer.FULL,
                  "there is no room for results until archivers or the next stage take some"));
      return;
    }
    Consumer<Reply> ofTaken =
        counting(actions, outcome -> caller.accept(spread(outcome, taken, codes)));
    propose(
        owner,
        new Command.ActWithResults(actions, results, borrowing),
        request.awaited(),
        outcome -> {
          bookings.forEach(room::end);
          ofTaken.accept(outcome);
        });
  }

  private static boolean isFullFor(OwnerState owner, long run) {
    return owner.hasUsedItsShare(run) || owner.health().nearlyFull();
  }

  /** Puts the answers in the places of their actions. */
  private static Reply spread(Reply outcome, IntList places, byte[] codes) {
    if (!(outcome instanceof Reply.Answers answers)) {
      return outcome;
    }
    for (int i = 0; i < places.size(); i++) {
      codes[places.getInt(i)] = answers.codes()[i];
    }
    return new Reply.Answers(codes, answers.fillPermille(), answers.message());
  }

  private static void propose(
      OwnerState owner, Command command, boolean awaited, Consumer<Reply> waiter) {
    if (awaited) {
      owner.propose(command, waiter);
    } else {
      owner.proposeGathered(command, waiter);
    }
  }

  private Consumer<Reply> counting(List<Action> actions, Consumer<Reply> caller) {
    return outcome ->
        caller.accept(
            outcome instanceof Reply.Answers answers ? counted(actions, answers.codes()) : outcome);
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
    return new Reply.Answers(codes, fillPermille(), problem);
  }

  private int fillPermille() {
    return peers.healthOf(peers.selfId()).fillPermille();
  }
}
