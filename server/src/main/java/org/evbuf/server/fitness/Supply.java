package org.evbuf.server.fitness;

/**
 * What a node can get of processor, disk and network. None of it improves as the node goes idle.
 *
 * @param leastCorePercent how much of a core its loop is sure to get
 * @param mostCorePercent how much it may get at best
 * @param syncMs its slowest recent sync or read
 * @param roundTripMs the shortest recent one, to its nearest neighbour
 * @param uplinkBytesPerS the rate that its best data link has lately been seen to carry
 */
public record Supply(
    int leastCorePercent, int mostCorePercent, int syncMs, int roundTripMs, int uplinkBytesPerS) {
  public static final Supply UNKNOWN = new Supply(100, 100, 0, 0, 0);
}
