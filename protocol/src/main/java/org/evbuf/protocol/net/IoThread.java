package org.evbuf.protocol.net;

import io.netty.channel.SingleThreadEventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Role;

/**
 * One of the {@link IoThreads}. It reads about one turn ahead of the deciding loop, and leaves the
 * rest in the sockets.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A probe can't fail.
final class IoThread {
  /** A link that has this much queued for the deciding loop is not read. */
  static final int LINK_BYTES = 2 << 20;

  /** With this much queued for all its clients, those that send puts are not read. */
  static final int PUT_BYTES = 4 << 20;

  /** With this much, no client is. So workers' calls don't wait for puts. Peers have as much. */
  static final int CALL_BYTES = 12 << 20;

  /** A socket that has ended is read regardless. Past this much, the rest of it is dropped. */
  static final int MAX_BYTES = CALL_BYTES + 2 * Limits.MAX_FRAME_BYTES;

  /**
   * A link with puts keeps its place in the line for so many reads, which is about all that its
   * sockets hold. With one read each, a busy node would leave the largest subdetector ever further
   * behind. See journal/measurements/heavy-readout.md.
   */
  private static final int READS_IN_A_ROW = 16;

  /** How often it is asked how far it has read, at most. */
  private static final int PROBE_MS = 10;

  /** A client takes a node that is silent for a second to be unreachable. */
  private static final long SIGN_OF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Of a link that has input and no room for it. */
  private static final class Wait {
    final long readThroughMs;
    long reportedNanos = System.nanoTime();
    int reads;

    Wait(long readThroughMs) {
      this.readThroughMs = readThroughMs;
    }
  }

  final Transport transport;
  final IoThreads.Checker checker;

  /** Of clients' frames that the deciding loop has yet to take. */
  final AtomicLong clientBytes = new AtomicLong();

  final AtomicLong peerBytes = new AtomicLong();

  private final Transport deciding;
  private final AtomicBoolean resumeIsDue = new AtomicBoolean();
  private volatile boolean anyWaiting;

  // These belong to the deciding loop.
  private final int[] linksByRole = new int[Role.values().length];
  private int clientLinks;
  private boolean probing;
  private long probedMs;
  private long reportedThroughMs = Long.MAX_VALUE;

  // And these to this thread.
  private final Map<RelayedLink.FarEnd, Wait> waiting = new LinkedHashMap<>();
  private long polledThroughMs;
  private boolean wakeIsDue;

  IoThread(Transport deciding, Transport transport, IoThreads.Checker checker) {
    this.deciding = deciding;
    this.checker = checker;
    this.transport = transport;
  }

  int linksOf(Role role) {
    return linksByRole[role.ordinal()];
  }

  void countLinks(Role role, int change) {
    linksByRole[role.ordinal()] += change;
    clientLinks += role == Role.NODE ? 0 : change;
  }

  long reportedThroughMs() {
    return reportedThroughMs;
  }

  /** Has the thread look at the links that wait. */
  void resumeSoon() {
    if (anyWaiting && !resumeIsDue.getAndSet(true)) {
      transport.post(this::resume);
    }
  }

  void endTurn(long nowMs) {
    resumeSoon();
    if (probing) {
      return;
    } else if (clientLinks == 0) {
      reportedThroughMs = nowMs;
    } else if (nowMs - probedMs >= PROBE_MS) {
      probing = true;
      probedMs = nowMs;
      // What a task schedules runs only after the next poll.
      transport.post(
          () -> transport.loop.schedule(() -> answerProbe(nowMs), 0, TimeUnit.MILLISECONDS));
    }
  }

  /** The answer follows the news of all that the poll found, and is worth no wake-up. */
  private void answerProbe(long askedMs) {
    polledThroughMs = askedMs;
    long throughMs = waiting.isEmpty() ? askedMs : waiting.values().iterator().next().readThroughMs;
    deciding.postLazily(
        () -> {
          probing = false;
          reportedThroughMs = Math.min(askedMs, Math.max(reportedThroughMs, throughMs));
        });
  }

  /** Runs a step on the deciding loop, which is woken once for all that one poll finds. */
  void tell(Runnable step) {
    deciding.postLazily(step);
    if (!wakeIsDue && !transport.loop.isShuttingDown()) {
      wakeIsDue = true;
      ((SingleThreadEventLoop) transport.loop)
          .executeAfterEventLoopIteration(
              () -> {
                wakeIsDue = false;
                deciding.post(() -> {});
              });
    }
  }

  void onReadable(RelayedLink.FarEnd link) {
    // Room that the deciding loop has just made is for those that have waited.
    if (link.hasRoom() && !(anyWaiting && link.sendsPuts())) {
      link.socket().read();
      return;
    }
    link.socket().holdBack(true);
    waiting.putIfAbsent(link, new Wait(polledThroughMs));
    anyWaiting = true;
    if (link.hasRoom()) {
      resume();
    }
  }

  private void resume() {
    resumeIsDue.set(false);
    long nowNanos = System.nanoTime();
    for (RelayedLink.FarEnd link : List.copyOf(waiting.keySet())) {
      Wait wait = waiting.get(link);
      if (wait != null && link.hasRoom()) {
        readInItsPlace(link, wait);
      } else if (wait != null && nowNanos - wait.reportedNanos >= SIGN_OF_LIFE_NANOS) {
        wait.reportedNanos = nowNanos;
        link.onFrameProgress(link.socket());
      }
    }
    anyWaiting = !waiting.isEmpty();
  }

  private void readInItsPlace(RelayedLink.FarEnd link, Wait wait) {
    link.socket().holdBack(false);
    while (link.socket().read() && link.sendsPuts() && ++wait.reads < READS_IN_A_ROW) {
      if (!link.hasRoom()) {
        link.socket().holdBack(true);
        return;
      }
    }
    waiting.remove(link);
  }

  void forget(RelayedLink.FarEnd link) {
    waiting.remove(link);
  }
}
