package org.evbuf.server.admission;

import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.server.events.Queries;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * How a put stands in its group just now. {@link Admission} decides by it whether the put waits,
 * and then hands it to the {@link PutHandler}. Another put, or an applied entry, outdates it.
 */
final class PutPlan {
  final PutQueue queue;
  final ArrivedPut put;
  final FragmentTable rows;
  final RowHolders holders;
  private final Space space;
  private final long run;
  private @Nullable PutRoom room;

  PutPlan(PutQueue queue, ArrivedPut put, Space space) {
    this.queue = queue;
    this.put = put;
    this.space = space;
    run = put.request.run();
    rows = put.request.fragments().rows();
    holders = RowHolders.of(queue.owner, run, rows);
  }

  /**
   * False if every fragment is settled, shed or another group's, so that the put can be answered at
   * once.
   */
  boolean needsRoom() {
    for (int row = 0; row < rows.count(); row++) {
      // A fragment that mends is of an event that has begun, which is never shed.
      if (isToStore(row) && !queue.isShed(run, rows.event(row))) {
        return true;
      }
    }
    return false;
  }

  private boolean isToStore(int row) {
    if (!holders.isHere(row)) {
      return false;
    }
    Queries state = queue.owner.queries();
    Answer settled = settledAnswer(state, run, rows, row);
    return settled == null || (settled == Answer.SAVED && state.mends(run, rows, row));
  }

  /** Null if the group has yet to learn of the run. */
  @Nullable PutRoom room() {
    if (room == null) {
      RunConfig config = queue.owner.runs.learn(run);
      room = config == null ? null : new PutRoom(queue, space, config, rows, this::isToStore);
    }
    return room;
  }

  static @Nullable Answer settledAnswer(Queries state, long run, FragmentTable rows, int row) {
    RunConfig config = state.config(run);
    if (config == null) {
      return null;
    }
    return keyProblem(config, rows.subdetector(row), config.placement().slotOf(rows.event(row)))
            .isEmpty()
        ? state.settledAnswer(run, rows, row)
        : Answer.INVALID;
  }

  static String keyProblem(RunConfig config, int subdetector, int slot) {
    if (subdetector >= config.settings().subdetectors()) {
      return "run " + config.run() + " has no subdetector " + subdetector;
    }
    return config.mayHoldSlot(slot) ? "" : "the event belongs to another group";
  }
}
