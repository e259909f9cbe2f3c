package org.evbuf.bench.record;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evbuf.protocol.Fitness;

/**
 * How the cluster changed during a run.
 *
 * @param fitness by address, each node's verdict on itself; {@code SILENT} if it didn't answer
 * @param voters by group, their addresses
 */
public record Conditions(
    Map<String, List<Change<Fitness>>> fitness, Map<Integer, List<Change<List<String>>>> voters) {
  public static final Conditions UNKNOWN = new Conditions(Map.of(), Map.of());

  /** It was first seen at this time of the run's clock, and held until the next. */
  public record Change<T>(int atMs, T value) {}

  /** Every fitness that the node had at some time in this span. */
  public Stream<Fitness> fitnessOf(String address, long fromMs, long toMs) {
    return during(fitness.getOrDefault(address, List.of()), fromMs, toMs);
  }

  /** Whether the node was dead, sick or slow at some time in this span. */
  public boolean wasBad(String address, long fromMs, long toMs) {
    return fitnessOf(address, fromMs, toMs).anyMatch(Fitness::needsRelief);
  }

  /** Whether no majority of the group was good throughout this span. */
  public boolean lackedGoodMajority(int group, long fromMs, long toMs) {
    return during(voters.getOrDefault(group, List.of()), fromMs, toMs)
        .anyMatch(
            all ->
                2 * all.stream().filter(voter -> wasBad(voter, fromMs, toMs)).count()
                    >= all.size());
  }

  private static <T> Stream<T> during(List<Change<T>> changes, long fromMs, long toMs) {
    return IntStream.range(0, changes.size())
        .filter(i -> changes.get(i).atMs < toMs)
        .filter(i -> i + 1 == changes.size() || changes.get(i + 1).atMs > fromMs)
        .mapToObj(i -> changes.get(i).value);
  }
}
