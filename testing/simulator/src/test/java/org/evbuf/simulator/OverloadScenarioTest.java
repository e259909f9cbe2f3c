package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.simulator.OverloadModel.Case;
import org.evbuf.simulator.OverloadModel.Result;
import org.evbuf.simulator.OverloadModel.Shape;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Network;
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
  private static final String ONSET_BUG = "journal/bugs/onset-of-an-overload-splits-events.md";

  /** Of the puts. Onsets have left up to 0.22%, and nodes that never shed leave over 2%. */
  private static final double MOST_IN_DOUBT_PERCENT = 1;

  private record Overload(
      Case load, Consumer<OverloadModel> trouble, int leastPerS, int leastInWholePercent) {
    static Overload twice(Shape shape, int slower, int leastInWholePercent) {
      Case load = Case.of(shape, 2, slower, AMPLE_MB);
      int leastPerS = shape.capacity() * 8 / 10 / slower;
      return new Overload(load, model -> {}, leastPerS, leastInWholePercent);
    }

    Result run(long seed) {
      return OverloadModel.run(seed, load, trouble.andThen(OverloadModel::checkFlow));
    }
  }

  private static final Overload DENSE = Overload.twice(Shape.DENSE, SLOWER, 80);
  private static final Overload FAR_APART = Overload.twice(Shape.FAR_APART, SLOWER, 80);
  private static final Overload HASHED = Overload.twice(Shape.HASHED, SLOWER, 88);
  private static final Overload THREE_RUNS = Overload.twice(Shape.THREE_RUNS, SLOWER, 88);
  private static final Overload LARGE = Overload.twice(Shape.LARGE, 1, 88);
  private static final Overload LAGGING =
      new Overload(DENSE.load, model -> model.lagMs = 2_000, 400, 80);
  private static final Overload DYING =
      new Overload(
          Case.of(Shape.DENSE, 4, SLOWER, AMPLE_MB),
          model -> model.deathMs = model.timeline.nowMs() + 5_000,
          1_000,
          88);
  private static final Overload FILLING =
      new Overload(Case.of(Shape.DENSE, 2, SLOWER, 40), model -> {}, 500, 88);
  private static final Overload SLOW_FARM =
      new Overload(Case.of(Shape.DENSE, 0.8, 2, 40), model -> model.filterMs = 4_000, 500, 97);

  private static Result assertLevelsOff(Overload overload) {
    Result result = overload.run(1);

    assertThat(result.inDoubtPercent()).as("in doubt").isLessThan(MOST_IN_DOUBT_PERCENT);
    assertThat(result.unsavedPuts()).as("refused puts").isPositive();
    assertThat(result.inWholePercent())
        .as("in whole events")
        .isGreaterThan(overload.leastInWholePercent);
    assertThat(result.sentOverSaved()).as("sent over saved").isLessThan(1.1);
    assertThat(result.wholePerS()).as("whole events a second").isGreaterThan(overload.leastPerS);
    assertThat(result.longestPassedMs()).as("the oldest event's turn").isLessThan(4_000);
    return result;
  }

  @Test
  void whileLinksHoldAllMemoryButTheReserves() {
    Consumer<OverloadModel> crowding =
        model -> {
          long bytes = model.simulation.cluster().layout().limits().budgetBytes();
          for (SimNode node : model.simulation.cluster().nodes()) {
            node.memory().add(Use.CLIENTS_FRAMES, bytes / 3);
            node.memory().add(Use.PEERS_FRAMES, bytes / 3);
            assertThat(node.memory().limitOf(Use.PUTS)).isEqualTo(bytes / 12);
          }
        };
    assertLevelsOff(new Overload(DENSE.load, crowding, DENSE.leastPerS, DENSE.leastInWholePercent));
  }

  @Test
  public void withDenseNumbers() {
    assertLevelsOff(DENSE);
  }

  @Test
  @ExpectedToFail(value = ONSET_BUG, withExceptions = AssertionError.class)
  void splitsHardlyAnyEvent() {
    assertThat(DENSE.run(1).inWholePercent()).isGreaterThanOrEqualTo(99.9);
  }

  @Test
  @ExpectedToFail(value = ONSET_BUG, withExceptions = AssertionError.class)
  void savesOver97PercentInWholeEvents() {
    inFiveSeedsOfEveryShape(
        result -> assertThat(result.inWholePercent()).as("in whole events").isGreaterThan(97));
  }

  @Test
  @ExpectedToFail(value = ONSET_BUG, withExceptions = AssertionError.class)
  void leavesNoPutInDoubt() {
    inFiveSeedsOfEveryShape(result -> assertThat(result.inDoubtPercent()).as("in doubt").isZero());
  }

  /** One run may meet a demand by chance, but not all of these. */
  private static void inFiveSeedsOfEveryShape(Consumer<Result> demand) {
    for (Overload overload :
        List.of(DENSE, FAR_APART, HASHED, THREE_RUNS, LARGE, LAGGING, DYING, FILLING, SLOW_FARM)) {
      for (long seed = 1; seed <= 5; seed++) {
        demand.accept(overload.run(seed));
      }
    }
  }

  @Test
  void withFarApartNumbers() {
    assertLevelsOff(FAR_APART);
  }

  @Test
  void withHashedNumbers() {
    assertLevelsOff(HASHED);
  }

  @Test
  void withThreeRuns() {
    assertLevelsOff(THREE_RUNS);
  }

  @Test
  void withLargeEvents() {
    assertLevelsOff(LARGE);
  }

  @Test
  void withReadoutsThatLag() {
    assertLevelsOff(LAGGING);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/overload-on-slow-disks-ends-in-doubt.md",
      withExceptions = AssertionError.class)
  void onSlowDisksLeavesNoPutInDoubt() {
    Result result =
        OverloadModel.run(
            1,
            Case.of(Shape.DENSE, 2, SLOWER, AMPLE_MB),
            model ->
                model
                    .simulation
                    .cluster()
                    .nodes()
                    .forEach(node -> node.disk().setSlowestUs(600_000)));
    assertThat(result.inDoubtPercent()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/modelled-claims-are-not-shrunk.md",
      withExceptions = AssertionError.class)
  void claimsAreShrunkLikeTheirFragments() {
    AtomicLong mostBytes = new AtomicLong();
    Network.Tap claims =
        (from, to, message) -> {
          if (message instanceof Response response
              && response.reply() instanceof Reply.Claimed claimed) {
            mostBytes.accumulateAndGet(claimed.fragments().rows().valueBytes(), Math::max);
          }
        };
    OverloadModel.run(1, DENSE.load, model -> model.simulation.network().tap(claims));
    assertThat(mostBytes).hasValueLessThanOrEqualTo(Limits.MAX_BATCH_BYTES / Models.SHRINK);
  }

  @Test
  void withAReadoutThatDies() {
    assertLevelsOff(DYING);
  }

  @Test
  void thenSavesAThousandEventsASecond() {
    for (long seed = 1; seed <= 5; seed++) {
      assertThat(DYING.run(seed).wholePerS()).isGreaterThan(1_000);
    }
  }

  @Test
  public void thatFillsTheBuffer() {
    assertLevelsOff(FILLING);
  }

  @Test
  public void ofASlowFarm() {
    assertThat(assertLevelsOff(SLOW_FARM).inDoubtPercent()).as("in doubt").isZero();
  }

  /** Nodes whose workers never yield get through half of the seeds. */
  @Test
  public void ofWorkersRefusesNoPutWhileThereIsRoom() {
    for (long seed = 1; seed <= 6; seed++) {
      assertOnlyWorkersFallBehind(seed, 1.15);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/workers-get-time-while-puts-are-shed.md",
      withExceptions = AssertionError.class)
  void norDoesAGreaterOne() {
    assertOnlyWorkersFallBehind(1, 1.25);
  }

  /** The nodes can save so much, but not hand it out as well. */
  private static void assertOnlyWorkersFallBehind(long seed, double factor) {
    Case load = Case.of(Shape.DENSE, factor, SLOWER, AMPLE_MB).withSmallClaims();
    Result result = OverloadModel.run(seed, load, OverloadModel::checkFlow);

    assertThat(result.longestPassedMs()).as("the oldest event's turn").isLessThan(4_000);
    assertThat(result.unsavedPuts()).as("refused puts").isZero();
    assertThat(result.finishedPerS()).as("finished a second").isLessThan(load.eventsPerS());
  }
}
