package org.evbuf.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The route to each group that the client has used. */
final class Router {
  private final Context context;
  private final Peers peers;
  private final Directory directory;
  private final DialPacer pacer;
  private final Map<Integer, Route> routes = new LinkedHashMap<>();

  Router(Context context, Peers peers, Directory directory) {
    this.context = context;
    this.peers = peers;
    this.directory = directory;
    pacer = new DialPacer(context, peers, directory);
    // Only the routes that wait for something are swept, which are few of the thousands.
    peers.onChange(context.sweeper::sweepSoon);
  }

  /** The route to a group of the map. It starts from the node that the map prefers. */
  Route to(int group) {
    Route route = routes.get(group);
    if (route != null) {
      return route;
    }
    List<String> replicas = directory.replicasOf(group);
    return open(group, peers.at((replicas.isEmpty() ? context.options.seeds() : replicas).get(0)));
  }

  /** A client that puts will soon need every node. */
  void dialAhead() {
    pacer.dialAhead();
  }

  /** The node has just served the group, which our map may not have yet. */
  void servedBy(Peer owner, int group) {
    Route route = routes.containsKey(group) ? to(group) : open(group, owner);
    route.search.servedBy(owner);
  }

  <T> CompletableFuture<T> ask(int group, Ask<T> ask) {
    to(group).submit(ask);
    return ask.result;
  }

  private Route open(int group, Peer guess) {
    Route route =
        new Route(
            context,
            onFound ->
                new OwnerSearch(
                    group, guess, context.timeoutMs(), peers, directory, pacer, onFound));
    routes.put(group, route);
    return route;
  }
}
