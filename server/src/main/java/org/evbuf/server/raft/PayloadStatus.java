package org.evbuf.server.raft;

/**
 * How many of its live payloads a replica holds. None of this decides who may vote, count or lead.
 */
public enum PayloadStatus {
  /** All of them, durably. */
  COMPLETE,
  /** All but those of recent entries that reached it bare. */
  LATE,
  /** It has a new state, has found damage, or has lacked a payload for too long. */
  REPAIRING
}
