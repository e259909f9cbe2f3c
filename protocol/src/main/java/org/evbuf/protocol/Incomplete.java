package org.evbuf.protocol;

/** Why an event became claimable without all its fragments. */
public enum Incomplete {
  /** It has them all. */
  NO,
  MARKED,
  RUN_CLOSED,
  TIMED_OUT,
  /** The buffer was full, with nothing else left to drain. */
  SPACE,
  /** It lacks only subdetectors that an operator took out of the expected set. */
  LEFT_OUT,
  /** Its group lost its majority for good, and the surviving replica lacked some payloads. */
  SALVAGED,
  /** A replay has put all that its archive holds of it. */
  REPLAYED,
  BLOCK_CLOSED
}
