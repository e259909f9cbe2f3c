package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower that holds half of its group's events returns, and needs a state of many slices. */
@Tag("slow")
public class StateSlicesScenarioTest {
  private static final int EVENTS = 600;

  private final Scenario scenario = new Scenario(3, RunSettings.of(2).withRangeWidth(1 << 20));
  private final SimNode away;
  private final long installedBefore;
  private int pieces;
  private boolean allSent;

  public StateSlicesScenarioTest() {
    scenario.pass(3_000);
    away = scenario.followersOf(0).get(0);
    save(0, EVENTS / 2, 0);
    scenario.pass(6_000);
    away.kill();
    save(EVENTS / 2, EVENTS, 0);
    save(0, EVENTS / 2, 1);
    // After a checkpoint and a restart, no log reaches back to where the follower stopped.
    scenario.pass(6_000);
    List<SimNode> others = scenario.cluster.upNodes();
    others.forEach(SimNode::kill);
    others.forEach(SimNode::start);
    scenario.pass(3_000);
    scenario.simulation.network().tap((from, to, message) -> count(message));
    installedBefore = marks(CoverageMark.STATE_INSTALLED);
  }

  @Test
  public void itGetsTheStateOfOneInstantWhileEventsChange() {
    // The newest events then wait for a checkpoint, and are the last to be sent.
    save(EVENTS, 2 * EVENTS, 0);
    away.start();
    scenario.passUntil(() -> pieces > 0);
    long next = 2 * EVENTS;
    while (!allSent) {
      var unused = scenario.readout.put(Scenario.key(--next, 1), new byte[9]);
      scenario.pass(1);
    }
    save(EVENTS / 2, 2 * EVENTS, 1);
    scenario.pass(3_000);

    assertThat(pieces).isGreaterThan(10);
    assertThat(marks(CoverageMark.COPIED_BEFORE_CHANGE)).isPositive();
    assertThatItCanStandInForTheOwner(2 * EVENTS);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 20, 40, 60, 80, 100})
  void aPowerCutOnTheWayLosesNothing(int afterMs) {
    save(EVENTS / 2, EVENTS, 1);
    away.start();
    scenario.passUntil(() -> allSent);
    scenario.pass(afterMs);
    away.cutPower();
    away.start();
    scenario.pass(8_000);

    assertThatItCanStandInForTheOwner(EVENTS);
  }

  @Test
  void norDoesTheOwnersDeathDuringTheInstall() {
    save(EVENTS / 2, EVENTS, 1);
    SimNode owner = scenario.ownerOf(0);
    away.start();
    scenario.passUntil(() -> allSent);
    scenario.pass(5);
    assertThat(replicaOn(away).queries().heldEvents()).isEqualTo(EVENTS / 2);
    owner.kill();
    scenario.pass(8_000);

    assertThat(scenario.scanAll().value()).hasSize(2 * EVENTS);
    scenario.drain();
  }

  private void assertThatItCanStandInForTheOwner(int events) {
    assertThat(marks(CoverageMark.STATE_INSTALLED)).isGreaterThan(installedBefore);
    assertThat(replicaOn(away).payloads().lackingBytes()).isZero();
    assertThat(replicaOn(away).machine().digest())
        .isEqualTo(replicaOn(scenario.ownerOf(0)).machine().digest());
    scenario.cluster.upNodes().stream()
        .filter(node -> node != away)
        .findFirst()
        .orElseThrow()
        .kill();
    scenario.pass(3_000);
    assertThat(scenario.scanAll().value()).hasSize(2 * events);
    scenario.drain();
  }

  private EventReplica replicaOn(SimNode node) {
    return (EventReplica)
        node.replicas().stream()
            .filter(replica -> replica.group == scenario.groupOf(0))
            .findFirst()
            .orElseThrow();
  }

  private long marks(CoverageMark mark) {
    return scenario.simulation.coverage().count(mark);
  }

  private void count(Object message) {
    if (message instanceof Packet packet) {
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.State state && state.group() == scenario.groupOf(0)) {
          pieces++;
          allSent |= state.last();
        }
      }
    }
  }

  private void save(long first, long below, int subdetector) {
    LongStream.range(first, below)
        .mapToObj(event -> scenario.readout.put(Scenario.key(event, subdetector), new byte[9]))
        .toList()
        .forEach(
            put -> assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.SAVED));
  }
}
