package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Frame;
import org.evbuf.server.support.Rare;

/**
 * Sends a replica's entries from the log: out of memory as a rule, and off the disk to a member
 * that lags.
 */
final class EntrySender {
  private final Shared node;
  private final int group;

  /** The members for which a read is under way. Nothing may overtake it. */
  private final Set<Long> reading = new HashSet<>();

  private long lostIndex;

  EntrySender(Shared node, int group) {
    this.node = node;
    this.group = group;
  }

  boolean canSend(long to) {
    return lostIndex == 0 && !reading.contains(to) && node.peers().canSendBulk(to);
  }

  void send(long to, RaftMessage.Append header, List<StoredEntry> entries) {
    List<ByteBuf> frames = new ArrayList<>(entries.size());
    for (StoredEntry entry : entries) {
      ByteBuf view =
          overwritten(entry) ? null : node.store().segments().view(entry.position, entry.bytes());
      if (view == null) {
        sendFromDisk(to, header, entries);
        return;
      }
      frames.add(view);
    }
    node.peers().sendBulk(to, new PeerMessage.Entries(group, header, frames));
  }

  /** The last entry that was found overwritten or damaged since the last call, or 0. */
  long takeLostIndex() {
    long index = lostIndex;
    lostIndex = 0;
    return index;
  }

  private void sendFromDisk(long to, RaftMessage.Append header, List<StoredEntry> entries) {
    LongArrayList positions = new LongArrayList();
    IntArrayList lengths = new IntArrayList();
    for (StoredEntry entry : entries) {
      if (overwritten(entry)) {
        lostIndex = header.prevIndex() + positions.size() + 1;
      }
      positions.add(entry.position);
      lengths.add(entry.bytes());
    }
    if (lostIndex == 0) {
      Rare.ENTRIES_READ_FROM_DISK.reached();
      reading.add(to);
      node.store()
          .reader()
          .gather(positions, lengths, (bytes, fromDisk) -> sendRead(to, header, entries, bytes));
    }
  }

  private void sendRead(
      long to, RaftMessage.Append header, List<StoredEntry> entries, ByteBuf bytes) {
    reading.remove(to);
    List<ByteBuf> frames = new ArrayList<>();
    int at = 0;
    for (StoredEntry entry : entries) {
      Frame frame = Frame.at(bytes, at, at + entry.bytes());
      if (overwritten(entry) || frame == null || !frame.valuesIntact()) {
        lostIndex = header.prevIndex() + frames.size() + 1;
        break;
      }
      frames.add(frame.bytes());
      at += entry.bytes();
    }
    node.peers().sendBulk(to, new PeerMessage.Entries(group, header, frames));
  }

  /** A lagging follower pins nothing, so an applied entry's segment may have been reused. */
  private boolean overwritten(StoredEntry entry) {
    return node.store().segments().generationAt(entry.position) != entry.generation;
  }
}
