package org.evbuf.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.evbuf.protocol.wire.FormerComponents;

/**
 * The nodes of a group, as its own log has them.
 *
 * <p>While one voter takes the place of another, both are voters. That <em>swap</em> is Raft's
 * joint consensus (section 6) of the voters before and after it. So the group survives whatever
 * both of those survive, such as the loss of a zone that has both nodes.
 *
 * <p>The controller goes between three voters and five in the same way. Four voters in three zones
 * would not survive the loss of each.
 *
 * @param index the log index that set it; a greater one is newer
 * @param leaving the voter that gives up its place in a swap, or 0
 * @param joining the voter that takes that place, or 0
 * @param pair the two voters that are joining or leaving together, or none
 */
public record Membership(
    long index,
    List<Long> voters,
    List<Long> learners,
    long leaving,
    long joining,
    List<Long> pair) {
  /** An index has its group's generation above so many bits. */
  public static final int GENERATION_SHIFT = 48;

  public static final Membership NONE = new Membership(0, List.of(), List.of());

  @FormerComponents(before = 10)
  public Membership(
      long index, List<Long> voters, List<Long> learners, long leaving, long joining) {
    this(index, voters, learners, leaving, joining, List.of());
  }

  @FormerComponents(before = 5)
  public Membership(long index, List<Long> voters, List<Long> learners) {
    this(index, voters, learners, 0, 0);
  }

  /** Each salvage of the group raises it. */
  public long generation() {
    return index >>> GENERATION_SHIFT;
  }

  public boolean includes(long node) {
    return voters.contains(node) || learners.contains(node);
  }

  public List<Long> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** So many voters are a {@linkplain #isQuorum quorum}, unless there is a {@link #pair}. */
  public int majority() {
    return voters.size() / 2 + 1;
  }

  public boolean swapping() {
    return leaving != 0;
  }

  /** Whether it has two {@link #sides}. */
  public boolean joint() {
    return swapping() || !pair.isEmpty();
  }

  /** The sets of voters of each of which a quorum has a majority. */
  public List<List<Long>> sides() {
    if (swapping()) {
      return List.of(votersWithout(joining), votersWithout(leaving));
    }
    return pair.isEmpty() ? List.of(voters) : List.of(votersWithoutPair(), voters);
  }

  public List<Long> votersWithoutPair() {
    return voters.stream().filter(voter -> !pair.contains(voter)).toList();
  }

  public List<Long> votersWithout(long node) {
    return voters.stream().filter(voter -> voter != node).toList();
  }

  /** Whether the voters that pass the test can elect an owner, and commit. */
  public boolean isQuorum(LongPredicate test) {
    return joint()
        ? sides().stream().allMatch(side -> isMajority(side, test))
        : isMajority(voters, test);
  }

  /** How many of so many voters one zone may have. A group with events has one in each. */
  public static int mostInOneZone(int group, int voterCount) {
    return group == ClusterMap.CONTROLLER && voterCount >= 5 ? 2 : 1;
  }

  /** A zone that has too many of this group's voters. The two of a swap count as one. */
  public Optional<String> sharedZone(int group, LongFunction<Optional<String>> zoneOf) {
    return sides().stream()
        .flatMap(
            some -> {
              List<String> zones =
                  some.stream().flatMap(voter -> zoneOf.apply(voter).stream()).toList();
              return zones.stream()
                  .filter(
                      zone ->
                          Collections.frequency(zones, zone) > mostInOneZone(group, some.size()));
            })
        .findFirst();
  }

  private static boolean isMajority(List<Long> voters, LongPredicate test) {
    return voters.stream().filter(test::test).count() > voters.size() / 2;
  }
}
