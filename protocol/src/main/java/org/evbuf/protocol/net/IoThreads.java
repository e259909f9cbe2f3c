package org.evbuf.protocol.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.evbuf.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * The threads that move a node's payloads, so that its deciding loop need not. They serve the
 * sockets of clients and of peers' bulk links. Handshakes and peers' control links stay on the
 * deciding loop, as do all listeners and the links that those see
 * (journal/decisions/io-threads.md).
 */
public final class IoThreads implements Link.Dialer, AutoCloseable {
  /** The work on a frame that needs none of the listener's state. An instance serves one thread. */
  public interface Checker {
    /**
     * Returns a view of the frame for the listener, or null if the frame has no payloads. It may
     * throw {@link org.evbuf.protocol.wire.MalformedException}.
     */
    @Nullable ByteBuf check(Role sender, ByteBuf frame);
  }

  private final Transport deciding;
  private final List<IoThread> threads;

  /**
   * Takes links from the transport, which must not be listening yet. The loops are of {@link
   * Transport#newNativeLoops}. With none, or without epoll, the transport keeps all its links.
   */
  public IoThreads(Transport deciding, List<EventLoop> loops, Supplier<Checker> checkers) {
    this.deciding = deciding;
    threads =
        deciding.onNio()
            ? List.of()
            : loops.stream()
                .map(loop -> new IoThread(deciding, deciding.sibling(loop), checkers.get()))
                .toList();
    deciding.ioThreads = threads;
  }

  /** The memory of a thread's queues from clients and from peers, and of what it reads into. */
  public static long bytesOfEach() {
    return 2L * IoThread.CALL_BYTES + (long) ReadBuffers.MAX_SLABS * ReadBuffers.SLAB_BYTES;
  }

  /** Of links for one role, each thread gets as many, since those carry much the same. */
  static IoThread leastUsed(List<IoThread> threads, Role role) {
    return Collections.min(threads, Comparator.comparingInt(thread -> thread.linksOf(role)));
  }

  /** Dials a bulk link. */
  @Override
  public Link dial(String address, Link.Listener listener) {
    if (threads.isEmpty()) {
      return deciding.dialBulk(address, listener);
    }
    Role role = deciding.credentials.role();
    RelayedLink link = new RelayedLink(leastUsed(threads, role), listener, role, false, address);
    link.dial();
    return link;
  }

  /** Asks the threads how far they have read. Call it after each turn. */
  public void endTurn(long nowMs) {
    for (IoThread thread : threads) {
      thread.endTurn(nowMs);
    }
  }

  /** The listener has heard of clients' input that had arrived by this time of {@link #endTurn}. */
  public long reportedThroughMs() {
    long throughMs = Long.MAX_VALUE;
    for (IoThread thread : threads) {
      throughMs = Math.min(throughMs, thread.reportedThroughMs());
    }
    return throughMs;
  }

  /** As {@link Transport#close}. */
  @Override
  public void close() {
    threads.forEach(thread -> thread.transport.close());
  }
}
