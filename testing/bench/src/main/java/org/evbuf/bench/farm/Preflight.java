package org.evbuf.bench.farm;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.evbuf.bench.record.Usage;
import org.evbuf.bench.workload.BenchException;
import org.evbuf.protocol.ClusterMap;

/** Judges what the checks before a run have found. */
final class Preflight {
  private static final int MOST_NAMES = 10;

  /** The median machine's speed, as shares count it. */
  private static final int MEDIAN = 100;

  /** A machine that was lucky in its test may not be in the run. */
  private static final int FASTEST = 125;

  /** With this many nodes, watching them takes half of the coordinator's machine. */
  private static final double NODES_FOR_HALF = 500;

  private Preflight() {}

  /**
   * One node in a hundred may count as dead, or one of fewer. The others get its load.
   *
   * @param faulty by node, a clause on why it can't take part
   * @throws BenchException if there are more, or too few would be left
   */
  static void checkNodes(Map<Integer, String> faulty, int nodes) {
    if (faulty.size()
        > (nodes > ClusterMap.Shape.DEFAULT_REPLICAS ? Math.max(1, nodes / 100) : 0)) {
      throw new BenchException(
          "the run doesn't begin, as " + some(List.copyOf(faulty.values()), "; "));
    }
  }

  /** The load's machines are test equipment, so a few may be missing. */
  static boolean canSpare(int missing, int machines) {
    return missing <= machines / 10;
  }

  static void checkEnough(List<String> absent, int machines) {
    if (!canSpare(absent.size(), machines)) {
      throw new BenchException(
          "the run doesn't begin, as these didn't join: " + some(absent, ", "));
    }
  }

  /**
   * What each machine's share goes by, from its test or its last step. The first also coordinates.
   */
  static List<Integer> speeds(List<Long> tested, int nodes) {
    double median = tested.stream().sorted().toList().get(tested.size() / 2);
    double left = 1 - Math.min(1, nodes / NODES_FOR_HALF) / 2;
    return IntStream.range(0, tested.size())
        .mapToObj(
            share ->
                (int)
                    Math.max(
                        1,
                        Math.min(FASTEST, MEDIAN * tested.get(share) / median)
                            * (share == 0 ? left : 1)))
        .toList();
  }

  /** A machine's speed by its samples: its processor's, times the part that its host granted. */
  static OptionalLong speedIn(List<Usage> samples) {
    long[] probesUs =
        samples.stream().mapToLong(Usage::probeUs).filter(us -> us > 0).sorted().toArray();
    if (probesUs.length < 2) {
      return OptionalLong.empty();
    }
    Usage spent = samples.get(samples.size() - 1).since(samples.get(0));
    double busyMs = 1.0 + spent.get(Usage.Count.MACHINE_BUSY_MS);
    double granted = busyMs / (busyMs + spent.get(Usage.Count.MACHINE_STOLEN_MS));
    return OptionalLong.of(Math.round(1e9 * granted / probesUs[probesUs.length / 2]));
  }

  static String some(List<String> names, String between) {
    String rest =
        names.size() > MOST_NAMES ? between + "and " + (names.size() - MOST_NAMES) + " more" : "";
    return String.join(between, names.subList(0, Math.min(MOST_NAMES, names.size()))) + rest;
  }
}
