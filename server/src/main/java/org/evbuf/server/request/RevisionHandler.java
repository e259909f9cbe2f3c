package org.evbuf.server.request;

import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.server.events.Command;
import org.evbuf.server.events.RunConfig;
import org.evbuf.server.replica.OwnerState;
import org.evbuf.server.support.Refusals;

/** Says whether a change to a run is in force in a group. */
final class RevisionHandler {
  private RevisionHandler() {}

  static void confirm(OwnerState owner, Request.ConfirmRevision request, Consumer<Reply> caller) {
    // Only the log counts: the next owner's map may be older than this one's.
    RunConfig applied = owner.queries().config(request.run());
    boolean logged =
        (applied != null && applied.revision() >= request.revision())
            || owner.runs.hasEnded(request.run());
    boolean waitsForRoom =
        owner.runs.lacksRoomFor(request.run())
            && owner.runs.mapRevisionOfUnknown(request.run()) >= request.revision();
    if (!logged && !waitsForRoom) {
      caller.accept(
          new Reply.Busy(
              Answer.NO_MAJORITY,
              "group " + request.group() + " has not had it from the controller"));
    } else if (!owner.takesCommand()) {
      caller.accept(Refusals.NO_ROOM);
    } else if (waitsForRoom) {
      // The group takes no put of the run before its config, and that will come from no older map.
      owner.runs.requireMap(caller);
    } else {
      // What timers proposed under the old settings may follow the change in the log, but not this.
      owner.propose(new Command.Tick(), caller);
    }
  }
}
