package org.evbuf.client.core.rpc;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.net.Link;
import org.jspecify.annotations.Nullable;

/** The nodes that a client has had reason to talk to, by address. */
public final class ConnectionPool {
  private final ClientContext context;
  private final Link.Dialer dialer;
  private final Map<String, NodeConnection> byAddress = new LinkedHashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final CoalescingTimer changed;
  private BiConsumer<NodeConnection, Reply.Announcement> onAnnouncement = (from, news) -> {};
  private Function<String, List<String>> peersOf = address -> List.of();
  private final Standing standing = new Standing(this);
  private final SeedCheck seedCheck;
  private List<NodeConnection> seeds = List.of();

  public ConnectionPool(ClientContext context, Link.Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
    this.seedCheck = new SeedCheck(context, this, standing);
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
                (from, news) -> onAnnouncement.accept(from, news),
                standing,
                seedCheck,
                this));
  }

  /** {@code peersOf} gives the nodes that share a group with one. */
  public void setClusterAddresses(List<String> addresses, Function<String, List<String>> peersOf) {
    this.peersOf = peersOf;
    standing.setClusterAddresses(addresses);
    seedCheck.onMap(addresses.size());
  }

  public void setRetiredAddresses(List<String> addresses) {
    seedCheck.setRetiredAddresses(addresses);
  }

  /** When the node last sent anything. It is the least value if it never has. */
  public long heardMs(String address) {
    NodeConnection node = byAddress.get(address);
    return node == null ? Long.MIN_VALUE : node.heardMs();
  }

  boolean anyHeardSince(long ms) {
    return byAddress.values().stream().anyMatch(node -> node.heardSince(ms));
  }

  List<NodeConnection> peersOf(NodeConnection node) {
    return peersOf.apply(node.address).stream().map(this::at).toList();
  }

  public List<NodeConnection> seeds() {
    if (seeds.isEmpty()) {
      seeds = context.options.seeds().stream().distinct().map(this::at).toList();
    }
    return seeds;
  }

  /**
   * Whether a call may go out, as it is known whether the seeds still lead to the client's cluster.
   * If not, the timer fires once it is.
   */
  public boolean clusterConfirmed(CoalescingTimer waiter) {
    return standing.replaced() != null || seedCheck.confirmed(waiter);
  }

  Reply.@Nullable Refused denial() {
    return seedCheck.denial();
  }

  /** See {@link Standing#replaced}. */
  public Reply.@Nullable Refused replaced() {
    return standing.replaced();
  }

  /** What a seed has said, if the last word of most was that they can't talk to this release. */
  public Optional<String> mismatch() {
    Predicate<NodeConnection> mismatched = seed -> seed.denies() && seed.mismatched();
    return Standing.most(seeds(), mismatched)
        ? seeds().stream().filter(mismatched).findFirst().map(NodeConnection::lastEnding)
        : Optional.empty();
  }

  /** Why the node at this address refuses the client's credentials or version, if it does. */
  public Optional<String> denialAt(String address) {
    NodeConnection node = at(address);
    return node.denies()
        ? Optional.of(node.trouble().replace(address + ": ", ""))
        : Optional.empty();
  }

  /** The listener hears when any node goes down or comes back. */
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }

  /** The listener hears each node announce its groups and ranges. */
  public void onAnnouncement(BiConsumer<NodeConnection, Reply.Announcement> listener) {
    onAnnouncement = listener;
  }

  public boolean hasQueuedPuts() {
    return byAddress.values().stream().anyMatch(connection -> connection.queuedPutBytes > 0);
  }

  public void close() {
    List.copyOf(byAddress.values()).forEach(NodeConnection::close);
  }
}
