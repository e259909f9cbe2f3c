package org.evbuf.client.core.claim;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.evbuf.client.core.routing.MapRefresher;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Runs;

/**
 * A scheduler for each queue and choice of runs that the client is using. Only the loop may call
 * it.
 */
public final class ClaimSchedulers {
  private record Key(Queue queue, Optional<Runs> runs) {}

  private final Map<Key, ClaimScheduler> schedulers = new LinkedHashMap<>();
  private final Function<Key, ClaimScheduler> create;

  public ClaimSchedulers(
      ClientContext context,
      ConnectionPool connections,
      MapRefresher maps,
      LeaseManager leases,
      long worker) {
    create =
        key -> new ClaimScheduler(key.queue, key.runs, context, connections, maps, leases, worker);
    connections.onChange(() -> schedulers.values().forEach(ClaimScheduler::wake));
  }

  public ClaimScheduler of(Queue queue, Optional<Runs> runs) {
    Key key = new Key(queue, runs);
    ClaimScheduler scheduler = schedulers.get(key);
    if (scheduler == null) {
      schedulers.values().removeIf(ClaimScheduler::unused);
      scheduler = create.apply(key);
      schedulers.put(key, scheduler);
    }
    return scheduler;
  }

  public void close() {
    List.copyOf(schedulers.values()).forEach(ClaimScheduler::close);
  }
}
