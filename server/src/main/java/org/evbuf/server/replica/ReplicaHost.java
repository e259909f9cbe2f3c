package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.DamagedShare;
import org.evbuf.server.raft.Digests;
import org.evbuf.server.raft.PayloadStatus;
import org.evbuf.server.raft.RaftHost;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.raft.RollCall;
import org.evbuf.server.replica.LogRecord.Kind;
import org.evbuf.server.store.LogWriter;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/** Carries out what one replica's Raft asks for, on the node's shared log and links. */
final class ReplicaHost implements RaftHost<StoredEntry> {
  private final int group;
  private final Store store;
  private final Space space;
  private final PeerTable peers;
  private final GroupCommit groupCommit;
  private final Replica replica;
  private final ReplicaState<?> state;
  private final EntrySender sender;

  ReplicaHost(ReplicaEnvironment node, Replica replica, ReplicaState<?> state) {
    group = state.group;
    store = node.store();
    space = node.space();
    peers = node.peers();
    groupCommit = node.groupCommit();
    this.replica = replica;
    this.state = state;
    sender = new EntrySender(store, peers, group);
  }

  /** See {@link EntrySender#takeLostIndex}. */
  long takeLostIndex() {
    return sender.takeLostIndex();
  }

  @Override
  public void send(long to, RaftMessage message) {
    peers.send(to, new PeerMessage.Raft(group, message));
  }

  @Override
  public boolean canSendEntries(long to) {
    return sender.canSend(to);
  }

  @Override
  public void sendEntries(
      long to, RaftMessage.Append header, List<StoredEntry> entries, long bareThrough) {
    sender.send(to, header, entries, bareThrough);
  }

  @Override
  public boolean leavingMemory(StoredEntry entry) {
    return store.segments().leavingMemory(entry.position);
  }

  @Override
  public long saveVote(long term, long votedFor) {
    groupCommit.onUrgent();
    store
        .log()
        .append(LogRecord.CODEC, new LogRecord.Vote(group, term, votedFor), Unpooled.EMPTY_BUFFER);
    return store.log().promiseFor(group);
  }

  @Override
  public StoredEntry write(long index, long term, @Nullable Membership membership) {
    byte[] content =
        membership == null ? StoredEntry.NO_COMMAND : StoredEntry.MEMBERSHIP.encode(membership);
    Kind kind = membership == null ? Kind.COMMAND : Kind.MEMBERSHIP;
    return write(index, term, kind, content, Unpooled.EMPTY_BUFFER);
  }

  @Override
  public StoredEntry writeRollCall(long index, long term, RollCall call) {
    byte[] content = StoredEntry.ROLL_CALL.encode(call);
    return write(index, term, Kind.ROLL_CALL, content, Unpooled.EMPTY_BUFFER);
  }

  StoredEntry write(long index, long term, Kind kind, byte[] content, ByteBuf values) {
    long digest = Digests.after(replica.log().digestAt(index - 1), term, content);
    LogRecord.Entry head =
        new LogRecord.Entry(group, index, term, replica.commit(), digest, kind, content);
    space.reserve.add(group, state.expect(replica.log(), StoredEntry.commandOf(head)));
    LogWriter log = store.log();
    long position = log.append(LogRecord.CODEC, head, values);
    return new StoredEntry(
        head, log.lastFrame(), position, log.promiseFor(group), store.segments());
  }

  @Override
  public void abandon(StoredEntry entry) {
    state.abandon(entry, replica.log());
  }

  @Override
  public long latestSequence() {
    return group == ClusterMap.CONTROLLER ? store.log().sequence() : store.log().eventSequence();
  }

  @Override
  public void sendState(long to) {
    replica.needState.add(to);
  }

  @Override
  public void apply(StoredEntry entry) {
    replica.apply(entry);
  }

  @Override
  public PayloadStatus payloadStatus() {
    return replica.payloadStatus();
  }

  @Override
  public long lackingDigest() {
    return replica.lackingDigest();
  }

  @Override
  public boolean lacksOnlyLost() {
    return replica instanceof EventReplica events && events.payloads().lacksOnlyLost();
  }

  @Override
  public boolean lacksOnlyLostOnAll() {
    return replica instanceof EventReplica events && events.payloads().lacksOnlyLostOnAll();
  }

  @Override
  public boolean lacksLost() {
    return replica instanceof EventReplica events && events.lacksLost();
  }

  @Override
  public DamagedShare damagedShare() {
    return replica instanceof EventReplica events ? events.damagedShare() : DamagedShare.NONE;
  }

  @Override
  public boolean everHeld() {
    return state.everHeld;
  }
}
