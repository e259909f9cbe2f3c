package org.evbuf.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.stream.IntStream;

/** Finds free ports below the range from which outgoing connections take theirs. */
final class Ports {
  private static final int FIRST = 24_100;
  private static final int BLOCK = 10;
  private static final int BLOCKS = 90;

  /** Forks start far apart, and two checkouts on one machine are likely to. */
  private static long next =
      Shell.FORK * 22L + Math.floorMod(System.getProperty("user.dir").hashCode(), BLOCKS);

  private Ports() {}

  /** The first of ten. */
  static synchronized int freeBlock() {
    for (int tried = 0; tried < BLOCKS; tried++) {
      int first = FIRST + BLOCK * (int) (next++ % BLOCKS);
      if (IntStream.range(first, first + BLOCK).allMatch(Ports::isFree)) {
        return first;
      }
    }
    throw new IllegalStateException("no ports are free from " + FIRST);
  }

  static boolean isFree(int port) {
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
