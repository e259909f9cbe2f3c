package org.evbuf.client;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.evbuf.protocol.net.Addresses;

/** Passes about 1.2 MB/s towards a node, and its replies at once. */
final class SlowProxy implements AutoCloseable {
  private static final int STEP_BYTES = 24_000;
  private static final int STEP_MS = 20;

  final AtomicInteger links = new AtomicInteger();

  /** The next link drops all that follows this many bytes. */
  volatile long nextLinkBytes = Long.MAX_VALUE;

  private final ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());

  SlowProxy(String node) throws IOException {
    start(() -> accept(node));
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  private void accept(String address) {
    try {
      while (true) {
        Socket client = port.accept();
        Socket node = new Socket();
        node.connect(Addresses.resolve(address));
        long limitBytes = nextLinkBytes;
        nextLinkBytes = Long.MAX_VALUE;
        links.incrementAndGet();
        start(() -> pass(client, node, STEP_MS, limitBytes));
        start(() -> pass(node, client, 0, Long.MAX_VALUE));
      }
    } catch (IOException expected) {
      // The port has been closed.
    }
  }

  private static void pass(Socket from, Socket to, int stepMs, long limitBytes) {
    byte[] step = new byte[STEP_BYTES];
    long passedBytes = 0;
    try (from;
        to) {
      for (int bytes; (bytes = from.getInputStream().read(step)) > 0; passedBytes += bytes) {
        if (passedBytes < limitBytes) {
          to.getOutputStream().write(step, 0, bytes);
        }
        Thread.sleep((long) stepMs * bytes / STEP_BYTES);
      }
    } catch (IOException | InterruptedException expected) {
      // An end has hung up.
    }
  }

  private static void start(Runnable work) {
    Thread thread = new Thread(work, "slow-proxy");
    thread.setDaemon(true);
    thread.start();
  }

  @Override
  public void close() throws IOException {
    port.close();
  }
}
