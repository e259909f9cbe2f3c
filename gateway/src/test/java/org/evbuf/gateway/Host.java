package org.evbuf.gateway;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** A proxy that stands for a gateway's machine, which can be reset without a word to its peers. */
final class Host implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final Queue<Socket> inner = new ConcurrentLinkedQueue<>();

  Host(Gateway gateway) throws IOException {
    new Thread(() -> serve(gateway)).start();
  }

  int port() {
    return listener.getLocalPort();
  }

  /** Its connections fall silent. Each ends only once its peer sends on it. */
  void reset() throws IOException {
    for (int left = inner.size(); left > 0; left--) {
      inner.remove().close();
    }
  }

  @Override
  public void close() throws IOException {
    listener.close();
    reset();
  }

  private void serve(Gateway gateway) {
    try {
      while (true) {
        Socket peer = listener.accept();
        Socket own = new Socket(gateway.address().getAddress(), gateway.address().getPort());
        inner.add(own);
        new Thread(() -> forward(own, peer)).start();
        new Thread(() -> forward(peer, own)).start();
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private static void forward(Socket from, Socket to) {
    try (from) {
      from.getInputStream().transferTo(to.getOutputStream());
    } catch (IOException ended) {
      // The other direction finds out by itself.
    }
  }
}
