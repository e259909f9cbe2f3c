package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Consumer;
import org.evbuf.simulator.OverloadModel.Case;
import org.evbuf.simulator.OverloadModel.Result;
import org.evbuf.simulator.OverloadModel.Shape;
import org.evbuf.simulator.world.Violation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Overloads of every shape and without a fault, under the {@link
 * org.evbuf.simulator.check.FlowRules}. The limits leave some room, since any change to the nodes
 * deals the seeds anew.
 */
@Tag("slow")
public class OverloadScenarioTest {
  private static final int SLOWER = 4;
  private static final int AMPLE_MB = 400;

  private static Result run(Case load, Consumer<OverloadModel> trouble) {
    return OverloadModel.run(1, load, trouble.andThen(OverloadModel::checkFlow));
  }

  private static void assertLevelsOff(Case load, Consumer<OverloadModel> trouble, int leastPerS) {
    Result result = run(load, trouble);

    assertThat(result.unsavedPuts()).as("refused puts").isPositive();
    assertThat(result.inWholePercent()).as("in whole events").isGreaterThan(88);
    assertThat(result.sentOverSaved()).as("sent over saved").isLessThan(1.1);
    assertThat(result.wholePerS()).as("whole events a second").isGreaterThan(leastPerS);
    assertThat(result.longestPassedMs()).as("the oldest event's turn").isLessThan(4_000);
  }

  private static void assertLevelsOff(Shape shape, int slower) {
    Case load = Case.of(shape, 2, slower, AMPLE_MB);
    assertLevelsOff(load, model -> {}, shape.capacity() * 8 / 10 / slower);
  }

  @Test
  public void withDenseNumbers() {
    assertLevelsOff(Shape.DENSE, SLOWER);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/onset-of-an-overload-splits-events.md",
      withExceptions = AssertionError.class)
  void splitsHardlyAnyEvent() {
    Result result = run(Case.of(Shape.DENSE, 2, SLOWER, AMPLE_MB), model -> {});
    assertThat(result.inWholePercent()).isGreaterThanOrEqualTo(99.9);
  }

  @Test
  void withFarApartNumbers() {
    assertLevelsOff(Shape.FAR_APART, SLOWER);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/onset-of-an-overload-splits-events.md",
      withExceptions = Violation.class)
  void withHashedNumbers() {
    assertLevelsOff(Shape.HASHED, SLOWER);
  }

  @Test
  void withThreeRuns() {
    assertLevelsOff(Shape.THREE_RUNS, SLOWER);
  }

  @Test
  void withLargeEvents() {
    assertLevelsOff(Shape.LARGE, 1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/onset-of-an-overload-splits-events.md",
      withExceptions = Violation.class)
  void withReadoutsThatLag() {
    assertLevelsOff(Case.of(Shape.DENSE, 2, SLOWER, AMPLE_MB), model -> model.lagMs = 2_000, 400);
  }

  @Test
  void withAReadoutThatDies() {
    assertLevelsOff(
        Case.of(Shape.DENSE, 4, SLOWER, AMPLE_MB),
        model -> model.deathMs = model.timeline.nowMs() + 5_000,
        1_000);
  }

  @Test
  public void thatFillsTheBuffer() {
    assertLevelsOff(Case.of(Shape.DENSE, 2, SLOWER, 40), model -> {}, 500);
  }

  @Test
  public void ofASlowFarm() {
    assertLevelsOff(Case.of(Shape.DENSE, 0.8, 2, 40), model -> model.filterMs = 4_000, 500);
  }

  @Test
  public void ofWorkersRefusesNoPutWhileThereIsRoom() {
    assertOnlyWorkersFallBehind(1.15);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/workers-get-time-while-puts-are-shed.md",
      withExceptions = AssertionError.class)
  void norDoesAGreaterOne() {
    assertOnlyWorkersFallBehind(1.25);
  }

  /** The nodes can save so much, but not hand it out as well. */
  private static void assertOnlyWorkersFallBehind(double factor) {
    Case load = Case.of(Shape.DENSE, factor, SLOWER, AMPLE_MB).withSmallClaims();
    Result result = run(load, model -> {});

    assertThat(result.longestPassedMs()).as("the oldest event's turn").isLessThan(4_000);
    assertThat(result.unsavedPuts()).as("refused puts").isZero();
    assertThat(result.finishedPerS()).as("finished a second").isLessThan(load.eventsPerS());
  }
}
