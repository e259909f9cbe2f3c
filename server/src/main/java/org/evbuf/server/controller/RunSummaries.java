package org.evbuf.server.controller;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.SeenSpacing;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;

/**
 * Each run's start, stop, busy time, refusals and spacing: the part of the controller's state that
 * is not in the map, since it changes every second of a busy spell and no node needs it.
 *
 * <p>The map's own item and edits have no tag. They begin with a version, as their first or second
 * number, so these begin with negative numbers in those places.
 */
public final class RunSummaries {
  private static final long MARK = -1;

  /** A client repeats a report only until it is answered, so the latest clients are enough. */
  private static final int MAX_CLIENTS = 4096;

  /** More than a calibration takes, so that the spacing is that of the detector's own trigger. */
  private static final int LONG_RUN_EVENTS = 20_000;

  private static final int ITEM_BYTES = 148;
  private static final Codec<Saved> SAVED = Codec.of(Saved.class);

  /**
   * The command that sets the clocks, and adds refusals and spacings. One comes just before each
   * edit of a run, and so dates it.
   *
   * @param busyTime since the cluster was formed
   */
  public record Update(
      long nowMs, BusyTime busyTime, List<RefusalReport> reports, List<Spacing> spacings) {
    public static final Codec<Update> CODEC = Codec.of(Update.class);

    @FormerComponents(before = 4)
    Update(long unusedMark, long nowMs, BusyTime busyTime, List<RefusalReport> reports) {
      this(nowMs, busyTime, reports, List.of());
    }
  }

  /** A run's present spacing, with the count of all its events so far. */
  public record Spacing(long run, SeenSpacing seen) {}

  /** An item of a checkpoint, after its two marks. */
  public sealed interface Saved {}

  /** The last update's clocks, and each client's last report: its id, then its sequence number. */
  @Tag(1)
  public record Clocks(long nowMs, BusyTime busyTime, List<Long> lastReports) implements Saved {}

  /** A run, with what the cluster's busy time was at its start and at its stop. */
  @Tag(2)
  public record Run(
      long run,
      long startedMs,
      long stoppedMs,
      BusyTime atStart,
      BusyTime atStop,
      RefusalCounts refused,
      SeenSpacing spacing)
      implements Saved {
    @FormerComponents(before = 4)
    Run(
        long run,
        long startedMs,
        long stoppedMs,
        BusyTime atStart,
        BusyTime atStop,
        RefusalCounts refused) {
      this(run, startedMs, stoppedMs, atStart, atStop, refused, SeenSpacing.NONE);
    }

    Run stopped(long nowMs, BusyTime busyTime) {
      return new Run(run, startedMs, nowMs, atStart, busyTime, refused, spacing);
    }

    Run plus(RefusalCounts more) {
      return new Run(run, startedMs, stoppedMs, atStart, atStop, refused.plus(more), spacing);
    }

    long unservedPuts() {
      return refused.noMajority() + refused.inDoubt();
    }

    Run followedBy(SeenSpacing later) {
      return new Run(
          run, startedMs, stoppedMs, atStart, atStop, refused, spacing.followedBy(later));
    }
  }

  private static final class RunItem extends Item {
    Run run;

    RunItem(Run run) {
      this.run = run;
    }

    @Override
    public void write(ByteBuf out) {
      SAVED.write(out.writeLong(MARK).writeLong(MARK), run);
    }
  }

  private final IncrementalSnapshot snapshot;
  private final Map<Long, RunItem> runs = new TreeMap<>();
  private final Map<Long, Run> longRuns = new TreeMap<>();

  /** By client, the least recent first. */
  private final Map<Long, Long> lastReports = new LinkedHashMap<>();

  private long nowMs;
  private long unservedPuts;
  private BusyTime busyTime = BusyTime.NONE;

  private final Item clocksItem =
      new Item() {
        @Override
        public void write(ByteBuf out) {
          SAVED.write(out.writeLong(MARK).writeLong(MARK), clocks());
        }
      };

  RunSummaries(IncrementalSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  static boolean isUpdate(byte[] command) {
    return command[0] < 0;
  }

  static boolean isItem(ByteBuf in) {
    return in.getLong(in.readerIndex() + Long.BYTES) == MARK;
  }

  /** The cluster's, as of the last update. */
  public BusyTime busyTime() {
    return busyTime;
  }

  /** The puts of all runs that found no majority, or ended in doubt. */
  public long unservedPuts() {
    return unservedPuts;
  }

  public RunSummary of(RunRecord record) {
    RunItem item = runs.get(record.run());
    if (item == null) {
      return RunSummary.UNRECORDED;
    }
    Run run = item.run;
    BusyTime end = record.state() == RunRecord.State.OPEN ? busyTime : run.atStop;
    return new RunSummary(
        run.startedMs, run.stoppedMs, end.since(run.atStart), run.refused, run.spacing.rounded());
  }

  /** Over how many of the run's events its spacing is known. */
  public long measuredEvents(long run) {
    RunItem item = runs.get(run);
    return item == null ? 0 : item.run.spacing.events();
  }

  /** The spacing of the last long run with so many subdetectors, if there was one. */
  public long usualSpacing(ClusterMap map, int subdetectors) {
    return longRuns.values().stream()
        .filter(
            each ->
                map.run(each.run).stream()
                    .anyMatch(run -> run.settings().subdetectors() == subdetectors))
        .max(Comparator.comparingLong(Run::startedMs))
        .map(last -> last.spacing.rounded())
        .orElse((long) RunSettings.UNKNOWN_SPACING);
  }

  void apply(Update update, ClusterMap map) {
    nowMs = update.nowMs;
    busyTime = busyTime.max(update.busyTime);
    snapshot.touch(clocksItem);
    // A run that an older version opened, or whose summary a salvage lost, counts from here.
    map.runTable().unclosed().forEach(run -> itemOf(run.run()));
    for (RefusalReport report : update.reports) {
      if (isNew(report)) {
        report.runs().stream()
            .filter(counted -> map.run(counted.run()).isPresent())
            .forEach(counted -> save(itemOf(counted.run()).run.plus(counted.counts())));
      }
    }
    update.spacings.forEach(later -> save(itemOf(later.run).run.followedBy(later.seen)));
  }

  /** Dates the runs that an edit has opened or begun to close. */
  void onEdit(ClusterMap before, MapEdit edit) {
    if (nowMs == 0) {
      return;
    }
    for (RunRecord record : edit.runs()) {
      RunRecord.State was = before.run(record.run()).map(RunRecord::state).orElse(null);
      if (was == null) {
        save(new Run(record.run(), nowMs, 0, busyTime, busyTime, RefusalCounts.NONE));
      }
      if (record.state() != RunRecord.State.OPEN && (was == null || was == RunRecord.State.OPEN)) {
        save(itemOf(record.run()).run.stopped(nowMs, busyTime));
      }
    }
  }

  private boolean isNew(RefusalReport report) {
    long last = Objects.requireNonNullElse(lastReports.remove(report.client()), Long.MIN_VALUE);
    lastReports.put(report.client(), Math.max(last, report.sequence()));
    if (lastReports.size() > MAX_CLIENTS) {
      lastReports.remove(lastReports.keySet().iterator().next());
    }
    return report.sequence() > last;
  }

  private RunItem itemOf(long run) {
    RunItem item = runs.get(run);
    return item != null ? item : save(new Run(run, 0, 0, busyTime, busyTime, RefusalCounts.NONE));
  }

  private RunItem save(Run run) {
    RunItem item = set(run);
    snapshot.touch(item);
    return item;
  }

  private RunItem set(Run run) {
    RunItem before = runs.get(run.run);
    unservedPuts += run.unservedPuts() - (before == null ? 0 : before.run.unservedPuts());
    RunItem item = runs.computeIfAbsent(run.run, any -> new RunItem(run));
    item.run = run;
    if (run.spacing.events() >= LONG_RUN_EVENTS) {
      longRuns.put(run.run, run);
    }
    return item;
  }

  private Clocks clocks() {
    List<Long> pairs = new ArrayList<>();
    lastReports.forEach((client, sequence) -> pairs.addAll(List.of(client, sequence)));
    return new Clocks(nowMs, busyTime, pairs);
  }

  Item readItem(ByteBuf in) {
    Saved saved = SAVED.read(in.skipBytes(2 * Long.BYTES));
    if (saved instanceof Run run) {
      return set(run);
    }
    Clocks clocks = (Clocks) saved;
    nowMs = clocks.nowMs;
    busyTime = clocks.busyTime;
    lastReports.clear();
    for (int i = 0; i < clocks.lastReports.size(); i += 2) {
      lastReports.put(clocks.lastReports.get(i), clocks.lastReports.get(i + 1));
    }
    return clocksItem;
  }

  Stream<Item> items() {
    return nowMs == 0 ? Stream.of() : Stream.concat(Stream.of(clocksItem), runs.values().stream());
  }

  long snapshotBytes() {
    return nowMs == 0 ? 0 : ITEM_BYTES * (runs.size() + 1L) + 2L * Long.BYTES * lastReports.size();
  }

  long digest() {
    return runs.values().stream()
        .mapToLong(item -> item.run.hashCode())
        .reduce(clocks().hashCode(), (digest, run) -> 31 * digest + run);
  }
}
