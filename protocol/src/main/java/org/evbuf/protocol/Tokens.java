package org.evbuf.protocol;

/**
 * The layout of a claim's token.
 *
 * <pre>
 * | 0 | generation: 15 bits | count of claims: 32 bits | group XOR the cluster's tag: 16 bits |
 * </pre>
 *
 * <p>The tag and the first count both come from the cluster's random id, so a token of another
 * cluster equals a given one of this cluster once in 2^40 times. Tokens from before disk format 3
 * have the tag 0, which no cluster has.
 */
public final class Tokens {
  private static final int TAG_BITS = 16;
  private static final int TAG_MASK = (1 << TAG_BITS) - 1;
  private static final int COUNT_BITS = 32;
  private static final int START_BITS = 24;

  private Tokens() {}

  /** {@code sequence} is the generation and the count together. */
  public static long of(long sequence, int tag, int group) {
    return sequence << TAG_BITS | (group ^ tag);
  }

  public static int tagOf(long clusterId) {
    return 1 + Math.floorMod(clusterId >>> START_BITS, TAG_MASK);
  }

  /** The group that issued it, if this cluster did. */
  public static int groupOf(long token, long clusterId) {
    return ((int) token & TAG_MASK) ^ tagOf(clusterId);
  }

  public static long startOfGeneration(long generation) {
    return generation << COUNT_BITS;
  }

  /**
   * Where a salvage goes on from a survivor's sequence. The lost replicas may have granted claims
   * that it never saw, and a long count carries into the generation, so a new generation alone
   * might not pass them.
   */
  public static long afterSalvage(long sequence, long generation) {
    return Math.max(sequence + (1L << COUNT_BITS), startOfGeneration(generation));
  }

  /** Where the cluster starts counting in the generation that {@code sequence} is in. */
  public static long firstSequence(long clusterId, long sequence) {
    return startOfGeneration(sequence >>> COUNT_BITS) + (clusterId & ((1 << START_BITS) - 1));
  }

  /** Whether the group of a cluster with this tag can have issued the token. */
  public static boolean mayBeOf(long token, int clusterTag, int group) {
    int tag = ((int) token & TAG_MASK) ^ group;
    return tag == 0 || tag == clusterTag;
  }

  /** Why a group refused a token, if the token shows that the group never issued it; else empty. */
  public static String whyForeign(long token, long clusterId, int group) {
    return mayBeOf(token, tagOf(clusterId), group)
        ? ""
        : "cluster %s never issued this token for this event: it is from another cluster or event"
            .formatted(ClusterMap.nameOf(clusterId));
  }
}
