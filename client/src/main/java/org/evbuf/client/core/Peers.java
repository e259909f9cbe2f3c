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

  Peers(Context context, Link.Dialer dialer) {
    this.context = context;
    this.dialer = dialer;
    this.changed = new Alarm(context.loop, () -> listeners.forEach(Runnable::run));
  }

  Peer at(String address) {
    return byAddress.computeIfAbsent(
        address, unused -> new Peer(address, context, dialer, changed::ringSoon));
  }

  /** The listener hears when any node goes down or comes back. */
  void onChange(Runnable listener) {
    listeners.add(listener);
  }

  void close() {
    List.copyOf(byAddress.values()).forEach(Peer::close);
  }
}
