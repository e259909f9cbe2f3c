package org.evbuf.server.events;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.FormerComponents;
import org.evbuf.protocol.wire.Tag;
import org.evbuf.server.rulings.Doubts;
import org.evbuf.server.rulings.RuledSpan;
import org.evbuf.server.rulings.Rulings;

/** What a group's log entries do. Applying one reads its {@link Stamped stamp}, never a clock. */
public sealed interface Command {
  Codec<Command> CODEC = Codec.of(Command.class);

  record Key(long run, long event) {}

  /** A lease as the owner saw it. A renewal that got in first makes it a different one. */
  record Lease(Key key, long token, int renewals) {}

  /** Opens, changes or closes a run. */
  @Tag(1)
  record Configure(RunConfig config) implements Command {}

  /**
   * No owner may go by an older map. It keeps an order in force that the group has no room to
   * store.
   */
  @Tag(80)
  record RequireMap(long version) implements Command {}

  /** It comes before the first put that has fingerprints. A second one changes nothing. */
  @Tag(90)
  record SetFingerprintKey(long key) implements Command {}

  /**
   * The values follow the command in the log.
   *
   * @param fingerprints one for each row, or none in an entry from before format 14
   */
  @Tag(2)
  record Put(long run, ByteBuf table, long[] fingerprints) implements Command {
    /** What a fragment takes in an entry, besides its value. */
    public static final int ROW_BYTES = FragmentTable.ROW_BYTES + Long.BYTES;

    public Put(long run, byte[] table, long[] fingerprints) {
      this(run, Unpooled.wrappedBuffer(table), fingerprints);
    }

    @FormerComponents(before = 14)
    public Put(long run, ByteBuf table) {
      this(run, table, new long[0]);
    }

    /** What the fragments take in an entry. */
    public static int bytesOf(Fragments fragments) {
      return fragments.rows().count() * ROW_BYTES + fragments.values().readableBytes();
    }

    /** They are read in place, in the array that the command was decoded from. */
    public FragmentTable rows() {
      return new FragmentTable(
              table.array(), table.arrayOffset() + table.readerIndex(), table.readableBytes())
          .withFingerprints(fingerprints);
    }
  }

  @Tag(3)
  record Claim(Queue queue, int leaseMs, long worker, List<Key> events, String name)
      implements Command {
    @FormerComponents(before = 8)
    public Claim(Queue queue, int leaseMs, long worker, List<Key> events) {
      this(queue, leaseMs, worker, events, "");
    }
  }

  /** Makes the group's further tokens those of this cluster. Repeating it changes nothing. */
  @Tag(20)
  record TagTokens(long clusterId) implements Command {}

  @Tag(4)
  record Act(List<Action> actions) implements Command {}

  /**
   * Actions with one result each, which is empty but for some keeps and passes.
   *
   * @param borrowing the places of those that borrow from a {@link ResultRoom reserve}
   */
  @Tag(40)
  record ActWithResults(List<Action> actions, List<byte[]> results, List<Integer> borrowing)
      implements Command {
    @FormerComponents(before = 11)
    public ActWithResults(List<Action> actions, List<byte[]> results) {
      this(actions, results, List.of());
    }
  }

  @Tag(5)
  record Expire(List<Lease> leases) implements Command {}

  @Tag(6)
  record MarkSpan(long run, long firstEvent, long lastEvent) implements Command {}

  /** A step of a mark, which adds to the order's {@link Receipts receipt}. */
  @Tag(44)
  record Mark(MarkSpan span, long orderId, Incomplete reason) implements Command {
    @FormerComponents(before = 8)
    public Mark(MarkSpan span, long orderId) {
      this(span, orderId, Incomplete.MARKED);
    }

    /** The same order, for a part of its span. */
    public Mark part(long firstEvent, long lastEvent) {
      return new Mark(new MarkSpan(span.run(), firstEvent, lastEvent), orderId, reason);
    }
  }

  /** Gives a claim back for its holder, with a {@link Receipts receipt}. */
  @Tag(45)
  record TakeBack(long run, long event, long token, long orderId) implements Command {}

  /** Marks the run's filling events that began no later than the one with this order. */
  @Tag(7)
  record MarkOldest(long run, long throughOrder, Incomplete reason) implements Command {}

  /** Marks those of these events that are still filling. */
  @Tag(55)
  record MarkEvents(long run, List<Long> events, Incomplete reason) implements Command {}

  /** Ends the retry window of the run's events that went no later than the one with this order. */
  @Tag(8)
  record Forget(long run, long throughOrder) implements Command {}

  /** Does nothing but put its {@link Stamped stamp} in the log. */
  @Tag(21)
  record Tick() implements Command {}

  /**
   * A step of a {@link StateComparison}. It changes no state.
   *
   * @param ownerSinceMs tells one owner from another
   * @param lastDigest what the owner took at the entry of log time {@code lastTakenMs}
   * @param from where the slice of held events begins that all replicas take next
   */
  @Tag(25)
  record Compare(long ownerSinceMs, long lastTakenMs, long lastDigest, Key from, int events)
      implements Command {}

  /** Comes before an owner's other commands, and replaces the group's outages. */
  @Tag(24)
  record Resume(Outages outages) implements Command {}

  /** A claim of one suspect by a filter that is {@link ProvenWorkers proven} for it. */
  @Tag(22)
  record ProvenClaim(Claim claim) implements Command {}

  /**
   * A claim of one suspect in a farm that {@link FirstFailures seems broken}. It voids all proof.
   */
  @Tag(23)
  record DoubtedClaim(Claim claim) implements Command {}

  /** A span of a slot's ordinals, with both its ends. */
  record Ordinals(long first, long last) {}

  /** Counts all of each span as finished, unless it holds a live event. They are in order. */
  @Tag(16)
  record MergeFinished(long run, List<Ordinals> spans) implements Command {}

  /** Ends all filtering of a closed run: its claimed events go, and no filter gets another. */
  @Tag(50)
  record Discard(long run) implements Command {}

  /** Every member lacked these payloads. A replica remembers that until it gets one after all. */
  @Tag(70)
  record MarkLost(Payloads.Wanted payloads) implements Command {}

  /** As {@link MarkLost}, but only the voters that answered are known to lack them. */
  @Tag(71)
  record MarkOutOfReach(Payloads.Wanted payloads) implements Command {}

  /** Every survivor of a salvage has denied having these payloads, so their fragments go. */
  @Tag(106)
  record DropDenied(Payloads.Wanted payloads) implements Command {}

  /** The group has all its voters again, so the survivors of its salvage may leave. */
  @Tag(107)
  record EndSalvage() implements Command {}

  /**
   * Before format 13: the run may be older than the last salvage, whose heir had not heard of it.
   */
  @Tag(118)
  record AddGap(Placement placement, int slot) implements Command {}

  /** Before format 13: no {@link AddGap} follows. It changes nothing. */
  @Tag(119)
  record EndGaps() implements Command {}

  /** Rules on those ranges of the span that this group has yet to rule on. */
  @Tag(120)
  record Rule(Rulings.Slot slot, RuledSpan span) implements Command {}

  /** Names the runs in which the group may have lost rulings. */
  @Tag(125)
  record Doubt(Doubts.Listing listing) implements Command {}

  /** Sends the events of a part of a kept span that wait for filters on to the archivers. */
  @Tag(60)
  record KeepSpan(long run, long firstEvent, long lastEvent) implements Command {}

  /** Formats up to 11 only: a {@link FinishStretches} of the blocks below this one. */
  @Tag(61)
  record FinishBlocks(long run, long belowBlock) implements Command {}

  /** Likewise, a {@link ForgetLedgers} of any age. */
  @Tag(62)
  record ForgetBlocks(long run, long belowBlock) implements Command {}

  /** Every group has said that these blocks of the run are final. */
  @Tag(63)
  record FinishStretches(long run, List<DoneBlocks.Stretch> stretches) implements Command {}

  /** Drops the ledgers of the run's blocks below this one that were final by that log time. */
  @Tag(64)
  record ForgetLedgers(long run, long belowBlock, long finalByMs) implements Command {}

  /** Lets a discarded run's ready events in this span go. */
  @Tag(51)
  record DiscardSpan(long run, long firstEvent, long lastEvent) implements Command {}
}
