package org.evbuf.monitor;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.protocol.ReadoutReport;

/**
 * The readouts of some runs. Each node sees only its share of a readout, so all are asked.
 *
 * @param unanswered the addresses of the nodes whose shares are missing
 * @param rows how many the nodes sent
 */
public record ClusterReadouts(Map<Long, List<Readout>> byRun, List<String> unanswered, int rows) {
  static final ClusterReadouts NONE = new ClusterReadouts(Map.of(), List.of(), 0);

  /** Asks the nodes at these addresses. It fails only if all do. */
  public static CompletableFuture<ClusterReadouts> gather(
      List<String> addresses, Function<String, CompletableFuture<List<ReadoutReport>>> ask) {
    Map<String, CompletableFuture<List<ReadoutReport>>> asked = new LinkedHashMap<>();
    addresses.forEach(address -> asked.computeIfAbsent(address, ask));
    return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
        .exceptionallyCompose(
            failure ->
                asked.values().stream().allMatch(CompletableFuture::isCompletedExceptionally)
                    ? CompletableFuture.failedFuture(failure)
                    : CompletableFuture.completedFuture(null))
        // Not on the client's thread, which other calls need meanwhile.
        .thenApplyAsync(ended -> of(asked));
  }

  private static ClusterReadouts of(Map<String, CompletableFuture<List<ReadoutReport>>> ended) {
    List<ReadoutReport> reports = new ArrayList<>();
    List<String> unanswered = new ArrayList<>();
    ended.forEach(
        (address, answer) -> {
          if (answer.isCompletedExceptionally()) {
            unanswered.add(address);
          } else {
            reports.addAll(answer.join());
          }
        });
    return new ClusterReadouts(
        reports.stream()
            .collect(
                groupingBy(ReadoutReport::run, collectingAndThen(toList(), ReadoutTotals::of))),
        unanswered,
        reports.size());
  }

  /** The worst first. */
  public List<Readout> ofRun(long run) {
    return byRun.getOrDefault(run, List.of());
  }
}
