package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

class MapMachineTest {
  private final MapMachine machine = holding(ModelCluster.formed(3).map);
  private final long start = machine.map().version();

  @Test
  void anEditAppliesOnlyToTheVersionItWasMadeFor() {
    byte[] edit = opening(1, machine.map());
    assertThat(machine.apply(edit, 0)).isInstanceOf(Reply.Done.class);
    assertThat(machine.apply(edit, 0)).isInstanceOf(Reply.Busy.class);
    assertThat(machine.map().version()).isEqualTo(start + 1);
  }

  @Test
  void anOlderMapIsNotAdopted() {
    ClusterMap older = machine.map();
    open(1);
    machine.adopt(older);
    assertThat(machine.map().runs()).hasSize(1);
  }

  @Test
  void aClientGetsOnlyTheEditsThatItLacks() {
    open(1);
    MapMachine client = holding(machine.map());
    open(2);
    List<byte[]> edits = ((Reply.MapEdits) machine.newsSince(start + 2)).edits();
    edits.forEach(client::edit);
    assertThat(edits).hasSize(1);
    assertThat(client.map().version()).isEqualTo(start + 1);

    ((Reply.MapEdits) machine.newsSince(start + 1)).edits().forEach(client::edit);
    assertThat(client.encoded()).isEqualTo(machine.encoded());
    assertThat(machine.newsSince(start + 3)).isInstanceOf(Reply.Done.class);
  }

  @Test
  void aClientThatIsFarBehindGetsTheWholeMap() {
    open(1000);
    assertThat(machine.newsSince(start)).isInstanceOf(Reply.Map.class);
    assertThat(machine.newsSince(start + 900)).isInstanceOf(Reply.MapEdits.class);
  }

  @Test
  void runsAreChargedBeforeAnyCheckpointHasSavedThem() {
    machine.write(Unpooled.buffer());
    open(1000);

    ByteBuf saved = Unpooled.buffer();
    long chargedBytes = machine.snapshotBytes();
    machine.eagerItems().forEach(item -> item.write(saved));
    assertThat(chargedBytes)
        .isGreaterThanOrEqualTo(saved.readableBytes() + (long) machine.encoded().length);
  }

  @Test
  void aCacheThatFollowsTheControllerCanServeItsEdits() {
    MapMachine cache = holding(machine.map());
    open(3);
    cache.follow(machine);
    assertThat(cache.map()).isSameAs(machine.map());
    assertThat(cache.editsSince(start)).hasSize(3);
  }

  @Test
  void aSalvagePassesEveryLostVersionAndNoEditLeadsToIt() {
    open(2);
    machine.salvage(1);
    assertThat(machine.map().version()).isGreaterThan(start + Integer.MAX_VALUE);
    assertThat(machine.editsSince(machine.map().version() - 1)).isNull();
  }

  @Test
  void aLaterEraOutranksACenturyOfEditsAtOneASecond() {
    long version = Duration.ofDays(36_525).toSeconds();
    machine.skipTo(version);
    long firstTermOfLaterEra = 2 << 8;

    assertThat(MapMachine.historyOf(version)).isZero();
    assertThat(machine.skipFor(firstTermOfLaterEra).orElseThrow().baseVersion())
        .isGreaterThan(2 * version);
  }

  @Test
  void aCheckpointHoldsTheWholeMap() {
    open(2);
    ByteBuf saved = Unpooled.buffer();
    machine.write(saved);
    MapMachine loaded = holding(ClusterMap.NONE);
    loaded.readItem(saved);
    assertThat(loaded.digest()).isEqualTo(machine.digest());
    assertThat(loaded.map().run(1)).isPresent();
  }

  private void open(int runs) {
    for (int i = 0; i < runs; i++) {
      machine.apply(opening(machine.map().runs().size(), machine.map()), 0);
    }
  }

  static byte[] opening(long run, ClusterMap map) {
    MapEdit edit = MapEdit.of(map);
    edit.runs().add(new RunRecord(run, RunSettings.of(1), 0, State.OPEN, 1, List.of()));
    return MapEdit.CODEC.encode(edit);
  }

  static MapMachine holding(ClusterMap map) {
    // Nothing here writes to a disk.
    MapMachine machine = new MapMachine(null);
    machine.adopt(map);
    return machine;
  }
}
