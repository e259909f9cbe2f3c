package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An owner fetches for the reads of two runs, from a peer that has the payloads of only one. */
class DeniedFetchScenarioTest {
  private static final RunSettings SETTINGS = RunSettings.of(1).withRangeWidth(1);
  private static final byte[] RARE = Scenario.bytes("on one disk only");
  private static final byte[] COMMON = Scenario.bytes("on two disks");
  private static final int COMMON_EVENTS = 100;

  private final Scenario scenario = new Scenario(3, SETTINGS);
  private final Simulation simulation = scenario.simulation;
  private final int group = scenario.groupOf(0);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePeersDenialsMakeNoPayloadDamaged(int denier) {
    simulation.insist(() -> simulation.operator().openRun(RUN + 1, SETTINGS));
    List<Key> common =
        LongStream.iterate(0, event -> event + 1)
            .filter(event -> scenario.cluster.groupOf(RUN + 1, event) == group)
            .limit(COMMON_EVENTS)
            .mapToObj(event -> new Key(RUN + 1, event, 0))
            .toList();
    assertThat(scenario.put(0, 0, Arrays.copyOf(RARE, 8_000))).isEqualTo(Answer.SAVED);
    common.forEach(
        key -> simulation.insist(() -> scenario.readout.put(key, Arrays.copyOf(COMMON, 8_000))));
    scenario.pass(10_000);
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    CheckedClient hasty = simulation.newClient(Role.WORKER, 400);
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    // Otherwise the one would mend the other.
    List<Host> apart = followers.stream().map(SimNode::host).toList();
    simulation.network().cut((from, to) -> apart.contains(from) && apart.contains(to));
    simulation.network().lag(owner.host(), 15);
    scenario.cluster.allowTwoHistories();
    List.of(owner, followers.get(denier)).forEach(node -> node.disk().rot(RARE));
    owner.disk().rot(COMMON);

    List<Pending<List<Fragment>>> reads = new ArrayList<>();
    for (Key key : common) {
      reads.add(scenario.worker.get(key));
      reads.add(hasty.get(Scenario.key(0, 0)));
      scenario.pass(10);
    }

    assertThat(reads).map(read -> simulation.await(read).answer()).containsOnly(Answer.OK);
    assertThat(owner.report().counters().damagedFragments()).isGreaterThan(COMMON_EVENTS / 2);
  }
}
