package org.evbuf.client.core.routing;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.Futures;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.client.core.rpc.SingleCall;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;

/**
 * Finds every owner of a run's groups, which also connects to them. All readouts do so at the same
 * moment, so each takes the nodes in an order of its own and a few at a time. Otherwise slow
 * handshakes would pass for failures, and be begun again for ever.
 */
public final class Preconnect {
  static final int NODES_AT_ONCE = 8;

  private final ClientContext context;
  private final Router router;

  /** The groups that are still to be asked about, by their likely owner. */
  private final List<List<Integer>> left;

  private Preconnect(ClientContext context, Router router, RunPlacement placement) {
    this.context = context;
    this.router = router;
    Map<NodeConnection, List<Integer>> byOwner = new LinkedHashMap<>();
    for (int group : placement.groups()) {
      byOwner
          .computeIfAbsent(router.to(group).locator.owner(), any -> new ArrayList<>())
          .add(group);
    }
    left = new ArrayList<>(byOwner.values());
    context.shuffle(left);
  }

  /** Each node has the whole deadline, so the size of a cluster can't fail the call. */
  public static CompletableFuture<Void> start(
      ClientContext context, Router router, RunPlacement placement) {
    Preconnect preconnect = new Preconnect(context, router, placement);
    return Futures.all(IntStream.range(0, NODES_AT_ONCE).mapToObj(lane -> preconnect.askRest()))
        .thenRun(() -> {});
  }

  /** Locates the groups of one node after another, until none is left or one fails. */
  private CompletableFuture<Void> askRest() {
    if (left.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return Futures.all(left.remove(left.size() - 1).stream().map(this::locate))
        .thenCompose(found -> askRest());
  }

  private CompletableFuture<Reply> locate(int group) {
    return router.ask(
        group, SingleCall.query(new Request.Locate(group), context.deadlineMs(), reply -> reply));
  }
}
