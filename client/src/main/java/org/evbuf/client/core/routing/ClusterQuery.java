package org.evbuf.client.core.routing;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufException;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.protocol.Reply;

/** Gives the id of the client's cluster, once the seeds have had their say. No node need answer. */
public final class ClusterQuery {
  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final CoalescingTimer timer;
  private final CompletableFuture<Long> result = new CompletableFuture<>();

  private ClusterQuery(ClientContext context, ConnectionPool connections, MapRefresher maps) {
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    this.timer = new CoalescingTimer(context.loop, this::answerIfConfirmed);
  }

  public static CompletableFuture<Long> start(
      ClientContext context, ConnectionPool connections, MapRefresher maps) {
    ClusterQuery query = new ClusterQuery(context, connections, maps);
    long deadlineMs = context.deadlineMs();
    ClientContext.when(
        maps.hasMap() ? maps.known(deadlineMs) : maps.reach(deadlineMs),
        mapIndex -> query.answerIfConfirmed(),
        query.result::completeExceptionally);
    return query.result;
  }

  private void answerIfConfirmed() {
    if (!connections.clusterConfirmed(timer)) {
      return;
    }
    Reply.Refused replaced = connections.replaced();
    if (replaced == null) {
      maps.refreshIfOld();
      result.complete(context.clusterId);
    } else {
      result.completeExceptionally(new EvbufException(replaced.answer(), replaced.message()));
    }
  }
}
