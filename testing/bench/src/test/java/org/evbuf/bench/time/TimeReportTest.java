package org.evbuf.bench.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.entry;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Conditions;
import org.evbuf.bench.record.Conditions.Change;
import org.evbuf.bench.record.Hit;
import org.evbuf.bench.record.LatePut;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.Milestones;
import org.evbuf.bench.record.Milestones.Copies;
import org.evbuf.bench.record.Milestones.Holding;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Tally;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.Usage.Count;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.record.WaitPart;
import org.evbuf.bench.time.TimeReport.Phase;
import org.evbuf.bench.time.TimeReport.Why;
import org.evbuf.bench.workload.Plan;
import org.evbuf.bench.workload.Share;
import org.evbuf.bench.workload.Workload;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.monitor.TurnTimes;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SlowPut;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A made-up run of eleven nodes of two cores. Node 0 is killed at 12 s, and its machine is silent.
 * Node 9 stores twice as much as the others, and node 10 has half its time stolen. One of eleven
 * shares is lost.
 */
class TimeReportTest {
  private static final Workload WORKLOAD =
      WorkloadReader.parse(
          """
          {"name": "t", "seconds": 20, "cluster": {"nodes": 11}, "workers": {"start_s": 10},
           "runs": [{"burst": {"factor": 2}}]}""");
  private static final UsageLog UNSAMPLED = new UsageLog("", List.of());

  private final TimeReport report =
      TimeReport.of(
          new Measurements(
              IntStream.range(0, 10).mapToObj(TimeReportTest::share).toList(),
              IntStream.rangeClosed(1, 10).mapToObj(TimeReportTest::usage).toList(),
              cluster()));

  private static UsageLog usage(int node) {
    Map<Count, Integer> perS =
        Map.of(
            Count.CPU_MS,
            700,
            Count.SYSTEM_MS,
            200,
            Count.DECIDING_USER_MS,
            400,
            Count.MACHINE_BUSY_MS,
            1000,
            Count.MACHINE_SOFTIRQ_MS,
            100,
            Count.STORED_BYTES,
            node == 9 ? 2000 : 1000,
            node == 10 ? Count.MACHINE_STOLEN_MS : Count.MACHINE_IDLE_MS,
            1000);
    return new UsageLog(
        "n" + node,
        IntStream.rangeClosed(-30, 30)
            .mapToObj(
                second -> {
                  long[] counts = new long[Count.values().length];
                  perS.forEach((count, each) -> counts[count.ordinal()] = (second + 30L) * each);
                  return new Usage(1000L * second, counts, 1, 0, 100);
                })
            .toList());
  }

  private static ClusterFigures cluster() {
    Map<String, List<Change<Holding>>> holdings = new HashMap<>();
    for (int node = 0; node <= 10; node++) {
      List<Change<Holding>> changes =
          List.of(
              new Change<>(-29_000, Holding.FORMING),
              new Change<>(-20_000 + 1000 * node, Holding.NOTHING),
              new Change<>(2000, Holding.BACKLOG),
              new Change<>(10_000 + 1000 * node, Holding.EVENTS),
              new Change<>(21_000, Holding.NOTHING));
      holdings.put("n" + node, changes.subList(0, node == 0 || node == 10 ? 4 : 5));
    }
    Copies before = new Copies(false, List.of("n0", "n1", "n2"));
    Copies lacking = new Copies(true, before.voters());
    Map<Integer, List<Change<Copies>>> copies =
        Map.of(
            1,
            List.of(
                new Change<>(-9000, before),
                new Change<>(12_500, lacking),
                new Change<>(19_000, new Copies(false, List.of("n0", "n1", "n2", "n5")))),
            2,
            List.of(new Change<>(-9000, before), new Change<>(12_500, lacking)),
            3,
            List.of(new Change<>(13_000, new Copies(true, List.of("n3", "n4", "n5")))));
    var delays =
        new ClusterFigures.Delays(
            List.of(), List.of(), new TurnTimes(0, 0, 0), Map.of(), Conditions.UNKNOWN);
    var kill = new Hit(Workload.Fault.Kind.KILL, 12_000_000, List.of("n0"), List.of(), null);
    return new ClusterFigures(
        0,
        null,
        null,
        null,
        true,
        0,
        delays,
        new Milestones(holdings, copies),
        List.of(kill),
        ClusterFigures.Work.NONE);
  }

  /** Its one put is due at 4 s, and takes a second and a tenth for each of its index. */
  private static ShareRecord share(int index) {
    Tally tally = new Tally(new Plan(WORKLOAD), 11);
    tally.firstPutAnswered(4_000_000, 4_999_999 + 100_000L * index, 1, Answer.SAVED, 0);
    List<SlowPut.Step> steps =
        List.of(
            new SlowPut.Step(300, SlowPut.Kind.SENT, "n1"),
            new SlowPut.Step(350, SlowPut.Kind.REDIRECTED, "n1"),
            new SlowPut.Step(400, SlowPut.Kind.SENT, "n10"));
    var message = new LatePut.Message(1000, 1, 1, steps, new PutStages(0, 0, 0, 50, 60, 0, 0, 200));
    var put = new LatePut(index, 0, 4_000_000, 4_100_000, 5_000_000, Answer.SAVED, message);
    tally.seconds().splitWait(put);
    return new ShareRecord(
        WORKLOAD,
        new Share(index, 11),
        0,
        ShareRecord.Clock.ALONE,
        30_000_000,
        ShareRecord.Ending.DRAIN_CUT,
        List.of(),
        tally.toTotals(List.of()),
        UNSAMPLED,
        UNSAMPLED,
        null);
  }

  private Phase phase(String name) {
    return report.phases().stream()
        .filter(each -> each.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  @Test
  void eachPhaseTellsWhenItsMachinesHadFinished() {
    assertThat(report.phases())
        .extracting(
            Phase::name, Phase::fromS, Phase::machines, Phase::halfS, Phase::ninetyS, Phase::lastS)
        .containsExactly(
            tuple("forming and warm-up", -30.0, 11, 15.0, 19.0, 20.0),
            tuple("all puts", 0.0, 10, 5.4, 5.8, 5.9),
            tuple("burst 1", 0.0, 10, 5.4, 5.8, 5.9),
            tuple("backlog's drain", 10.0, 10, 5.0, 9.0, 10.0),
            tuple("repair after the kill", 12.0, 2, 7.0, null, null),
            tuple("last events", 20.0, 10, 1.0, 1.0, null));
  }

  @Test
  void theMachinesTimeIsDividedAndThePutsWaitToo() {
    assertThat(phase("burst 1").nodesPercent())
        .contains(
            entry(TimeUse.DECIDING, 20.0),
            entry(TimeUse.COMPUTING, 5.0),
            entry(TimeUse.KERNEL, 10.0),
            entry(TimeUse.SOFTIRQ, 5.0),
            entry(TimeUse.OTHER_PROCESSES, 10.0),
            entry(TimeUse.STOLEN, 5.0),
            entry(TimeUse.IDLE, 45.0),
            entry(TimeUse.DECIDING_RUNS, 40.0));
    assertThat(phase("burst 1").calls().putWaitPercent())
        .contains(
            entry(WaitPart.GENERATOR, 10.0),
            entry(WaitPart.READOUT, 20.0),
            entry(WaitPart.EARLIER_SENDS, 10.0),
            entry(WaitPart.SOCKETS, 40.0),
            entry(WaitPart.OWNER, 5.0),
            entry(WaitPart.COMMIT, 15.0));
  }

  @Test
  void theLastMachinesAreExplained() {
    assertThat(phase("backlog's drain").last())
        .extracting(last -> last.facts().name(), last -> last.facts().why())
        .containsExactly(
            tuple("n10", Why.A_SLOWER_MACHINE),
            tuple("n9", Why.MORE_WORK),
            tuple("n8", Why.WAITING_FOR_OTHERS));
    assertThat(phase("repair after the kill").last())
        .extracting(last -> last.facts().name())
        .containsExactly("group 2", "n5");
  }

  @Test
  void theTableComesFromTheFileAndSaysWhatIsMissing(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("time.json");
    report.write(file);

    assertThat(TimeReport.read(file)).isEqualTo(report);
    assertThat(String.join("\n", TimeTable.lines(report)))
        .contains(
            "11 nodes and 11 machines of load, of which 10 and 10 were measured throughout. Saved whole, as far as those saw:",
            "| Last events | 10 nodes, 1 unfinished | 20.0 | 1.0 | 1.0 | never |");
    Files.writeString(file, "{}");
    assertThatThrownBy(() -> TimeReport.read(file)).hasMessageContaining("is no report");
  }
}
