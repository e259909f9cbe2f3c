package org.evbuf.cli;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.StoredEvent.Progress;
import org.evbuf.server.events.StoredEvents;

/** Counts what a dump has written, and lists what its node knew of but couldn't give. */
final class DumpAccount {
  /** The first four counts are of events, of which the unconfirmed are among the others. */
  record Run(
      long run,
      long filling,
      long unfiltered,
      long kept,
      long unconfirmed,
      long bytes,
      long lackingFragments,
      long damagedFragments) {
    static Run of(long run, StoredEvents.Held event) {
      return new Run(
          run,
          event.progress() == Progress.FILLING ? 1 : 0,
          event.progress() == Progress.UNFILTERED ? 1 : 0,
          event.progress() == Progress.KEPT ? 1 : 0,
          event.unconfirmed() ? 1 : 0,
          event.payloadBytes(),
          event.lacking().length,
          event.damaged().length);
    }

    Run plus(Run other) {
      return new Run(
          run,
          filling + other.filling,
          unfiltered + other.unfiltered,
          kept + other.kept,
          unconfirmed + other.unconfirmed,
          bytes + other.bytes,
          lackingFragments + other.lackingFragments,
          damagedFragments + other.damagedFragments);
    }
  }

  private final Map<Long, Run> runs = new TreeMap<>();

  List<Run> runs() {
    return List.copyOf(runs.values());
  }

  long damagedFragments() {
    return runs.values().stream().mapToLong(Run::damagedFragments).sum();
  }

  /** Call it once the events have been written, since only reading them finds their damage. */
  void add(StoredEvents events, Writer out) throws IOException {
    out.write("run,first_event,last_event,subdetector,fate\n");
    for (StoredEvents.Held event : events.held()) {
      Grant key = event.grant();
      runs.merge(key.run(), Run.of(key.run(), event), Run::plus);
      for (int subdetector : event.lacking()) {
        line(out, key.run(), key.event(), key.event(), subdetector + ",lacking");
      }
      for (int subdetector : event.damaged()) {
        line(out, key.run(), key.event(), key.event(), subdetector + ",damaged");
      }
    }
    events.listFinished(
        (run, first, last, certain) ->
            line(out, run, first, last, certain ? ",finished" : ",maybe-finished"));
  }

  private static void line(Writer out, long run, long firstEvent, long lastEvent, String rest) {
    try {
      out.write(
          run
              + ","
              + Long.toUnsignedString(firstEvent)
              + ","
              + Long.toUnsignedString(lastEvent)
              + ","
              + rest
              + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
