package org.evbuf.server.session;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Sender;

/**
 * The readouts that have put to this node, by run and name. A row outlasts its link, since a dead
 * readout is the one to name. A full table forgets the one that was heard longest ago.
 */
public final class ReadoutTable {
  /** The events of a message's group. */
  public interface Events {
    Events UNKNOWN = (run, rows, row) -> -1;

    /** How long the fragment's event has waited for it, or below 0 if it waits no more. */
    long waitedMs(long run, FragmentTable rows, int row);
  }

  private record Key(long run, String name) {}

  private final Object2ObjectLinkedOpenHashMap<Key, ReadoutMeter> meters =
      new Object2ObjectLinkedOpenHashMap<>();
  private final LongSupplier clockMs;

  public ReadoutTable(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Notes a message's arrival, and returns what answers it and counts that answer. */
  public Consumer<Reply> track(
      Request.Put put, int ownDelayMs, Events events, Consumer<Reply> caller) {
    return track(put.run(), put.fragments().table(), put.senders(), ownDelayMs, events, caller);
  }

  public Consumer<Reply> track(Request.Compare compare, Consumer<Reply> caller) {
    return track(compare.run(), compare.table(), compare.senders(), 0, Events.UNKNOWN, caller);
  }

  public Consumer<Reply> track(Request.HeldBatch batch, Consumer<Reply> caller) {
    return track(batch.run(), batch.table(), batch.senders(), 0, Events.UNKNOWN, caller);
  }

  private Consumer<Reply> track(
      long run,
      byte[] table,
      List<Sender> senders,
      int ownDelayMs,
      Events events,
      Consumer<Reply> caller) {
    FragmentTable rows = new FragmentTable(table);
    long nowMs = clockMs.getAsLong();
    for (int i = 0, first = 0; i < senders.size(); first += senders.get(i++).rows()) {
      meterOf(new Key(run, senders.get(i).name()), nowMs)
          .onArrival(
              rows,
              first,
              senders.get(i).rows(),
              events.waitedMs(run, rows, first),
              ownDelayMs,
              nowMs);
    }
    return reply -> {
      if (reply instanceof Reply.Answers answers) {
        long answeredMs = clockMs.getAsLong();
        for (int i = 0, first = 0; i < senders.size(); first += senders.get(i++).rows()) {
          // Looked up again, or waiting calls would keep any number of forgotten meters alive.
          ReadoutMeter meter = meters.get(new Key(run, senders.get(i).name()));
          if (meter != null) {
            meter.onAnswer(rows, first, senders.get(i).rows(), answers.codes(), answeredMs);
          }
        }
      }
      caller.accept(reply);
    };
  }

  private ReadoutMeter meterOf(Key key, long nowMs) {
    ReadoutMeter meter = meters.getAndMoveToLast(key);
    if (meter == null) {
      if (meters.size() == ReadoutReport.MOST_KEPT) {
        meters.removeFirst();
      }
      meter = new ReadoutMeter(key.run, key.name, nowMs);
      meters.put(key, meter);
    }
    return meter;
  }

  public List<ReadoutReport> list(List<Long> runs) {
    Set<Long> wanted = new HashSet<>(runs);
    long nowMs = clockMs.getAsLong();
    return meters.values().stream()
        .filter(meter -> wanted.contains(meter.run))
        .map(meter -> meter.report(nowMs))
        .toList();
  }
}
