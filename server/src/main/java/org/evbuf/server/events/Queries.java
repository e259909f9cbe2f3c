package org.evbuf.server.events;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.LoggedRun;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.SlotTotal;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.server.store.Room;
import org.evbuf.server.support.CoverageMark;
import org.jspecify.annotations.Nullable;

/** Reads a group's applied state. Whether that is current is the caller's concern. */
public final class Queries {
  /** The most events that one page of a read looks at, however little it selects. */
  private static final int MAX_PAGE_EVENTS = Limits.MAX_BATCH_FRAGMENTS;

  private final EventIndex index;

  Queries(EventIndex index) {
    this.index = index;
  }

  public @Nullable RunConfig config(long run) {
    Run found = index.runs.get(run);
    return found == null ? null : found.config();
  }

  /**
   * The answer to a put that would store nothing, or null if it would be stored. Such an answer
   * holds for good, so it needs no log entry and no proof of ownership. {@code SAVED} says only
   * that nothing shows a conflict, unless the row {@link #isProvenRepeat}.
   */
  public @Nullable Answer settledAnswer(long run, FragmentTable rows, int row) {
    Run found = index.runs.get(run);
    return found == null
        ? null
        : settledAnswer(found, found.events.get(rows.event(row)), rows, row);
  }

  /** Whether fingerprints show that the row has the value that was saved. */
  public boolean isProvenRepeat(long run, FragmentTable rows, int row) {
    Event event = index.find(run, rows.event(row));
    return event != null && event.compare(rows, row) == Likeness.SAME;
  }

  /** Whether the row's saved fragment is on this node's disk, and no longer in its memory. */
  public boolean isOnDiskOnly(long run, FragmentTable rows, int row) {
    Event event = index.find(run, rows.event(row));
    int subdetector = rows.subdetector(row);
    return event != null
        && event.stores(subdetector)
        && !index.payloads.inMemory(event.position(subdetector));
  }

  /** Empty until an owner has logged one. */
  public OptionalLong fingerprintKey() {
    long key = index.fingerprintKey.value;
    return key == FingerprintKey.NONE ? OptionalLong.empty() : OptionalLong.of(key);
  }

  /**
   * Whether the put repeats a fragment whose copy here is missing or damaged. That is worth storing
   * again if there is room, as the readout may have the last good one.
   */
  public boolean mends(long run, FragmentTable rows, int row) {
    Event event = index.payloads.lackingBytes() > 0 ? index.find(run, rows.event(row)) : null;
    int subdetector = rows.subdetector(row);
    return event != null
        && settledAnswer(event.run, event, rows, row) == Answer.SAVED
        && event.lacks(subdetector)
        && (index.payloads.repairing() || index.payloads.seemsLost(event, subdetector));
  }

  /**
   * Takes the codes of a put's rows, in which {@code SAVED} stands for a repeat that isn't stored
   * again. One that {@link #mends} is {@link Reply.Answers#UNVERIFIED} instead, until a peer has
   * given an intact copy. That is fetched as for a read.
   */
  public void verifyRepeats(long run, FragmentTable rows, byte[] codes) {
    List<PayloadCache.Key> unseen = new ArrayList<>(0);
    for (int row = 0; row < codes.length && index.payloads.lackingBytes() > 0; row++) {
      boolean mends = codes[row] == Answer.SAVED.code() && mends(run, rows, row);
      Event event = mends ? index.find(run, rows.event(row)) : null;
      if (event != null && index.payloads.cache.get(event, rows.subdetector(row)) == null) {
        codes[row] = Reply.Answers.UNVERIFIED;
        unseen.add(new PayloadCache.Key(event, rows.subdetector(row)));
      }
    }
    if (!unseen.isEmpty()) {
      index.payloads.misses.add(unseen);
    }
  }

  public FragmentSet selectNothing() {
    return new FragmentSet(index.payloads);
  }

  /** Adds the saved fragment of a put's row, unless it is empty, freed or deleted. */
  public boolean addIfHeld(FragmentSet copies, long run, FragmentTable rows, int row) {
    Event event = index.find(run, rows.event(row));
    int subdetector = rows.subdetector(row);
    return event != null
        && (event.stores(subdetector) || event.lacks(subdetector))
        && copies.add(event, subdetector, Limits.MAX_BATCH_BYTES);
  }

  static @Nullable Answer settledAnswer(
      Run run, @Nullable Event event, FragmentTable rows, int row) {
    if (!run.types.declared.admit(rows.type(row), rows.subdetector(row))) {
      return Answer.INVALID;
    } else if (event == null) {
      return switch (run.traceOf(rows.event(row))) {
        case FINISHED -> Answer.FINISHED;
        case UNCERTAIN -> Answer.TOO_LATE;
        case NONE -> untracedAnswer(run, rows.event(row));
      };
    }
    if (isOfAnotherType(event, rows, row)) {
      CoverageMark.WRONG_TYPE_REFUSED.reached();
      return Answer.WRONG_TYPE;
    } else if (event.savedLength(rows.subdetector(row)) < 0) {
      return event.state == EventState.FILLING ? null : Answer.EVENT_CLOSED;
    }
    if (event.state == EventState.GONE) {
      CoverageMark.RETRY_AFTER_DELETE.reached();
    }
    return event.compare(rows, row) == Likeness.OTHER ? Answer.CONFLICT : Answer.SAVED;
  }

  private static boolean isOfAnotherType(Event event, FragmentTable rows, int row) {
    return event.type != rows.type(row);
  }

  private static @Nullable Answer untracedAnswer(Run run, long event) {
    return switch (run.config().closureOf(event)) {
      case NO -> null;
      case RUN_CLOSED -> Answer.RUN_CLOSED;
      default -> Answer.EVENT_CLOSED;
    };
  }

  /** Whether the run is known, and not yet retired. */
  public boolean active(long run) {
    return index.runs.active(run) != null;
  }

  public boolean closed(long run) {
    Run active = index.runs.active(run);
    return active != null ? active.config().closed() : index.runs.isRetired(run);
  }

  public boolean discarding(long run) {
    Run found = index.runs.get(run);
    return found != null && found.discarding;
  }

  /** How long the fragment's event has waited for it, or -1 if it waits no more. */
  public long waitedMs(long run, FragmentTable rows, int row) {
    Run found = index.runs.active(run);
    if (found == null || rows.subdetector(row) >= found.subdetectors()) {
      return -1;
    }
    Event event = found.events.get(rows.event(row));
    if (event == null) {
      return 0;
    }
    boolean awaited =
        event.state == EventState.FILLING
            && !isOfAnotherType(event, rows, row)
            && !event.has(rows.subdetector(row));
    return awaited ? index.clockMs.getAsLong() - event.sinceMs : -1;
  }

  public boolean begun(long run, long event) {
    return (begunAround(run, event) & (1L << event)) != 0;
  }

  /** Equal for the events that {@link #begunAround} gives together. */
  public static long wordOf(long event) {
    return EventTable.keyOf(event);
  }

  /**
   * {@link #begun} for the 64 numbers that differ from this in the lowest six bits, which say where
   * each one's bit is.
   */
  public long begunAround(long run, long event) {
    Run found = index.runs.active(run);
    return found == null ? 0 : found.events.presentAround(event);
  }

  /** Whether the event has begun, and waits for no fragments but these. */
  public boolean waitsOnlyFor(long run, long event, int[] subdetectors) {
    Event found = index.find(run, event);
    if (found == null || found.state != EventState.FILLING) {
      return found != null;
    } else if (found.fragments + subdetectors.length + found.run.leftOut().of(event).cardinality()
        < found.cellCount) {
      return false;
    }
    BitSet awaited = found.run.awaitedBy(event, found.type);
    Arrays.stream(subdetectors).forEach(awaited::clear);
    return awaited.isEmpty();
  }

  public boolean holds(long run, long event, long token) {
    Event found = index.find(run, event);
    return found != null && token != 0 && found.token == token;
  }

  public long receiptsWritten() {
    return index.receipts.written();
  }

  public Reply.Receipt receiptOf(long orderId) {
    return index.receipts.of(orderId);
  }

  /** The last event of the span's first part that holds no more than this many. */
  public long endOfStep(Command.MarkSpan span, int events) {
    Run run = index.runs.get(span.run());
    return run == null
        ? span.lastEvent()
        : run.endOfStep(span.firstEvent(), span.lastEvent(), run.fewerIfWide(events));
  }

  /** As {@link Reply.Page}, before the payloads are read. */
  public record Page(FragmentSet fragments, boolean more, long nextEvent) {}

  /** The first page of a read. */
  public Page select(Request.Read read) {
    FragmentSet page = new FragmentSet(index.payloads);
    Run run = index.runs.get(read.run());
    if (run == null) {
      return new Page(page, false, 0);
    }
    int maxBytes = Math.min(read.maxBytes(), Limits.MAX_BATCH_BYTES);
    int eventsLeft = run.fewerIfWide(MAX_PAGE_EVENTS);
    boolean empty = true;
    for (Event event : run.events.held(read.firstEvent(), read.lastEvent())) {
      if (eventsLeft-- == 0) {
        return new Page(page, true, empty ? event.number : 0);
      }
      int first = event.number == read.firstEvent() ? read.firstSubdetector() : 0;
      int last = event.number == read.lastEvent() ? read.lastSubdetector() : Integer.MAX_VALUE;
      for (int subdetector = first;
          subdetector < event.subdetectors && subdetector <= last;
          subdetector++) {
        if (event.has(subdetector) && read.selection().includes(subdetector)) {
          if (!page.add(event, subdetector, maxBytes)) {
            return new Page(page, true, 0);
          }
          empty = false;
        }
      }
    }
    return new Page(page, false, 0);
  }

  /** One for each of the payloads that this replica wants. */
  public long[] fingerprintsOf(Payloads.Wanted wanted) {
    FragmentTable rows = new FragmentTable(wanted.table());
    long[] column = new long[rows.count()];
    for (int row = 0; row < column.length; row++) {
      Event event = index.find(wanted.run(), rows.event(row));
      column[row] =
          event == null ? FragmentTable.NO_FINGERPRINT : event.fingerprint(rows.subdetector(row));
    }
    return column;
  }

  /** Those of a peer's wanted payloads that this replica has. */
  public FragmentSet select(long run, FragmentTable rows) {
    FragmentSet found = new FragmentSet(index.payloads);
    for (int row = 0; row < rows.count(); row++) {
      Event event = index.find(run, rows.event(row));
      int subdetector = rows.subdetector(row);
      if (event != null
          && event.stores(subdetector)
          && event.compare(rows, row) != Likeness.OTHER) {
        found.add(event, subdetector, Limits.MAX_BATCH_BYTES);
      }
    }
    return found;
  }

  public Holding holding(PayloadKey key) {
    Event event = index.find(key.run(), key.event());
    if (event == null || !key.isOf(event) || !event.hasCopy(key.subdetector())) {
      return Holding.NOTHING;
    }
    return event.stores(key.subdetector()) ? Holding.STORED : Holding.DAMAGED;
  }

  /** Whether it knows of all these fragments, with their payloads or without. */
  public boolean knowsAll(Payloads.Wanted wanted) {
    FragmentTable rows = new FragmentTable(wanted.table());
    for (int row = 0; row < rows.count(); row++) {
      Event event = index.find(wanted.run(), rows.event(row));
      if (event == null
          || !(event.stores(rows.subdetector(row)) || event.lacks(rows.subdetector(row)))) {
        return false;
      }
    }
    return true;
  }

  public Sweep sweep() {
    return new Sweep(index);
  }

  public Ledger ledger(long run) {
    Run found = index.runs.get(run);
    return found == null ? Ledger.EMPTY : found.ledger();
  }

  public SpanLedger ledger(long run, long firstEvent, long lastEvent) {
    Run found = index.runs.get(run);
    return found == null
        ? SpanLedger.empty(firstEvent)
        : SpanCounter.count(found, firstEvent, lastEvent);
  }

  public Reply.Totals totals(long run) {
    Run found = closed(run) ? index.runs.get(run) : null;
    return found == null
        ? new Reply.Totals(false, List.of())
        : new Reply.Totals(
            true,
            found.shares().stream()
                .filter(share -> share.begun > 0)
                .map(share -> new SlotTotal(share.begun, share.lowest, share.highest))
                .toList());
  }

  /** The group's share of one of the run's blocks, unless it has forgotten that. */
  public Optional<BlockLedger> blockLedger(long run, long block) {
    return index.blocks.ledger(Objects.requireNonNull(index.runs.get(run)), block);
  }

  /** The group's gaps in the run that touch the span. */
  public List<Gap> gaps(long run, long firstEvent, long lastEvent) {
    return index.salvage.gapsOf(run).filter(gap -> gap.mayHaveLost(firstEvent, lastEvent)).toList();
  }

  public Listings listings() {
    return new Listings(index);
  }

  /** The most that any of its runs has. */
  public int mostFilterStages() {
    return index.active.mostFilterStages();
  }

  /** What a checkpoint takes for the runs that are not yet retired, without their events. */
  public long savedRunBytes() {
    return index.active.all().stream().mapToLong(run -> Footprint.ofSavedRun(run.config())).sum();
  }

  /** What the retired ones take, in the heap and in a checkpoint alike. */
  public long retiredRunBytes() {
    return index.runs.retiredBytes();
  }

  /** The runs that are not yet retired. */
  public List<Long> activeRuns() {
    return index.active.all().stream().map(run -> run.number).toList();
  }

  /** The lowest runs of which this group knows what the map should, or holds what it can't name. */
  public List<LoggedRun> forgottenBy(ClusterMap map, int group) {
    return Stream.concat(
            activeRuns().stream(), map.runTable().unclosed().stream().map(RunRecord::run))
        .distinct()
        .sorted()
        .flatMap(number -> Stream.ofNullable(index.runs.get(number)))
        .map(run -> run.config().loggedBy(group, run.events.heldCount()))
        .filter(
            logged ->
                switch (logged.in(map)) {
                  case CURRENT -> false;
                  case MISSING, BEHIND -> true;
                  case OTHER_RUN -> logged.heldEvents() > 0;
                })
        .limit(LoggedRun.MOST_REPORTED)
        .toList();
  }

  public long heldEvents() {
    return index.active.sum(RunFigure.HELD_EVENTS);
  }

  public long fillingEvents() {
    return index.active.sum(RunFigure.FILLING_EVENTS);
  }

  /** How many events are built, and under no hold. */
  public long unheldEvents() {
    return index.active.sum(RunFigure.UNHELD_EVENTS);
  }

  /** About how much payload those have, which the farm can free unaided. */
  public long builtBytes() {
    return index.active.sum(RunFigure.BUILT_BYTES);
  }

  /** The payloads that archivers will free. */
  public long keptBytes() {
    return index.active.sum(RunFigure.KEPT_BYTES);
  }

  /** What the numbers of finished events take, of the runs that have events or many numbers. */
  public long finishedBytes() {
    return index.active.sum(RunFigure.FINISHED_BYTES);
  }

  /** What the ledgers of blocks take, beyond what a group always keeps. */
  public long ledgerBytes() {
    return index.blocks.excessBytes();
  }

  /** Checks a part of the running totals behind these figures. Call it with each survey. */
  public void checkTotals() {
    index.active.checkNext();
    index.payloads.checkTotals(index.active.sum(RunFigure.PAYLOAD_BYTES));
  }

  /** Hears what a run takes of its share, and how much of that its deleted events do. */
  public interface ShareListener {
    void accept(RunConfig config, Room room, Room deleted);
  }

  /**
   * Deleted events in a default retry window don't count, as they give way to other runs. Nor do
   * the finished numbers and tallies that a group may always keep.
   */
  public void forEachRunWithShare(ShareListener listener) {
    if (index.active.sum(RunFigure.WITH_SHARE) == 0) {
      return;
    }
    for (Run run : index.blocks.excessBytes() > 0 ? index.active.all() : index.active.inUse()) {
      if (run.config().settings().hasShare()) {
        Footprint taken = Footprint.of(run);
        long indexBytes = taken.heldBytes() - run.finishedBytes();
        long recordBytes = RetryWindow.mergeableBytes(run) + index.blocks.excessBytesOf(run.number);
        Room inWindow =
            run.config().settings().retryWindowGivesWay()
                ? Room.NONE
                : new Room(2 * taken.goneSnapshotBytes(), taken.goneBytes());
        Room deleted = inWindow.plus(new Room(recordBytes, recordBytes));
        listener.accept(
            run.config(),
            new Room(run.payloadBytes + indexBytes, indexBytes).plus(deleted),
            deleted);
      }
    }
  }

  public Footprint footprint() {
    return Footprint.ofRuns(index.active.all().size(), index.runs.retiredBytes())
        .plus(
            new Footprint(0, 0, index.receipts.snapshotBytes() + index.salvage.snapshotBytes(), 0))
        .plus(new Footprint(index.rulings.heapBytes(), 0, index.rulings.snapshotBytes(), 0))
        .plus(index.blocks.footprint())
        .plus(index.active.footprint());
  }
}
