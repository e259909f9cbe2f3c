package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** tools/farm, with all its machines on this one. */
class FarmIT {
  private static final String FARM = Path.of("../tools/farm").toAbsolutePath().toString();
  private static final String WORKLOAD =
      """
      // As an editor may save it.
      {"name": "farm", "seconds": %d, "readout_memory_ms": %d,
       "cluster": {"nodes": %d, "capacity_mb": 128},
       "runs": [{"rate_hz": 50, "subdetectors": 2, "readouts": 4}], "workers": {"count": 2, "slots": 8},
       "faults": [%s]}
      """;

  @TempDir Path folder;
  private Shell shell;
  private int port;
  private int memoryMs = 5000;

  @BeforeEach
  void prepare() throws Exception {
    shell = new Shell(folder);
    shell.environment.put("EVBUF_JAVA_OPTS", Shell.QUICK_JVM + " -Xmx512m");
    shell.evbuf("credentials --out creds").ok();
    port = Ports.freeBlock();
  }

  @AfterEach
  void stop() {
    shell.close();
  }

  private List<Shell.Job> start(int seconds, int nodes, int loads, String faults, String... options)
      throws IOException, InterruptedException {
    Files.writeString(
        folder.resolve("w.json"), "\uFEFF" + WORKLOAD.formatted(seconds, memoryMs, nodes, faults));
    Files.writeString(
        folder.resolve("hosts"),
        IntStream.range(port, port + nodes + loads)
            .mapToObj(each -> "127.0.0.1:" + each)
            .collect(Collectors.joining(", \r\n", "\uFEFF# rack 1\r\n", "")));
    List<Shell.Job> machines = new ArrayList<>();
    for (int i = 0; i < nodes + loads; i++) {
      List<String> command = new ArrayList<>(List.of(FARM, "run", "--evbuf"));
      command.add(Shell.installation().resolve("bin/evbuf").toString());
      String line =
          "w.json --hosts hosts --credentials creds --no-warmup --wait-s 45 --index %d --data data/%1$d --out out/%1$d";
      command.addAll(List.of(line.formatted(i).split(" ")));
      command.addAll(List.of(options));
      if (!command.contains("--pipeline-s")) {
        command.addAll(List.of("--pipeline-s", "0"));
      }
      machines.add(shell.start(command, new byte[0]));
    }
    return machines;
  }

  @Test
  void aNodeThatGivesNoHandshakeCountsAsDeadAndTheRunGoesOn() throws Exception {
    String faults =
        """
        {"at_s": 1, "do": "isolate", "target": "controller", "for_s": 1},
        {"at_s": 3, "do": "kill", "count": 3, "for_s": 0.5}""";
    Shell.Result coordinator;
    try (ServerSocket mute = new ServerSocket(port)) {
      coordinator = start(4, 4, 2, faults).get(4).finish();
      assertThat(coordinator.out())
          .contains(
              "node 0 (127.0.0.1:" + mute.getLocalPort() + ")", "counts as dead", "RESULT farm");
    }

    JsonNode report = new ObjectMapper().readTree(folder.resolve("out/4/report.json").toFile());
    assertThat(report.get("violations")).as(coordinator.out()).isEmpty();
    assertThat(report.get("failovers").findValuesAsText("fault"))
        .containsExactly("isolate", "kill");
    assertThat(report.get("server_cpu_ms_per_event").asDouble()).isPositive();
    String evbuf = Shell.installation().resolve("bin/evbuf").toString();
    assertThat(shell.run(FARM, "report", "out", "--evbuf", evbuf).out())
        .contains("nodes (median/max a second)", "violations=0");
  }

  @Test
  void aRunThatCannotDrainIsCutShortWithItsFiguresAndCheckedAfterwards() throws Exception {
    String fault =
        """
        {"at_s": 2, "do": "pause", "count": 2}""";

    Shell.Result coordinator =
        start(4, 3, 2, fault, "--drain-s", "15", "--no-check").get(3).finish().ok();

    String row = "| All puts | 2 of the load |";
    assertThat(coordinator.out()).contains("told to end", row).doesNotContain("RESULT");
    assertThat(shell.evbuf("bench table out/3/time.json").ok().out()).contains(row);
    String evbuf = Shell.installation().resolve("bin/evbuf").toString();
    assertThat(shell.run(FARM, "report", "out", "--evbuf", evbuf).out())
        .contains("The drain was cut short", "ok=false", "violations=0");
  }

  @Test
  void stepsRiseOnOneClusterUntilOneFails() throws Exception {
    String fault =
        """
        {"at_s": 2, "do": "kill"}""";

    // The second step's kill leaves one of three nodes.
    Shell.Result coordinator =
        start(5, 3, 1, fault, "--scale", "0.1,0.2,0.4", "--drain-s", "20", "--no-check")
            .get(3)
            .finish();
    String evbuf = Shell.installation().resolve("bin/evbuf").toString();
    assertThat(shell.run(FARM, "report", "out/3", "--evbuf", evbuf).ok().out())
        .contains("checked=true ok=true", "SERIES ok_rate=5 ");

    JsonNode steps = steps(3);
    assertThat(steps.get("trials").findValuesAsText("lossless"))
        .as(coordinator.out())
        .containsExactly("true", "false");
    assertThat(steps.get("lossless_rate").asDouble()).isEqualTo(5);
    assertThat(folder.resolve("out/3/step-0/report.json")).exists();
    assertThat(folder.resolve("out/3/step-1/time.json")).exists();
    coordinator.ok();
  }

  @Test
  void anOverloadedStepEndsAtOnceAndTheLastIsPlayedWhole() throws Exception {
    String fault =
        """
        {"at_s": 1, "do": "pause", "count": 2, "for_s": 12}""";

    Shell.Result coordinator =
        start(14, 3, 1, fault, "--scale", "0.2,0.4", "--last-scale", "0.6").get(3).finish();

    JsonNode trials = steps(3).get("trials");
    assertThat(trials.findValuesAsText("scale"))
        .as(coordinator.out())
        .containsExactly("0.2", "0.6");
    assertThat(trials.get(0).get("played_s").asDouble()).isLessThan(14);
    assertThat(trials.get(0).get("put_causes")).isNotEmpty();
    assertThat(trials.get(1).get("played_s").asDouble()).isEqualTo(14);
    assertThat(trials.findValuesAsText("checked")).containsExactly("false", "true");
    assertThat(trials.findValuesAsText("violations")).containsOnly("0");
    coordinator.exits(1, "");
  }

  @Test
  void aStepThatIsOnlySlowEndsNoSeries() throws Exception {
    String fault =
        """
        {"at_s": 1, "do": "pause", "count": 2, "for_s": 1}""";
    memoryMs = 500;

    Shell.Result coordinator = start(3, 3, 1, fault, "--scale", "0.2,0.4").get(3).finish();

    assertThat(steps(3).get("all_saved_rate").asDouble()).as(coordinator.out()).isEqualTo(20);
    assertThat(steps(3).get("ok_rate").asDouble()).isZero();
  }

  @Test
  void theBarePipelineRunsFirstAndItsBytesReachTheWorkers() throws Exception {
    Shell.Result coordinator =
        start(2, 3, 2, "", "--scale", "8", "--pipeline-s", "15").get(3).finish();

    JsonNode pipeline = steps(3).get("pipeline");
    assertThat(pipeline.get("steps").findValues("read_percent"))
        .as(coordinator.out())
        .anyMatch(percent -> percent.asDouble() > 95);
    assertThat(coordinator.out()).containsSubsequence("PIPELINE", "formed", "RESULT");
  }

  @Test
  void aPipelineThatCannotStartLeavesTheRunAlone() throws Exception {
    try (ServerSocket taken = new ServerSocket(port + 4)) {
      assertThat(start(2, 3, 1, "", "--pipeline-s", "15").get(3).finish().out())
          .as("with " + taken)
          .containsSubsequence("The bare pipeline has failed", "RESULT", "violations=0");
    }
  }

  private JsonNode steps(int coordinator) throws IOException {
    return new ObjectMapper()
        .readTree(folder.resolve("out/" + coordinator + "/steps.json").toFile());
  }

  @Test
  void aLostShareLeavesTheFiguresOfTheOthers() throws Exception {
    List<Shell.Job> machines = start(600, 3, 2, "");
    Shell.Job coordinator = machines.get(3);
    await().atMost(Shell.PATIENCE).until(() -> coordinator.outSoFar().contains(" s  whole "));

    machines.get(4).process().destroy();

    Shell.Result result = coordinator.finish();
    result.exits(2, "the records can't be checked, as the load's machine 4");
    assertThat(result.out())
        .contains("of which 3 and 0 were measured", "| All puts | 1 of the load |");
  }

  @ParameterizedTest
  @CsvSource({
    "buf#|, buf#",
    "'buf# ', buf#",
    "'10.0.0.# ', 10.0.0.#",
    "buf#|buf#|, buf#",
    "10.0.0.# buf#.example.org buf#|, 10.0.0.#",
    "buf# buf#.example.org|, buf#.example.org"
  })
  void threeMachinesAreReadAsThree(String entry, String host) throws Exception {
    String each = host + ":7400,";
    String hosts = each.replace('#', '1') + each.replace('#', '2') + each.replace('#', '3');
    assertThat(readHosts(entry).ok().out()).contains("--hosts " + hosts.replaceAll(",$", " "));
  }

  @Test
  void aCountOfCoresIsNoHost() throws Exception {
    readHosts("buf# 8|").exits(1, "has '8', which is neither HOST nor HOST:PORT");
  }

  /** In an entry, # is the machine's number and | ends a line. */
  private Shell.Result readHosts(String entry) throws IOException, InterruptedException {
    String entries = entry.replace('#', '1') + entry.replace('#', '2') + entry.replace('#', '3');
    Files.writeString(folder.resolve("hosts"), entries.replace('|', '\n'));
    return shell.run(FARM, "run", "--hosts", "hosts", "--data", "data", "--evbuf", "echo");
  }

  @Test
  void aFailedShareStopsEveryMachineAndLeavesNothing() throws Exception {
    List<Shell.Job> machines = start(600, 3, 1, "");
    Shell.Job coordinator = machines.get(3);
    await().atMost(Shell.PATIENCE).until(() -> coordinator.outSoFar().contains("The run starts"));
    List<ProcessHandle> started =
        machines.stream().flatMap(machine -> machine.process().descendants()).toList();

    coordinator
        .process()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .forEach(ProcessHandle::destroyForcibly);

    for (Shell.Job machine : machines) {
      machine.finish().exits(2, "the load's machine 3");
    }
    assertThat(started).isNotEmpty().noneMatch(ProcessHandle::isAlive);
    assertThat(folder.resolve("data/0/evbuf-farm")).doesNotExist();
  }
}
