package org.evbuf.server.peer;

/**
 * How many hops of the busy signal's gossip the sender is from the nearest node that knows each
 * group's owner, and from each node. Past the gossip's reach, it is {@link #UNREACHABLE}.
 *
 * @param groups by group number
 * @param nodes by place in the map
 */
public record Distances(byte[] groups, byte[] nodes) {
  public static final byte UNREACHABLE = Byte.MAX_VALUE;
}
