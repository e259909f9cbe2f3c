package org.evbuf.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.evbuf.client.ClusterFollower;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A gateway's clients of the cluster, each on a thread of its own. Connections of one name share
 * one, as a client keeps a program's prepared links, the order of its actions, and its suspects.
 * Any thread may call it.
 */
final class ClientPool implements AutoCloseable {
  private static final class Member {
    final ClusterFollower cluster;
    int names;

    Member(Supplier<EvbufClient> connect) {
      cluster = new ClusterFollower(connect);
    }
  }

  private static final class Share {
    final Member member;
    int connections;

    Share(Member member) {
      this.member = member;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ClientPool.class);
  private static final int TOUCH_MS = 10_000;
  private static final int RETRY_MS = 500;

  private final List<Member> members;
  private final Map<String, Share> shares = new HashMap<>();

  ClientPool(int size, Supplier<EvbufClient> connect) {
    members = Stream.generate(() -> new Member(connect)).limit(size).toList();
  }

  /**
   * Has every client learn the nodes, and follow their changes, until the thread ends. One that
   * waited for its first program could find its seeds dead by then.
   */
  void keepInTouch(ScheduledExecutorService thread) {
    members.forEach(member -> touch(member.cluster, thread, true));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each only leads to the next.
  private void touch(ClusterFollower cluster, ScheduledExecutorService thread, boolean reached) {
    EvbufClient asked = cluster.current();
    asked
        .clusterId()
        .whenCompleteAsync(
            (id, failure) -> {
              moveOnIfReplaced(cluster, asked, failure);
              if (failure != null && reached && cluster.equals(first())) {
                LOG.warn("The cluster is not reached: {}", EvbufException.of(failure).getMessage());
              }
              thread.schedule(
                  () -> touch(cluster, thread, failure == null),
                  failure == null ? TOUCH_MS : RETRY_MS,
                  MILLISECONDS);
            },
            thread);
  }

  static void moveOnIfReplaced(
      ClusterFollower cluster, EvbufClient asked, @Nullable Throwable failure) {
    if (failure != null && EvbufException.of(failure).answer() == Answer.WRONG_CLUSTER) {
      cluster.replace(asked, EvbufException.of(failure).detail());
    }
  }

  /** For calls that are no program's. */
  ClusterFollower first() {
    return members.get(0).cluster;
  }

  /** A new name gets the client with the fewest. Each call is owed a {@link #leave}. */
  synchronized ClusterFollower join(String name) {
    Share share = shares.get(name);
    if (share == null) {
      share =
          new Share(
              members.stream().min(Comparator.comparingInt(each -> each.names)).orElseThrow());
      share.member.names++;
      shares.put(name, share);
    }
    share.connections++;
    return share.member.cluster;
  }

  synchronized void leave(String name) {
    Share share = Objects.requireNonNull(shares.get(name));
    if (--share.connections == 0) {
      shares.remove(name);
      share.member.names--;
    }
  }

  @Override
  public void close() {
    members.forEach(member -> member.cluster.close());
  }
}
