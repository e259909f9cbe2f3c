package org.evbuf.server.rulings;

import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.Reply;
import org.jspecify.annotations.Nullable;

/** What rulings need of a group's owner. */
public interface RulingHost {
  long nowMs();

  /** Null if the run is closed or has no judges, or neither the group's log nor the map has it. */
  @Nullable Seat seatIn(long run);

  /** The highest open run with judges in the group's log. Runs mostly share their judges. */
  Optional<Long> latestJudgedRun();

  /** Whether the run is in the group's log, or could be put there now. */
  boolean takesEventsOf(long run);

  /** The group's present one, which each salvage raises. */
  long generation();

  /** Whether a rolled-back disk may have cost the group some of its rulings in the run. */
  boolean mayHaveLostRulings(long run);

  /** Limits that doubt to the runs that were open at the time, as soon as they are known. */
  void listDoubts();

  Prospect prospect();

  /** The group has agreed to take a span as a stand-in. */
  void awaitGuest();

  /** What the {@link AwaitedGuests} will add to the time of a further range. */
  int guestsMs();

  /** Those that the group has applied. */
  Rulings rulings();

  /** How many spans the group may store, over all runs. */
  int maxSpans();

  /**
   * Appends a ruling to the log, and returns false if it has no room just now.
   *
   * @param then runs when the entry is applied or abandoned
   */
  boolean propose(Rulings.Slot slot, RuledSpan span, boolean urgent, Runnable then);

  /** The nodes that may own a group, the likeliest first. */
  List<Long> candidatesOf(int group);

  /** Nodes that would pass a message on to a group's owner. No one failed link cuts all off. */
  List<Long> waysTo(int group);

  void send(long node, int group, RulingMessage message);

  /** Tells this node's readouts. */
  void announce(Reply.Forecast news);

  /** The node has long left this owner unanswered, so the link to it may be dead. */
  void onUnanswered(long node);
}
