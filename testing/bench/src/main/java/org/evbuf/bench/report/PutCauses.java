package org.evbuf.bench.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evbuf.bench.record.ClusterFigures;
import org.evbuf.bench.record.Election;
import org.evbuf.bench.record.HeldPuts;
import org.evbuf.bench.record.Holdup;
import org.evbuf.bench.record.Measurements;
import org.evbuf.bench.record.ShareRecord;
import org.evbuf.bench.record.Usage;

/** Gives every slow or unsaved put one cause. See journal/measurements/causes-of-slow-puts.md. */
public final class PutCauses {
  private static final int NODES_IN_A_SENTENCE = 5;
  private static final double ROBBED_CORES = 0.5;
  private static final Set<Holdup.Stage> EITHER_END =
      Set.of(Holdup.Stage.UNSENT, Holdup.Stage.ANSWER);

  /** journal/measurements/causes-of-slow-puts.md defines each. */
  public enum Cause {
    OWNER,
    FOLLOWER,
    TWO_BAD_MEMBERS,
    CHANGE_OF_OWNER,
    RULING,
    LOAD_MACHINE
  }

  /**
   * The puts of one cause.
   *
   * @param withoutGroup how many were judged by their stage alone
   * @param bySecond by when they were due
   * @param byNode by the node that they waited for, where that is known, the most first
   */
  public record Count(
      Cause cause,
      long slow,
      long unsaved,
      int longestMs,
      long withoutGroup,
      Map<Integer, Long> bySecond,
      Map<String, Long> byNode) {
    public String sentence() {
      String nodes =
          byNode.entrySet().stream()
              .limit(NODES_IN_A_SENTENCE)
              .map(node -> "; " + node.getValue() + " at " + node.getKey())
              .collect(Collectors.joining());
      return String.format(
          Locale.ROOT,
          "%s: %d puts over 1 s, %d unsaved, the longest %d ms, in %d different seconds%s.",
          cause,
          slow,
          unsaved,
          longestMs,
          bySecond.size(),
          nodes);
    }
  }

  private final ClusterFigures.Delays seen;
  private final Map<Integer, List<Election>> elections;

  PutCauses(ClusterFigures.Delays seen) {
    this.seen = seen;
    elections =
        seen.elections().stream().collect(Collectors.groupingBy(each -> each.stages().group()));
  }

  public static List<Count> of(Measurements run) {
    return new PutCauses(run.cluster().delays())
        .count(run.shares().stream().flatMap(PutCauses::heldPutsOf).toList());
  }

  /** A wait that either end may have caused is the share's if its machine was being robbed. */
  private static Stream<HeldPuts> heldPutsOf(ShareRecord share) {
    return share.totals().heldPuts().stream()
        .map(
            puts ->
                EITHER_END.contains(puts.place().holdup().stage()) && wasRobbed(share, puts)
                    ? puts.ofLoad()
                    : puts);
  }

  private static boolean wasRobbed(ShareRecord share, HeldPuts puts) {
    long fromMs = share.startEpochMs() + 1000L * puts.place().second() + 500;
    return share
        .usage()
        .between(fromMs, fromMs + puts.longestMs() + 1)
        .filter(spent -> spent.perMs(Usage.Count.MACHINE_STOLEN_MS) >= ROBBED_CORES)
        .isPresent();
  }

  /** Leaves out the causes that no put had. */
  List<Count> count(List<HeldPuts> all) {
    return all.stream()
        .collect(Collectors.groupingBy(this::causeOf, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(each -> count(each.getKey(), each.getValue()))
        .toList();
  }

  private Count count(Cause cause, List<HeldPuts> all) {
    Map<Integer, Long> bySecond = new TreeMap<>();
    Map<String, Long> byNode = new TreeMap<>();
    for (HeldPuts puts : all) {
      bySecond.merge(puts.place().second(), puts.count(), Long::sum);
      byNode.merge(puts.place().holdup().awaited(seen.addresses()), puts.count(), Long::sum);
    }
    byNode.remove("");
    Map<String, Long> mostFirst = new LinkedHashMap<>();
    byNode.entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(node -> mostFirst.put(node.getKey(), node.getValue()));
    return new Count(
        cause,
        all.stream().mapToLong(HeldPuts::slow).sum(),
        all.stream().mapToLong(HeldPuts::unsaved).sum(),
        all.stream().mapToInt(HeldPuts::longestMs).max().orElseThrow(),
        all.stream()
            .filter(puts -> puts.place().group() == HeldPuts.Place.UNKNOWN_GROUP)
            .mapToLong(HeldPuts::count)
            .sum(),
        bySecond,
        mostFirst);
  }

  private Cause causeOf(HeldPuts puts) {
    int group = puts.place().group();
    Holdup holdup = puts.place().holdup();
    long fromMs = 1000L * puts.place().second();
    long toMs = fromMs + 1000 + puts.longestMs();
    Cause direct =
        switch (holdup.stage()) {
          case LOAD -> Cause.LOAD_MACHINE;
          case UNSENT ->
              ownerlessMs(group, fromMs, toMs) > puts.longestMs() / 2
                  ? Cause.CHANGE_OF_OWNER
                  : Cause.OWNER;
          case SEARCH -> Cause.CHANGE_OF_OWNER;
          case RULING -> Cause.RULING;
          case OWNER, ANSWER -> Cause.OWNER;
          case FOLLOWER -> Cause.FOLLOWER;
        };
    return direct != Cause.LOAD_MACHINE && seen.conditions().lackedGoodMajority(group, fromMs, toMs)
        ? Cause.TWO_BAD_MEMBERS
        : direct;
  }

  private long ownerlessMs(int group, long fromMs, long toMs) {
    return elections.getOrDefault(group, List.of()).stream()
        .mapToLong(
            each ->
                Math.min(toMs, each.servedUs() / 1000) - Math.max(fromMs, each.beganUs() / 1000))
        .filter(ms -> ms > 0)
        .sum();
  }
}
