package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Decision;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Tokens;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.rulings.Rulings;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Item;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of a group of events. It changes only when a committed {@link Command} is
 * applied.
 */
public final class EventMachine implements StateMachine {
  private static final Reply DONE = new Reply.Done();
  private static final Codec<RunConfig> CONFIG = Codec.of(RunConfig.class);
  private static final Codec<Ledger> LEDGER = Codec.of(Ledger.class);

  /**
   * From this level on, a repeat in the log replaces a replica's copy. The owner has logged it as
   * its own was damaged, and the others may be so unnoticed.
   */
  private static final int RENEWS_FROM_LEVEL = 15;

  public final StateComparison comparison;
  final EventIndex index;
  private final int group;
  private final Claims claims;
  private final HeldWalk releasing;
  private boolean inDoubt;

  public EventMachine(int group, Segments segments, LongSupplier clockMs) {
    index = new EventIndex(segments, clockMs);
    comparison = new StateComparison(index);
    this.group = group;
    claims = new Claims(index, group);
    releasing = new HeldWalk(index);
  }

  /** Questions that change nothing. */
  public Queries queries() {
    return new Queries(index);
  }

  /** If not, {@link Command.TagTokens} must come before the next claim. */
  public boolean issuesTokensOf(long clusterId) {
    return index.counters.issuesTokensOf(clusterId);
  }

  /** An owner calls it at once, and with each new map. See {@link RunConfig#leftOutInMap}. */
  public void followMap(ClusterMap map) {
    if (map.version() != index.map.version()) {
      index.map = map;
      index.active.all().forEach(run -> run.followMap(map, index.clockMs.getAsLong()));
    }
  }

  /** If so, its owner must neither learn of a run nor say what an event lacks. */
  public boolean awaitsMap() {
    return index.awaitsMap();
  }

  public Salvage lastSalvage() {
    return index.salvage;
  }

  public BlockRetention blockRetention() {
    return index.blocks.retention;
  }

  public Rulings rulings() {
    return index.rulings;
  }

  public ResultRoom resultRoom() {
    return index.resultRoom;
  }

  public Payloads payloads() {
    return index.payloads;
  }

  /** The next payloads to fetch. An owner's begin with those that workers are waiting for. */
  public Payloads.@Nullable Wanted nextWanted(boolean owner, long lateAfterMs, int maxBytes) {
    return index.payloads.nextWanted(owner ? queues() : List.of(), lateAfterMs, maxBytes);
  }

  /** {@code denied} is whether the peer has none of them. One that is busy or silent may have. */
  public void onFetchEnded(Payloads.Wanted wanted, boolean denied, boolean allAsked) {
    Run run = index.runs.active(wanted.run());
    if (run != null) {
      index.payloads.onFetchEnded(run, new FragmentTable(wanted.table()), denied, allAsked);
    }
  }

  /** Whether an owner's reads or claims wait for a payload to be fetched. */
  public boolean callersAwaitFetch() {
    return index.payloads.callersWait(queues());
  }

  private List<EventList> queues() {
    List<EventList> queues = new ArrayList<>();
    index.ready.addListsTo(queues);
    index.kept.addListsTo(queues);
    return queues;
  }

  public LastFailure lastFailure() {
    return index.lastFailure;
  }

  /**
   * When the filter last finished an event here by this node's clock, or {@link LastFailure#NEVER}.
   */
  public long finishedMs(long worker) {
    return index.provenWorkers.finishedMs(worker);
  }

  /** The heap of the events that have begun since the last call. */
  public long takeBegunBytes() {
    long bytes = index.begunBytes;
    index.begunBytes = 0;
    return bytes;
  }

  /**
   * Takes over the payloads that this state lacks from an entry which it replaces unapplied. The
   * replica may have acknowledged them, as one of only two holders.
   */
  public void keepPayloadsOf(byte[] encoded, long valuesPosition) {
    long position = valuesPosition;
    for (PayloadKey key : PayloadKey.ofEntry(encoded)) {
      Event event = eventLacking(key);
      if (event != null) {
        CoverageMark.UNAPPLIED_PAYLOAD_KEPT.reached();
        index.payloads.move(event, key.subdetector(), position);
      }
      position += key.length();
    }
  }

  @Nullable Event eventLacking(PayloadKey key) {
    Event event = index.find(key.run(), key.event());
    return event != null && key.isOf(event) && event.lacks(key.subdetector()) ? event : null;
  }

  /**
   * Stores payloads that a peer sent, or without a store caches them. Returns how many bytes of
   * them were lacking.
   */
  public long fill(long run, Fragments fragments, @Nullable Store store) {
    Run found = index.runs.get(run);
    return found == null ? 0 : index.payloads.fill(found, fragments, store);
  }

  @Override
  public Reply apply(byte[] encoded, long valuesPosition) {
    if (!Stamped.isStamped(encoded)) {
      return apply(Command.CODEC.decode(encoded), valuesPosition, Claims.Rules.UNSTAMPED);
    }
    return apply(Stamped.CODEC.decode(encoded), valuesPosition);
  }

  /** For an entry that has been decoded already. */
  public Reply apply(Stamped entry, long valuesPosition) {
    index.passTime(entry.timeMs());
    index.counters.level = Math.max(index.counters.level, entry.level());
    return apply(entry.command(), valuesPosition, Claims.Rules.CURRENT);
  }

  private Reply apply(Command command, long valuesPosition, Claims.Rules rules) {
    if (command instanceof Command.Put put) {

      return put(runOf(put.run()), put.rows(), valuesPosition);
    } else if (command instanceof Command.Act act) {
      return act(act.actions(), action -> Decision.NO_RESULT, List.of(), rules);
    } else if (command instanceof Command.ActWithResults act) {
      return act(act.actions(), act.results()::get, act.borrowing(), rules);
    } else if (command instanceof Command.Claim claim) {
      claims.claim(claim, Claims.Evidence.NONE);
    } else if (command instanceof Command.ProvenClaim proven) {
      claims.claim(proven.claim(), Claims.Evidence.PROVEN);
    } else if (command instanceof Command.DoubtedClaim doubted) {
      claims.claim(doubted.claim(), Claims.Evidence.DOUBTED);
    } else if (command instanceof Command.Expire expire) {
      return new Reply.Count(
          expire.leases().stream().filter(lease -> claims.expire(lease, rules)).toList().size());
    } else if (command instanceof Command.Rule rule) {
      index.rulings.apply(rule.slot(), rule.span());
    } else if (command instanceof Command.Doubt doubt) {
      index.rulings.doubts().apply(doubt.listing());
    } else if (command instanceof Command.Compare step && !inDoubt) {
      comparison.apply(step);
    } else if (command instanceof Command.Resume resume) {
      index.clockMs.onResumed(resume.outages());
    } else if (command instanceof Command.TagTokens tag) {
      index.snapshot.touch(index.counters);
      index.counters.issueTokensOf(tag.clusterId());
    } else if (command instanceof Command.SetFingerprintKey set) {
      if (index.fingerprintKey.value == FingerprintKey.NONE) {
        index.fingerprintKey.value = set.key();
        index.snapshot.touch(index.fingerprintKey);
      }
    } else if (command instanceof Command.Configure config) {
      setConfig(config.config());
    } else if (command instanceof Command.RequireMap required) {
      index.snapshot.touch(index.counters);
      index.counters.leastMapVersion = Math.max(index.counters.leastMapVersion, required.version());
    } else if (command instanceof Command.MarkSpan span) {
      return new Reply.Count(markSpan(span, Incomplete.MARKED));
    } else if (command instanceof Command.Mark mark) {
      return receipted(mark.orderId(), markSpan(mark.span(), mark.reason()));
    } else if (command instanceof Command.TakeBack order) {
      boolean ended = giveBack(order.run(), order.event(), order.token(), rules);
      return receipted(order.orderId(), ended ? 1 : 0);
    } else if (command instanceof Command.MarkOldest oldest) {
      runOf(oldest.run())
          .filling
          .leading(event -> event.order <= oldest.throughOrder())
          .forEach(event -> makeReady(event, oldest.reason()));
    } else if (command instanceof Command.MarkEvents mark) {
      mark.events().stream()
          .map(number -> index.find(mark.run(), number))
          .filter(event -> event != null && event.state == EventState.FILLING)
          .forEach(event -> makeReady(event, mark.reason()));
    } else if (command instanceof Command.MergeFinished merge) {
      Run run = runOf(Share.runOf(merge.run()));
      if (!run.retired) {
        SpanMerger.merge(run.shareWithId(merge.run()), merge.spans());
      }
    } else if (command instanceof Command.Discard discard) {
      Discards.begin(index, discard.run());
    } else if (command instanceof Command.DiscardSpan span) {
      Discards.apply(index, span);
    } else if (command instanceof Command.KeepSpan step) {
      KeptSpans.apply(index, step);
    } else if (command instanceof Command.FinishBlocks blocks) {
      index.blocks.finish(blocks.run(), List.of(new DoneBlocks.Stretch(0, blocks.belowBlock())));
    } else if (command instanceof Command.ForgetBlocks blocks) {
      index.blocks.forget(blocks.run(), blocks.belowBlock(), Long.MAX_VALUE);
    } else if (command instanceof Command.FinishStretches blocks) {
      index.blocks.finish(blocks.run(), blocks.stretches());
    } else if (command instanceof Command.ForgetLedgers blocks) {
      index.blocks.forget(blocks.run(), blocks.belowBlock(), blocks.finalByMs());
    } else if (command instanceof Command.MarkLost lost) {
      index.payloads.mark(runOf(lost.payloads().run()), lost.payloads(), LossMark.LOST);
    } else if (command instanceof Command.MarkOutOfReach away) {
      index.payloads.mark(runOf(away.payloads().run()), away.payloads(), LossMark.OUT_OF_REACH);
    } else if (command instanceof Command.DropDenied denied) {
      index.salvage.drop(denied.payloads());
    } else if (command instanceof Command.EndSalvage) {
      index.salvage.end();
    } else if (command instanceof Command.AddGap missed) {
      index.salvage.addWholeGap(group, missed);
    } else if (command instanceof Command.Forget forget) {
      CoverageMark.EVENTS_FORGOTTEN.reached();
      Run run = runOf(forget.run());
      run.gone.leading(event -> event.order <= forget.throughOrder()).forEach(index::forget);
      index.retireIfDone(run);
    }
    return DONE;
  }

  private Reply act(
      List<Action> actions,
      IntFunction<byte[]> resultOf,
      List<Integer> borrowing,
      Claims.Rules rules) {
    byte[] codes = new byte[actions.size()];
    for (int i = 0; i < codes.length; i++) {
      Action action = actions.get(i);
      if (inDoubt && action.kind() == Action.Kind.DELETE) {
        giveBack(action.run(), action.event(), action.token(), rules);
      } else {
        codes[i] = claims.act(action, resultOf.apply(i), borrowing.contains(i), rules).code();
        if (action.kind() == Action.Kind.KEEP) {
          freeUnneeded(action);
        }
      }
    }
    return inDoubt ? new Reply.InDoubt() : new Reply.Answers(codes, 0, "");
  }

  /** A keep that may never have committed frees nothing, as another may have won. */
  private void freeUnneeded(Action keep) {
    Event event = inDoubt ? null : index.find(keep.run(), keep.event());
    if (event != null
        && event.isKept()
        && event.state == EventState.WAITING
        && keep.token() != 0
        && event.keepToken == keep.token()) {
      event.run.partialKeeps().freeUnneeded(event, index);
    }
  }

  /** Returns whether the token was the event's current one. */
  private boolean giveBack(long run, long event, long token, Claims.Rules rules) {
    Action action = new Action(Action.Kind.GIVE_BACK, run, event, token, "");
    return claims.act(action, Decision.NO_RESULT, false, rules) == Answer.OK;
  }

  /**
   * Applies entries that may never have committed. A delete among them only ends its claim, since
   * another owner may have had the event kept.
   */
  public void applyInDoubt(Runnable entries) {
    inDoubt = true;
    entries.run();
    inDoubt = false;
  }

  /** For an heir, before its state starts the new generation. */
  public void applyMissedOrders(ClusterMap map) {
    MissedOrders.of(index, map, group)
        .forEach(command -> apply(command, NO_VALUES, Claims.Rules.CURRENT));
  }

  private Run runOf(long run) {
    return Objects.requireNonNull(index.runs.get(run), "a command came before its run's terms");
  }

  private Reply put(Run run, FragmentTable rows, long valuesPosition) {
    byte[] codes = new byte[rows.count()];
    boolean bare = valuesPosition == NO_VALUES;
    long position = valuesPosition;
    for (int row = 0; row < codes.length; position += rows.length(row++)) {
      Event event = run.events.get(rows.event(row));
      Answer settled = Queries.settledAnswer(run, event, rows, row);
      if (settled == null) {
        boolean fingerprinted = rows.fingerprint(row) != FragmentTable.NO_FINGERPRINT;
        event =
            event == null
                ? index.begin(run, rows.event(row), rows.type(row), fingerprinted)
                : event;
        save(event, rows, row, bare ? Event.LACKING : position);
      } else if (settled == Answer.SAVED && !bare && event != null) {
        int subdetector = rows.subdetector(row);
        boolean proven = event.compare(rows, row) == Likeness.SAME;
        if (!proven
            && event.stores(subdetector)
            && !index.payloads.equalsInMemory(event, subdetector, position)) {
          // It came while the first was in the log. No read fits here, so its next send is judged.
          codes[row] = Reply.Answers.UNVERIFIED;
          continue;
        }
        if (proven && event.stores(subdetector) && index.counters.level >= RENEWS_FROM_LEVEL) {
          index.payloads.move(event, subdetector, position);
        } else {
          index.payloads.takeIfLacking(event, subdetector, position);
        }
      }
      codes[row] = (settled == null ? Answer.SAVED : settled).code();
    }
    return new Reply.Answers(codes, 0, "");
  }

  private void save(Event event, FragmentTable rows, int row, long position) {
    int subdetector = rows.subdetector(row);
    int length = rows.length(row);
    index.snapshot.touch(event);
    event.add(rows, row, position);
    if (position == Event.LACKING) {
      index.payloads.lack(event, subdetector, length);
    } else {
      index.payloads.retain(position, length);
    }
    readyIfComplete(event);
    if (event.state == EventState.FILLING && event.run.config().leftOutInMap()) {
      event.run.leftOutWait.startIfComplete(event, index.clockMs.getAsLong());
    }
  }

  private void readyIfComplete(Event event) {
    if (event.fragments == event.cellCount) {
      makeReady(event, Incomplete.NO);
    } else if (event.run.loggedLeftOut().complete(event)) {
      makeReady(event, Incomplete.LEFT_OUT);
    }
  }

  private void makeReady(Event event, Incomplete reason) {
    index.moveOn(event, 0);
    event.incomplete = reason;
    event.run.leftOutWait.onBuilt(event);
    index.count(RecentCounts.Count.BUILT, 1);
    if (event.lacksNothingExpected()) {
      event.run.completedMs = index.counters.timeMs;
    }
    event.run.incomplete += reason == Incomplete.NO ? 0 : 1;
    event.run.replayed += reason == Incomplete.REPLAYED ? 1 : 0;
  }

  private long markSpan(Command.MarkSpan span, Incomplete reason) {
    Run run = index.runs.get(span.run());
    long marked = 0;
    if (run != null) {
      for (Event event : run.events.held(span.firstEvent(), span.lastEvent())) {
        if (event.state == EventState.FILLING) {
          makeReady(event, reason);
          marked++;
        }
      }
    }
    return marked;
  }

  private Reply receipted(long orderId, long events) {
    if (events > 0) {
      index.snapshot.touch(index.receipts);
      index.receipts.add(orderId, events);
    }
    return new Reply.Count(events);
  }

  private void setConfig(RunConfig config) {
    Run run = index.runs.get(config.run());
    Blocks closedBefore = run == null ? Blocks.NONE : run.blocks();
    if (run == null) {
      index.salvage.onNewRun(group, config);
      run = index.runs.getOrAdd(config.run());
      index.active.add(run);
    } else if (config.revision() <= run.config().revision()
        || run.retired
        || (run.config().closed() && !config.closed())) {
      return;
    }
    // An archiver writes only the streams that its claim named, so it must claim these again.
    for (Event event : run.keptSpans.claimsOutdatedBy(config.settings().keptSpans(), index)) {
      giveBack(run.number, event.number, event.token, Claims.Rules.CURRENT);
    }
    run.setConfig(config);
    index.blocks.takeLastEvents(run, closedBefore);
    run.followMap(index.map, index.clockMs.getAsLong());
    index.active.onChange();
    index.snapshot.touch(run);
    run.filling.all().forEach(this::readyIfComplete);
    run.filling.all().stream()
        .filter(event -> config.shutsOut(event.number))
        .forEach(event -> makeReady(event, config.closureOf(event.number)));
    if (config.closed()) {
      index.rulings.dropClosed();
      index.retireIfDone(run);
    }
  }

  @Override
  public long digest() {
    long digest = 31 * (31 * index.counters.orders + index.counters.claims) + index.counters.timeMs;
    int level = index.counters.level;
    digest = 31 * digest + level;
    digest += index.counters.leastMapVersion + index.receipts.digest() + index.salvage.digest();
    digest +=
        index.counters.outages.hashCode()
            + index.rulings.digest()
            + index.blocks.digest()
            + index.fingerprintKey.value;
    digest += index.runs.retired().mapToLong(RetiredRuns::digest).sum();
    for (Run run : index.runs.from(0)) {
      int config = CONFIG.at(level).digest(run.config());
      int ledger = LEDGER.at(level).digest(run.ledger());
      digest = 31 * digest + Objects.hash(config, ledger, run.retired, run.discarding);
      digest += run.own.finished.events() + 31 * run.guests.finished.events();
      digest += run.events.all().mapToLong(Event::digest).sum();
    }
    return digest;
  }

  @Override
  public IncrementalSnapshot snapshot() {
    return index.snapshot;
  }

  @Override
  public long snapshotBytes() {
    return queries().footprint().snapshotBytes();
  }

  @Override
  public Stream<Item> eagerItems() {
    return index.eagerItems();
  }

  @Override
  public Item readItem(ByteBuf in) {
    return index.readItem(in);
  }

  @Override
  public boolean skipBulkItem(ByteBuf in) {
    return EventIndex.skipEvent(in);
  }

  @Override
  public @Nullable Item readBulkItem(ByteBuf in) {
    return index.readEventIfCurrent(in);
  }

  @Override
  public void loaded() {
    index.link();
  }

  @Override
  public void retainPayloads() {
    index.forEachHeld(index.payloads::retain);
  }

  @Override
  public void salvage(long generation) {
    index.counters.claims = Tokens.afterSalvage(index.counters.claims, generation);
    index.snapshot.touch(index.counters);
  }

  @Override
  public void release() {
    index.payloads.end();
    index.snapshot.release();
  }

  /** An {@link Adoption} that was given up has retained only the events that it linked. */
  @Override
  public boolean releasePayloads(int itemBytes) {
    boolean done =
        releasing.step(
            itemBytes,
            event -> {
              if (event.list != null) {
                index.payloads.release(event);
              }
            });
    Invariant.check(
        !done || (index.payloads.storedBytes() == 0 && index.payloads.lackingBytes() == 0),
        "a state that was given up still counts payloads");
    return done;
  }
}
