package org.evbuf.server.controller;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RangeWidth.EventBytes;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.RunSummary;
import org.evbuf.protocol.SeenEvents;
import org.evbuf.protocol.SmallNumbers;
import org.evbuf.protocol.WriterNews;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Packed;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.support.Invariant;

/**
 * Each run's start, stop, busy time, refusals, spacing and unclosed writers: the part of the
 * controller's state that is not in the map, since it changes every second of a busy spell and no
 * node needs it.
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

  /** Set aside for the clocks, and for a run until it stops, so that a close needs no room. */
  private static final int ITEM_BYTES = 161;

  private static final Codec<Saved> SAVED = Codec.of(Saved.class);

  /**
   * The command that sets the clocks, and adds refusals, spacings and news of writers. One comes
   * just before each edit of a run, and so dates it.
   *
   * @param busyTime since the cluster was formed
   */
  public record Update(
      long nowMs,
      BusyTime busyTime,
      List<RefusalReport> reports,
      List<Spacing> spacings,
      Uptime uptime,
      List<WriterNews> writers,
      List<Long> silentWriters) {
    public static final Codec<Update> CODEC = Codec.ofUnit(Update.class);

    @FormerComponents(before = 4)
    Update(long unusedMark, long nowMs, BusyTime busyTime, List<RefusalReport> reports) {
      this(nowMs, busyTime, reports, List.of());
    }

    @FormerComponents(before = 8)
    Update(long nowMs, BusyTime busyTime, List<RefusalReport> reports, List<Spacing> spacings) {
      this(nowMs, busyTime, reports, spacings, Uptime.UNKNOWN, List.of());
    }

    @FormerComponents(before = 12)
    Update(
        long nowMs,
        BusyTime busyTime,
        List<RefusalReport> reports,
        List<Spacing> spacings,
        Uptime uptime,
        List<WriterNews> writers) {
      this(nowMs, busyTime, reports, spacings, uptime, writers, List.of());
    }
  }

  /** A run's present spacing, with the count of all its events so far. */
  public record Spacing(long run, SeenEvents seen) {}

  /** An item of a checkpoint, after its two marks. */
  public sealed interface Saved {}

  /**
   * The last update's clocks, and each client's or writer's last report: its id, then its sequence
   * number.
   */
  @Tag(1)
  public record Clocks(
      long nowMs, BusyTime busyTime, List<Long> lastReports, long uptimeMs, Uptime.Settled settled)
      implements Saved {
    @FormerComponents(before = 13)
    Clocks(long nowMs, BusyTime busyTime, List<Long> lastReports, long uptimeMs) {
      this(
          nowMs,
          busyTime,
          lastReports,
          uptimeMs,
          new Uptime.Settled(nowMs, uptimeMs, busyTime.totalMs(), List.of()));
    }

    @FormerComponents(before = 8)
    Clocks(long nowMs, BusyTime busyTime, List<Long> lastReports) {
      this(nowMs, busyTime, lastReports, 0);
    }
  }

  /** The {@link UnclosedWriters}. */
  @Tag(3)
  public record Writers(List<UnclosedWriters.Ended> ended) implements Saved {}

  /** Those of them that are still connected. */
  @Tag(5)
  public record ConnectedWriters(List<UnclosedWriters.Ended> writers) implements Saved {}

  /**
   * A run, with what the cluster's busy time was at its start and at its stop. Disk formats before
   * 9 stored it as it is.
   *
   * @param unlisted its unclosed writers that are no longer among the {@link UnclosedWriters}
   */
  @Tag(2)
  public record Run(
      long run,
      long startedMs,
      long stoppedMs,
      BusyTime atStart,
      BusyTime atStop,
      RefusalCounts refused,
      SeenEvents spacing,
      int unlisted)
      implements Saved {
    @FormerComponents(before = 8)
    Run(
        long run,
        long startedMs,
        long stoppedMs,
        BusyTime atStart,
        BusyTime atStop,
        RefusalCounts refused,
        SeenEvents spacing) {
      this(run, startedMs, stoppedMs, atStart, atStop, refused, spacing, 0);
    }

    @FormerComponents(before = 4)
    Run(
        long run,
        long startedMs,
        long stoppedMs,
        BusyTime atStart,
        BusyTime atStop,
        RefusalCounts refused) {
      this(run, startedMs, stoppedMs, atStart, atStop, refused, SeenEvents.NONE);
    }

    Run stopped(long nowMs, BusyTime busyTime) {
      return new Run(run, startedMs, nowMs, atStart, busyTime, refused, spacing, unlisted);
    }

    Run plus(RefusalCounts more) {
      return new Run(
          run, startedMs, stoppedMs, atStart, atStop, refused.plus(more), spacing, unlisted);
    }

    /** An outage that began at {@code fromMs} has been found only after its start or its stop. */
    Run afterOutage(long fromMs, long outageMs) {
      LongUnaryOperator partBefore = ms -> Math.max(0, Math.min(outageMs, ms - fromMs));
      return new Run(
          run,
          startedMs,
          stoppedMs,
          atStart.plus(BusySignal.Cause.STOPPED, partBefore.applyAsLong(startedMs)),
          atStop.plus(BusySignal.Cause.STOPPED, partBefore.applyAsLong(stoppedMs)),
          refused,
          spacing,
          unlisted);
    }

    Run plusUnlisted() {
      return new Run(run, startedMs, stoppedMs, atStart, atStop, refused, spacing, unlisted + 1);
    }

    int snapshotBytes() {
      int bytes = 2 * Long.BYTES + SAVED.encode(PackedRun.of(this)).length;
      return stoppedMs == 0 ? Math.max(bytes, ITEM_BYTES) : bytes;
    }

    Run followedBy(SeenEvents later) {
      return new Run(
          run, startedMs, stoppedMs, atStart, atStop, refused, spacing.followedBy(later), unlisted);
    }
  }

  /** A {@link Run} as it is stored. It stays for good, and most of its numbers are small. */
  @Tag(4)
  public record PackedRun(@Packed(SmallNumbers.class) List<Long> numbers) implements Saved {
    static PackedRun of(Run run) {
      return new PackedRun(
          List.of(
              run.run,
              run.startedMs,
              run.stoppedMs - run.startedMs,
              run.atStart.fullMs(),
              run.atStart.overloadedMs(),
              run.atStart.stoppedMs(),
              run.atStop.fullMs(),
              run.atStop.overloadedMs(),
              run.atStop.stoppedMs(),
              run.refused.full(),
              run.refused.overloaded(),
              run.refused.noMajority(),
              run.refused.closed(),
              run.refused.inDoubt(),
              run.spacing.events(),
              run.spacing.logSum(),
              run.spacing.bytes(),
              (long) run.unlisted));
    }

    Run unpacked() {
      Iterator<Long> in = numbers.iterator();
      long run = in.next();
      long startedMs = in.next();
      return new Run(
          run,
          startedMs,
          startedMs + in.next(),
          new BusyTime(in.next(), in.next(), in.next()),
          new BusyTime(in.next(), in.next(), in.next()),
          new RefusalCounts(in.next(), in.next(), in.next(), in.next(), in.next()),
          new SeenEvents(in.next(), in.next(), in.next()),
          in.next().intValue());
    }
  }

  private static final class RunItem extends Item {
    Run run;

    RunItem(Run run) {
      this.run = run;
    }

    @Override
    public void write(ByteBuf out) {
      writeItem(out, PackedRun.of(run));
    }
  }

  private final IncrementalSnapshot snapshot;
  private final Map<Long, RunItem> runs = new TreeMap<>();

  /** Those with enough events or bytes to say something of the next. */
  private final Map<Long, Run> longRuns = new TreeMap<>();

  /** By client or writer, the least recent first. */
  private final Map<Long, Long> lastReports = new LinkedHashMap<>();

  private final UnclosedWriters unclosed = new UnclosedWriters();
  private long nowMs;
  private long uptimeMs;
  private Uptime.Settled settled = new Uptime.Settled(0, 0, 0, List.of());
  private RefusalCounts refused = RefusalCounts.NONE;
  private long runBytes;
  private BusyTime busyTime = BusyTime.NONE;

  private final Item clocksItem =
      new Item() {
        @Override
        public void write(ByteBuf out) {
          writeItem(out, clocks());
        }
      };

  private final Item writersItem =
      new Item() {
        @Override
        public void write(ByteBuf out) {
          writeItem(out, new Writers(unclosed.all()));
        }
      };

  private final Item connectedItem =
      new Item() {
        @Override
        public void write(ByteBuf out) {
          writeItem(out, new ConnectedWriters(unclosed.allConnected()));
        }
      };

  RunSummaries(IncrementalSnapshot snapshot) {
    this.snapshot = snapshot;
  }

  static boolean isUpdate(byte[] command) {
    return command[Codec.namesLevel(command[0]) ? 1 : 0] < 0;
  }

  static boolean isItem(ByteBuf in) {
    return in.getLong(in.readerIndex() + Long.BYTES) == MARK;
  }

  private static void writeItem(ByteBuf out, Saved saved) {
    SAVED.write(out.writeLong(MARK).writeLong(MARK), saved);
  }

  /** The cluster's, as of the last update. */
  public long uptimeMs() {
    return uptimeMs;
  }

  /**
   * Whether updates must keep coming, so that a gap between two shows an outage, and a restart
   * doesn't begin a zone's time out anew.
   */
  public boolean needsUpdates(ClusterMap map) {
    return takesData(map) || isUnsettled() || map.nodes().stream().anyMatch(ClusterMap.Node::out);
  }

  private boolean isUnsettled() {
    return settled.nowMs() != nowMs;
  }

  private static boolean takesData(ClusterMap map) {
    return map.runTable().unclosed().stream().anyMatch(run -> run.state() == RunRecord.State.OPEN);
  }

  /** The cluster's, as of the last update. */
  public BusyTime busyTime() {
    return busyTime;
  }

  /** The sum over all runs. */
  public RefusalCounts refused() {
    return refused;
  }

  public List<Long> connectedWriters() {
    return unclosed.allConnected().stream().map(UnclosedWriters.Ended::writer).toList();
  }

  public RunSummary of(RunRecord record, long askedMs) {
    RunItem item = runs.get(record.run());
    if (item == null) {
      return RunSummary.UNRECORDED;
    }
    Run run = item.run;
    BusyTime end = record.state() == RunRecord.State.OPEN ? busyTime : run.atStop;
    List<RunSummary.UnclosedWriter> writers = unclosed.of(run.run, askedMs);
    return new RunSummary(
        run.startedMs,
        run.stoppedMs,
        end.since(run.atStart),
        run.refused,
        run.spacing.roundedSpacing(),
        run.unlisted + writers.size(),
        writers);
  }

  /** Over how many of the run's events its spacing is known. */
  public long measuredEvents(long run) {
    RunItem item = runs.get(run);
    return item == null ? 0 : item.run.spacing.events();
  }

  /** The spacing of the last long run with so many subdetectors, if there was one. */
  public long usualSpacing(ClusterMap map, int subdetectors) {
    return longRunsOf(map, subdetectors)
        .filter(run -> run.spacing.events() >= LONG_RUN_EVENTS)
        .max(Comparator.comparingLong(Run::startedMs))
        .map(last -> last.spacing.roundedSpacing())
        .orElse((long) RunSettings.UNKNOWN_SPACING);
  }

  /**
   * The mean size of the events of all long runs with so many subdetectors, and of the last. So a
   * calibration with large events doesn't narrow the ranges of the next physics run.
   */
  public EventBytes usualEventBytes(ClusterMap map, int subdetectors) {
    List<Run> alike = longRunsOf(map, subdetectors).toList();
    SeenEvents all = alike.stream().map(Run::spacing).reduce(SeenEvents.NONE, SeenEvents::plus);
    return alike.stream()
        .max(Comparator.comparingLong(Run::startedMs))
        .map(last -> EventBytes.between(last.spacing.eventBytes(), all.eventBytes()))
        .orElse(EventBytes.UNKNOWN);
  }

  private Stream<Run> longRunsOf(ClusterMap map, int subdetectors) {
    return longRuns.values().stream()
        .filter(
            each ->
                map.run(each.run).stream()
                    .anyMatch(run -> run.settings().subdetectors() == subdetectors));
  }

  void apply(Update update, ClusterMap map) {
    setClocks(update, takesData(map) || isUnsettled());
    // A run that an older version opened, or whose summary a salvage lost, counts from here.
    map.runTable().unclosed().forEach(run -> itemOf(run.run()));
    for (RefusalReport report : update.reports) {
      if (isNew(report.client(), report.sequence())) {
        report.runs().stream()
            .filter(counted -> map.run(counted.run()).isPresent())
            .forEach(this::addRefusals);
      }
    }
    update.spacings.forEach(later -> save(itemOf(later.run).run.followedBy(later.seen)));
    applyToWriters(update, map);
  }

  private void applyToWriters(Update update, ClusterMap map) {
    LongConsumer onUnlisted = run -> save(itemOf(run).run.plusUnlisted());
    update.silentWriters.forEach(writer -> unclosed.onSilent(writer, onUnlisted));
    for (WriterNews news : update.writers) {
      // Only the news that a writer is connected is repeated.
      if (map.run(news.run()).isPresent()
          && noteReport(news.writer(), news.sequence())
              < news.sequence() + (news.connected() ? 1 : 0)) {
        itemOf(news.run());
        unclosed.apply(news, nowMs, onUnlisted);
      }
    }
    if (!update.writers.isEmpty() || !update.silentWriters.isEmpty()) {
      snapshot.touch(writersItem);
      snapshot.touch(connectedItem);
    }
  }

  private void addRefusals(RefusalReport.OfRun counted) {
    save(itemOf(counted.run()).run.plus(counted.counts()));
  }

  /**
   * Time in which no node ran counts as stopped, as far as it isn't counted already. Time in doubt
   * is settled afterwards, by the uptime of those that were out of reach.
   */
  private void setClocks(Update update, boolean wasDue) {
    busyTime = busyTime.max(update.busyTime);
    uptimeMs = Math.max(uptimeMs, update.uptime.clusterMs());
    if (!wasDue || !update.uptime.inDoubt()) {
      long outageMs =
          wasDue ? update.uptime.outageSince(settled, update.nowMs, busyTime.totalMs()) : 0;
      if (outageMs > 0 && isUnsettled()) {
        runs.values().stream()
            .map(item -> item.run)
            .filter(run -> Math.max(run.startedMs, run.stoppedMs) > settled.nowMs())
            .toList()
            .forEach(run -> save(run.afterOutage(settled.nowMs(), outageMs)));
      }
      busyTime = busyTime.plus(BusySignal.Cause.STOPPED, outageMs);
      settled =
          new Uptime.Settled(update.nowMs, uptimeMs, busyTime.totalMs(), update.uptime.boots());
    }
    nowMs = update.nowMs;
    snapshot.touch(clocksItem);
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

  private boolean isNew(long source, long sequence) {
    return sequence > noteReport(source, sequence);
  }

  /** Returns the source's highest sequence number before this one. */
  private long noteReport(long source, long sequence) {
    long last = Objects.requireNonNullElse(lastReports.remove(source), Long.MIN_VALUE);
    lastReports.put(source, Math.max(last, sequence));
    if (lastReports.size() > MAX_CLIENTS) {
      lastReports.remove(lastReports.keySet().iterator().next());
    }
    return last;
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
    RefusalCounts had = before == null ? RefusalCounts.NONE : before.run.refused;
    refused = refused.minus(had).plus(run.refused);
    runBytes += run.snapshotBytes() - (before == null ? 0 : before.run.snapshotBytes());
    RunItem item = runs.computeIfAbsent(run.run, any -> new RunItem(run));
    item.run = run;
    // Only as their number doubles, since it encodes them all.
    if (before == null && Integer.bitCount(runs.size()) == 1) {
      Invariant.check(
          runBytes == runs.values().stream().mapToLong(each -> each.run.snapshotBytes()).sum(),
          "runs' summaries are miscounted");
    }
    if (run.spacing.events() >= LONG_RUN_EVENTS
        || run.spacing.bytes() >= RangeWidth.MAX_RANGE_BYTES) {
      longRuns.put(run.run, run);
    }
    return item;
  }

  private Clocks clocks() {
    List<Long> pairs = new ArrayList<>();
    lastReports.forEach((client, sequence) -> pairs.addAll(List.of(client, sequence)));
    return new Clocks(nowMs, busyTime, pairs, uptimeMs, settled);
  }

  Item readItem(ByteBuf in) {
    Saved saved = SAVED.read(in.skipBytes(2 * Long.BYTES));
    if (saved instanceof PackedRun packed) {
      return set(packed.unpacked());
    } else if (saved instanceof Run run) {
      return set(run);
    } else if (saved instanceof Writers writers) {
      unclosed.replaceAll(writers.ended);
      return writersItem;
    } else if (saved instanceof ConnectedWriters connected) {
      unclosed.replaceConnected(connected.writers);
      return connectedItem;
    }
    Clocks clocks = (Clocks) saved;
    nowMs = clocks.nowMs;
    uptimeMs = clocks.uptimeMs;
    settled = clocks.settled;
    busyTime = clocks.busyTime;
    lastReports.clear();
    for (int i = 0; i < clocks.lastReports.size(); i += 2) {
      lastReports.put(clocks.lastReports.get(i), clocks.lastReports.get(i + 1));
    }
    return clocksItem;
  }

  Stream<Item> items() {
    return nowMs == 0
        ? Stream.of()
        : Stream.concat(Stream.of(clocksItem, writersItem, connectedItem), runs.values().stream());
  }

  long snapshotBytes() {
    return nowMs == 0
        ? 0
        : ITEM_BYTES
            + runBytes
            + 2L * Long.BYTES * (lastReports.size() + settled.boots().size())
            + unclosed.encodedBytes();
  }

  long digest() {
    return runs.values().stream()
        .mapToLong(item -> item.run.hashCode())
        .reduce(
            Objects.hash(clocks(), unclosed.all(), unclosed.allConnected()),
            (digest, run) -> 31 * digest + run);
  }
}
