package org.evbuf.simulator;

import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;

/** The ways in which a node is half dead: its process runs, and part of its work doesn't. */
enum Sickness {
  HUNG_DISK,
  /** Nothing reaches it. */
  CUT_INBOUND,
  CUT_OUTBOUND,
  /** Only the links that it dials work. */
  DEAF,
  /** Its heartbeats pass, and none of its entries, be it on a new link. */
  DATA_LINKS_FROM,
  DATA_LINKS_TO,
  LARGE_PACKETS_FROM,
  LARGE_PACKETS_TO,
  /** Another tenant takes most of its processor. */
  STARVED;

  private static final int JUMBO_FRAME_BYTES = 9_000;

  /** Whether the node may go on getting every entry, so that nothing calls for its replacement. */
  boolean mayFollow() {
    return this == DATA_LINKS_FROM
        || this == LARGE_PACKETS_FROM
        || this == LARGE_PACKETS_TO
        || this == STARVED;
  }

  /** Returns the cure. */
  Runnable afflict(SimNode node, Network network) {
    Host host = node.host();
    return switch (this) {
      case HUNG_DISK -> node.disk().stall();
      case CUT_INBOUND -> network.cut((from, to) -> to == host);
      case CUT_OUTBOUND -> network.cut((from, to) -> from == host);
      case DEAF -> {
        host.resetLinks(1);
        yield network.refuse((from, to) -> to == host);
      }
      case DATA_LINKS_FROM -> network.cutDataLinks((from, to) -> from == host);
      case DATA_LINKS_TO -> network.cutDataLinks((from, to) -> to == host);
      case LARGE_PACKETS_FROM -> network.limitFrames(host, JUMBO_FRAME_BYTES);
      case LARGE_PACKETS_TO -> network.limitFramesTo(host, JUMBO_FRAME_BYTES);
      case STARVED -> host.processor().starve(0.8);
    };
  }
}
