package org.evbuf.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.evbuf.bench.cluster.Meter;
import org.evbuf.bench.cluster.SocketTable;
import org.evbuf.bench.record.History;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.record.UsageLog;
import org.evbuf.bench.workload.BenchException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code evbuf bench sample}. */
@Command(
    name = "sample",
    description =
        "On a node's machine: note its CPU time, disk writes and memory once a second, for `bench merge`. Ends when the nodes have.")
@SuppressWarnings("NullAway.Init") // Picocli sets the fields.
final class SampleCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(arity = "1..*", paramLabel = "PID", description = "The nodes' processes.")
  private List<Long> pids;

  @Option(
      names = "--history",
      paramLabel = "DIR",
      description = "Where to write (default: the current folder).")
  private Path folder = Path.of(".");

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = ",",
      description =
          "What each node advertises, in the same order, so that the report can tell its stolen time.")
  private List<String> addresses = List.of();

  @Override
  public Integer call() throws InterruptedException {
    return ReportOutput.explainingFailures(spec.commandLine(), this::sample);
  }

  private int sample() throws IOException, InterruptedException {
    List<ProcessHandle> processes =
        pids.stream()
            .distinct()
            .map(
                pid ->
                    ProcessHandle.of(pid)
                        .filter(process -> Meter.sample(process, SocketTable.NONE).isPresent())
                        .orElseThrow(
                            () ->
                                new BenchException(
                                    "there is no process " + pid + " that this user may look at")))
            .toList();
    Files.createDirectories(folder);
    // Process ids repeat across machines, whose files may be gathered into one folder.
    String machine = UUID.randomUUID().toString();
    List<UsageLog> logs =
        IntStream.range(0, processes.size())
            .mapToObj(
                i -> new UsageLog(i < addresses.size() ? addresses.get(i) : "", new ArrayList<>()))
            .toList();
    for (boolean sampled = true; sampled; Thread.sleep(1000)) {
      sampled = false;
      SocketTable sockets = SocketTable.read();
      for (int i = 0; i < processes.size(); i++) {
        Optional<Usage> usage = Meter.sample(processes.get(i), sockets);
        usage.ifPresent(logs.get(i).samples()::add);
        History.writeUsage(folder, machine + "-" + processes.get(i).pid(), logs.get(i));
        sampled |= usage.isPresent();
      }
    }
    return 0;
  }
}
