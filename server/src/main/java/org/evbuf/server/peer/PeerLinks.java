package org.evbuf.server.peer;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.net.MemoryBudget;
import org.evbuf.protocol.net.MemoryBudget.Use;
import org.evbuf.protocol.net.OversizeFrameException;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.Cadence;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The links that this node dials: two to an address, so that heartbeats, votes and acknowledgements
 * never queue behind bulk data. Packets only ever flow from the dialling end.
 */
public final class PeerLinks implements Link.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLinks.class);
  private static final long UNUSED_MS = 60_000;

  private record Key(String address, boolean bulk) {}

  private static final class Route {
    @Nullable Link link;
    long usedMs;
    long redialAtMs;
    long refusedMs = Long.MIN_VALUE;
    boolean denied;
  }

  private final Link.Dialer dialer;
  private final ByteLimits limits;
  private final MemoryBudget memory;
  private final LongSupplier clockMs;
  private final Map<Key, Route> routes = new LinkedHashMap<>();
  private final Map<Link, Key> keys = new HashMap<>();
  private final Set<Link> unflushed = new LinkedHashSet<>();
  private final List<String> broken = new ArrayList<>();
  private LongConsumer arrivals = node -> {};

  public PeerLinks(
      ByteLimits limits, MemoryBudget memory, Link.Dialer dialer, LongSupplier clockMs) {
    this.memory = memory;
    this.dialer = dialer;
    this.limits = limits;
    this.clockMs = clockMs;
  }

  /** The packet is lost if the peer's release lacks its level, or its link has no memory left. */
  public void send(String address, boolean bulk, Packet packet) {
    Link link = open(address, bulk);
    if (link != null
        && link.level() >= packet.level()
        && link.queuedBytes() < memory.limitOf(Use.PACKETS)) {
      send(link, packet);
      unflushed.add(link);
    }
  }

  /** A message that fits no frame is lost, as the network might lose it. */
  private static void send(Link link, Packet packet) {
    try {
      link.send(Packet.CODEC, packet);
    } catch (OversizeFrameException e) {
      List<PeerMessage> messages = packet.messages();
      if (messages.size() > 1) {
        messages.forEach(message -> send(link, packet.with(List.of(message))));
      } else {
        LOG.error(
            "dropped a {} for {}: {}",
            messages.get(0).getClass().getSimpleName(),
            link.address(),
            e.getMessage());
      }
    }
  }

  /** The link, dialled if need be, or null if it has only just failed. */
  @Nullable Link open(String address, boolean bulk) {
    Key key = new Key(address, bulk);
    Route route = routes.computeIfAbsent(key, unused -> new Route());
    route.usedMs = clockMs.getAsLong();
    if (route.link == null && route.usedMs >= route.redialAtMs) {
      route.link = bulk ? dialer.dialBulk(address, this) : dialer.dial(address, this);
      keys.put(route.link, key);
    }
    return route.link;
  }

  boolean canSendBulk(String address) {
    Link link = open(address, true);
    return link != null
        && (link.queuedBytes() < limits.idleBulkLink()
            || (link.queuedBytes() < limits.maxBulkLink()
                && queuedBytes() < memory.limitOf(Use.PACKETS)));
  }

  private long queuedBytes() {
    long bytes = 0;
    for (Link link : keys.keySet()) {
      bytes += link.queuedBytes();
    }
    return bytes;
  }

  public void flush() {
    unflushed.forEach(Link::flush);
    unflushed.clear();
  }

  /**
   * Closes a link, so that the next packet dials again at once. One on which the peer has just
   * answered stays.
   */
  void reset(String address, boolean bulk) {
    Key key = new Key(address, bulk);
    Route route = routes.get(key);
    if (route != null && (route.link == null || !route.link.exchangingKeys())) {
      close(route);
      routes.remove(key);
    }
  }

  void closeUnused() {
    long nowMs = clockMs.getAsLong();
    routes.values().removeIf(route -> nowMs - route.usedMs > UNUSED_MS && close(route));
  }

  public void closeAll() {
    routes.values().removeIf(this::close);
  }

  private boolean close(Route route) {
    if (route.link != null) {
      keys.remove(route.link);
      route.link.close();
    }
    return true;
  }

  /** Whether a link to the address has failed to open since that time. */
  public boolean refusedSince(String address, long sinceMs) {
    Route route = routes.get(new Key(address, false));
    return route != null && route.refusedMs >= sinceMs;
  }

  /** More has come of a packet that is slow to cross the node's own data link. */
  public void onDataArriving(long node) {
    arrivals.accept(node);
  }

  void tellArrivalsTo(LongConsumer listener) {
    arrivals = listener;
  }

  /** The addresses whose links have broken since the last call. */
  public List<String> takeBroken() {
    List<String> addresses = List.copyOf(broken);
    broken.clear();
    return addresses;
  }

  @Override
  public void onFrame(Link link, ByteBuf frame) {
    throw new MalformedException("a peer sent a frame on a link that it did not dial");
  }

  @Override
  public void onClosed(Link link, Link.Ending ending, String reason) {
    Key key = keys.remove(link);
    Route route = key == null ? null : routes.get(key);
    if (key == null || route == null) {
      return;
    }
    route.link = null;
    route.refusedMs = ending == Link.Ending.BROKEN ? route.refusedMs : clockMs.getAsLong();
    route.redialAtMs = ending == Link.Ending.BROKEN ? 0 : clockMs.getAsLong() + Cadence.RESEND_MS;
    if (ending == Link.Ending.BROKEN && !key.bulk) {
      broken.add(key.address);
    } else if (ending.isRefusal() && !route.denied) {
      route.denied = true;
      LOG.warn("{} and this node refuse each other: {}", key.address, reason);
    }
  }
}
