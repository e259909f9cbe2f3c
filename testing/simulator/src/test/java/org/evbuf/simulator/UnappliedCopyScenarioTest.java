package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.Test;

/** The one good copy of a payload is in an entry that its holder doesn't know to be committed. */
class UnappliedCopyScenarioTest {
  private static final byte[] VALUE = Scenario.bytes("the one that rots");

  private final Scenario scenario = new Scenario(3, RunSettings.of(1));

  @Test
  void aPeerThatHasYetToApplyAFragmentIsNoEvidenceOfDamage() {
    scenario.pass(3_000);
    SimNode owner = scenario.ownerOf(0);
    SimNode holder = scenario.followersOf(0).get(0);
    SimNode absent = scenario.followersOf(0).get(1);
    absent.kill();
    scenario.pass(1_500);
    Pending<?> put = scenario.readout.put(Scenario.key(0, 0), VALUE);
    while (!put.ended()) {
      scenario.pass(1);
    }
    assertThat(put.answer()).isEqualTo(Answer.SAVED);
    holder.cutPower();
    scenario.pass(10_000);
    assertThat(owner.disk().rot(VALUE)).isPositive();
    holder.start();
    scenario.awaitThat(
        "the scrub finds it", () -> owner.report().counters().damagedFragments() > 0);
    scenario.pass(3_000);

    List<Answer> refusals = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Response sent && sent.reply() instanceof Reply.Busy busy) {
                refusals.add(busy.ifItLasts());
              }
            });
    scenario.simulation.timeline().afterMs(2_000, holder.disk().stall());
    absent.start();
    assertThat(scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0))).answer())
        .isEqualTo(Answer.OK);
    assertThat(refusals).doesNotContain(Answer.DAMAGED);
  }
}
