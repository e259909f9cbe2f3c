package org.evbuf.client.core.routing;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evbuf.client.core.rpc.ClientContext;
import org.evbuf.client.core.rpc.CoalescingTimer;
import org.evbuf.client.core.rpc.ConnectionPool;
import org.evbuf.client.core.rpc.NodeConnection;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.net.Link;

/**
 * Paces a client's dials in a large cluster. At the start of a run, and after an outage, every
 * readout wants the same nodes at the same moment, and soon all of them. Unpaced, the handshakes
 * would queue until they passed for failures, and be begun again. So a client has only a few under
 * way, and takes the nodes that calls wait for in a random order, which spreads the readouts over
 * the cluster.
 */
final class DialPacer {
  static final int MAX_HANDSHAKES = 16;

  /** Dialling ahead takes only half of the handshakes, so that waiting calls can have the rest. */
  private static final int MAX_HANDSHAKES_AHEAD = MAX_HANDSHAKES / 2;

  private static final int SURVEY_MS = 1_000;

  private record Wanted(long untilMs, Set<Runnable> waiters) {}

  private final ClientContext context;
  private final ConnectionPool connections;
  private final MapRefresher maps;
  private final CoalescingTimer overdue;

  /** The nodes that calls wait for, oldest first. */
  private final Map<NodeConnection, Wanted> wanted = new LinkedHashMap<>();

  private final Deque<String> ahead = new ArrayDeque<>();
  private long nextSurveyMs = Long.MIN_VALUE;
  private int handshakes;

  DialPacer(ClientContext context, ConnectionPool connections, MapRefresher maps) {
    this.context = context;
    this.connections = connections;
    this.maps = maps;
    overdue = new CoalescingTimer(context.loop, this::dialNext);
  }

  /** Whether a call to the node must first {@link #await} its turn. */
  boolean holds(NodeConnection connection) {
    return !connection.wasDialled() && paces();
  }

  /**
   * Likewise for a question to a node whose link has failed. Other nodes can be asked meanwhile.
   */
  boolean holdsRedial(NodeConnection connection) {
    return connection.needsRedial() && paces();
  }

  /** Runs {@code onDialled} once the node has had its turn, which may be at once. */
  void await(NodeConnection connection, Runnable onDialled) {
    // Silent nodes can fill every slot, and must not take the calls to others past their deadline.
    long untilMs = context.nowMs() + context.timeoutMs() / 2;
    Wanted node =
        wanted.computeIfAbsent(connection, any -> new Wanted(untilMs, new LinkedHashSet<>()));
    if (node.waiters.add(onDialled)) {
      dialNext();
    }
  }

  /**
   * Greets the nodes that have no link yet, or a new one, before any call needs them. Call it for
   * each batch. A node that is new or has come back would otherwise get all readouts' handshakes
   * with its first range.
   */
  void dialAhead() {
    if (context.nowMs() >= nextSurveyMs && ahead.isEmpty()) {
      nextSurveyMs = context.nowMs() + context.jitter(SURVEY_MS);
      List<String> addresses = new ArrayList<>(maps.mapIndex().addresses);
      addresses.removeIf(address -> !connections.at(address).awaitsGreeting());
      context.shuffle(addresses);
      ahead.addAll(addresses);
      dialNext();
    }
  }

  private boolean paces() {
    return maps.mapIndex().addresses.size() > MAX_HANDSHAKES;
  }

  private void dialNext() {
    while (!wanted.isEmpty() && !context.closed()) {
      Map.Entry<NodeConnection, Wanted> oldest = wanted.entrySet().iterator().next();
      if (oldest.getValue().untilMs <= context.nowMs()) {
        dial(oldest.getKey());
      } else if (handshakes < MAX_HANDSHAKES) {
        dial(List.copyOf(wanted.keySet()).get(context.random.nextInt(wanted.size())));
      } else {
        overdue.fireBy(oldest.getValue().untilMs);
        return;
      }
    }
    while (handshakes < MAX_HANDSHAKES_AHEAD && !ahead.isEmpty() && !context.closed()) {
      dial(connections.at(ahead.remove()));
    }
  }

  private void dial(NodeConnection connection) {
    if (connection.awaitsGreeting()) {
      handshakes++;
      // Every node answers this at once, to any role, and from then on announces its groups.
      connection.send(Request.FetchMap.GREETING, new FirstRequest());
    }
    Wanted node = wanted.remove(connection);
    if (node != null) {
      node.waiters.forEach(Runnable::run);
    }
  }

  /** The first request on a link, whose end shows that the handshake is over. */
  private final class FirstRequest implements NodeConnection.Handler {
    @Override
    public void onReply(Reply reply) {
      end();
    }

    @Override
    public void onLost(Link.Ending ending, String reason) {
      end();
    }

    private void end() {
      handshakes--;
      dialNext();
    }
  }
}
