package org.evbuf.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.evbuf.protocol.net.BackgroundLogger;

/**
 * A client of whichever cluster is at some addresses now, for services that outlive a cluster. Each
 * client stays with its first cluster, so whoever holds a replaced one goes on getting {@code
 * WRONG_CLUSTER}. Any thread may call it.
 */
public final class ClusterFollower implements AutoCloseable {
  private static final BackgroundLogger LOG = new BackgroundLogger(ClusterFollower.class);

  private final Supplier<EvbufClient> connect;
  private final List<EvbufClient> clients = new ArrayList<>();

  /** {@code connect} makes a new client each time, which {@link #close} closes. */
  public ClusterFollower(Supplier<EvbufClient> connect) {
    this.connect = connect;
    clients.add(connect.get());
  }

  public synchronized EvbufClient current() {
    return clients.get(clients.size() - 1);
  }

  /** The successor of a client that was answered {@code WRONG_CLUSTER} with this message. */
  public synchronized EvbufClient replace(EvbufClient refused, String message) {
    if (refused == current()) {
      LOG.warn("Moving on to the new cluster: {}", message);
      clients.add(connect.get());
    }
    return current();
  }

  @Override
  public synchronized void close() {
    clients.forEach(EvbufClient::close);
  }
}
