package org.evbuf.server.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * A replica's term and vote. Whatever it says as a follower or candidate relies on them, and so
 * waits here until they are durable.
 */
final class HardState {
  /** Later messages are dropped, as the network might drop them. */
  private static final int MAX_HELD = 64;

  private record Held(long to, RaftMessage message) {}

  private final RaftHost<?> host;
  private final List<Held> held = new ArrayList<>();
  private long term;
  private long votedFor;
  private long savedSequence;
  private long durableSequence;

  HardState(RaftHost<?> host, long term, long votedFor) {
    this.host = host;
    this.term = term;
    this.votedFor = votedFor;
  }

  long term() {
    return term;
  }

  /** The candidate that got this term's vote, or 0. */
  long votedFor() {
    return votedFor;
  }

  boolean durable() {
    return durableSequence >= savedSequence;
  }

  void save(long newTerm, long vote) {
    term = newTerm;
    votedFor = vote;
    savedSequence = host.saveVote(term, votedFor);
  }

  /**
   * Takes the term of a state that is being installed, and leaves it to that state's checkpoint.
   * Were the two saved apart, a crash could leave them in different generations.
   */
  void catchUpUnsaved(long stateTerm) {
    if (stateTerm > term) {
      term = stateTerm;
      votedFor = 0;
    }
  }

  void send(long to, RaftMessage message) {
    if (durable()) {
      host.send(to, message);
    } else if (held.size() < MAX_HELD) {
      held.add(new Held(to, message));
    }
  }

  void onSynced(long sequence) {
    durableSequence = sequence;
    if (durable() && !held.isEmpty()) {
      held.forEach(each -> host.send(each.to, each.message));
      held.clear();
    }
  }
}
