package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.replicaAt;

import java.util.ArrayList;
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
import org.junit.jupiter.api.Test;

/** A new owner must fetch what many reads wait for, from a distant peer. */
class ReadsOfManyRunsScenarioTest {
  private static final int READS = 24;
  private static final int LAG_MS = 50;
  private static final int DEADLINE_MS = 1_500;
  private static final long FIRST_RUN = 100;

  private final Scenario scenario = new Scenario(3, RunSettings.of(2));
  private final Simulation simulation = scenario.simulation;
  private final int group = scenario.groupOf(0);

  @Test
  void readsOfOneRunAreAnsweredInTime() {
    assertThat(answersToReadsOf(1)).containsOnly(Answer.OK);
  }

  @Test
  void soAreAsManyReadsOfARunEach() {
    assertThat(answersToReadsOf(READS)).containsOnly(Answer.OK);
  }

  private List<Answer> answersToReadsOf(int runs) {
    List<Key> keys = new ArrayList<>();
    for (long run : LongStream.range(FIRST_RUN, FIRST_RUN + runs).toArray()) {
      simulation.insist(
          () -> simulation.operator().openRun(run, RunSettings.of(2).withRangeWidth(1)));
      LongStream.iterate(0, event -> event + 1)
          .filter(event -> scenario.cluster.groupOf(run, event) == group)
          .limit(READS / runs)
          .forEach(event -> keys.add(new Key(run, event, 0)));
    }
    scenario.pass(3_000);
    keys.forEach(key -> simulation.insist(() -> scenario.readout.put(key, new byte[4_000])));
    electTheSpare();

    CheckedClient reader = simulation.newClient(Role.WORKER, DEADLINE_MS);
    List<Pending<List<Fragment>>> reads = keys.stream().map(reader::get).toList();
    return reads.stream().map(read -> simulation.await(read).answer()).toList();
  }

  /** The last entry reaches only the spare, so only it can follow the owner. */
  private void electTheSpare() {
    scenario.pass(400);
    SimNode owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    int first = lacksPayloads(followers.get(0)) ? 0 : 1;
    SimNode spare = followers.get(first);
    SimNode holder = followers.get(1 - first);
    simulation.network().cut((from, to) -> from == owner.host() && to == holder.host());
    simulation.network().lag(spare.host(), LAG_MS);
    scenario.save(0);
    owner.kill();
    scenario.passUntil(() -> scenario.cluster.ownerOf(group).orElse(null) == spare);
    assertThat(lacksPayloads(spare)).isTrue();
  }

  private boolean lacksPayloads(SimNode node) {
    return replicaAt(node, group).anyMatch(each -> each.lackingBytes() > 0);
  }
}
