package org.evbuf.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.Map;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Decided;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.Milestones;
import org.evbuf.bench.report.Decisions.Count;
import org.evbuf.bench.workload.Workload.Fault;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Fitness.Reason;
import org.evbuf.protocol.NodeDecision;
import org.evbuf.protocol.NodeDecision.Kind;
import org.junit.jupiter.api.Test;

class DecisionsTest {
  private static final List<Hit> HITS =
      List.of(
          new Hit(Fault.Kind.STEAL, 10_000_000, List.of("a"), List.of(), 20_000_000L),
          new Hit(Fault.Kind.KILL, 30_000_000, List.of("c"), List.of(3), null));

  private static Decided at(int s, String node, Kind kind, Reason reason, long peer, int group) {
    return new Decided(node, s * 1_000_000L, new NodeDecision(0, kind, reason, peer, group));
  }

  private static Decisions of(Decided... decisions) {
    var delays =
        new ClusterFigures.Delays(
            List.of(),
            List.of(decisions),
            new TurnTimes(0, 0, 0),
            Map.of(1L, "a", 2L, "b", 3L, "c"),
            Conditions.UNKNOWN);
    return Decisions.of(
        new ClusterFigures(
            0,
            null,
            null,
            null,
            false,
            0,
            delays,
            Milestones.UNKNOWN,
            HITS,
            ClusterFigures.Work.NONE));
  }

  @Test
  void aReturnIsAsWellExplainedAsTheDeparture() {
    Decisions decisions =
        of(
            at(12, "a", Kind.UNFIT, Reason.STARVED, 2, 1),
            at(12, "b", Kind.UNFIT, Reason.STARVED, 1, 2),
            at(40, "b", Kind.PLANNED, Reason.NONE, 1, 1),
            at(41, "a", Kind.PLANNED, Reason.NONE, 2, 2),
            at(42, "a", Kind.PLANNED, Reason.NONE, 2, 3),
            at(43, "a", Kind.PLANNED, Reason.NONE, 2, 4),
            at(50, "a", Kind.UNFIT, Reason.STARVED, 2, 1));

    assertThat(decisions.handoverReasons())
        .extracting(Count::reason, Count::explained, Count::unexplained)
        .containsExactly(
            tuple("its owner was unfit (starved of processor time)", 1, 2),
            tuple("it went to its planned owner, which had handed it over", 1, 1),
            tuple("it went to its planned owner, as the plan had changed", 1, 1));
    assertThat(decisions.unexplainedHandovers()).isEqualTo(4);
  }

  @Test
  void aFaultAtEitherEndExplainsAVerdictOnAPeer() {
    Decisions decisions =
        of(
            at(5, "b", Kind.PEER_VERDICT, Reason.DEAF, 1, -1),
            at(12, "b", Kind.PEER_VERDICT, Reason.DEAF, 1, -1),
            at(12, "a", Kind.PEER_VERDICT, Reason.DEAF, 2, -1));

    assertThat(decisions.verdicts())
        .extracting(Count::sentence)
        .containsExactly(
            "a peer was heard, but counted as down (incoming data is lost): 2 that a fault"
                + " explains, and 1 others, by 1 nodes; at 5.0 s b about a.");
  }
}
