package org.evbuf.bench.record;

import org.evbuf.protocol.ElectionStages;

/**
 * An election that the node at this address won.
 *
 * @param beganUs the stages' beginning, by the run's clock
 */
public record Election(String node, long beganUs, ElectionStages stages) {
  public long servedUs() {
    return beganUs + 1000L * stages.servedMs();
  }
}
