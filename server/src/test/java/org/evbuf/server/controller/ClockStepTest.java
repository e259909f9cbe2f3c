package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The controller's next owner has a clock that is an hour ahead. */
class ClockStepTest {
  private static final String BUG = "journal/bugs/time-of-day-matters.md";
  private static final int HOUR_MS = 3_600_000;

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void aZoneStaysOutForItsTime() {
    ModelCluster cluster = ModelCluster.formed(5);
    cluster.order(new Request.TakeOut(cluster.map.nodes().get(0).zone(), HOUR_MS / 2));
    long steppedMs = cluster.liveness.nowMs() + HOUR_MS;

    assertThat(NodeOrders.endOutages(cluster.map, new NodeLiveness(() -> steppedMs))).isEmpty();
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void aRestartOfTenSecondsIsNoLongerAnOutageThanThat() {
    assertThat(new Uptime(2000, 1000).outageSince(1000, HOUR_MS + 10_000)).isLessThan(10_000);
  }
}
