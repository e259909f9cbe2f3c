package org.evbuf.server.support;

/** The unit in which a node counts its timeouts. */
public final class Ticks {
  public static final int TICK_MS = 25;
  public static final int PER_SECOND = 1000 / TICK_MS;

  private Ticks() {}
}
