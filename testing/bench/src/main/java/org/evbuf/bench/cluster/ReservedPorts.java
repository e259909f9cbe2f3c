package org.evbuf.bench.cluster;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.evbuf.bench.workload.BenchException;

/**
 * TCP ports that no other benchmark on this machine gets, even before their nodes listen or while
 * one is killed. The UDP port of the same number is the lock.
 */
final class ReservedPorts implements AutoCloseable {
  private static final InetAddress LOOPBACK = NetUtil.LOCALHOST4;

  private final List<DatagramSocket> locks = new ArrayList<>();

  /** Takes {@code count} of the {@code choices} ports from {@code first} on. */
  ReservedPorts(int count, int first, int choices) {
    int offset = ThreadLocalRandom.current().nextInt(choices);
    for (int tried = 0; tried < choices && locks.size() < count; tried++) {
      lockIfFree(new InetSocketAddress(LOOPBACK, first + (offset + tried) % choices));
    }
    int free = locks.size();
    if (free < count) {
      close();
      throw new BenchException(
          "only %d ports from %d on are free, for %d nodes".formatted(free, first, count));
    }
  }

  private void lockIfFree(InetSocketAddress address) {
    try {
      locks.add(new DatagramSocket(address));
    } catch (IOException reserved) {
      return;
    }
    try (ServerSocket probe = new ServerSocket()) {
      probe.bind(address);
    } catch (IOException taken) {
      locks.remove(locks.size() - 1).close();
    }
  }

  List<String> addresses() {
    return locks.stream()
        .map(lock -> LOOPBACK.getHostAddress() + ":" + lock.getLocalPort())
        .toList();
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }
}
