package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.protocol.Membership;
import org.jspecify.annotations.Nullable;

/** The effects that a {@link RaftGroup} asks for. No method may call back into the group. */
public interface RaftHost<E extends LogEntry> {
  void send(long to, RaftMessage message);

  /** Whether the way to this member can take more entries now. */
  boolean canSendEntries(long to);

  /**
   * Sends entries, or just the header, in order with those sent before. They may be lost.
   *
   * @param bareThrough those up to this index go without payloads; any that are committed may
   */
  void sendEntries(long to, RaftMessage.Append header, List<E> entries, long bareThrough);

  /** Whether sending this entry will soon take a read from the disk. */
  boolean leavingMemory(E entry);

  PayloadStatus payloadStatus();

  FollowerPolicy followerPolicy();

  /** How many applied entries to keep for a member that is away. Past these, it gets the state. */
  int keptEntries();

  /** The member needs entries that are gone. Repeats until the member has been given the state. */
  void sendState(long to);

  /** Writes the term and vote, and returns the sequence at which they are durable. */
  long saveVote(long term, long votedFor);

  /** Writes an entry of Raft's own: a membership, or else one that does nothing. */
  E write(long index, long term, @Nullable Membership membership);

  /** The entry is committed. Called once for each, in order. */
  void apply(E entry);

  /** The entry left this log unapplied. It may yet commit elsewhere. */
  void abandon(E entry);

  /** The sequence of the node's latest entry or vote, in whichever group. */
  long latestSequence();

  /** This replica's rank in elections, from 0. The lowest stands first. */
  int rank();

  /** Whether this node has ever held the group's state. */
  boolean everHeld();

  /** Whether this replica's disk works well enough for it to lead. */
  boolean fitToLead();

  /** Whether this node had its identity before its process started. */
  boolean restarted();

  /** Whether an operator has declared the node lost. It may still have its disk. */
  boolean declaredLost(long node);

  /** Whether the node's zone is taken out, so that it may be stopped at any moment. */
  boolean takenOut(long node);

  /** Whether the node is known never to return with its disk. */
  boolean gone(long node);

  /** The replica goes on, although it may have forgotten what an absent voter relies on. */
  void onWaitGivenUp();

  /** That peer's history lacks entries that this replica has committed. */
  void onDiverged(long peer);
}
