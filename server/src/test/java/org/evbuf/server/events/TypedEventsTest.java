package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.TriggerTypes;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** What applying puts makes of trigger types, whatever an owner has let into the log. */
class TypedEventsTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);
  private static final long RUN = 1;
  private static final int PHYSICS = 1;
  private static final int CALIB = 2;

  private final ArrayDisk disk = new ArrayDisk(new byte[32 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  private EventMachine machine = new EventMachine(1, store.segments(), () -> 0);

  private void open(RunSettings settings) {
    apply(
        new Command.Configure(
            new RunConfig(RUN, settings.withRangeWidth(64), 1, 0, 1, false, List.of())));
  }

  private void openWithTypes() {
    open(RunSettings.of(TriggerTypes.parse("physics=0-399", "calib=3,399")));
  }

  private Reply apply(Command command) {
    return machine.apply(Stamped.of(0, command), EventMachine.NO_VALUES);
  }

  private Answer put(long event, int subdetector, int type) {
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, event, subdetector, type, 0, event);
    return Answer.of(((Reply.Answers) apply(Machines.putOf(RUN, table))).codes()[0]);
  }

  @Test
  void aRowThatDoesNotFitChangesNothing() {
    openWithTypes();
    assertThat(put(1, 3, CALIB)).isEqualTo(Answer.SAVED);
    long before = machine.digest();

    assertThat(List.of(put(1, 3, PHYSICS), put(1, 4, PHYSICS))).containsOnly(Answer.WRONG_TYPE);
    assertThat(List.of(put(1, 4, CALIB), put(2, 4, CALIB), put(2, 3, 0), put(2, 3, 255)))
        .containsOnly(Answer.INVALID);
    assertThat(machine.digest()).isEqualTo(before);
  }

  @Test
  void aRunWithoutTypesTakesNone() {
    open(RunSettings.of(1));

    assertThat(put(1, 0, PHYSICS)).isEqualTo(Answer.INVALID);
  }

  @Test
  void aSmallTypeTakesTheIndexOfANarrowRunAndOutlastsARestart() {
    openWithTypes();
    put(0, 0, PHYSICS);
    long emptyBytes = machine.queries().footprint().heldBytes();
    for (int event = 1; event < 64; event++) {
      put(event, 399, CALIB);
    }
    assertThat(machine.queries().footprint().heldBytes() - emptyBytes)
        .isEqualTo(63 * Footprint.ofEvent(2));

    EventMachine before = machine;
    IncrementalSnapshot.Save save = before.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    machine = Machines.reload(store, disk, save.extents());

    assertThat(machine.digest()).isEqualTo(before.digest());
    assertThat(machine.queries().footprint()).isEqualTo(before.queries().footprint());
    assertThat(put(1, 399, PHYSICS)).isEqualTo(Answer.WRONG_TYPE);
    assertThat(put(1, 3, CALIB)).isEqualTo(Answer.SAVED);
    assertThat(machine.queries().ledger(RUN).types().get(1).ready()).isOne();
  }

  @Test
  void inAFullBufferAnEventIsCoveredByTheOffersOfItsOwnType() {
    openWithTypes();
    Offers offers = new Offers(machine, RUN, length -> length, 1024);
    put(2, 3, CALIB);
    for (int round = 0; round < 2; round++) {
      for (int subdetector : new int[] {3, 399}) {
        offers.onRefused(0, subdetector, CALIB, 100);
        offers.onRefused(1, subdetector, PHYSICS, 100);
      }
      offers.onRefused(2, 399, CALIB, 100);
    }

    assertThat(offers.candidates()).containsExactly(0L, 2L);
    assertThat(offers.unoffered(1).cardinality()).isEqualTo(398);
  }

  @Test
  void aSubdetectorsPlaceIsItsRankInItsType() {
    Random random = new Random(1);
    BitSet subdetectors = new BitSet();
    random.ints(700, 0, 4000).forEach(subdetectors::set);
    CellPlaces places = new CellPlaces(subdetectors);

    for (int each = 0; each < 4096; each++) {
      assertThat(places.of(each))
          .isEqualTo(
              subdetectors.get(each) ? subdetectors.get(0, each).cardinality() : CellPlaces.NONE);
    }
  }
}
