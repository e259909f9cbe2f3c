package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A follower catches up from an owner's reused segments, in which other records with good checksums
 * lie where its entries should be.
 */
class WrongRecordScenarioTest {
  private static final int MISSED_EVENTS = 120;

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1 << 20));
  private final SimNode owner = settledOwner();
  private final SimNode away = scenario.followersOf(0).get(0);
  private long nextEvent;
  private long awaySinceUs;
  private long spoiledIndex;

  private SimNode settledOwner() {
    scenario.pass(3_000);
    return scenario.ownerOf(0);
  }

  @BeforeEach
  void reuseSegmentsAndLeaveAFollowerBehind() {
    for (int round = 0; round < 8; round++) {
      save(MISSED_EVENTS);
      scenario.drain();
    }
    scenario.pass(1_000);
    away.kill();
    scenario.pass(1_000);
    awaySinceUs = scenario.simulation.timeline().nowUs();
    save(MISSED_EVENTS);
  }

  @Test
  void lostWritesSpoilNoFollower() {
    owner.disk().loseWritesSince(awaySinceUs, 1);
    assertThatTheFollowerGetsEveryEvent();
  }

  @Test
  void misplacedWritesSpoilNoFollower() {
    owner.disk().misplaceWritesSince(awaySinceUs, 1);
    assertThatTheFollowerGetsEveryEvent();
  }

  @Test
  void aStateThatIsDamagedOnItsWayIsNotInstalled() {
    owner.disk().loseWritesSince(awaySinceUs, 1);
    Runnable mend =
        scenario
            .simulation
            .network()
            .distort(packet -> packet.with(packet.messages().stream().map(this::spoil).toList()));
    away.start();
    scenario.passUntil(() -> spoiledIndex > 0);
    scenario.pass(1_000);
    assertThat(away.replicas())
        .filteredOn(replica -> replica.group == scenario.groupOf(0))
        .singleElement()
        .matches(replica -> replica.commit() < spoiledIndex);
    mend.run();
    assertThatTheFollowerGetsEveryEvent();
  }

  private PeerMessage spoil(PeerMessage message) {
    if (message instanceof PeerMessage.State state && state.group() == scenario.groupOf(0)) {
      state.items()[state.items().length - 1] ^= 1;
    } else if (message instanceof PeerMessage.StateOffer offer
        && offer.group() == scenario.groupOf(0)) {
      spoiledIndex = offer.state().index();
    }
    return message;
  }

  private void save(int events) {
    for (int left = events; left > 0; left--, nextEvent++) {
      byte[] value = Arrays.copyOf(Scenario.bytes("event " + nextEvent), 2_000);
      assertThat(scenario.put(nextEvent, 0, value)).isEqualTo(Answer.SAVED);
    }
  }

  private void assertThatTheFollowerGetsEveryEvent() {
    away.start();
    scenario.pass(5_000);
    assertThat(scenario.simulation.coverage().reached())
        .contains(CoverageMark.ENTRIES_READ_FROM_DISK);
    owner.kill();
    scenario.pass(3_000);
    assertThat(scenario.scanAll().value()).hasSize(MISSED_EVENTS);
    scenario.drain();
  }
}
