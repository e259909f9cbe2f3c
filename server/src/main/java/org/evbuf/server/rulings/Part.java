package org.evbuf.server.rulings;

/** What a group is to a slot. The last two are the slot's judges. */
public enum Part {
  HOME,
  STAND_IN,
  /** It holds none of the slot's ranges. */
  REFEREE
}
