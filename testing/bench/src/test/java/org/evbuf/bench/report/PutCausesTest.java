package org.evbuf.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.evbuf.protocol.SlowPut.Kind.ABANDONED;
import static org.evbuf.protocol.SlowPut.Kind.ANSWERED;
import static org.evbuf.protocol.SlowPut.Kind.MOVED;
import static org.evbuf.protocol.SlowPut.Kind.SENT;
import static org.evbuf.protocol.SlowPut.Kind.UNRULED;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Conditions.Change;
import org.evbuf.bench.record.Election;
import org.evbuf.bench.record.LatePut;
import org.evbuf.bench.record.LatePut.Message;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.report.PutCauses.Cause;
import org.evbuf.bench.report.PutCauses.Count;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut.Step;
import org.junit.jupiter.api.Test;

/** Puts are due at 10 s, for group 1, which is on nodes a, b and c. Node b has the id 2. */
class PutCausesTest {
  private static final long DUE_US = 10_000_000;

  private final Tally tally =
      new Tally(
          new Plan(WorkloadReader.parse("{\"name\": \"w\", \"seconds\": 30, \"runs\": [{}]}")), 1);
  private final Map<String, List<Change<Fitness>>> fitness = new HashMap<>();
  private final List<Election> elections = new ArrayList<>();

  /** Owner a syncs it and answers so long after it was sent. */
  private static Message answered(int sentMs, int syncedMs, int answeredMs, int tookMs) {
    return new Message(
        tookMs,
        1,
        1,
        List.of(new Step(sentMs, SENT, "a"), new Step(tookMs, ANSWERED, "a")),
        new PutStages(0, 0, 0, 0, syncedMs, 2, answeredMs, answeredMs));
  }

  private void put(Message message, Answer answer) {
    tally.addLatePut(
        new LatePut(0, 0, DUE_US, DUE_US, DUE_US + 1000L * message.tookMs(), answer, message));
  }

  private void starve(String node, int fromS, int toS) {
    Fitness starved = new Fitness(Fitness.Reason.STARVED);
    fitness.put(
        node,
        List.of(new Change<>(1000 * fromS, starved), new Change<>(1000 * toS, Fitness.USUAL)));
  }

  private List<Count> counts() {
    var conditions =
        new Conditions(fitness, Map.of(1, List.of(new Change<>(0, List.of("a", "b", "c")))));
    return new PutCauses(
            new ClusterFigures.Delays(
                elections, List.of(), new TurnTimes(0, 0, 0), Map.of(2L, "b"), conditions))
        .count(tally.toTotals(List.of()).heldPuts());
  }

  @Test
  void eachPutCountsWhereItSpentMostOfItsTime() {
    put(answered(0, 1400, 1500, 1500), Answer.SAVED);
    put(answered(0, PutStages.NEVER, 1, 5), Answer.FULL);
    put(answered(0, 100, 1500, 1500), Answer.SAVED);
    put(answered(0, 100, 900, 900), Answer.SAVED);
    put(answered(0, 50, 100, 1500), Answer.SAVED);
    tally.addLatePut(
        new LatePut(0, 0, DUE_US, DUE_US + 1_200_000, DUE_US + 1_250_000, Answer.SAVED, null));
    put(
        new Message(
            5000, 1, 1, List.of(new Step(0, SENT, "a"), new Step(900, ABANDONED, "a")), null),
        Answer.UNKNOWN);

    assertThat(counts())
        .extracting(Count::cause, Count::slow, Count::unsaved, Count::byNode)
        .containsExactly(
            tuple(Cause.OWNER, 2L, 1L, Map.of("a", 3L)),
            tuple(Cause.FOLLOWER, 1L, 0L, Map.of("b", 1L)),
            tuple(Cause.CHANGE_OF_OWNER, 1L, 1L, Map.of()),
            tuple(Cause.LOAD_MACHINE, 1L, 0L, Map.of()));
  }

  @Test
  void aPutThatFoundNoMajorityIsNotTheLoadsThoughItWasMadeLate() {
    tally.addLatePut(
        new LatePut(0, 0, DUE_US, DUE_US + 300_000, DUE_US + 301_000, Answer.NO_MAJORITY, null));
    assertThat(counts()).map(Count::cause).hasSize(1).doesNotContain(Cause.LOAD_MACHINE);
  }

  @Test
  void twoBadMembersAreTheCauseOnlyIfBothWereBadThen() {
    put(answered(0, 100, 1500, 1500), Answer.SAVED);
    starve("b", 5, 14);
    starve("c", 0, 9);
    assertThat(counts()).map(Count::cause).containsExactly(Cause.FOLLOWER);

    starve("c", 2, 11);
    assertThat(counts()).map(Count::cause).containsExactly(Cause.TWO_BAD_MEMBERS);
  }

  @Test
  void aWaitInTheClientIsTheOwnersUnlessThereWasNone() {
    put(answered(1400, 50, 100, 1500), Answer.SAVED);
    assertThat(counts()).map(Count::cause).containsExactly(Cause.OWNER);

    elections.add(new Election("a", DUE_US, new ElectionStages(1, 2, 0, false, 0, 0, 0, 1300)));
    assertThat(counts()).map(Count::cause).containsExactly(Cause.CHANGE_OF_OWNER);
  }

  @Test
  void aWaitThatEndsInAMoveIsForARuling() {
    List<Step> steps =
        List.of(
            new Step(0, SENT, "a"),
            new Step(1000, ANSWERED, "a"),
            new Step(1000, UNRULED, "a"),
            new Step(1400, MOVED, "d"),
            new Step(1400, SENT, "d"),
            new Step(1500, ANSWERED, "d"));
    put(new Message(1500, 2, 1, steps, null), Answer.SAVED);

    assertThat(counts()).map(Count::cause).containsExactly(Cause.RULING);
  }

  @Test
  void aRecordStaysSmallAndStillCountsEveryPut() {
    for (int group = 0; group < 10_000; group++) {
      put(new Message(1500, group, 1, List.of(), null), Answer.SAVED);
    }

    assertThat(tally.toTotals(List.of()).heldPuts()).hasSize(2501);
    assertThat(counts())
        .extracting(Count::slow, Count::withoutGroup)
        .containsExactly(tuple(10_000L, 7500L));
  }
}
