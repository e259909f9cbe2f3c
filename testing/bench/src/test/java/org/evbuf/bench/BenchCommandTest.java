package org.evbuf.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evbuf.bench.cluster.Jvm;
import org.evbuf.bench.report.Report;
import org.evbuf.bench.share.BenchListener;
import org.evbuf.bench.workload.WorkloadReader;
import org.evbuf.testkit.LocalCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** The whole command, on real nodes. Nothing here depends on how fast they are. */
@Timeout(240)
@Tag("slow")
class BenchCommandTest {
  /**
   * Uses every kind of client and flaw. All its events together are less than the backlog that is
   * allowed, and the first test gives the readouts more memory than a put can need.
   */
  private static final String WORKLOAD =
      """
      {"name": "small", "seconds": 4, "readout_memory_ms": %d,
       "cluster": {"nodes": 3, "capacity_mb": 1},
       "runs": [
         {"run": 1, "start_s": 2.5, "rate_hz": 300, "subdetectors": 4, "readouts": 8, "turn_events": 3,
          "numbering": {"first": 18446744073000000000, "skip_fraction": 0.1},
          "size": {"mean": 300, "sigma": 0.5, "zipf": 0.7, "giant_fraction": 0.002, "giant_bytes": 1000000},
          "missing_fraction": 0.02, "retry_fraction": 0.05, "conflict_fraction": 0.02, "retry_delay_ms": 500},
         {"run": 2, "stop_s": 3.5, "rate_hz": 20, "subdetectors": 1, "readouts": 1, "size": {"mean": 0}}],
       "workers": {"count": 4, "slots": 64, "lease_ms": 500, "keep_fraction": 0.1, "release_fraction": 0.05,
                   "pause_fraction": 0.03, "pause_ms": 1500, "crash_fraction": 0.01, "first_read_subdetectors": 2},
       "scanners": {"count": 1, "events": 20, "per_s": 4},
       "faults": [{"at_s": 3, "do": "kill", "target": "busiest", "for_s": 1}]}
      """;

  @TempDir Path folder;
  private final StringWriter output = new StringWriter();

  private int bench(Object... arguments) {
    PrintWriter both = new PrintWriter(output, true);
    return new CommandLine(new BenchCommand())
        .setOut(both)
        .setErr(both)
        .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
  }

  private Path workload(int readoutMemoryMs) throws IOException {
    return Files.writeString(folder.resolve("small.json"), WORKLOAD.formatted(readoutMemoryMs));
  }

  private JsonNode report() throws IOException {
    return new ObjectMapper().readTree(folder.resolve("report.json").toFile());
  }

  @Test
  void aRunWithAKillIsOkAndLeavesNothingBehind() throws IOException {
    Path data = folder.resolve("data");

    int status =
        bench(
            workload(60_000),
            "--data",
            data,
            "--report",
            folder.resolve("report.json"),
            "--history",
            folder.resolve("history"));

    assertThat(status).as(output.toString()).isZero();
    assertThat(output.toString()).contains("kill hits node", "RESULT small ok=true whole=520/520");
    assertThat(report().get("events_finished").asInt()).isEqualTo(520);
    assertThat(report().get("node_deaths")).isEmpty();
    assertThat(
            List.of(
                "stale_actions_rejected",
                "retries",
                "conflicts",
                "range_reads",
                "received_over_saved",
                "server_cpu_ms_per_event"))
        .allSatisfy(field -> assertThat(report().get(field).asDouble()).isPositive());
    assertThat(List.of("packets", "syncs", "turns", "nodes/wake_ups", "clients/wake_ups"))
        .allSatisfy(
            field -> assertThat(report().at("/per_event/" + field).asDouble()).isPositive());
    assertThat(report().at("/per_event/nodes").findValuesAsText("kind"))
        .contains("Reply.Answers", "PeerMessage.Entries", "RaftMessage.Heartbeat");
    assertThat(report().at("/per_event/clients").findValuesAsText("kind"))
        .contains("Request.Put", "Request.Claim", "Request.Act");
    assertThat(data).isEmptyDirectory();
    assertThat(ProcessHandle.current().children()).isEmpty();
    assertThat(bench("merge", folder.resolve("history"))).isZero();
  }

  @Test
  void aFaultTakesAWholeServerWhoseNodesShareNoGroup() throws IOException {
    Path workload =
        Files.writeString(
            folder.resolve("server.json"),
            """
      {"name": "server", "seconds": 4, "readout_memory_ms": 60000,
       "cluster": {"nodes": 6, "nodes_per_server": 2, "capacity_mb": 1},
       "runs": [{"start_s": 2.5, "rate_hz": 300, "subdetectors": 2, "readouts": 2, "numbering": {"step": 64}}],
       "faults": [{"at_s": 3, "do": "kill", "target": "controller", "whole_server": true, "for_s": 8}]}
      """);

    assertThat(bench(workload, "--no-warmup")).as(output.toString()).isZero();
    assertThat(output.toString())
        .containsPattern("kill hits node (0 \\S+ node 3|1 \\S+ node 4|2 \\S+ node 5) \\S+\\.\\n");
  }

  @Test
  void aCurveOffersMultiplesOfTheCapacityToOneCluster() throws IOException {
    Path workload =
        Files.writeString(
            folder.resolve("curve.json"),
            """
      {"name": "curve", "seconds": 3, "cluster": {"nodes": 1, "capacity_mb": 64, "tls": true},
       "runs": [{"rate_hz": 20000, "subdetectors": 2, "readouts": 2, "size": {"mean": 10}}],
       "workers": {"count": 1, "slots": 1, "think_ms": {"mean": 5}}}
      """);

    int status =
        bench(
            workload, "--curve", "--factors", "0.2,0.4", "--report", folder.resolve("report.json"));

    assertThat(status).as(output.toString()).isZero();
    double capacity = report().get("capacity_per_s").asDouble();
    // A probe has ten slots, and each thinks for 5 ms.
    assertThat(capacity).isPositive().isLessThan(2200);
    JsonNode curve = report().get("curve");
    assertThat(curve.findValuesAsText("factor")).containsExactly("0.2", "0.4");
    assertThat(curve.get(1).get("offered_per_s").asDouble()).isCloseTo(0.4 * capacity, within(1.0));
    assertThat(curve.get(1).get("whole_per_s").asDouble()).isPositive();
    assertThat(curve.get(1).has("unknown_puts")).isTrue();
  }

  /** The command as a process, whose heap can be chosen. */
  static final class Program {
    public static void main(String[] arguments) {
      System.exit(new CommandLine(new BenchCommand()).execute(arguments));
    }
  }

  @Test
  void aLoadThatCannotBeMadeEndsByItselfAndSaysWhy() throws Exception {
    Path workload =
        Files.writeString(
            folder.resolve("flood.json"),
            """
      {"name": "flood", "seconds": 5, "cluster": {"nodes": 1, "capacity_mb": 1},
       "runs": [{"rate_hz": 1000000, "size": {"mean": 16}}]}
      """);
    Path data = folder.resolve("data");
    Path log = folder.resolve("log");
    Process process =
        Jvm.running(
                Program.class,
                List.of("-XX:+UseParallelGC", "-XX:-UseAdaptiveSizePolicy", "-Xms600m", "-Xmx600m"),
                List.of(workload.toString(), "--no-warmup", "--data", data.toString()))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(log)).isEqualTo(2);
    } finally {
      process.destroyForcibly().waitFor();
    }
    assertThat(log).content().contains("evbuf bench: the load generator is the limit");
    assertThat(data).isEmptyDirectory();
  }

  @Test
  void aFreezeIsExplainedByItsPutsAndElections() throws IOException {
    Path workload =
        Files.writeString(
            folder.resolve("freeze.json"),
            """
      {"name": "freeze", "seconds": 5, "cluster": {"capacity_mb": 1},
       "runs": [{"rate_hz": 2000, "subdetectors": 2, "readouts": 2, "size": {"mean": 10}}],
       "workers": {"count": 2, "slots": 64},
       "faults": [{"at_s": 1, "do": "pause", "target": "busiest", "for_s": 4}]}
      """);

    bench(workload, "--no-warmup", "--history", folder.resolve("history"));
    bench("merge", folder.resolve("history"), "--report", folder.resolve("report.json"));

    JsonNode pause = report().get("failovers").get(0);
    assertThat(pause.get("elected").asInt()).as(output.toString()).isPositive();
    assertThat(pause.get("served_ms").get("p50").asInt()).isPositive();
    assertThat(report().get("slow_puts").toString())
        .containsPattern("sent to 127.0.0.1:\\d+ at \\d+")
        .containsPattern("\\d at the share, [\\d.]+ at 127");
    assertThat(report().get("longest_put_ms_by_share")).hasSize(1);
    assertThat(report().get("machines"))
        .hasSize(4)
        .anyMatch(machine -> machine.get("fitness").toString().contains("SILENT"));
  }

  @Test
  void sharesFindEachOtherThroughTheClusterAndMerge() throws IOException {
    Path workload = workload(2000);
    Path records = folder.resolve("records");
    try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), 3)) {
      Function<String, Integer> share =
          part ->
              bench(
                  workload,
                  "--connect",
                  cluster.address(0),
                  "--share",
                  part,
                  "--no-warmup",
                  "--history",
                  records);
      CompletableFuture<Integer> second = CompletableFuture.supplyAsync(() -> share.apply("1/2"));

      assertThat(List.of(share.apply("0/2"), second.join())).as(output.toString()).containsOnly(0);
      assertThat(share.apply("0/2")).isEqualTo(2);
      assertThat(output.toString()).contains("has already had run 1");
    }

    bench("merge", records, "--report", folder.resolve("report.json"));

    assertThat(report().get("violations")).isEmpty();
    assertThat(report().get("events_finished").asInt()).isEqualTo(520);
    assertThat(report().get("server_cpu_ms_per_event").isNull()).isTrue();
    assertThat(report().get("clock_error_ms").asDouble()).isPositive();
  }

  @Test
  void clientsInSeveralProcessesGiveOneReport() throws Exception {
    Bench bench =
        new Bench(WorkloadReader.read(workload(2000)), 1, folder.resolve("data"), null, false);

    Report report = bench.run(new BenchListener() {}, 2);

    assertThat(report.violations()).isEmpty();
    assertThat(report.shares()).isEqualTo(2);
    assertThat(report.eventsFinished()).isEqualTo(520);
    assertThat(report.local().faults()).hasSize(2);
    assertThat(ProcessHandle.current().children()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      --scale 0                           | --scale must be above 0
      --scale 1000000                     | the nodes need
      --curve                             | without faults
      --factors 2                         | --factors needs --curve
      --share 0/2                         | --share needs --connect
      --connect 127.0.0.1:1 --find-max    | --find-max can't be used with --connect
      --connect 127.0.0.1:1 --share 2/2   | I from 0 to N-1, not 2/2
      """)
  void aBadOptionIsExplained(String options, String message) throws IOException {
    assertThat(
            bench(
                Stream.concat(Stream.of(workload(2000)), Arrays.stream(options.split(" ")))
                    .toArray()))
        .isEqualTo(2);
    assertThat(output.toString()).contains(message);
  }
}
