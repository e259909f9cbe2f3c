package org.evbuf.server.replica;

/** Lets a scenario discard a replica at a moment that no fault can be aimed at. */
public final class Discarding {
  private Discarding() {}

  public static void discard(Replica replica) {
    replica.discard(0);
  }
}
