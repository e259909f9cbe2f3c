package org.evbuf.server.support;

/** What a node knows of the readouts that are linked to it. */
public enum ReadoutsHeard {
  UNCHECKED,
  /** One that has lately put here doesn't answer. */
  ONE_IS_MISSED,
  /** A neighbour misses one, so it has asked all, and all answer. */
  ALL_ANSWER
}
