package org.evbuf.server.request;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.OwnerState;

/**
 * A salvaged group commits with fewer voters than usual, so a commit doesn't make a put saved
 * there. Its answer waits until learners have made up the number of disks.
 */
final class HeirsPuts {
  private static final long PATIENCE_MS = 2_000;

  private static final Reply TOO_FEW =
      new Reply.Busy(
          Answer.NO_MAJORITY, "the group was salvaged, and has too few copies yet to save a put");

  private record Held(
      OwnerState owner, long index, long untilMs, Reply reply, Consumer<Reply> caller) {}

  private final LongSupplier clockMs;
  private final List<Held> held = new ArrayList<>();

  HeirsPuts(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** For a group that {@linkplain EventReplica#lacksVoters lacks voters}. */
  void put(OwnerState owner, Consumer<Reply> caller, Consumer<Consumer<Reply>> handler) {
    if (!owner.replica.takesPuts()) {
      caller.accept(TOO_FEW);
      return;
    }
    handler.accept(
        reply -> {
          if (reply instanceof Reply.Answers) {
            long untilMs = clockMs.getAsLong() + PATIENCE_MS;
            held.add(new Held(owner, owner.replica.commit(), untilMs, reply, caller));
          } else {
            caller.accept(reply);
          }
        });
  }

  /** Call in every turn. */
  void answerDue() {
    held.removeIf(this::answerIfDue);
  }

  private boolean answerIfDue(Held put) {
    if (put.owner.lasts() && put.owner.replica.hasUsualCopiesThrough(put.index)) {
      put.caller.accept(put.reply);
    } else if (!put.owner.lasts() || clockMs.getAsLong() >= put.untilMs) {
      put.caller.accept(new Reply.InDoubt());
    } else {
      return false;
    }
    return true;
  }
}
