package org.evbuf.protocol.net;

import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The accepted connections that haven't finished their handshake. Anybody can open one, so when no
 * place is free a newcomer takes that of a caller with a lesser claim.
 */
final class HandshakePlaces<T> {
  private final Bounds.Count bound;

  /** Each address's callers, oldest first. */
  private final Map<InetAddress, Set<T>> byAddress = new HashMap<>();

  /** Those that have yet to send a valid Hello, oldest first. */
  private final Set<T> silent = new LinkedHashSet<>();

  private int total;

  HandshakePlaces(Bounds.Count bound) {
    this.bound = bound;
  }

  /** Adds a caller, and returns the one that must then {@link #leave}, which may be itself. */
  Optional<T> enter(T caller, InetAddress address) {
    Set<T> own = byAddress.computeIfAbsent(address, first -> new LinkedHashSet<>());
    own.add(caller);
    silent.add(caller);
    total++;
    if (own.size() > bound.perAddress()) {
      return firstSilent(own);
    } else if (total <= bound.total()) {
      return Optional.empty();
    }
    if (silent.size() > total / 2) {
      return silent.stream().findFirst();
    }
    // Most have said Hello, and the few silent ones may be about to. Among addresses that hold as
    // many, no key exchange is given up, or a storm of clients would finish none.
    Set<T> most = Collections.max(byAddress.values(), Comparator.comparingInt(Set::size));
    return most.size() > own.size()
        ? firstSilent(most).or(() -> most.stream().findFirst())
        : firstSilent(own);
  }

  private Optional<T> firstSilent(Set<T> callers) {
    return callers.stream().filter(silent::contains).findFirst();
  }

  void onHello(T caller) {
    silent.remove(caller);
  }

  void leave(T caller, InetAddress address) {
    Set<T> own = byAddress.get(address);
    if (own != null && own.remove(caller)) {
      silent.remove(caller);
      total--;
      if (own.isEmpty()) {
        byAddress.remove(address);
      }
    }
  }
}
