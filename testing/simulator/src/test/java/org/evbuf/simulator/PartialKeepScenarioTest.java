package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** Keeps whose streams need only the small one of two subdetectors. */
public class PartialKeepScenarioTest {
  private static final byte[] LARGE = new byte[15_000];
  private static final byte[] SMALL = new byte[100];

  private final Scenario scenario =
      new Scenario(
          3,
          RunSettings.of(2)
              .withPartialStreams(
                  Stream.of("physics=1", "HLT.Mu20=none", "express=1")
                      .map(PartialStream::parse)
                      .toList()));

  @Test
  public void aBufferKeepsTwiceItsSizeWithoutAnArchiver() {
    for (long event = 0; event < 350; event++) {
      keep(event);
    }
    scenario.simulation.awaitFullCopies();
    scenario.pass(2_000);
    assertThat(scenario.cluster.reports())
        .allMatch(report -> report.gauges().storedBytes() == 350L * SMALL.length);
    assertThat(scenario.scanAll().value()).hasSize(350);
  }

  @Test
  public void aFreedFragmentIsStillComparedAfterEveryNodeLostPower() {
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    keep(0);
    away.start();
    scenario.simulation.awaitFullCopies();
    scenario.pass(20_000);
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);

    assertThat(scenario.put(0, 0, LARGE)).isEqualTo(Answer.SAVED);
    assertThat(scenario.put(0, 0, SMALL)).isEqualTo(Answer.CONFLICT);
    assertThat(scenario.scanAll().value()).extracting(Fragment::subdetector).containsExactly(1);
    List<Claim> kept = scenario.claim(Scenario.options(Queue.KEPT));
    assertThat(kept.get(0).grant().freed()).containsExactly(0);
    assertThat(scenario.act(kept.get(0), Action.Kind.DELETE)).isEqualTo(Answer.OK);
    assertThat(scenario.put(0, 0, LARGE)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aStaleKeepFreesNothing() {
    save(0);
    Claim stale = scenario.claimOne();
    scenario.pass(3 * Scenario.LEASE_MS);
    assertThat(scenario.act(stale, Action.Kind.KEEP)).isEqualTo(Answer.STALE_TOKEN);
    assertThat(scenario.scanAll().value()).hasSize(2);
  }

  private void save(long event) {
    assertThat(scenario.put(event, 0, LARGE)).as("a put's room").isEqualTo(Answer.SAVED);
    assertThat(scenario.put(event, 1, SMALL)).isEqualTo(Answer.SAVED);
  }

  private void keep(long event) {
    save(event);
    assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    scenario.pass(50);
  }
}
