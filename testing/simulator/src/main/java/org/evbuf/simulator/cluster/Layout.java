package org.evbuf.simulator.cluster;

import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.simulator.world.SeededRandom;

/**
 * The cluster that a simulation starts with.
 *
 * @param nodesPerZone how many nodes share a machine
 * @param segments how many each disk holds
 */
public record Layout(
    ClusterMap.Shape shape,
    int nodesPerZone,
    int segments,
    StoreSizes sizes,
    long indexBytes,
    ByteLimits limits) {
  private static final int KIB = 1024;
  private static final long AMPLE_INDEX_BYTES = 64 << 20;

  /** What a run's three trigger types take of it, for each replica. */
  private static final int TYPES_BYTES = 2 * KIB;

  /**
   * A seed's runs take about 3 KiB in a replica that has no events, and a node may come to have
   * half as many replicas again. With the part for deleted events, that leaves a third for held
   * ones.
   */
  private static final int LEAST_REPLICA_BYTES = 12 * KIB;

  /** So many clusters are large enough for their runs to have judges. */
  private static final double JUDGED_SHARE = 0.3;

  /** With a real node's byte limits, which so small a disk never reaches. */
  public Layout(
      ClusterMap.Shape shape, int nodesPerZone, int segments, StoreSizes sizes, long indexBytes) {
    this(shape, nodesPerZone, segments, sizes, indexBytes, ByteLimits.DEFAULT);
  }

  /**
   * Disks of a megabyte or two, which wrap and fill within a few hundred events, and byte limits to
   * match.
   */
  public static Layout draw(SeededRandom random) {
    int replicas = random.chance(0.8) ? 3 : random.oneOf(1, 5, 5);
    int segmentBytes = random.oneOf(32, 48, 64) * KIB;
    ClusterMap.Shape shape =
        new ClusterMap.Shape(
            random.chance(JUDGED_SHARE)
                ? random.between(7, 9)
                : Math.max(replicas, 3) + random.oneOf(0, 0, 1, 1, 2),
            replicas,
            random.oneOf(1, 1, 1, 2));
    long leastIndexBytes = (long) shape.groupsPerNode() * replicas * LEAST_REPLICA_BYTES;
    return new Layout(
        shape,
        1,
        random.between(30, 60),
        new StoreSizes(
            segmentBytes,
            random.between(4, 8),
            random.oneOf(4, 8, 16) * KIB,
            random.between(4, 24),
            (long) segmentBytes * random.between(2, 12),
            random.oneOf(1, 2, 4) * KIB),
        random.chance(0.1)
            ? Math.max(leastIndexBytes, (long) KIB * random.between(60, 200))
            : AMPLE_INDEX_BYTES,
        new ByteLimits(segmentBytes / random.oneOf(4, 32, 128, 512)));
  }

  /** Three replicas, and disks of 2.5 MiB. */
  public static Layout of(int nodes, int groupsPerNode) {
    StoreSizes sizes = new StoreSizes(64 * KIB, 4, 8 * KIB, 8, 256 * KIB, 4 * KIB);
    return new Layout(
        new ClusterMap.Shape(nodes, 3, groupsPerNode), 1, 40, sizes, AMPLE_INDEX_BYTES);
  }

  /** Ten nodes to a machine, and segments that hold the controller's largest record. */
  public static Layout large(int nodes, int groupsPerNode) {
    int segmentBytes = 80 * KIB * (1 + nodes * groupsPerNode / 1_000);
    StoreSizes sizes = new StoreSizes(segmentBytes, 3, 8 * KIB, 8, 16L * segmentBytes, 4 * KIB);
    return new Layout(
        new ClusterMap.Shape(nodes, 3, groupsPerNode), 10, 100, sizes, AMPLE_INDEX_BYTES);
  }

  /**
   * Under five zones the controller has three members, so a larger cluster has nodes outside it.
   */
  public Layout withNodesPerZone(int nodes) {
    return new Layout(shape, nodes, segments, sizes, indexBytes, limits);
  }

  /**
   * How many runs may have trigger types. Unlike a run, those count against the index, so more
   * would fill the smallest by themselves, and no event could ever get in.
   */
  public int mostTypedRuns() {
    long ofRunBytes = (long) shape.groupsPerNode() * shape.replicas() * TYPES_BYTES;
    return (int) Math.max(1, indexBytes / 4 / ofRunBytes);
  }

  /** Whether the index may fill the heap before it fills the disk. */
  public boolean hasTinyIndex() {
    return indexBytes < diskBytes();
  }

  long diskBytes() {
    return 3L * Disk.BLOCK_BYTES + (long) segments * sizes.segmentBytes();
  }
}
