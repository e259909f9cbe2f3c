package org.evbuf.bench.record;

import org.evbuf.protocol.NodeDecision;

/** What the node at this address decided, and when by the run's clock. */
public record Decided(String node, long atUs, NodeDecision decision) {}
