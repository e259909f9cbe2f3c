package org.evbuf.warmup;

import org.evbuf.protocol.NodeReport;

/**
 * The figures of a node that change with any real work, as an owner or as a follower. Elections,
 * heartbeats and idle workers change none.
 */
record NodeWork(
    long callsServed, long fetchedBytes, long storedBytes, long lackingBytes, long heldEvents) {
  static NodeWork of(NodeReport report) {
    NodeReport.Counters counters = report.counters();
    return new NodeWork(
        counters.putFragments() + counters.refusedFragments() + counters.claimedEvents(),
        counters.fetchedBytes(),
        report.gauges().storedBytes(),
        report.replicas().stream().mapToLong(NodeReport.Replica::lackingBytes).sum(),
        report.replicas().stream().mapToLong(NodeReport.Replica::heldEvents).sum());
  }
}
