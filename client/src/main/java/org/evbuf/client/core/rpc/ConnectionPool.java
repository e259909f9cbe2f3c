package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;

/** The nodes that a client has had reason to talk to, by address. */
public final class ConnectionPool {
  private final ClientContext context;
  private final Link.Dialer dialer;
  private final Map<String, NodeConnection> byAddress = new LinkedHashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final CoalescingTimer changed;
  private BiConsumer<NodeConnection, Reply.Owns> onOwns = (from, owns) -> {};
  private final Standing standing = new Standing(this);

  public ConnectionPool(ClientContext context, Link.Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
    this.changed = new CoalescingTimer(context.loop, () -> listeners.forEach(Runnable::run));
  }

  public NodeConnection at(String address) {
    return byAddress.computeIfAbsent(
        address,
        unused ->
            new NodeConnection(
                address,
                context,
                dialer,
                changed::fireSoon,
                (from, owns) -> onOwns.accept(from, owns),
                standing));
  }

  public void setClusterAddresses(List<String> addresses) {
    standing.setClusterAddresses(addresses);
  }

  public List<NodeConnection> seeds() {
    return context.options.seeds().stream().distinct().map(this::at).toList();
  }

  /** Whether the seeds still lead to the client's cluster, as far as can be told. */
  public boolean clusterConfirmed() {
    return standing.confirmed();
  }

  /** Why the node at this address refuses the client's credentials or version, if it does. */
  public Optional<String> denialAt(String address) {
    NodeConnection node = at(address);
    return node.denies()
        ? Optional.of(node.trouble().replace(address + ": ", ""))
        : Optional.empty();
  }

  boolean anyLinked() {
    return byAddress.values().stream().anyMatch(NodeConnection::linked);
  }

  /** The listener hears when any node goes down or comes back. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** The listener hears each node announce its groups. */
  public void onOwns(BiConsumer<NodeConnection, Reply.Owns> listener) {
    onOwns = listener;
  }

  public boolean hasQueuedPuts() {
    return byAddress.values().stream().anyMatch(connection -> connection.queuedPutBytes > 0);
  }

  public void close() {
    List.copyOf(byAddress.values()).forEach(NodeConnection::close);
  }
}
