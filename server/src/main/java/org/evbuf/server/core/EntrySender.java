package org.evbuf.server.core;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Segments;
import org.evbuf.server.support.Rare;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's entries from the log: out of memory as a rule, and off the disk to a member
 * that lags. A committed entry's payload is never read from the disk for that, as its event may be
 * gone by now. It goes bare, and the member fetches what lives on.
 */
final class EntrySender {
  /** An entry on its way, of which only the head is read if it goes bare. */
  private record Outgoing(StoredEntry entry, boolean bare) {
    int bytes() {
      return bare ? entry.valuesOffset : entry.bytes();
    }
  }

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

  void send(long to, RaftMessage.Append header, List<StoredEntry> entries, long bareThrough) {
    Segments segments = node.store().segments();
    List<Outgoing> outgoing = new ArrayList<>(entries.size());
    boolean inMemory = true;
    for (StoredEntry entry : entries) {
      long index = header.prevIndex() + outgoing.size() + 1;
      if (overwritten(entry)) {
        lostIndex = index;
      }
      boolean atHand = segments.inMemory(entry.position);
      inMemory &= atHand;
      outgoing.add(
          new Outgoing(
              entry, entry.hasValues() && index <= (atHand ? bareThrough : header.commit())));
    }
    if (lostIndex != 0) {
      return;
    } else if (!inMemory) {
      sendFromDisk(to, header, outgoing);
      return;
    }
    List<ByteBuf> frames = new ArrayList<>(entries.size());
    for (Outgoing each : outgoing) {
      ByteBuf view = Objects.requireNonNull(segments.view(each.entry.position, each.bytes()));
      frames.add(each.bare ? Objects.requireNonNull(bareFrame(view)) : view);
    }
    node.peers().sendBulk(to, new PeerMessage.Entries(group, header, frames));
  }

  /** The last entry that was found overwritten or damaged since the last call, or 0. */
  long takeLostIndex() {
    long index = lostIndex;
    lostIndex = 0;
    return index;
  }

  private void sendFromDisk(long to, RaftMessage.Append header, List<Outgoing> outgoing) {
    LongArrayList positions = new LongArrayList();
    IntArrayList lengths = new IntArrayList();
    for (Outgoing each : outgoing) {
      positions.add(each.entry.position);
      lengths.add(each.bytes());
    }
    Rare.ENTRIES_READ_FROM_DISK.reached();
    reading.add(to);
    node.store()
        .reader()
        .gather(positions, lengths, (bytes, fromDisk) -> sendRead(to, header, outgoing, bytes));
  }

  private void sendRead(
      long to, RaftMessage.Append header, List<Outgoing> outgoing, ByteBuf bytes) {
    reading.remove(to);
    List<ByteBuf> frames = new ArrayList<>();
    int at = 0;
    for (Outgoing each : outgoing) {
      ByteBuf read = bytes.slice(at, each.bytes());
      ByteBuf frame = each.bare ? bareFrame(read) : intactFrame(read);
      if (overwritten(each.entry) || frame == null) {
        lostIndex = header.prevIndex() + frames.size() + 1;
        break;
      }
      frames.add(frame);
      at += each.bytes();
    }
    node.peers().sendBulk(to, new PeerMessage.Entries(group, header, frames));
  }

  private static @Nullable ByteBuf intactFrame(ByteBuf bytes) {
    Frame frame = Frame.at(bytes, 0, bytes.capacity());
    return frame != null && frame.valuesIntact() ? bytes : null;
  }

  private static @Nullable ByteBuf bareFrame(ByteBuf head) {
    return Frame.headOf(head, LogRecord.CODEC) instanceof LogRecord.Entry entry
        ? Frame.of(
                LogRecord.CODEC,
                new LogRecord.BareEntry(
                    entry.group(), entry.index(), entry.term(), entry.content()))
            .bytes()
        : null;
  }

  /** A lagging follower pins nothing, so an applied entry's segment may have been reused. */
  private boolean overwritten(StoredEntry entry) {
    return node.store().segments().generationAt(entry.position) != entry.generation;
  }
}
