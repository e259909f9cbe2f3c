package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.server.events.Payloads.Wanted;
import org.jspecify.annotations.Nullable;

/** Gathers one request for payloads. */
final class FetchRequest {
  final ByteBuf table = Unpooled.buffer(0);
  final Set<Event> events = new HashSet<>();
  @Nullable Run run;
  long bytes;
  final int maxBytes;

  FetchRequest(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Adds as many of the wanted fragments as fit, or returns false if none does. */
  boolean add(Event event, BiPredicate<Event, Integer> wanted) {
    boolean fits = takes(event, maxBytes);
    for (int subdetector = 0; subdetector < event.subdetectors; subdetector++) {
      if (wanted.test(event, subdetector) && !add(event, subdetector, maxBytes)) {
        break;
      }
    }
    return fits;
  }

  boolean add(Event event, int subdetector, long limitBytes) {
    if (!takes(event, limitBytes)) {
      return false;
    }
    run = event.run;
    events.add(event);
    FragmentTable.addRow(
        table, event.number, subdetector, event.length(subdetector), event.checksum(subdetector));
    bytes += event.length(subdetector) + FragmentTable.ROW_BYTES;
    return true;
  }

  @Nullable Wanted wanted() {
    return run == null ? null : new Wanted(run.number, ByteBufUtil.getBytes(table));
  }

  /** An answer has no more fragments than a batch, so more keys would be work in vain. */
  private boolean takes(Event event, long limitBytes) {
    return bytes < limitBytes
        && table.readableBytes() < Limits.MAX_BATCH_FRAGMENTS * FragmentTable.ROW_BYTES
        && (run == null || event.run == run);
  }
}
