package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.store.Disk;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Of five replicas two survive: one that was away while the buffer filled, and has no room to
 * repair itself, and one that has every payload.
 */
@Tag("slow")
class FullHeirScenarioTest {
  private static final int BYTES = 4_000;
  private static final int LAG_EVENTS = 100;
  private static final int MISSED_EVENTS = 40;

  private final List<Key> saved = new ArrayList<>();
  private Scenario scenario;
  private SimNode heir;
  private SimNode holder;

  @ParameterizedTest
  @ValueSource(ints = {25, 40})
  void anHeirServesWhatItCannotStore(int segmentsOfHeir) {
    fillAndLoseThree(segmentsOfHeir);

    salvageAll();

    assertAllKept();
  }

  @Test
  void aFullHeirSaysThatItIsTheOnlyVoterUntilItHasDrained() {
    fillAndLoseThree(25);
    salvageAll();
    scenario.pass(20_000);
    assertThat(heir.report().replicas())
        .filteredOn(replica -> replica.salvage().stage() == SalvageState.Stage.FULL)
        .isNotEmpty()
        .allMatch(replica -> replica.members().voters().size() == 1);

    assertAllKept();

    scenario.awaitThat(
        "the holder votes",
        () ->
            heir.report().replicas().stream()
                .allMatch(
                    replica ->
                        replica.members().voters().size() == 2
                            && replica.salvage().equals(SalvageState.NONE)));
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 30, 40})
  void halfBuiltEventsAreCompletedAfterASalvage(int segmentsOfHeir) {
    formAndStopHeir(segmentsOfHeir);
    long begun = LongStream.iterate(0, event -> put(event, 0), event -> event + 1).count();
    scenario.pass(8_000);
    heir.start();
    scenario.pass(3_000);
    killThree();
    scenario.pass(3_000);
    salvageAll();

    List<Answer> answers = new ArrayList<>();
    for (int tries = 0; answers.size() < begun && tries < 10_000; tries++) {
      Answer answer = scenario.put(answers.size(), 1, new byte[BYTES]);
      if (answer == Answer.SAVED || answer == Answer.EVENT_CLOSED || answer == Answer.FINISHED) {
        answers.add(answer);
      }
      scenario
          .claim(Scenario.options(Queue.READY).withWait(Duration.ofMillis(100)))
          .forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    }
    assertThat(answers).hasSize((int) begun).containsOnly(Answer.SAVED);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 40})
  void anHeirKeepsTheVerdictsThatOnlyItKnows(int segmentsOfHeir) {
    fillWhileHeirIsAway(segmentsOfHeir);
    holder.kill();
    scenario.pass(3_000);
    Map<Integer, Long> deletedByGroup = new HashMap<>();
    while (deletedByGroup.size() < groups().size() - 1) {
      Claim claim = scenario.claimOne();
      assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);
      deletedByGroup.put(scenario.groupOf(claim.event()), claim.event());
    }
    scenario.pass(1_000);
    killThree();
    holder.start();
    scenario.pass(3_000);

    salvageAll();

    scenario.pass(10_000);
    assertThat(deletedByGroup.values())
        .noneMatch(
            event -> scenario.await(scenario.worker.unchecked().get(RUN, event, 0)).isPresent());
  }

  @ParameterizedTest
  @CsvSource({"25, true", "40, false"})
  void anHeirWithPutsOfItsOwnKeepsThoseAndTheHolders(int segmentsOfHeir, boolean heirTakesThem) {
    formAndStopHeir(segmentsOfHeir);
    assertThat(LongStream.iterate(0, event -> put(event, 0), event -> event + 1).count())
        .isGreaterThan(MISSED_EVENTS);
    scenario.pass(8_000);
    holder.kill();
    // Whether fetching leaves the heir room for puts would depend on where its segments end.
    Runnable allowFetches = scenario.simulation.network().distort(this::withoutHeirsFetches);
    if (heirTakesThem) {
      heir.start();
      scenario.pass(10_000);
    }
    completeTheFirstEvents();
    allowFetches.run();
    heir.start();
    scenario.pass(10_000);
    killThree();
    holder.start();
    scenario.pass(3_000);
    assertThat(saved).noneMatch(this::isOnNoSurvivor);

    salvageAll();

    assertAllKept();
  }

  private Packet withoutHeirsFetches(Packet packet) {
    boolean fromHeir = packet.from().address().equals(heir.host().address());
    return packet.with(
        packet.messages().stream()
            .filter(message -> !(fromHeir && message instanceof PeerMessage.WantPayloads))
            .toList());
  }

  /** All at once, since a block of the log for each would be more than a full node's reserve. */
  private void completeTheFirstEvents() {
    List<Key> keys =
        LongStream.range(0, MISSED_EVENTS).mapToObj(event -> Scenario.key(event, 1)).toList();
    assertThat(keys.stream().map(key -> scenario.readout.put(key, new byte[1])).toList())
        .allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
    saved.addAll(keys);
  }

  /** An heir that is too small can't fetch all that was put while it was away. */
  private boolean isOnNoSurvivor(Key key) {
    return Collections.disjoint(
        scenario.simulation.majorityRule().holdersOf(key), List.of(heir, holder));
  }

  private void salvageAll() {
    assertThat(groups()).map(group -> salvage(scenario, group, heir)).containsOnly(Answer.OK);
  }

  private void fillWhileHeirIsAway(int segmentsOfHeir) {
    formAndStopHeir(segmentsOfHeir);
    fill();
    scenario.pass(8_000);
    heir.start();
    scenario.pass(10_000);
  }

  private void fillAndLoseThree(int segmentsOfHeir) {
    fillWhileHeirIsAway(segmentsOfHeir);
    killThree();
    scenario.pass(3_000);
    assertThat(lackingBytes(holder)).isZero();
    assertThat(lackingBytes(heir)).isPositive();
  }

  private void formAndStopHeir(int segmentsOfHeir) {
    Layout usual = Layout.of(5, 1);
    Layout layout =
        new Layout(new ClusterMap.Shape(5, 5, 1), 1, 40, usual.sizes(), usual.indexBytes());
    Simulation simulation = new Simulation(1, layout, null);
    simulation
        .cluster()
        .sizeNextDisk(3L * Disk.BLOCK_BYTES + (long) segmentsOfHeir * usual.sizes().segmentBytes());
    scenario = new Scenario(simulation, RunSettings.of(2).withRangeWidth(1));
    List<SimNode> nodes = scenario.cluster.nodes();
    heir = nodes.get(0);
    holder = nodes.get(1);
    scenario.pass(3_000);
    heir.kill();
    scenario.pass(3_000);
  }

  private void killThree() {
    scenario.cluster.nodes().subList(2, 5).forEach(SimNode::kill);
  }

  /** The second readout lags, so its last fragments go into the reserves. */
  private void fill() {
    long event = 0;
    for (; put(event, 0); event++) {
      if (event >= LAG_EVENTS) {
        put(event - LAG_EVENTS, 1);
      }
    }
    long late = event - LAG_EVENTS;
    while (late < event && put(late, 1)) {
      late++;
    }
  }

  private boolean put(long event, int subdetector) {
    return put(event, subdetector, BYTES);
  }

  private boolean put(long event, int subdetector, int bytes) {
    return scenario.put(event, subdetector, new byte[bytes]) == Answer.SAVED
        && saved.add(Scenario.key(event, subdetector));
  }

  private static long lackingBytes(SimNode node) {
    return node.report().replicas().stream().mapToLong(NodeReport.Replica::lackingBytes).sum();
  }

  private List<Integer> groups() {
    return scenario.cluster.map().groups().stream().map(ClusterMap.Group::id).toList();
  }

  private void assertAllKept() {
    scenario.pass(10_000);
    assertThat(saved)
        .allMatch(
            key ->
                scenario
                    .await(scenario.worker.unchecked().get(RUN, key.event(), key.subdetector()))
                    .isPresent());
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(RUN));
    scenario.drain();
  }
}
