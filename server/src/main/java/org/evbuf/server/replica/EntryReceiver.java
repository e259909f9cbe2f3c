package org.evbuf.server.replica;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftGroup;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** Writes an owner's entries to a follower's log, as far as the node has room for them. */
final class EntryReceiver {
  private final int group;
  private final ReplicaState<?> state;
  private final LongSupplier clockMs;
  private final Store store;
  private final Space space;
  private final PeerTable peers;
  private final GroupCommit groupCommit;
  private final Load load;
  private final RaftGroup<StoredEntry> raft;

  EntryReceiver(ReplicaEnvironment node, ReplicaState<?> state, RaftGroup<StoredEntry> raft) {
    this.state = state;
    group = state.group;
    clockMs = node.clockMs();
    store = node.store();
    space = node.space();
    peers = node.peers();
    groupCommit = node.groupCommit();
    load = node.load();
    this.raft = raft;
  }

  void onEntries(long from, PeerMessage.Entries message) {
    List<Frame> frames = Frame.allIn(message.spans());
    List<LogRecord.AnyEntry> heads = headsOf(message, frames);
    RaftMessage.Append header = message.header();
    long[] digests = new long[heads.size()];
    Arrays.setAll(digests, i -> heads.get(i).digest());
    raft.onAppend(from, header, digests, i -> follow(heads.get(i), frames.get(i), header));
  }

  /** Throws {@link MalformedException} unless the frames are the entries that the message names. */
  static List<LogRecord.AnyEntry> headsOf(PeerMessage.Entries message, List<Frame> frames) {
    List<LogRecord.AnyEntry> heads = new ArrayList<>(frames.size());
    for (Frame frame : frames) {
      if (!frame.valuesIntact()
          || !(frame.head(LogRecord.CODEC) instanceof LogRecord.AnyEntry head)) {
        throw new MalformedException("an entry was damaged on its way");
      }
      heads.add(head);
      if (head.group() != message.group()
          || head.index() != message.header().prevIndex() + heads.size()) {
        throw new MalformedException("an append holds an entry of another group or index");
      }
    }
    if (Arrays.hashCode(termsOf(heads)) != message.termsHash()) {
      throw new MalformedException("an append holds an entry of another term");
    }
    return heads;
  }

  private static long[] termsOf(List<LogRecord.AnyEntry> heads) {
    long[] terms = new long[heads.size()];
    Arrays.setAll(terms, i -> heads.get(i).term());
    return terms;
  }

  /**
   * A committed entry can wait for room, or be skipped by a state. The group may be blocked until
   * one that isn't committed is taken, so that one gets the last of the room.
   */
  private boolean hasRoomFor(Frame frame, long indexBytes, boolean committed) {
    boolean hasValues = frame.length() > frame.valuesOffset();
    if (committed && indexBytes > 0 && !space.index.fitsPut()) {
      return false;
    } else if (!hasValues && indexBytes == 0) {
      return space.fitsControl();
    }
    return (!hasValues || store.takesEntries())
        && (space.fitsAppend(indexBytes)
            || (!committed
                && space.admitBlocking(group, frame.length(), indexBytes, clockMs.getAsLong())));
  }

  private @Nullable StoredEntry follow(
      LogRecord.AnyEntry head, Frame frame, RaftMessage.Append header) {
    long indexBytes = state.expect(raft.log(), StoredEntry.commandOf(head));
    if (!hasRoomFor(frame, indexBytes, head.index() <= header.commit())) {
      state.onRefused();
      CoverageMark.APPEND_DROPPED_FOR_ROOM.reached();
      return null;
    }
    space.reserve.add(group, indexBytes);
    LogWriter log = store.log();
    long position = log.append(frame);
    if (head instanceof LogRecord.BareEntry) {
      CoverageMark.BARE_ENTRY_STORED.reached();
    }
    if (frame.length() > frame.valuesOffset()) {
      load.onCopy(peers.transitMsOf(raft.leader()), frame.length());
    }
    if (header.awaited()) {
      groupCommit.onUrgent();
    } else {
      groupCommit.onGathered(clockMs.getAsLong());
    }
    return new StoredEntry(head, frame, position, log.promiseFor(head.group()), store.segments());
  }
}
