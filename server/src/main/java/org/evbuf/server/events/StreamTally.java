package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Runs;

/**
 * Counts a block's events by stream. An event takes no room for the streams of its kept spans, so
 * neither may its count: those are bits that point into the run's list of such names.
 */
final class StreamTally {
  /** In place of a count that doesn't fit its byte, which then follows. */
  private static final int LARGE = 255;

  private static final int ENTRY_HEAP_BYTES = 64;

  private final Map<String, Long> byName = new TreeMap<>();
  private final Map<Long, Long> bySpanStreams = new TreeMap<>();
  private int namedBytes;

  /** Adds the names that it needs to {@code spanStreams}. */
  void add(Event event, List<String> spanStreams) {
    long bits = 0;
    for (KeptSpan span : event.run.config().settings().keptSpans()) {
      if (span.covers(event.number)) {
        if (!spanStreams.contains(span.stream()) && spanStreams.size() < Long.SIZE) {
          spanStreams.add(span.stream());
        }
        bits |= bitOf(span.stream(), spanStreams);
      }
    }
    for (String name : streamsOf(event)) {
      if ((bits & bitOf(name, spanStreams)) == 0) {
        add(name, 1);
      }
    }
    if (bits != 0 && bySpanStreams.size() < BlockCounts.MAX_STREAMS) {
      bySpanStreams.merge(bits, 1L, Long::sum);
    } else {
      addByName(bits, 1, spanStreams);
    }
  }

  private static long bitOf(String name, List<String> spanStreams) {
    int place = spanStreams.indexOf(name);
    return place < 0 ? 0 : 1L << place;
  }

  private void addByName(long bits, long events, List<String> spanStreams) {
    for (long left = bits; left != 0; left &= left - 1) {
      add(spanStreams.get(Long.numberOfTrailingZeros(left)), events);
    }
  }

  void add(String stream, long events) {
    if (byName.size() == BlockCounts.MAX_STREAMS && !byName.containsKey(stream)) {
      long all = byName.values().stream().reduce(0L, Long::sum);
      byName.clear();
      namedBytes = 0;
      add(BlockCounts.ALL_STREAMS, all);
    }
    String name = byName.containsKey(BlockCounts.ALL_STREAMS) ? BlockCounts.ALL_STREAMS : stream;
    long before = byName.getOrDefault(name, 0L);
    byName.put(before == 0 ? name.intern() : name, before + events);
    namedBytes += bytesOf(name, before + events) - bytesOf(name, before);
  }

  private static int bytesOf(String name, long events) {
    return events == 0 ? 0 : 2 + name.length() + (events < LARGE ? 0 : Long.BYTES);
  }

  private static List<String> streamsOf(Event event) {
    String streams = event.streams();
    return streams.isEmpty()
        ? List.of(Runs.nameOfNoStream(event.quarantined))
        : Arrays.stream(streams.split(",", -1)).distinct().toList();
  }

  /** With those of these kept events. */
  List<BlockCounts.StreamCount> with(List<Event> kept, List<String> spanStreams) {
    StreamTally all = new StreamTally();
    byName.forEach(all::add);
    bySpanStreams.forEach((bits, events) -> all.addByName(bits, events, spanStreams));
    kept.forEach(event -> streamsOf(event).forEach(name -> all.add(name, 1)));
    return all.byName.entrySet().stream()
        .map(each -> new BlockCounts.StreamCount(each.getKey(), each.getValue()))
        .toList();
  }

  int bytes() {
    return 2 * Short.BYTES + namedBytes + 2 * Long.BYTES * bySpanStreams.size();
  }

  /** Beyond its {@link #bytes}. */
  int heapBytes() {
    return ENTRY_HEAP_BYTES * (byName.size() + bySpanStreams.size());
  }

  void write(ByteBuf out) {
    out.writeShort(byName.size());
    byName.forEach(
        (name, events) -> {
          out.writeByte(name.length()).writeCharSequence(name, StandardCharsets.US_ASCII);
          out.writeByte((int) Math.min(events, LARGE));
          if (events >= LARGE) {
            out.writeLong(events);
          }
        });
    out.writeShort(bySpanStreams.size());
    bySpanStreams.forEach((bits, events) -> out.writeLong(bits).writeLong(events));
  }

  void read(ByteBuf in) {
    for (int left = in.readShort(); left > 0; left--) {
      String name =
          in.readCharSequence(in.readUnsignedByte(), StandardCharsets.US_ASCII).toString();
      int events = in.readUnsignedByte();
      add(name, events < LARGE ? events : in.readLong());
    }
    for (int left = in.readShort(); left > 0; left--) {
      bySpanStreams.put(in.readLong(), in.readLong());
    }
  }
}
