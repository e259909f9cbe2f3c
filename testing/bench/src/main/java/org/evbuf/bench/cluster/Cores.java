package org.evbuf.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.bench.workload.BenchException;

/** A set of this machine's cores, by Linux's numbers. */
record Cores(List<Integer> numbers) {
  private static final Pattern RANGE = Pattern.compile("(\\d+)(?:-(\\d+))?");

  /** {@code taskset} gives up at a thread that has ended since it listed them. */
  private static final int CONFINE_TRIES = 5;

  /** Those that this process may run on. */
  static Cores allowed() throws IOException {
    return allowedTo(Path.of("/proc/self"));
  }

  /** Those of the process or thread that has this folder in /proc. */
  static Cores allowedTo(Path task) throws IOException {
    return new Cores(
        Files.readAllLines(task.resolve("status")).stream()
            .filter(line -> line.startsWith("Cpus_allowed_list:"))
            .flatMap(line -> RANGE.matcher(line).results())
            .flatMap(
                range ->
                    IntStream.rangeClosed(
                            Integer.parseInt(range.group(1)),
                            Integer.parseInt(
                                Objects.requireNonNullElse(range.group(2), range.group(1))))
                        .boxed())
            .toList());
  }

  /**
   * Gives each victim about a node's share of these, with the load counting as one more node. The
   * last part is what remains for all others.
   */
  List<Cores> setApart(int victims, int nodes) {
    int each = Math.max(1, numbers.size() / (nodes + 1));
    if (victims * each >= numbers.size()) {
      throw new BenchException(
          "stealing from %d nodes takes a core for each and one for the rest, but there are only %d"
              .formatted(victims, numbers.size()));
    }
    return IntStream.rangeClosed(0, victims)
        .mapToObj(
            i ->
                new Cores(numbers.subList(i * each, i < victims ? (i + 1) * each : numbers.size())))
        .toList();
  }

  /** So many for the nodes, and the rest for the load. */
  List<Cores> split(int ofNodes) {
    if (ofNodes >= numbers.size()) {
      throw new BenchException(
          "cluster.cores must leave the load one of the %d cores, and is %d"
              .formatted(numbers.size(), ofNodes));
    }
    return List.of(
        new Cores(numbers.subList(0, ofNodes)),
        new Cores(numbers.subList(ofNodes, numbers.size())));
  }

  /** Holds this process to them, with all that it starts from now on. */
  void confineThisProcess() throws IOException {
    String self = Long.toString(ProcessHandle.current().pid());
    for (int tries = 1; ; tries++) {
      try {
        Processes.run("taskset", "--all-tasks", "--cpu-list", "--pid", list(), self);
        return;
      } catch (IOException e) {
        if (tries == CONFINE_TRIES) {
          throw e;
        }
      }
    }
  }

  /** As {@code taskset} takes them. */
  String list() {
    return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
  }
}
