package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A block's two homes have closed it, and a stand-in that has none of it has yet to. A ledger asks
 * the stand-in only while its home is held up.
 */
@Tag("slow")
class ClosingBlockScenarioTest {
  private static final int BLOCK = 2 * JudgedSlot.WIDTH;

  private final JudgedSlot slot = new JudgedSlot(JudgedSlot.SETTINGS.withBlockSize(BLOCK));
  private final Scenario scenario = slot.scenario;
  private final CheckedClient operator = scenario.simulation.operator();
  private final List<SimNode> ofStandIn = scenario.cluster.holdersOf(slot.standIn);
  private final long block =
      LongStream.iterate(0, round -> round + 1)
          .map(round -> slot.event(round) / BLOCK)
          .filter(each -> eventsOf(each).allMatch(this::isAwayFromStandIn))
          .findFirst()
          .orElseThrow();
  private Runnable tellStandIn;
  private BlockLedger first;

  @BeforeEach
  void closeInTheHomes() {
    eventsOf(block).forEach(scenario::save);
    tellStandIn = scenario.withholdMapsFrom(ofStandIn);
    operator.closeBlock(RUN, block);
    scenario.pass(1_000);
    first = scenario.simulation.await(operator.blockLedger(RUN, block)).value();
    assertThat(first.closed()).isTrue();
  }

  @Test
  void theLedgerIsTheSameOnceTheStandInHasClosedToo() {
    Pending<BlockLedger> second = askWhileTheHomeElects();
    scenario.pass(2_000);
    tellStandIn.run();

    assertThat(scenario.simulation.await(second).value()).isEqualTo(first);
  }

  @Test
  void untilThenItIsRefused() {
    assertThat(scenario.simulation.await(askWhileTheHomeElects()).answer())
        .isEqualTo(Answer.NO_MAJORITY);
  }

  private Pending<BlockLedger> askWhileTheHomeElects() {
    Runnable restart = slot.stop(slot.home);
    Pending<BlockLedger> ledger = operator.blockLedger(RUN, block);
    scenario.pass(500);
    restart.run();
    return ledger;
  }

  private static LongStream eventsOf(long block) {
    return LongStream.range(block * BLOCK, (block + 1) * BLOCK);
  }

  private boolean isAwayFromStandIn(long event) {
    return scenario.cluster.holdersOf(scenario.groupOf(event)).stream()
        .noneMatch(ofStandIn::contains);
  }
}
