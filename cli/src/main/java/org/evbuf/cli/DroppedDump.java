package org.evbuf.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.archive.Dump;
import org.evbuf.protocol.Action;
import org.evbuf.server.config.DumpReceipt;
import org.evbuf.server.inspect.DroppedEvents;
import org.jspecify.annotations.Nullable;

/**
 * The part of a dump that has a node's dropped puts and keeps. It is an archive of its own, as its
 * fragments may differ from those that the cluster has saved.
 */
final class DroppedDump {
  static final String FOLDER = "dropped";

  /** {@code freed} is how many more the node could not keep. */
  record Counts(long fragments, long damagedFragments, long keeps, long freed) {}

  private final Path folder;
  private @Nullable Dump dump;
  private long fragments;
  private long damagedFragments;
  private long keeps;

  DroppedDump(Path out) {
    folder = out.resolve(FOLDER);
  }

  void add(String name, DroppedEvents dropped) throws IOException {
    for (List<DroppedEvents.Event> events : dropped.layers()) {
      dump().add(events);
      fragments += events.stream().mapToLong(event -> event.saved().length).sum();
      damagedFragments += events.stream().mapToLong(DroppedEvents.Event::damagedFragments).sum();
    }
    if (!dropped.keeps().isEmpty()) {
      dump().addAccount(name, lines -> list(dropped.keeps(), lines));
      keeps += dropped.keeps().size();
    }
  }

  private static void list(List<Action> keeps, Writer out) throws IOException {
    out.write("run,event,streams\n");
    for (Action keep : keeps) {
      out.write(
          "%d,%s,\"%s\"\n"
              .formatted(keep.run(), Long.toUnsignedString(keep.event()), keep.stream()));
    }
  }

  private Dump dump() throws IOException {
    if (dump == null) {
      dump = new Dump(folder);
    }
    return dump;
  }

  int files() {
    return dump == null ? 0 : dump.files();
  }

  long damagedFragments() {
    return damagedFragments;
  }

  Counts counts(DumpReceipt receipt) {
    return new Counts(fragments, damagedFragments, keeps, receipt.dropped().freed());
  }

  /** See {@link Dump#readBack}. */
  void readBack() throws IOException {
    if (dump != null) {
      dump.readBack();
    }
  }
}
