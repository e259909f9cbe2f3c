package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.store.Item;

/**
 * What a group's replicated state has of its salvages: who survived the last, and what they cost.
 */
public final class Salvage extends Item {
  /** {@code mayLackGaps} is unused since format 13. */
  private record Saved(boolean open, List<Long> survivors, long salvagedMs, boolean mayLackGaps) {}

  private static final Codec<Saved> SAVED = Codec.of(Saved.class);
  private static final Codec<Gap> GAP = Codec.of(Gap.class);

  /** More than a checkpoint takes for a gap, or for a survivor. */
  private static final int ITEM_BYTES = 64;

  /** The slot of a gap that holds no events: its run was closed, but may have lost verdicts. */
  private static final int VERDICTS_ONLY = Integer.MAX_VALUE;

  private static final class GapItem extends Item {
    Gap gap;

    GapItem(Gap gap) {
      this.gap = gap;
    }

    @Override
    public void write(ByteBuf out) {
      GAP.write(out.writeByte(ItemKind.GAP.ordinal()), gap);
    }
  }

  private final EventIndex index;

  /** By run and then slot. */
  private final NavigableMap<Long, Map<Integer, GapItem>> gapsByRun = new TreeMap<>();

  private Saved saved = new Saved(false, List.of(), 0, false);

  Salvage(EventIndex index) {
    this.index = index;
  }

  /** Whether the group has yet to regain all its voters. */
  public boolean open() {
    return saved.open;
  }

  /** The nodes that ran with a replica at the last salvage, its heir among them. */
  public List<Long> survivors() {
    return saved.survivors;
  }

  /**
   * The heir calls it, before its state starts the new generation. The map names the heir, which
   * ends the earlier generations, so it has every run that they can have held.
   */
  public void begin(int group, List<Long> survivors, ClusterMap map, long nowMs) {
    save(new Saved(true, survivors, nowMs, false));
    index.payloads.repairAll();
    Queries queries = new Queries(index);
    Stream.concat(
            map.runs().stream()
                .filter(record -> !queries.closed(record.run()))
                .flatMap(record -> Stream.ofNullable(RunConfig.of(map, record, group))),
            index.active.all().stream().map(Run::config).filter(config -> !config.closed()))
        .forEach(config -> addGaps(group, config));
    for (Run run : index.active.inUse()) {
      if (!touched(run.number) && run.events.held().iterator().hasNext()) {
        index.snapshot.touch(
            set(new Gap(group, nowMs, 0, 0, run.config().placement(), VERDICTS_ONLY)));
      }
    }
  }

  /**
   * Makes the gaps of this salvage whole runs. A replica that has lost its log has taken in
   * uncommitted puts, so what it holds doesn't show how far it had come.
   */
  public void widenGaps() {
    for (GapItem item :
        gapItems().filter(each -> each.gap.salvagedMs() == saved.salvagedMs).toList()) {
      Gap gap = item.gap;
      index.snapshot.touch(
          set(new Gap(gap.group(), gap.salvagedMs(), 0, 0, gap.placement(), gap.slot())));
    }
  }

  /** Whether the run was unfinished at a salvage, which may have cost it events or verdicts. */
  boolean touched(long run) {
    return gapsByRun.containsKey(run);
  }

  /** A run that the controller has restored may be older than the salvage, though no map had it. */
  void onNewRun(int group, RunConfig config) {
    if (!saved.survivors.isEmpty() && config.revision() > RunRecord.RESTORED_REVISION) {
      addGaps(group, config);
    }
  }

  /** Only logs from before format 13 have that command. */
  void addWholeGap(int group, Command.AddGap missed) {
    index.snapshot.touch(
        set(new Gap(group, saved.salvagedMs, 0, 0, missed.placement(), missed.slot())));
  }

  private void addGaps(int group, RunConfig config) {
    config.heldSlots().forEach(slot -> addGap(group, config, slot));
  }

  private void addGap(int group, RunConfig config, int slot) {
    Run run = index.runs.active(config.run());
    Share share = run == null ? null : slot == config.slot() ? run.own : run.guests;
    long first = 0;
    long builtFrom = 0;
    if (share != null && share.begun > 0) {
      first = firstUnbuilt(share);
      builtFrom = share.gapless() ? share.lowest : first;
    }
    Gap earlier = gapsOf(config.run()).filter(gap -> gap.slot() == slot).findAny().orElse(null);
    if (earlier != null) {
      first = Long.compareUnsigned(earlier.firstEvent(), first) < 0 ? earlier.firstEvent() : first;
      builtFrom = earlier.builtFrom();
    }
    index.snapshot.touch(
        set(new Gap(group, saved.salvagedMs, builtFrom, first, config.placement(), slot)));
  }

  private static long firstUnbuilt(Share share) {
    return share.run.filling.all().stream()
        .map(event -> event.number)
        .filter(share::has)
        .min(Long::compareUnsigned)
        .orElse(share.highest + 1);
  }

  void end() {
    save(new Saved(false, saved.survivors, saved.salvagedMs, false));
  }

  private void save(Saved next) {
    saved = next;
    index.snapshot.touch(this);
  }

  /** A claimed event keeps its fragments, since its worker was told that it has them. */
  void drop(Payloads.Wanted keys) {
    for (PayloadKey key : PayloadKey.ofRows(keys.run(), new FragmentTable(keys.table()))) {
      Event event = index.find(key.run(), key.event());
      if (event != null
          && event.state != EventState.GONE
          && event.token == 0
          && key.isOf(event)
          && event.has(key.subdetector())) {
        drop(event, key.subdetector());
      }
    }
  }

  private void drop(Event event, int subdetector) {
    index.snapshot.touch(event);
    index.payloads.release(event, subdetector, subdetector + 1);
    event.drop(subdetector);
    if (event.state != EventState.FILLING) {
      index.snapshot.touch(event.run);
      event.run.incomplete += event.incomplete == Incomplete.NO ? 1 : 0;
      event.run.replayed -= event.incomplete == Incomplete.REPLAYED ? 1 : 0;
      event.incomplete = Incomplete.SALVAGED;
    }
  }

  /** A group that starts empty has a gap in every run that there ever was, so some are left out. */
  public List<Gap> listedGaps(ClusterMap map) {
    Predicate<Long> closed =
        run -> map.run(run).filter(record -> record.state() == RunRecord.State.CLOSED).isPresent();
    return Stream.concat(
            gapsByRun.descendingKeySet().stream().filter(closed).limit(Gap.LISTED_CLOSED_RUNS),
            gapsByRun.keySet().stream().filter(closed.negate()))
        .sorted()
        .flatMap(this::gapsOf)
        .toList();
  }

  Stream<Gap> gapsOf(long run) {
    return gapsByRun.getOrDefault(run, Map.of()).values().stream()
        .map(item -> item.gap)
        .filter(gap -> gap.slot() != VERDICTS_ONLY);
  }

  private Stream<GapItem> gapItems() {
    return gapsByRun.descendingMap().values().stream().flatMap(bySlot -> bySlot.values().stream());
  }

  private GapItem set(Gap gap) {
    GapItem item =
        gapsByRun
            .computeIfAbsent(gap.placement().run(), first -> new TreeMap<>())
            .computeIfAbsent(gap.slot(), first -> new GapItem(gap));
    item.gap = gap;
    return item;
  }

  Stream<Item> items() {
    return saved.survivors.isEmpty() ? Stream.empty() : Stream.concat(Stream.of(this), gapItems());
  }

  long snapshotBytes() {
    return (long) ITEM_BYTES * (saved.survivors.size() + 2 * gapsByRun.size());
  }

  long digest() {
    return saved.hashCode() + gapItems().mapToLong(item -> item.gap.hashCode()).sum();
  }

  @Override
  public void write(ByteBuf out) {
    SAVED.write(out.writeByte(ItemKind.SALVAGE.ordinal()), saved);
  }

  Item read(ItemKind kind, ByteBuf in) {
    if (kind == ItemKind.GAP) {
      return set(GAP.read(in));
    }
    saved = SAVED.read(in);
    return this;
  }
}
