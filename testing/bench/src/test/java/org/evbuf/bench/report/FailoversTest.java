package org.evbuf.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Election;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.Milestones;
import org.evbuf.bench.workload.Workload.Fault.Kind;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.ElectionStages;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FailoversTest {
  private static final String WORKLOAD =
      """
      {"name": "w", "seconds": 30, "runs": [{}], "faults": [{"at_s": 10, "do": "kill", "for_s": 4}]}
      """;
  private static final List<Hit> KILL =
      List.of(new Hit(Kind.KILL, 10_100_000, List.of("a"), List.of(1, 2, 3), 14_500_000L));

  private static Election election(int group, int beganMs, int tookMs, boolean handedOver) {
    return new Election(
        "b", 1000L * beganMs, new ElectionStages(group, beganMs, 0, handedOver, 0, 0, 0, tookMs));
  }

  private static Failovers of(
      @Nullable List<Hit> hits, IntPredicate normal, Election... elections) {
    var delays =
        new ClusterFigures.Delays(
            List.of(elections), List.of(), new TurnTimes(0, 0, 0), Map.of(), Conditions.UNKNOWN);
    return Failovers.of(
        new ClusterFigures(
            0,
            null,
            null,
            null,
            false,
            0,
            delays,
            Milestones.UNKNOWN,
            hits,
            ClusterFigures.Work.NONE),
        WorkloadReader.parse(WORKLOAD),
        30,
        normal);
  }

  @Test
  void aFaultExplainsOneElectionInEachOfItsGroups() {
    Failovers failovers =
        of(
            KILL,
            second -> true,
            election(1, 10_050, 350, false),
            election(7, 10_050, 400, false),
            election(2, 10_080, 820, false),
            election(1, 11_000, 300, false),
            election(1, 16_000, 10, true),
            election(3, 25_000, 300, false));

    Failovers.Failover kill = failovers.failovers().get(0);
    assertThat(List.of(kill.groups(), kill.elected())).containsExactly(3, 2);
    assertThat(kill.servedMs()).isEqualTo(new Failovers.Served(300, 800, 800));
    assertThat(failovers.falseElections()).isEqualTo(3);
    assertThat(failovers.handovers()).isOne();
  }

  @Test
  void anElectionCountsForTheLatestFaultOnly() {
    Hit slow = new Hit(Kind.SLOW_DISK, 6_000_000, List.of("a"), List.of(1), 9_000_000L);

    assertThat(
            of(List.of(slow, KILL.get(0)), second -> true, election(1, 10_050, 350, false))
                .failovers())
        .extracting(Failovers.Failover::elected)
        .containsExactly(0, 1);
  }

  @Test
  void aFaultFromOutsideIsFoundByItsPlannedTime() {
    Failovers failovers =
        of(null, second -> true, election(1, 10_050, 350, false), election(2, 20_000, 300, false));

    assertThat(failovers.failovers().get(0).servedMs())
        .isEqualTo(new Failovers.Served(400, 400, 400));
    assertThat(failovers.falseElections()).isOne();
  }

  @Test
  void putsAreNormalOnceTheyStaySo() {
    assertThat(of(KILL, second -> second > 16 && second != 19).failovers().get(0).normalAfterS())
        .isEqualTo(5.5);
    assertThat(of(KILL, second -> second > 11).failovers().get(0).normalAfterS()).isZero();
    assertThat(of(KILL, second -> second < 29).failovers().get(0).normalAfterS()).isNull();
  }
}
