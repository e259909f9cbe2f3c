package org.evbuf.server.rulings;

/** Where a range is, as one of its slot's two groups knows it. What is known holds for good. */
public enum Holder {
  HERE,
  ELSEWHERE,
  UNKNOWN
}
