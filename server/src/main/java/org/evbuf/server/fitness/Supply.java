package org.evbuf.server.fitness;

/**
 * What a node can get of processor, disk and network. None of it improves as the node goes idle.
 *
 * @param corePercent how much of a core its loop may get at best
 * @param syncMs its slowest recent sync or read
 * @param roundTripMs the shortest recent one, to its nearest neighbour
 * @param uplinkBytesPerS the rate that its best data link has lately been seen to carry
 */
public record Supply(int corePercent, int syncMs, int roundTripMs, int uplinkBytesPerS) {
  public static final Supply UNKNOWN = new Supply(100, 0, 0, 0);
}
