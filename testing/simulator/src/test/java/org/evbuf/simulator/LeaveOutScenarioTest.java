package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Subdetector 1 is left out for one dead readout, while its others are a little behind. */
@Tag("slow")
public class LeaveOutScenarioTest {
  private static final byte[] VALUE = new byte[2_000];

  private final Scenario scenario =
      new Scenario(3, RunSettings.of(2).withRangeWidth(1).withRetryWindowMs(1_000));

  @Test
  public void aLiveReadoutThatIsBehindLosesNothing() {
    leaveOut();
    scenario.save(0);
    scenario.save(1);
    scenario.pass(1_500);

    assertThat(scenario.put(0, 1, VALUE)).as("the live readout's put").isEqualTo(Answer.SAVED);
    scenario.pass(1_000);
    assertThat(ledger().ready()).isEqualTo(2);
    assertThat(ledger().incomplete()).isOne();
  }

  @Test
  public void aFreezeCostsALiveReadoutNothing() {
    leaveOut();
    scenario.save(0);
    scenario.cluster.nodes().forEach(node -> node.host().program().pause());
    scenario.pass(3_000);
    scenario.cluster.nodes().forEach(node -> node.host().program().resume());
    scenario.pass(1_000);

    assertThat(scenario.put(0, 1, VALUE)).as("the live readout's put").isEqualTo(Answer.SAVED);
  }

  @Test
  void aShorterTimeoutEndsTheWait() {
    leaveOut();
    scenario.simulation.insist(
        () ->
            scenario
                .simulation
                .operator()
                .changeRun(RUN, RunChange.NONE.withIncompleteAfterMs(300)));
    scenario.save(0);
    scenario.pass(600);

    assertThat(ledger().ready()).isOne();
    assertThat(scenario.claimOne().grant().incomplete()).isEqualTo(Incomplete.LEFT_OUT);
  }

  @Test
  void furtherOrdersPutNoWaitOff() {
    scenario.pass(10_000);
    scenario.save(100);
    for (long from = 100; from > 97; from--) {
      scenario.simulation.await(scenario.simulation.operator().expect(RUN, 1, from, false));
      scenario.pass(1_000);
    }

    assertThat(ledger().ready()).isOne();
  }

  @Test
  void aPutBackEndsTheWaitAndMarksNothing() {
    leaveOut();
    scenario.save(0);
    scenario.simulation.insist(() -> scenario.simulation.operator().expect(RUN, 1, 0, true));
    scenario.pass(10_000);

    assertThat(ledger().filling()).isOne();
  }

  /** Subdetector 0 keeps the buffer full, and 1 sends nothing here meanwhile. */
  @Test
  public void aLiveReadoutThatAFullBufferHoldsUpLosesNothing() {
    leaveOut();
    Readouts readouts = new Readouts();
    readouts.putUntilRefused(1);
    for (int waitedMs = 0; waitedMs < 60_000; ) {
      int pauseMs = readouts.put(0) ? 0 : 50;
      scenario.pass(pauseMs);
      waitedMs += pauseMs;
    }

    readouts.goOnWithAFarm();
  }

  @Test
  void aBufferThatTheDeadReadoutHasStoppedGoesOnWithoutItsFragmentsAlone() {
    Readouts readouts = new Readouts();
    for (long before = -1; before < readouts.next[0]; readouts.filter()) {
      before = readouts.next[0];
      readouts.putUntilRefused(5);
    }
    leaveOut();

    readouts.goOnWithAFarm();
  }

  @Test
  void eventsThatTrickleThroughAFullBufferPutNoWaitOff() {
    long next = 0;
    while (scenario.put(next, 0, VALUE) == Answer.SAVED) {
      next++;
    }
    long halfBuilt = next;
    leaveOut();

    for (int round = 0; round < 200; round++) {
      boolean saved = scenario.put(next, 0, VALUE) == Answer.SAVED;
      next += scenario.put(next, 1, VALUE) == Answer.SAVED && saved ? 1 : 0;
      scenario.pass(20);
    }

    assertThat(next).isGreaterThan(halfBuilt);
    assertThat(ledger().incomplete()).isGreaterThanOrEqualTo(halfBuilt / 2);
  }

  /** They put in order, and repeat what is refused. The dead one had every other event. */
  private final class Readouts {
    private static final int LAG = 6;

    final long[] next = new long[2];

    void putUntilRefused(int times) {
      for (int refusals = 0; refusals < times; ) {
        boolean saved = put(0);
        if (next[1] < next[0] - (saved || times == 1 ? LAG : 0)) {
          saved |= put(1);
        }
        refusals = saved ? 0 : refusals + 1;
        scenario.pass(saved ? 0 : 50);
      }
    }

    void goOnWithAFarm() {
      long end = 3 * next[0];
      for (int rounds = 0; next[0] < end || ledger().held() > 0; rounds++) {
        assertThat(rounds).as("rounds until all is filtered").isLessThan(200);
        filter();
        if (next[0] < end) {
          putUntilRefused(5);
        }
      }
      assertThat(ledger().incomplete()).isEqualTo(next[0] / 2);
    }

    void filter() {
      for (catchUp(); ledger().ready() > 0; catchUp()) {
        List<Claim> claims = scenario.claim(Scenario.options(Queue.READY).withMax(8));
        claims.forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
      }
      scenario.pass(300);
    }

    private void catchUp() {
      boolean saved = true;
      while (saved && next[1] < next[0]) {
        saved = put(1);
      }
    }

    private boolean put(int subdetector) {
      Answer answer = scenario.put(next[subdetector], subdetector, VALUE);
      assertThat(answer).as("the live readout's put").isIn(Answer.SAVED, Answer.FULL);
      next[subdetector] += answer == Answer.SAVED ? 1 + subdetector : 0;
      return answer == Answer.SAVED;
    }
  }

  private void leaveOut() {
    scenario.pass(10_000);
    scenario.simulation.insist(() -> scenario.simulation.operator().expect(RUN, 1, 0, false));
  }

  private Ledger ledger() {
    return scenario.await(scenario.simulation.operator().unchecked().admin().ledger(RUN));
  }
}
