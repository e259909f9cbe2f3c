package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Half-built events fill an index whose reserve holds far fewer than the early readout still
 * offers.
 */
class FullIndexScenarioTest {
  private static final int SUBDETECTORS = 40;
  private static final int OVERTAKEN = 48;

  private final Scenario scenario =
      new Scenario(
          new Simulation(1, layout(), null), RunSettings.of(SUBDETECTORS).withRangeWidth(8));

  private static Layout layout() {
    Layout usual = Layout.of(3, 2);
    return new Layout(usual.shape(), 1, 8 * usual.segments(), usual.sizes(), 512 << 10);
  }

  @Test
  void theLowestEventGetsRoom() {
    assertThatAllAreCompleted(SUBDETECTORS - 1);
  }

  @Test
  @ExpectedToFail(
      value = "No event is covered, and the room for uncovered ones runs out",
      withExceptions = AssertionError.class)
  void alsoIfTheLateReadoutPutsItsSubdetectorsOneByOne() {
    assertThatAllAreCompleted(1);
  }

  private void assertThatAllAreCompleted(int atOnce) {
    for (long event = OVERTAKEN; saves(event, 0); event++) {
      scenario.pass(10);
    }
    List<Long> early = new ArrayList<>(LongStream.range(0, OVERTAKEN).boxed().toList());

    int others = SUBDETECTORS - 1;
    int late = 0;
    List<Incomplete> marks = new ArrayList<>();

    for (int round = 0; round < 240 && marks.size() < OVERTAKEN; round++) {
      early.removeIf(event -> saves(event, 0));
      Collections.rotate(early, 7);
      while (late < OVERTAKEN * others && savesAll(late / others, 1 + late % others, atOnce)) {
        late += atOnce;
      }
      for (var claim :
          scenario.claim(Scenario.options(Queue.READY).withMax(64).withWait(Duration.ZERO))) {
        marks.add(claim.grant().incomplete());
        scenario.act(claim, Action.Kind.DELETE);
      }
      scenario.pass(250);
    }

    assertThat(marks).containsOnly(Incomplete.NO).hasSize(OVERTAKEN);
  }

  private boolean savesAll(long event, int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(each -> scenario.readout.put(Scenario.key(event, each), new byte[10]))
        .toList()
        .stream()
        .allMatch(put -> scenario.simulation.await(put).answer() == Answer.SAVED);
  }

  private boolean saves(long event, int subdetector) {
    return scenario.put(event, subdetector, new byte[10]) == Answer.SAVED;
  }
}
