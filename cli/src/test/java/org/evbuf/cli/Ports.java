package org.evbuf.cli;

import org.evbuf.testkit.PortPool;

/** Ports for a test's nodes and their endpoints. */
final class Ports {
  private static final int BLOCK = 10;

  private Ports() {}

  /** The first of ten. */
  static int freeBlock() {
    return PortPool.reserve(BLOCK);
  }

  static boolean isFree(int port) {
    return PortPool.isFree(port);
  }
}
