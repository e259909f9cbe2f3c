package org.evbuf.server.core;

import java.util.function.Consumer;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Tokens;
import org.evbuf.server.events.FragmentSet;
import org.evbuf.server.events.Queries;

/** Answers reads of a group's applied state. The caller has confirmed that the state is current. */
final class Reads {
  private static final Reply BEING_REPAIRED =
      new Reply.Busy(Answer.DAMAGED, "a damaged fragment is being fetched from another replica");

  private Reads() {}

  /** Whether there is memory to read a reply's worth of payload for this client, and to send it. */
  static boolean hasRoom(Shared node, Session session) {
    return !node.store().reader().congested() && session.hasRoomForPayload();
  }

  static void read(
      Shared node,
      ReadThrottle throttle,
      Session session,
      Queries state,
      Request.Read read,
      Consumer<Reply> caller) {
    if (Long.compareUnsigned(read.firstEvent(), read.lastEvent()) > 0
        || read.firstSubdetector() < 0) {
      caller.accept(Refusals.invalid("the span ends before it starts"));
    } else if (read.token() != 0 && read.firstEvent() != read.lastEvent()) {
      caller.accept(Refusals.invalid("a token is good for one event"));
    } else if (read.token() != 0 && !state.holds(read.run(), read.firstEvent(), read.token())) {
      node.stats().staleActions++;
      String foreign = Tokens.whyForeign(read.token(), node.map().clusterId(), read.group());
      String why = foreign.isEmpty() ? "the token is not the event's current one" : foreign;
      caller.accept(new Reply.Refused(Answer.STALE_TOKEN, why));
    } else if (!hasRoom(node, session)) {
      caller.accept(Refusals.OVERLOADED);
    } else {
      FragmentSet page = state.select(read);
      throttle.spend(page.bytes());
      page.read(
          node.store().reader(),
          fragments ->
              caller.accept(
                  fragments == null ? BEING_REPAIRED : new Reply.Page(fragments, page.more())));
    }
  }
}
