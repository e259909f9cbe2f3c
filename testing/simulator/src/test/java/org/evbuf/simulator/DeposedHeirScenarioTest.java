package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.gapsOf;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;
import static org.evbuf.simulator.Scenario.RUN;
import static org.evbuf.simulator.Scenario.bytes;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * An owner freezes, and its followers go on and are then lost. It wakes, logs entries that never
 * commit, and becomes the heir. Those entries must neither cause a loss nor hide one.
 */
@Tag("slow")
class DeposedHeirScenarioTest {
  private final Scenario scenario =
      new Scenario(
          new Simulation(1, Layout.of(6, 2).withNodesPerZone(2), null),
          RunSettings.of(2).withRangeWidth(1));

  /** It never hears of the new owner before it calls. */
  private final EvbufClient late = scenario.simulation.newClient(Role.OPERATOR).unchecked();

  private final EvbufClient current = scenario.simulation.newClient(Role.OPERATOR).unchecked();
  private long event;
  private int group;
  private SimNode heir;
  private List<SimNode> followers;

  @BeforeEach
  void beginAnEventWhoseLossSparesTheController() {
    scenario.pass(10_000);
    List<SimNode> controller = scenario.cluster.holdersOf(ClusterMap.CONTROLLER);
    event =
        LongStream.range(0, 12)
            .filter(each -> !controller.contains(scenario.ownerOf(each)))
            .filter(
                each ->
                    scenario.followersOf(each).stream().filter(controller::contains).count() < 2)
            .findFirst()
            .orElseThrow();
    group = scenario.groupOf(event);
    heir = scenario.ownerOf(event);
    followers = scenario.followersOf(event);
    save(late, 0);
    scenario.pass(5_000);
  }

  @Test
  void aFragmentThatOnlyTheFollowersSavedIsInAGap() {
    depose();
    save(current, 1);
    followers.forEach(SimNode::cutPower);

    assertIsInAGap();
  }

  @Test
  void alsoIfTheHeirHasClosedTheRun() {
    depose();
    save(current, 1);
    followers.forEach(SimNode::cutPower);
    var unused = late.admin().closeRun(RUN);

    assertIsInAGap();
  }

  @Test
  void alsoIfAnotherSalvageThenSetItAside() {
    depose();
    save(current, 1);
    followers.forEach(SimNode::cutPower);
    var unused = late.admin().closeRun(RUN);

    setAsideAndSalvageAgain();

    assertGapHasTheEvent();
  }

  @Test
  void andItsPutsOfALaterEventDoNotMoveTheRanges() {
    save(late, 1);
    scenario.pass(5_000);
    depose();
    long[] next =
        LongStream.iterate(event + 1, each -> each + 1)
            .filter(each -> scenario.groupOf(each) == group)
            .limit(2)
            .toArray();
    event = next[0];
    save(current, 1);
    followers.forEach(SimNode::cutPower);
    var unused = late.put(RUN, next[1], 0, bytes("never committed"));

    setAsideAndSalvageAgain();

    assertGapHasTheEvent();
  }

  private void setAsideAndSalvageAgain() {
    wake();
    heir.kill();
    scenario.pass(20_000);
    SimNode first = scenario.cluster.upNodes().get(2);
    assertThat(salvage(scenario, group, first)).isEqualTo(Answer.OK);
    scenario.pass(10_000);
    heir.start();
    scenario.pass(10_000);
    for (SimNode holder : scenario.cluster.upNodes()) {
      if (holder != heir) {
        holder.kill();
      }
    }
    scenario.pass(5_000);
    for (ClusterMap.Group each : heir.map().groups()) {
      scenario.await(current.admin().salvage(heir.host().address(), each.id()));
    }
  }

  @Test
  void alsoIfItHasMarkedTheEvent() {
    depose();
    save(current, 1);
    followers.forEach(SimNode::cutPower);
    var unused = late.admin().markIncomplete(RUN, event, event);

    assertIsInAGap();
  }

  @Test
  void aStaleWorkersDeleteDoesNotCostAKeptEvent() {
    save(late, 1);
    Claim stale = claim(late);
    depose();
    scenario.await(current.admin().takeBack(RUN, event));
    assertThat(scenario.await(claim(current).keep()).answer()).isEqualTo(Answer.OK);
    followers.forEach(SimNode::cutPower);
    var unused = stale.delete();

    wakeAndSalvage();

    assertThat(scenario.await(current.get(RUN, event, 1))).contains(bytes("fragment 1"));
    assertThat(scenario.await(claim(current).keep()).answer()).isEqualTo(Answer.OK);
  }

  private void save(EvbufClient client, int subdetector) {
    byte[] value = bytes("fragment " + subdetector);
    assertThat(scenario.await(client.put(RUN, event, subdetector, value)).answer())
        .isEqualTo(Answer.SAVED);
  }

  private Claim claim(EvbufClient client) {
    return scenario.await(client.claim(RUN, event, Scenario.options(Queue.READY))).orElseThrow();
  }

  private void depose() {
    for (SimNode follower : followers) {
      scenario.simulation.network().cut((from, to) -> from == follower.host() && to == heir.host());
    }
    heir.host().program().pause();
    scenario.pass(1_500);
    // This finds the new owner, so that later calls don't wait at the frozen one too.
    save(current, 0);
  }

  private void wake() {
    scenario.pass(300);
    heir.host().program().resume();
    scenario.pass(5_000);
  }

  private void wakeAndSalvage() {
    wake();
    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    scenario.pass(5_000);
  }

  private void assertIsInAGap() {
    wakeAndSalvage();
    assertGapHasTheEvent();
  }

  private void assertGapHasTheEvent() {
    assertThat(scenario.await(current.get(RUN, event, 1))).isEmpty();
    assertThat(gapsOf(scenario, event, event))
        .flatMap(gap -> gap.ranges(event, event, 1))
        .containsExactly(new Gap.Range(event, event));
  }
}
