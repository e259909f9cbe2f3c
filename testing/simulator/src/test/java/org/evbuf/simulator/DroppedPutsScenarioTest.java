package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.StoredEvent;
import org.evbuf.server.inspect.DroppedEvents;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.ForgedValues;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An owner syncs entries that no follower gets, and drops them once it follows another. */
@Tag("slow")
class DroppedPutsScenarioTest {
  private static final byte[] VALUE = Scenario.bytes("the fragment that only the owner had");
  private static final Key KEY = Scenario.key(1, 1);

  /** Longer than a node waits for resends, and then for a checkpoint. */
  private static final int SETTLED_MS = 21_000;

  private final FullBuffer buffer = new FullBuffer(3, RunSettings.of(2).withRangeWidth(1 << 20));
  private final Scenario scenario = buffer.scenario;
  private final SimNode owner;
  private Runnable heal = () -> {};

  DroppedPutsScenarioTest() {
    scenario.pass(2_000);
    scenario.put(0, 1, new byte[1]);
    scenario.put(0, 0, new byte[1]);
    owner = scenario.ownerOf(0);
  }

  @Test
  void aPutThatWasResentIsFreed() {
    crashWithResentPut();

    bringBack();

    assertThat(dropped()).isEqualTo(DroppedPuts.NONE);
    assertThat(scenario.simulation.coverage().reached()).contains(CoverageMark.LOG_TRUNCATED);
    assertThat(owner.droppedPuts()).isEmpty();
  }

  @Test
  void oneWhoseEventIsLongFinishedIsKeptWithoutAWarning() {
    crashWithResentPut();
    scenario.save(KEY.event());
    scenario.drain();
    scenario.pass(330_000);

    bringBack();

    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 0, 0, 0, 0));
    assertThatADumpHasTheValue();
  }

  @Test
  void soIsOneThatALiveOwnerNeverAnswered() {
    putOnTheOwnerAlone(List.of(KEY), VALUE);
    scenario.pass(5_000);

    bringBack();

    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 0, 0, 0, 0));
    assertThatADumpHasTheValue();
  }

  @Test
  void aDumpMarksOneWithAFlippedBitThatXxh3IsBlindTo() {
    byte[] value = Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);
    putOnTheOwnerAlone(List.of(KEY), value);
    scenario.pass(5_000);
    bringBack();

    assertThat(owner.disk().rot(value, ForgedValues.weakestByteOf(value))).isPositive();

    StoredGroups stored =
        new StoredGroups(owner.disk().durablePart(), scenario.cluster.layout().sizes());
    DroppedEvents dropped = stored.read(scenario.groupOf(KEY.event())).dropped().orElseThrow();
    assertThat(dropped.layers().get(0).get(0).read(KEY.subdetector()).condition())
        .isEqualTo(StoredEvent.Condition.DAMAGED);
  }

  @Test
  void whileAResendMayComeItIsUndecided() {
    crashWith(List.of(KEY), VALUE);
    heal.run();
    owner.start();
    scenario.pass(5_000);

    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 0, 0, 0, 1));
  }

  @Test
  void aLateResendEndsTheWarning() {
    crashWith(List.of(KEY), VALUE);
    bringBack();
    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 1, 0, 0, 0));

    assertThat(scenario.put(KEY.event(), KEY.subdetector(), VALUE)).isEqualTo(Answer.SAVED);
    scenario.pass(2_000);

    assertThat(dropped()).isEqualTo(DroppedPuts.NONE);
  }

  @Test
  void aWarningOutlastsTheEventCompactionAndRestartsUntilADump() {
    crashWith(List.of(KEY), VALUE);
    bringBack();
    scenario.put(KEY.event(), KEY.subdetector(), Scenario.bytes("another value"));
    scenario.save(KEY.event());
    scenario.drain();
    buffer.putUntilRefused(Scenario.RUN, 10, 180);
    buffer.readout(1, List.copyOf(buffer.events), 64, 10);
    buffer.goOnUntilAllAreDone();
    scenario.pass(330_000);
    assertThat(scenario.simulation.coverage().reached()).contains(CoverageMark.ENTRY_COPIED);

    owner.cutPower();
    bringBack();
    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 1, 0, 0, 0));
    assertThatADumpHasTheValue();

    owner.kill();
    owner.releaseByDump();
    bringBack();
    buffer.restart(owner);
    assertThat(dropped()).isEqualTo(DroppedPuts.NONE);
  }

  @Test
  void aKeepWhoseEventWasThenDeletedIsReported() {
    Claim claim =
        scenario.claim(Scenario.options(Queue.READY).withLease(Duration.ofSeconds(2))).get(0);
    cutOwnerOff();
    scenario.worker.act(claim, Action.Kind.KEEP);
    scenario.pass(50);
    scenario.worker.host().cutPower();
    crashOwner();
    CheckedClient next = scenario.simulation.newClient(Role.WORKER);
    Claim again =
        scenario.simulation.await(next.claim(Scenario.options(Queue.READY))).value().get(0);
    scenario.simulation.await(next.act(again, Action.Kind.DELETE));

    bringBack();

    assertThat(dropped()).isEqualTo(new DroppedPuts(1, 1, 0, 0, 0));
  }

  @Test
  void pastAnEightiethOfTheFileTheNewestAreOnlyCounted() {
    crashWith(keys(6), new byte[15_000]);

    bringBack();
    buffer.restart(owner);

    assertThat(dropped()).isEqualTo(new DroppedPuts(2, 2, 4, 4, 0));
    assertThat(owner.droppedPuts()).extracting(SimNode.DroppedPut::key).isEqualTo(keys(2));
  }

  @Test
  void aBufferThatFillsLaterKeepsThemAndDrains() {
    crashWith(keys(2), new byte[15_000]);
    bringBack();

    fillUpToTheLastReserve();
    buffer.restart(owner);
    scenario.pass(SETTLED_MS);

    assertThatTheBufferDrains();
    assertThat(dropped()).isEqualTo(new DroppedPuts(2, 2, 0, 0, 0));
  }

  @Test
  void oneThatTookTheLastReserveGivesItBack() {
    fillUpToTheLastReserve();
    crashWith(List.of(Scenario.key(10, 1)), new byte[15_000]);

    bringBack();

    assertThat(dropped()).isEqualTo(new DroppedPuts(0, 0, 1, 1, 0));
    assertThatTheBufferDrains();
  }

  private void fillUpToTheLastReserve() {
    buffer.clog(Scenario.RUN, 10);
    long event = 10L + buffer.events.size();
    for (int completed = 0; completed < 5; completed++) {
      assertThat(buffer.put(Scenario.key(--event, 1), 15_000)).isEqualTo(Answer.SAVED);
      scenario.pass(100);
    }
  }

  private void assertThatTheBufferDrains() {
    buffer.readout(1, List.copyOf(buffer.events), 1_000, 15_000);
    buffer.goOnUntilAllAreDone();
    assertThat(buffer.whole).containsAll(buffer.events);
  }

  @Test
  void damageToAKeptEntryCostsNothingElse() {
    crashWith(List.of(KEY), VALUE);
    bringBack();
    long id = owner.report().id();
    owner.kill();
    owner.disk().damageFrom(VALUE, 1);

    bringBack();

    assertThat(dropped()).isEqualTo(new DroppedPuts(0, 0, 1, 1, 0));
    assertThat(owner.report().id()).isEqualTo(id);
  }

  private static List<Key> keys(int count) {
    return LongStream.rangeClosed(1, count).mapToObj(event -> Scenario.key(event, 1)).toList();
  }

  private void cutOwnerOff() {
    Host host = owner.host();
    List<Host> nodes = scenario.cluster.nodes().stream().map(SimNode::host).toList();
    heal =
        scenario
            .simulation
            .network()
            .cut(
                (from, to) ->
                    (from == host && nodes.contains(to)) || (to == host && nodes.contains(from)));
  }

  /** Each is an entry of its own, and its readout dies before it can resend it. */
  private void putOnTheOwnerAlone(List<Key> keys, byte[] value) {
    List<CheckedClient> readouts = keys.stream().map(key -> connectedReadout()).toList();
    cutOwnerOff();
    for (int i = 0; i < keys.size(); i++) {
      readouts.get(i).put(keys.get(i), value);
      scenario.pass(30);
      readouts.get(i).host().cutPower();
    }
  }

  private CheckedClient connectedReadout() {
    CheckedClient readout = scenario.simulation.newClient(Role.READOUT);
    scenario.simulation.await(readout.put(Scenario.key(0, 0), new byte[1]));
    return readout;
  }

  private void crashWith(List<Key> keys, byte[] value) {
    putOnTheOwnerAlone(keys, value);
    crashOwner();
  }

  private void crashWithResentPut() {
    cutOwnerOff();
    var put = scenario.readout.put(KEY, VALUE);
    scenario.pass(50);
    crashOwner();
    assertThat(put.answer()).isEqualTo(Answer.SAVED);
  }

  private void crashOwner() {
    owner.kill();
    scenario.pass(4_000);
  }

  private void bringBack() {
    heal.run();
    heal = () -> {};
    owner.start();
    scenario.pass(SETTLED_MS);
  }

  private DroppedPuts dropped() {
    return owner.report().dropped();
  }

  private void assertThatADumpHasTheValue() {
    assertThat(owner.droppedPuts())
        .singleElement()
        .returns(KEY, SimNode.DroppedPut::key)
        .returns(VALUE, SimNode.DroppedPut::value);
  }
}
