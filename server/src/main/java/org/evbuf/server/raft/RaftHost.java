package org.evbuf.server.raft;

import java.util.List;
import org.evbuf.protocol.Membership;
import org.jspecify.annotations.Nullable;

/**
 * The network, disk and state machine of a {@link RaftGroup}. No method may call back into the
 * group.
 */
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

  /**
   * A digest of the keys whose payloads this replica lacks. It is 0 if there are none, or if any of
   * the other payloads is not yet durable.
   */
  long lackingDigest();

  /**
   * Whether the log says, of every payload that this replica lacks, that no voter could give it.
   */
  boolean lacksOnlyLost();

  /** Whether it says of them all that every member lacked them. */
  boolean lacksOnlyLostOnAll();

  /** Whether the log says either of any payload that this replica lacks, or has yet to save. */
  boolean lacksLost();

  DamagedShare damagedShare();

  /** The member needs entries that are gone. Repeats until the member has been given the state. */
  void sendState(long to);

  /** Writes the term and vote, and returns the sequence at which they are durable. */
  long saveVote(long term, long votedFor);

  /** Writes an entry of Raft's own: a membership, or else one that does nothing. */
  E write(long index, long term, @Nullable Membership membership);

  E writeRollCall(long index, long term, RollCall call);

  /** The entry is committed. Called once for each, in order. */
  void apply(E entry);

  /** The entry left this log unapplied. It may yet commit elsewhere. */
  void abandon(E entry);

  /**
   * The sequence of the node's latest entry or vote, in whichever group. The controller's count
   * only for itself, since it writes while all else is idle.
   */
  long latestSequence();

  /** Whether this node has ever held the group's state. */
  boolean everHeld();
}
