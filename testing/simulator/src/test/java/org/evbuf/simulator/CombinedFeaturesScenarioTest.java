package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.SalvageScenarioTest.salvage;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Decisions;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Test;

/** One run with stages, a share, partial streams, a kept span and blocks. */
public class CombinedFeaturesScenarioTest {
  private static final byte[] FRAGMENT = new byte[1_000];

  private final Scenario scenario =
      new Scenario(
          4,
          RunSettings.of(2)
              .withRangeWidth(64)
              .withStages(List.of("a", "b"))
              .withMaxFillPercent(50)
              .withBlockSize(8)
              .withPartialStreams(
                  Stream.of("physics=1", "HLT.Mu20=none", "express=1")
                      .map(PartialStream::parse)
                      .toList()));
  private final Simulation simulation = scenario.simulation;
  private final CheckedClient operator = simulation.operator();

  @Test
  public void throughAPowerCut() {
    filterABlock();
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(10_000);
    archiveTheBlock();
  }

  @Test
  void throughTheLossOfItsOwner() {
    filterABlock();
    SimNode lost = scenario.ownerOf(0);
    lost.cutPower();
    scenario.pass(900_000);
    assertThat(scenario.cluster.holdersOf(scenario.groupOf(0))).hasSize(3).doesNotContain(lost);
    archiveTheBlock();
  }

  @Test
  void throughASalvage() {
    filterABlock();
    simulation.awaitFullCopies();
    int group = scenario.groupOf(0);
    SimNode heir = scenario.followersOf(0).get(0);
    scenario.cluster.holdersOf(group).stream().filter(node -> node != heir).forEach(SimNode::kill);
    scenario.pass(3_000);
    assertThat(salvage(scenario, group, heir)).isEqualTo(Answer.OK);
    scenario.pass(20_000);

    archiveTheBlock();
    assertThat(simulation.await(operator.blockLedger(RUN, 0)).value().salvaged()).isTrue();
  }

  @Test
  public void aRunEndsOnlyAfterItsHeldStage() {
    passOn(0);
    change(RunChange.NONE.withHold("b", true));
    simulation.insist(() -> operator.closeRun(RUN));
    scenario.pass(2_000);
    boolean endedWhileHeld = hasEnded();
    change(RunChange.NONE.withHold("b", false));
    decide(Kind.DELETE);

    assertThat(endedWhileHeld).isFalse();
    assertThat(hasEnded()).isTrue();
  }

  /** The span comes after event 0's delete and 1's keep, and while 2 is claimed and 3 waits. */
  private void filterABlock() {
    passOn(0);
    decide(Kind.DELETE);
    passOn(1);
    decide(Kind.KEEP);
    passOn(2);
    passOn(3);
    Claim claim = claimInB();
    change(RunChange.NONE.keeping(new KeptSpan(0, 4, Decisions.SPAN)));
    assertThat(scenario.act(claim, Kind.KEEP)).isEqualTo(Answer.OK);
    assertThat(scenario.put(4, 0, FRAGMENT)).isEqualTo(Answer.SAVED);
    passOn(5);
    decide(Kind.KEEP);
    simulation.insist(() -> operator.closeBlock(RUN, 0));
  }

  private void archiveTheBlock() {
    Map<Long, Integer> freed = new TreeMap<>();
    for (int events = 0; events < 5; events++) {
      Claim claim = scenario.claim(Scenario.options(Queue.KEPT)).get(0);
      freed.put(claim.event(), claim.grant().freed().length);
      assertThat(scenario.act(claim, Kind.DELETE)).isEqualTo(Answer.OK);
    }
    assertThat(freed).isEqualTo(Map.of(1L, 1, 2L, 0, 3L, 0, 4L, 0, 5L, 1));
    assertThat(scenario.put(6, 0, FRAGMENT)).isEqualTo(Answer.EVENT_CLOSED);

    BlockLedger ledger = simulation.await(operator.blockLedger(RUN, 0)).value();
    assertThat(ledger.fields())
        .containsAllEntriesOf(
            Map.of(
                "state",
                "final",
                "deleted",
                1L,
                "archived",
                5L,
                "missing_events",
                "6-7",
                "incomplete_events",
                "4"));
    assertThat(ledger.counts().streams()).contains(new BlockCounts.StreamCount(Decisions.SPAN, 4));
  }

  private void passOn(long event) {
    assertThat(scenario.put(event, 0, FRAGMENT)).isEqualTo(Answer.SAVED);
    assertThat(scenario.put(event, 1, FRAGMENT)).isEqualTo(Answer.SAVED);
    assertThat(scenario.act(scenario.claimOne(), Kind.PASS)).isEqualTo(Answer.OK);
  }

  private Claim claimInB() {
    return scenario.claim(Scenario.options(Queue.READY).withStage("b")).get(0);
  }

  private void decide(Kind kind) {
    assertThat(scenario.act(claimInB(), kind)).isEqualTo(Answer.OK);
  }

  private void change(RunChange change) {
    simulation.insist(() -> operator.changeRun(RUN, change));
  }

  private boolean hasEnded() {
    return simulation.await(operator.hasEnded(RUN, Queue.READY)).value();
  }
}
