package org.evbuf.testkit;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Hands out TCP ports on the loopback that no other test on this machine gets, even while nothing
 * listens on them. The UDP port of the same number is the lock, and is held until this JVM ends.
 */
public final class PortPool {
  /** Below the ports of outgoing connections, one of which could take a stopped node's. */
  private static final int FIRST = 10_000;

  private static final int PORTS = 10_000;

  /** A socket that nothing refers to would be closed. */
  private static final List<DatagramSocket> LOCKS = new ArrayList<>();

  private static int next = ThreadLocalRandom.current().nextInt(PORTS);

  private PortPool() {}

  /** Returns the first of so many consecutive ports. */
  public static synchronized int reserve(int count) {
    int inARow = 0;
    for (int tried = 0; tried < PORTS; tried++) {
      int port = FIRST + next++ % PORTS;
      if (port == FIRST) {
        inARow = 0;
      }
      inARow = lock(port) && isFree(port) ? inARow + 1 : 0;
      if (inARow == count) {
        return port - count + 1;
      }
    }
    throw new IllegalStateException("no " + count + " ports in a row are free from " + FIRST);
  }

  /** Whether nothing listens there. */
  public static boolean isFree(int port) {
    try (ServerSocket probe = new ServerSocket()) {
      probe.bind(new InetSocketAddress(NetUtil.LOCALHOST4, port));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static boolean lock(int port) {
    try {
      LOCKS.add(new DatagramSocket(new InetSocketAddress(NetUtil.LOCALHOST4, port)));
      return true;
    } catch (IOException taken) {
      return false;
    }
  }
}
