package org.evbuf.client.core;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.net.Link;

/** The nodes that a client has had reason to talk to, by address. */
final class Peers {
  private final Context context;
  private final Link.Dialer dialer;
  private final Map<String, Peer> byAddress = new LinkedHashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final Alarm changed;
  private List<String> clusterAddresses = List.of();

  Peers(Context context, Link.Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
    this.changed = new Alarm(context.loop, () -> listeners.forEach(Runnable::run));
  }

  Peer at(String address) {
    return byAddress.computeIfAbsent(
        address,
        unused -> new Peer(address, context, dialer, changed::ringSoon, this::clusterIsReplaced));
  }

  void setClusterAddresses(List<String> addresses) {
    clusterAddresses = addresses;
  }

  /**
   * Whether most seeds are in another cluster, and no node of ours answers. Short of that, a node
   * that has gone over to another cluster is only a node that is down. It asks the nodes of which
   * it isn't sure, so a later call knows more.
   */
  private boolean clusterIsReplaced() {
    List<Peer> seeds = context.options.seeds().stream().distinct().map(this::at).toList();
    seeds.stream().filter(seed -> !seed.foreign()).forEach(Peer::poke);
    if (seeds.stream().filter(Peer::foreign).count() <= seeds.size() / 2) {
      return false;
    }
    List<Peer> others =
        clusterAddresses.stream().map(this::at).filter(peer -> !peer.foreign()).toList();
    others.forEach(Peer::poke);
    return others.stream().allMatch(Peer::down);
  }

  /** The listener hears when any node goes down or comes back. */
  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  void close() {
    List.copyOf(byAddress.values()).forEach(Peer::close);
  }
}
