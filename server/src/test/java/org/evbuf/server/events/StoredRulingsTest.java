package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.rulings.Rounds;
import org.evbuf.server.rulings.RuledSpan;
import org.evbuf.server.rulings.Ruling;
import org.evbuf.server.rulings.Rulings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.IncrementalSnapshot;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

class StoredRulingsTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);

  private final ArrayDisk disk = new ArrayDisk(new byte[32 * SIZES.segmentBytes()]);
  private final Store store = new Recovery(disk, SIZES).open(1, () -> 0);
  private final EventMachine machine = new EventMachine(1, store.segments(), () -> 0);

  @Test
  void aCheckpointKeepsTheRulingsOfOpenRunsOnly() {
    rule(1, 0);
    for (long round = 0; round < 20; round += 2) {
      rule(2, round);
    }
    assertThat(reloaded().digest()).isEqualTo(machine.digest());
    assertThat(machine.rulings().spanCount()).isEqualTo(11);
    assertThat(String.join("", Machines.encoded(machine.rulings().items())))
        .hasSize(2 * (int) machine.rulings().snapshotBytes());

    RunSettings settings = RunSettings.of(1).withRangeWidth(1);
    apply(new Command.Configure(new RunConfig(1, settings, 3, 0, 2, true, List.of())));
    rule(1, 5);
    assertThat(machine.rulings().spanCount()).isEqualTo(10);
    assertThat(reloaded().digest()).isEqualTo(machine.digest());
  }

  @Test
  void aCheckpointKeepsAPledgeUntilAllItsRoundsAreRuledOn() {
    Rulings.Slot slot = new Rulings.Slot(1, 1);
    RuledSpan pledge = new RuledSpan(new Rounds(4, 5), Ruling.PLEDGE);
    apply(new Command.Rule(slot, pledge));
    rule(1, 4);
    assertThat(reloaded().rulings().pledgesOf(slot)).containsExactly(pledge);

    rule(1, 5);
    assertThat(reloaded().rulings().pledgesOf(slot)).isEmpty();
    assertThat(machine.rulings().spanCount()).isEqualTo(1);
  }

  @Test
  void aStandInHasGapsInBothItsSlots() {
    List<ClusterMap.Group> groups =
        IntStream.range(0, 4)
            .mapToObj(id -> new ClusterMap.Group(id, List.of(), Membership.NONE))
            .toList();
    Judges judges =
        new Judges.Table(new int[] {1, 2, 0}, new int[] {2, 0, 1}, new TreeMap<>()).pack();
    RunSettings settings = RunSettings.of(1).withRangeWidth(1);
    RunRecord run = new RunRecord(1, settings, 0, RunRecord.State.OPEN, 1, List.of(), judges);
    List<int[]> lists = List.of(new int[] {1, 2, 3});
    ClusterMap map =
        new ClusterMap(1, 1, ClusterMap.NONE.shape(), List.of(), groups, lists, List.of(run));
    Salvage salvage = machine.lastSalvage();
    salvage.begin(1, List.of(1L), map, 0);

    assertThat(salvage.gapsOf(1).map(Gap::slot)).containsExactly(0, 2);
  }

  private void rule(long run, long round) {
    RuledSpan span = new RuledSpan(new Rounds(round, round), Ruling.AWAY);
    apply(new Command.Rule(new Rulings.Slot(run, 1), span));
  }

  private void apply(Command command) {
    machine.apply(Stamped.CODEC.encode(Stamped.of(0, command)), StateMachine.NO_VALUES);
  }

  private EventMachine reloaded() {
    IncrementalSnapshot.Save save = machine.snapshot().cut(store);
    save.write(Long.MAX_VALUE);
    return Machines.reload(store, disk, save.extents());
  }
}
