package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.RunRecord;
import org.junit.jupiter.api.Test;

/** The logs of node 1, which leads the controller, and of node 5. */
class ChangeLogTest {
  private final List<String> leaderLines = new ArrayList<>();
  private final List<String> otherLines = new ArrayList<>();
  private final ChangeLog leader = new ChangeLog(leaderLines::add);
  private final ChangeLog other = new ChangeLog(otherLines::add);
  private ModelCluster cluster = new ModelCluster(5);
  private long nowMs = 1_000_000;

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      cluster.tick();
      nowMs += 1000;
      leader.update(nowMs, cluster.snapshot(1));
      other.update(nowMs, cluster.snapshot(5));
    }
  }

  private void settle() {
    pass(5);
    leaderLines.clear();
    otherLines.clear();
  }

  @Test
  void twoHundredOfFiveHundredNodesGoDownAndComeBackInAFewLines() {
    cluster = new ModelCluster(500);
    settle();
    IntStream.range(200, 400).forEach(cluster.down::add);
    pass(10);
    cluster.down.clear();
    pass(10);
    assertThat(otherLines).isEmpty();
    assertThat(leaderLines)
        .hasSize(6)
        .contains(
            "Ended after 10 s: nodes buffer200:7400, buffer201:7400, buffer202:7400, buffer203:7400 and 196 more are down, or unable to report");
  }

  @Test
  void fullBufferThatFlapsIsOneConditionWithAllItsRefusals() {
    settle();
    for (int round = 0; round < 10; round++) {
      cluster.kept = 100_000;
      cluster.refusing = 100;
      pass(1);
      cluster.kept = 99_000;
      cluster.refusing = 0;
      pass(1);
    }
    cluster.kept = 0;
    pass(10);
    assertThat(otherLines)
        .containsExactly(
            "Began: this node is full, with 24 GB of payload",
            "Ended after 19 s, with 1,000 refusals: this node is full, with 24 GB of payload");
    assertThat(leaderLines)
        .filteredOn(line -> line.contains("refusals: the buffer"))
        .singleElement()
        .asString()
        .endsWith("with 5,000 refusals: the buffer is full and refuses new events");
    assertThat(leaderLines)
        .filteredOn(line -> line.startsWith("Began: the buffer is full"))
        .hasSize(1);
  }

  @Test
  void busySignalIsLoggedWithItsDeadTime() {
    settle();
    cluster.busy = BusySignal.Cause.OVERLOADED;
    pass(10);
    cluster.busy = BusySignal.Cause.NONE;
    pass(10);
    assertThat(leaderLines)
        .containsExactly(
            "Began: the busy signal is up, as puts take too long",
            "Ended after 12 s, with 10 s of dead time: the busy signal is up, as puts take too long");
  }

  @Test
  void runsAndDrainsAreToldByTheLeaderAlone() {
    settle();
    cluster.mapVersion++;
    cluster.leftOut = List.of(new RunRecord.LeftOut(4, 1000, -1));
    cluster.draining = 3;
    cluster.runState = RunRecord.State.CLOSED;
    pass(3);
    assertThat(otherLines).isEmpty();
    assertThat(leaderLines)
        .containsExactly(
            "Draining, on an operator's order: node buffer3:7400",
            "Run 7 goes without subdetector 4 from event 1000, on an operator's order",
            "Run 7 was closed");
  }
}
