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
 * @param index the log index that set it; a greater one is newer
 * @param leaving the voter that gives up its place in a swap, or 0
 * @param joining the voter that takes that place, or 0
 */
public record Membership(
    long index, List<Long> voters, List<Long> learners, long leaving, long joining) {
  public static final Membership NONE = new Membership(0, List.of(), List.of());

  /** The bits of a log index above these hold the group's generation. */
  public static final int GENERATION_SHIFT = 48;

  @FormerComponents(before = 5)
  public Membership(long index, List<Long> voters, List<Long> learners) {
    this(index, voters, learners, 0, 0);
  }

  /** Rises whenever the group is salvaged or founded anew. */
  public long generation() {
    return index >>> GENERATION_SHIFT;
  }

  public boolean includes(long node) {
    return voters.contains(node) || learners.contains(node);
  }

  public List<Long> all() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** So many voters are always a {@linkplain #isQuorum quorum}. */
  public int majority() {
    return voters.size() / 2 + 1;
  }

  public boolean swapping() {
    return leaving != 0;
  }

  /** The voters as the swap will leave them. */
  public List<Long> votersAfterSwap() {
    return votersWithout(leaving);
  }

  public List<Long> votersWithout(long node) {
    return voters.stream().filter(voter -> voter != node).toList();
  }

  /** Whether the voters that pass the test can elect an owner, and commit. */
  public boolean isQuorum(LongPredicate test) {
    return isMajorityWithout(joining, test)
        && (joining == leaving || isMajorityWithout(leaving, test));
  }

  /** A zone that has two of the voters, other than the two of a swap. */
  public Optional<String> sharedZone(LongFunction<Optional<String>> zoneOf) {
    return Stream.of(votersWithout(joining), votersAfterSwap())
        .flatMap(
            some -> {
              List<String> zones =
                  some.stream().flatMap(voter -> zoneOf.apply(voter).stream()).toList();
              return zones.stream().filter(zone -> Collections.frequency(zones, zone) > 1);
            })
        .findFirst();
  }

  private boolean isMajorityWithout(long node, LongPredicate test) {
    int lead = 0;
    for (int i = 0, count = voters.size(); i < count; i++) {
      long voter = voters.get(i);
      if (voter != node) {
        lead += test.test(voter) ? 1 : -1;
      }
    }
    return lead > 0;
  }
}
