package org.evbuf.server.core;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.jspecify.annotations.Nullable;

/** What all the parts of a running node use. */
record Shared(
    NodeSettings settings,
    LongSupplier clockMs,
    RandomGenerator random,
    Store store,
    Space space,
    MapMachine cachedMap,
    Peers peers,
    Pacer pacer,
    Stats stats) {

  long self() {
    return peers.self.id();
  }

  long nowMs() {
    return clockMs.getAsLong();
  }

  PutDelay delay() {
    return stats.delay;
  }

  ClusterMap map() {
    return cachedMap.map();
  }

  /** The map's record of a group, if the map is new enough to have it. */
  ClusterMap.@Nullable Group group(int id) {
    return id < map().groups().size() ? map().groups().get(id) : null;
  }
}
