package org.evbuf.audit.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * TCP proxies in front of every node, which can hold back what one party sends to another.
 *
 * <p>Each node advertises {@code localhost:PORT}, and its JVM has a hosts file that gives that name
 * a loopback address of its own. So the address at which a connection arrives tells who dialled,
 * without a look at the bytes. The node itself listens on the same port of {@link #SERVER_HOST}.
 */
final class Network implements Closeable {
  /** Stands for the Java clients and the gateway, where a node's number is expected. */
  static final int CLIENTS = -1;

  static final String SERVER_HOST = "127.0.1.1";

  private static final int LARGE_BYTES = 1500;

  private record Direction(int from, int to) {}

  /** A connection, by the socket at which it arrived. */
  private record Link(Socket caller, Direction inward) {}

  private final Set<Closeable> sockets = ConcurrentHashMap.newKeySet();
  private final Set<Direction> cut = new HashSet<>();
  private final Set<Direction> smallOnly = new HashSet<>();
  private final Set<Link> dataLinks = ConcurrentHashMap.newKeySet();
  private final Set<Link> dead = new HashSet<>();
  private final Map<Integer, Integer> lagsMs = new ConcurrentHashMap<>();

  /** What {@code localhost} means to this party. */
  static String hostOf(int party) {
    return "127.0.0." + (party + 2);
  }

  /** A port that stays ours while the server on it is down. */
  int reservePort() throws IOException {
    return listen(CLIENTS, 0).getLocalPort();
  }

  /** Starts a node's proxies, and returns its port. */
  int addNode(int node, int nodes) throws IOException {
    int port = 0;
    for (int party = CLIENTS; party < nodes; party++) {
      ServerSocket listener = listen(party, port);
      port = listener.getLocalPort();
      Direction inward = new Direction(party, node);
      spawn(() -> accept(listener, inward));
    }
    return port;
  }

  /** As in a real partition, the bytes are late, not lost, unless an end gives up first. */
  synchronized void cut(int from, int to) {
    cut.add(new Direction(from, to));
  }

  void cutBothWays(int one, int other) {
    cut(one, other);
    cut(other, one);
  }

  /** A link stops at its first large packet, as TCP sends nothing past one that is lost. */
  synchronized void dropLargePackets(int from, int to) {
    smallOnly.add(new Direction(from, to));
  }

  /**
   * Silences the links between the node and its peers that have carried large packets, and says
   * whether there was any.
   */
  synchronized boolean killDataLinks(int node) {
    dataLinks.stream()
        .filter(link -> link.inward.from != CLIENTS)
        .filter(link -> link.inward.from == node || link.inward.to == node)
        .forEach(dead::add);
    return !dead.isEmpty();
  }

  /** What the party sends and receives comes in bursts, up to this late. */
  void lag(int party, int lagMs) {
    lagsMs.put(party, lagMs);
  }

  synchronized void heal() {
    lagsMs.clear();
    cut.clear();
    smallOnly.clear();
    dead.clear();
    notifyAll();
  }

  @Override
  public void close() {
    sockets.forEach(this::discard);
    heal();
  }

  private ServerSocket listen(int party, int port) throws IOException {
    ServerSocket listener = new ServerSocket(port, 128, InetAddress.getByName(hostOf(party)));
    sockets.add(listener);
    return listener;
  }

  private void accept(ServerSocket listener, Direction inward) {
    try {
      while (true) {
        Socket caller = listener.accept();
        sockets.add(caller);
        spawn(() -> connect(caller, listener.getLocalPort(), inward));
      }
    } catch (IOException e) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void connect(Socket caller, int port, Direction inward) {
    Socket node = new Socket();
    sockets.add(node);
    try {
      node.connect(new InetSocketAddress(SERVER_HOST, port));
    } catch (IOException nodeIsDown) {
      discard(node);
      discard(caller);
      return;
    }
    Link link = new Link(caller, inward);
    spawn(() -> pump(link, node, caller, new Direction(inward.to, inward.from)));
    pump(link, caller, node, inward);
  }

  private void pump(Link link, Socket source, Socket sink, Direction direction) {
    byte[] buffer = new byte[32 << 10];
    try {
      sink.setTcpNoDelay(true);
      InputStream in = source.getInputStream();
      for (int n; (n = in.read(buffer)) >= 0; ) {
        int lagMs = lagsMs.getOrDefault(direction.from, 0) + lagsMs.getOrDefault(direction.to, 0);
        LockSupport.parkNanos(lagMs * 1_000_000L);
        if (n > LARGE_BYTES) {
          dataLinks.add(link);
        }
        awaitOpen(link, direction, n);
        sink.getOutputStream().write(buffer, 0, n);
        if (lagMs > 0) {
          // Or the link would carry only one buffer in that time.
          sink.getOutputStream().write(in.readNBytes(in.available()));
        }
      }
    } catch (IOException reset) {
      // Passed on below, like an orderly end.
    }
    awaitOpen(link, direction, 0);
    dataLinks.remove(link);
    discard(source);
    discard(sink);
  }

  private synchronized void awaitOpen(Link link, Direction direction, int bytes) {
    try {
      while (cut.contains(direction)
          || dead.contains(link)
          || (bytes > LARGE_BYTES && smallOnly.contains(direction))) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("nothing interrupts a proxy", e);
    }
  }

  private void discard(Closeable socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void spawn(Runnable work) {
    Thread thread = new Thread(work, "proxy");
    thread.setDaemon(true);
    thread.start();
  }
}
