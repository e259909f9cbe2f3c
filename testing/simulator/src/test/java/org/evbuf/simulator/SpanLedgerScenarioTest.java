package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SpanLedger;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;

/** A run skips the end of a span, and goes on in a group that has no share of that span. */
class SpanLedgerScenarioTest {
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(10));

  @Test
  void aSpanIsFinishedThroughItsEndOnceTheRunHasPassedIt() {
    LongStream.range(0, 8).forEach(scenario::save);
    scenario.drain();
    assertThat(finishedThrough(0, 9)).contains(7L);
    assertThat(finishedThrough(8, 9)).isEmpty();

    assertThat(scenario.groupOf(10)).isNotEqualTo(scenario.groupOf(9));
    scenario.save(10);
    assertThat(finishedThrough(0, 9)).contains(9L);
    assertThat(finishedThrough(8, 9)).contains(9L);
  }

  @Test
  void aSpanIsCountedWhileAGroupWithNoShareOfItIsStopped() {
    Scenario wide = new Scenario(6, RunSettings.of(1).withRangeWidth(10));
    List<SimNode> lost = wide.followersOf(0);
    long first = wide.eventHeldAwayFrom(lost);
    wide.save(first);
    wide.drain();
    lost.forEach(SimNode::kill);

    CompletableFuture<SpanLedger> ledger =
        wide.simulation.operator().unchecked().admin().ledger(RUN, first, first + 9);
    wide.passUntil(ledger::isDone);

    assertThat(ledger).isCompletedWithValueMatching(span -> span.finished() == 1);
  }

  private Optional<Long> finishedThrough(long first, long last) {
    return scenario
        .await(scenario.simulation.operator().unchecked().admin().ledger(RUN, first, last))
        .finishedThrough();
  }
}
