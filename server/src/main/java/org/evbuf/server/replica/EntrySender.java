package org.evbuf.server.replica;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.evbuf.protocol.wire.Release;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.server.store.Frame;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;

/**
 * Sends a replica's entries from the log: out of memory as a rule, and off the disk to a member
 * that lags. A committed entry's payload is never read from the disk for that, as its event may be
 * gone by now. The entry goes <em>bare</em>, without payload, and the member fetches the payloads
 * that it still needs.
 */
final class EntrySender {
  /** An entry on its way, of which only the head is read if it goes bare. */
  private record Outgoing(StoredEntry entry, boolean bare) {
    int bytes() {
      return bare ? entry.valuesOffset : entry.bytes();
    }

    boolean isIn(ByteBuf read) {
      return bare ? entry.hasHeadIn(read) : entry.isIntactIn(read);
    }

    boolean continues(Outgoing previous) {
      return bare == previous.bare
          && entry.position == previous.entry.position + previous.entry.bytes();
    }
  }

  private final Store store;
  private final PeerTable peers;
  private final int group;

  /** The members for which a read is under way. Nothing may overtake it. */
  private final Set<Long> reading = new HashSet<>();

  private long lostIndex;

  EntrySender(Store store, PeerTable peers, int group) {
    this.store = store;
    this.peers = peers;
    this.group = group;
  }

  boolean canSend(long to) {
    return lostIndex == 0 && !reading.contains(to) && peers.canSendBulk(to);
  }

  void send(long to, RaftMessage.Append header, List<StoredEntry> entries, long bareThrough) {
    Segments segments = store.segments();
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
    sendFromMemory(to, header, outgoing);
  }

  /**
   * The puts of a range lie side by side in the log, and go as one view of it. So do neighbours
   * that go bare.
   */
  private void sendFromMemory(long to, RaftMessage.Append header, List<Outgoing> outgoing) {
    List<ByteBuf> spans = new ArrayList<>();
    for (int first = 0, end; first < outgoing.size(); first = end) {
      end = first + 1;
      while (end < outgoing.size() && outgoing.get(end).continues(outgoing.get(end - 1))) {
        end++;
      }
      StoredEntry last = outgoing.get(end - 1).entry;
      long position = outgoing.get(first).entry.position;
      int length = (int) (last.position - position) + last.bytes();
      ByteBuf view = Objects.requireNonNull(store.segments().view(position, length));
      spans.add(outgoing.get(first).bare ? bareFrames(view, outgoing.subList(first, end)) : view);
    }
    sendSpans(to, header, outgoing, spans);
  }

  private void sendSpans(
      long to, RaftMessage.Append header, List<Outgoing> outgoing, List<ByteBuf> spans) {
    long[] terms = new long[outgoing.size()];
    Arrays.setAll(terms, i -> outgoing.get(i).entry.term());
    peers.sendBulk(to, new PeerMessage.Entries(group, header, Arrays.hashCode(terms), spans));
  }

  private static ByteBuf bareFrames(ByteBuf view, List<Outgoing> entries) {
    int headBytes = 0;
    for (Outgoing each : entries) {
      headBytes += each.bytes();
    }
    ByteBuf out = Unpooled.buffer(headBytes);
    int at = 0;
    for (Outgoing each : entries) {
      Invariant.check(addBare(out, view, at, at + each.bytes()), "an entry is damaged in memory");
      at += each.entry.bytes();
    }
    return out;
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
    CoverageMark.ENTRIES_READ_FROM_DISK.reached();
    reading.add(to);
    store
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
      if (!each.isIn(read)) {
        lostIndex = header.prevIndex() + frames.size() + 1;
        break;
      }
      frames.add(each.bare ? bareFrames(read, List.of(each)) : read);
      at += each.bytes();
    }
    sendSpans(to, header, outgoing.subList(0, frames.size()), frames);
  }

  /** Adds the bare form of the entry whose head lies there, unless that is damaged. */
  private static boolean addBare(ByteBuf out, ByteBuf log, int index, int end) {
    Frame frame = Frame.withHeadAt(log, index, end);
    if (frame == null || !(frame.head(LogRecord.CODEC) instanceof LogRecord.Entry entry)) {
      return false;
    }
    LogRecord bare =
        new LogRecord.BareEntry(
            entry.group(), entry.index(), entry.term(), entry.digest(), entry.content());
    Frame.write(
        out,
        LogRecord.CODEC.at(Math.max(frame.level(), Release.FIRST_LEVEL)),
        bare,
        Unpooled.EMPTY_BUFFER);
    return true;
  }

  /** A lagging follower pins nothing, so an applied entry's segment may have been reused. */
  private boolean overwritten(StoredEntry entry) {
    return store.segments().generationAt(entry.position) != entry.generation;
  }
}
