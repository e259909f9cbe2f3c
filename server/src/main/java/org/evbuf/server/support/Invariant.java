package org.evbuf.server.support;

/** Checks that are always on. A broken one is our bug, and stops the node. */
public final class Invariant {
  private Invariant() {}

  public static void check(boolean holds, String what) {
    if (!holds) {
      throw new IllegalStateException("broken invariant: " + what);
    }
  }
}
