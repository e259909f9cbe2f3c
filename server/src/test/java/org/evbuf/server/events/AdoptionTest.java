package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** A peer's state takes the place of a replica's own, in slices. */
class AdoptionTest {
  private static final int SLICE_BYTES = 4096;
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, SLICE_BYTES);
  private static final long RUN = 1;
  private static final int EVENTS = 2_000;
  private static final int LENGTH = 10;
  private static final int MOST_EVENTS_OF_SLICE = SLICE_BYTES / Event.SNAPSHOT_BYTES;

  private final Store store =
      new Recovery(new ArrayDisk(new byte[32 * SIZES.segmentBytes()]), SIZES).open(1, () -> 0);
  private final Random random = new Random(1);
  private final EventMachine own = emptyMachine();
  private final EventMachine next = emptyMachine();

  /** The replica lacks every other payload. */
  AdoptionTest() {
    apply(
        new Command.Configure(
            new RunConfig(RUN, RunSettings.of(1).withRangeWidth(64), 1, 0, 1, false, List.of())),
        0);
    for (int nth = 0; nth < EVENTS; nth++) {
      put(nth * 7L % EVENTS, nth % 2 == 0 ? EventMachine.NO_VALUES : newPosition());
    }
  }

  @Test
  void noSliceTakesMoreThanItsShareOfTheEvents() {
    IncrementalSnapshot.Copy copy = Machines.beginCopy(own, SLICE_BYTES);
    while (copy.hasNext()) {
      byte[] piece = copy.next();
      assertThat(piece.length).isLessThan(SLICE_BYTES + 2 * Event.SNAPSHOT_BYTES);
      Machines.readPiece(piece, next);
    }
    LaterState later = new LaterState(next, own);
    int comparisons = 1;
    while (!later.compare(SLICE_BYTES)) {
      comparisons++;
    }
    assertThat(later.contradicts()).isFalse();
    assertThat(comparisons).isGreaterThanOrEqualTo(EVENTS / MOST_EVENTS_OF_SLICE);

    Adoption adoption = new Adoption(next, own);
    for (boolean done = false; !done; ) {
      long before = countedEvents(next);
      done = adoption.step(SLICE_BYTES);
      assertThat(countedEvents(next) - before).isLessThanOrEqualTo(MOST_EVENTS_OF_SLICE);
    }
    adoption.end();
    own.release();
    for (boolean done = false; !done; ) {
      long before = countedEvents(own);
      done = own.releasePayloads(SLICE_BYTES);
      assertThat(before - countedEvents(own)).isLessThanOrEqualTo(MOST_EVENTS_OF_SLICE);
    }
    assertThat(countedEvents(next)).isEqualTo(EVENTS);
    assertThat(next.index.runs.get(RUN).waiting.first(0))
        .extracting(first -> first.number, first -> first.next.number)
        .containsExactly(0L, 7L);
  }

  @Test
  void whatIsFetchedMovedOrDamagedMeanwhileIsTakenOverToo() {
    Machines.readRest(Machines.beginCopy(own, SLICE_BYTES), next);
    Adoption adoption = new Adoption(next, own);
    while (!adoption.step(SLICE_BYTES)) {
      for (int changes = 0; changes < 10; changes++) {
        Event event = own.index.find(RUN, random.nextInt(EVENTS));
        if (event.stores(0) && random.nextBoolean()) {
          own.payloads().damaged(event, 0);
        } else {
          own.payloads().move(event, 0, newPosition());
        }
      }
    }
    adoption.end();

    assertThat(Machines.encoded(Machines.items(next)))
        .isEqualTo(Machines.encoded(Machines.items(own)));
    assertThat(next.payloads().storedBytes()).isEqualTo(own.payloads().storedBytes());
    assertThat(next.payloads().damagedCopies().bytes())
        .isEqualTo(own.payloads().damagedCopies().bytes())
        .isPositive();
    assertThat(next.payloads().lackingKeys().count())
        .isEqualTo(own.payloads().lackingBytes() / LENGTH);
  }

  @Test
  void oneThatIsGivenUpHalfWayReleasesJustWhatItRetained() {
    Machines.readRest(Machines.beginCopy(own, SLICE_BYTES), next);
    Adoption adoption = new Adoption(next, own);
    while (countedEvents(next) < EVENTS / 2) {
      adoption.step(SLICE_BYTES);
    }
    adoption.end();
    own.payloads().move(own.index.find(RUN, 0), 0, newPosition());
    assertThat(next.index.find(RUN, 0).lacks(0)).isTrue();

    for (EventMachine each : List.of(next, own)) {
      each.release();
      assertThat(each.releasePayloads(Integer.MAX_VALUE)).isTrue();
      assertThat(countedEvents(each)).isZero();
    }
  }

  @Test
  void aRequestForSmallPayloadsHasNoMoreKeysThanItsAnswerCan() {
    for (long event = EVENTS; event < EVENTS + 2 * Limits.MAX_BATCH_FRAGMENTS; event++) {
      put(event, EventMachine.NO_VALUES);
    }

    assertThat(new FragmentTable(own.nextWanted(false, 0, 1 << 20).table()).count())
        .isEqualTo(Limits.MAX_BATCH_FRAGMENTS);
  }

  private void put(long event, long position) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, event, 0, LENGTH, event);
    apply(Machines.putOf(RUN, ByteBufUtil.getBytes(table)), position);
  }

  private static long countedEvents(EventMachine machine) {
    return (machine.payloads().storedBytes() + machine.payloads().lackingBytes()) / LENGTH;
  }

  private long newPosition() {
    return store.keep(Unpooled.wrappedBuffer(new byte[LENGTH]), 0, LENGTH);
  }

  private EventMachine emptyMachine() {
    return new EventMachine(1, store.segments(), () -> 0);
  }

  private void apply(Command command, long valuesPosition) {
    own.apply(Stamped.CODEC.encode(Stamped.of(0, command)), valuesPosition);
  }
}
