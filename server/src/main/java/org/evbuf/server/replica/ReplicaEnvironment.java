package org.evbuf.server.replica;

import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.evbuf.server.controller.MapMachine;
import org.evbuf.server.peer.PeerTable;
import org.evbuf.server.peer.Restart;
import org.evbuf.server.scheduler.Load;
import org.evbuf.server.store.Space;
import org.evbuf.server.store.Store;
import org.evbuf.server.support.ByteLimits;

/** The parts of a node that its replicas are built from. Only constructors take it. */
public record ReplicaEnvironment(
    ByteLimits limits,
    LongSupplier clockMs,
    RandomGenerator random,
    Store store,
    Space space,
    MapMachine cachedMap,
    PeerTable peers,
    Restart restart,
    GroupCommit groupCommit,
    Load load) {}
