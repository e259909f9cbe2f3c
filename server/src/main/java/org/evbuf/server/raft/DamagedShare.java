package org.evbuf.server.raft;

/**
 * Of how many of the payloads that it lacks a replica keeps a damaged copy. Such a copy may read
 * right again, however late.
 */
public enum DamagedShare {
  NONE,
  SOME,
  ALL
}
