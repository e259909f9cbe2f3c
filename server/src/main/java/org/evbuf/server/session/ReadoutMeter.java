package org.evbuf.server.session;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClientName;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.ReadoutReport;
import org.evbuf.protocol.ReadoutReport.Counts;
import org.evbuf.protocol.ReadoutReport.LastOfType;
import org.evbuf.protocol.ReadoutReport.Progress;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.TriggerTypes;

/** One row of the {@link ReadoutTable}. */
final class ReadoutMeter {
  private static final class Second {
    final long number;
    Counts counts = Counts.NONE;
    long lagSumMs;
    int lagSamples;

    Second(long number) {
      this.number = number;
    }
  }

  final long run;
  private final String name;
  private final long firstMs;
  private final BitSet subdetectors = new BitSet();

  /** The last few in which it was active, so that a pause leaves its lag as it was. */
  private final ArrayDeque<Second> seconds = new ArrayDeque<>(ReadoutReport.RECENT_SECONDS + 1);

  private final OwnDelay ownDelay = new OwnDelay();
  private Counts total = Counts.NONE;
  private long lastMs;
  private long firstEvent = -1;
  private long settledEvent;
  private long lastEvent;

  /** By trigger type, once it has sent any. Only those in {@link #sentTypes} count. */
  private long[] lastOfType = {};

  private long sentTypes;

  ReadoutMeter(long run, String name, long nowMs) {
    this.run = run;
    this.name = ClientName.of(name);
    firstMs = nowMs;
  }

  void onArrival(FragmentTable rows, int first, int count, long lagMs, int ownDelayMs, long nowMs) {
    lastMs = nowMs;
    for (int row = first; row < first + count; row++) {
      if (rows.subdetector(row) < Limits.MAX_SUBDETECTORS) {
        subdetectors.set(rows.subdetector(row));
      }
      firstEvent = Progress.lower(firstEvent, rows.event(row));
      lastEvent = Progress.higher(lastEvent, rows.event(row));
      if (rows.type(row) != TriggerTypes.UNTYPED && rows.type(row) <= Limits.MAX_TYPES) {
        onTyped(rows.type(row), rows.event(row));
      }
    }
    ownDelay.onPut(ownDelayMs, nowMs);
    if (lagMs >= 0) {
      Second second = secondAt(nowMs);
      second.lagSumMs += lagMs;
      second.lagSamples++;
    }
  }

  private void onTyped(int type, long event) {
    if (type >= lastOfType.length) {
      lastOfType = Arrays.copyOf(lastOfType, type + 1);
    }
    lastOfType[type] = Progress.higher(lastOfType[type], event);
    sentTypes |= 1L << type;
  }

  private List<LastOfType> lastOfTypes() {
    return IntStream.range(0, lastOfType.length)
        .filter(type -> (sentTypes & 1L << type) != 0)
        .mapToObj(type -> new LastOfType(type, lastOfType[type]))
        .toList();
  }

  void onAnswer(FragmentTable rows, int first, int count, byte[] codes, long nowMs) {
    long saved = 0;
    long bytes = 0;
    long refused = 0;
    for (int row = first; row < first + count; row++) {
      boolean answered = codes[row] > Reply.Answers.AGAIN;
      if (codes[row] == Answer.SAVED.code()) {
        saved++;
        bytes += rows.length(row);
      } else if (answered) {
        refused++;
      }
      if (answered && codes[row] != Answer.FULL.code()) {
        settledEvent = Progress.higher(settledEvent, rows.event(row));
      }
    }
    Counts counts = new Counts(1, saved, bytes, refused);
    Second second = secondAt(nowMs);
    second.counts = second.counts.plus(counts);
    total = total.plus(counts);
  }

  private Second secondAt(long nowMs) {
    long number = Math.floorDiv(nowMs, 1000);
    if (seconds.isEmpty() || seconds.getLast().number != number) {
      if (seconds.size() > ReadoutReport.RECENT_SECONDS) {
        seconds.removeFirst();
      }
      seconds.add(new Second(number));
    }
    return seconds.getLast();
  }

  ReadoutReport report(long nowMs) {
    long now = Math.floorDiv(nowMs, 1000);
    Counts recent = Counts.NONE;
    for (Second second : seconds) {
      if (second.number < now && second.number >= now - ReadoutReport.RECENT_SECONDS) {
        recent = recent.plus(second.counts);
      }
    }
    return new ReadoutReport(
        run,
        name,
        subdetectors.toByteArray(),
        new Progress(firstEvent, settledEvent, lastEvent, lastOfTypes()),
        nowMs - firstMs,
        nowMs - lastMs,
        lagMs(),
        total,
        recent,
        ownDelay.ms(nowMs));
  }

  /** The median of the seconds' means, which one stall doesn't move. */
  private int lagMs() {
    long[] means =
        seconds.stream()
            .filter(second -> second.lagSamples > 0)
            .mapToLong(second -> second.lagSumMs / second.lagSamples)
            .sorted()
            .toArray();
    return means.length == 0 ? 0 : (int) Math.min(Integer.MAX_VALUE, means[(means.length - 1) / 2]);
  }
}
