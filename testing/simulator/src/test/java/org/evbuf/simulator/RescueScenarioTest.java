package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.server.inspect.DiskInspection;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Segments;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a dump and an inspection find on an owner's disk that is damaged in one place. */
class RescueScenarioTest {
  private static final int EVENTS = 30;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
  private final StoreSizes sizes = scenario.cluster.layout().sizes();
  private SimNode owner;

  @BeforeEach
  void settle() {
    scenario.pass(3_000);
    owner = scenario.ownerOf(0);
    awaitCheckpoint();
  }

  @Test
  void aDamagedUnappliedEntryCostsOnlyItself() {
    LongStream.range(0, EVENTS).forEach(scenario::save);
    scenario.followersOf(0).forEach(node -> node.disk().stall());
    for (int event = EVENTS; event < EVENTS + 3; event++) {
      scenario.readout.put(Scenario.key(event, 0), valueOf(event));
      scenario.pass(60);
    }
    awaitCheckpoint();
    owner.kill();
    assertThat(owner.disk().rot(hashOf(EVENTS + 1))).isPositive();

    assertThat(rescued()).isEqualTo(allBut(EVENTS + 1, EVENTS + 3));
  }

  /** The events span several segments, so each place in one is tried. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damageInTheLogCostsOnlyTheEntriesThatItHits(boolean wholeBlock) {
    LongStream.range(0, EVENTS).forEach(scenario::save);
    scenario.pass(20);
    owner.kill();
    SimDisk.Backup intact = owner.disk().backUp();
    for (int event = 0; event < EVENTS; event++) {
      owner.disk().restore(intact);
      if (wholeBlock) {
        owner.disk().damageFrom(hashOf(event), 1);
      } else {
        owner.disk().rot(hashOf(event));
      }

      assertThat(rescued()).isEqualTo(allBut(event, EVENTS));
    }
  }

  /** One of the chunks has the run's own record. */
  @Test
  void aDamagedChunkOfTheIndexCostsOnlyItsEvents() {
    int events = 150;
    LongStream.range(0, events).forEach(scenario::save);
    scenario.pass(1_000);
    awaitCheckpoint();
    scenario.save(events);
    scenario.pass(20);
    owner.kill();
    SimDisk.Backup intact = owner.disk().backUp();
    for (int event = 0; event < events; event++) {
      owner.disk().restore(intact);
      owner.disk().rot(hashOf(event));

      assertThat(rescued()).hasSizeGreaterThan(events / 2).contains((long) events);
    }
  }

  /** A start's own checkpoint has both copies in one segment, since it can't use the log yet. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedManifestCostsNoEvent(boolean justStarted) {
    LongStream.range(0, EVENTS).forEach(scenario::save);
    scenario.pass(500);
    awaitCheckpoint();
    if (justStarted) {
      owner.kill();
      owner.start();
      scenario.pass(500);
    }
    long identity = owner.report().id();
    owner.kill();
    Recovery recovery = new Recovery(owner.disk(), sizes);
    long manifest = recovery.root().manifest().get(0).position();
    long spare = recovery.root().spare().get(0).position();
    assertThat(Segments.slotOf(spare) != Segments.slotOf(manifest) || justStarted).isTrue();
    byte[] itsStart = ByteBufUtil.getBytes(recovery.manifest(), 0, 64);
    SimDisk.Backup intact = owner.disk().backUp();
    int copies = owner.disk().rot(itsStart);
    assertThat(copies).isGreaterThan(1);

    for (int copy = 0; copy < copies; copy++) {
      owner.disk().restore(intact);
      owner.disk().rotOne(itsStart, copy);
      StoredGroups stored = new StoredGroups(owner.disk(), sizes);
      assertThat(intactIn(stored.read(scenario.groupOf(0)))).hasSize(EVENTS);
    }
    owner.start();
    scenario.pass(10_000);
    assertThat(owner.report().id()).as("its identity").isEqualTo(identity);
  }

  @Test
  void anInspectionFindsRotInTheLastPut() {
    scenario.save(0);
    scenario.pass(20);
    owner.kill();
    assertThat(owner.disk().rot(valueOf(0))).isPositive();

    assertThat(inspect(owner).damagedFragments()).isOne();
  }

  @Test
  void inspectionsShowWhetherReplicasListTheSameFragmentsWhateverTheyHaveFetched() {
    scenario.save(0);
    scenario.pass(1_500);
    String earlier = inspect(owner).contents();
    scenario.save(1);
    scenario.pass(1_500);

    List<DiskInspection.Replica> all =
        scenario.cluster.nodes().stream().map(this::inspect).toList();
    assertThat(all).anyMatch(replica -> replica.lackingBytes() > 0);
    assertThat(all)
        .extracting(DiskInspection.Replica::contents)
        .containsOnly(inspect(owner).contents())
        .doesNotContain(earlier);
  }

  private DiskInspection.Replica inspect(SimNode node) {
    return DiskInspection.of(node.disk(), sizes).replicas().stream()
        .filter(replica -> replica.group() == scenario.groupOf(0))
        .findFirst()
        .orElseThrow();
  }

  private void awaitCheckpoint() {
    long before = new Recovery(owner.disk(), sizes).root().tail().lsn();
    scenario.passUntil(() -> new Recovery(owner.disk(), sizes).root().tail().lsn() > before);
    scenario.pass(50);
  }

  /** The events whose fragments a dump gets intact. It must report the damage all the same. */
  private List<Long> rescued() {
    StoredGroups.Group group = new StoredGroups(owner.disk(), sizes).read(scenario.groupOf(0));
    assertThat(group.damage()).isNotEmpty();
    assertThat(group.receipt().replicas()).isEmpty();
    return intactIn(group);
  }

  private static List<Long> intactIn(StoredGroups.Group group) {
    return group.events().stream()
        .flatMap(events -> events.held().stream())
        .filter(event -> event.read(0).condition() == StoredEvent.Condition.INTACT)
        .map(event -> event.grant().event())
        .toList();
  }

  private static List<Long> allBut(long damaged, int events) {
    return LongStream.range(0, events).filter(event -> event != damaged).boxed().toList();
  }

  private static byte[] valueOf(long event) {
    return bytes("the fragment of event " + event);
  }

  /** Only its entry's head and the index have it. */
  private static byte[] hashOf(long event) {
    byte[] value = valueOf(event);
    return ByteBuffer.allocate(Long.BYTES).putLong(FragmentHasher.checksum(value).bits()).array();
  }
}
