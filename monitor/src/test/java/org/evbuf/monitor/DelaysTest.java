package org.evbuf.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Delays;
import org.evbuf.protocol.ElectionStages;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.SentCounts;
import org.evbuf.protocol.SlowPut;
import org.evbuf.protocol.SlowPut.Kind;
import org.evbuf.protocol.SlowPut.Step;
import org.junit.jupiter.api.Test;

class DelaysTest {
  private static final PutStages STAGES = new PutStages(0, 7, 0, 20, PutStages.NEVER, 9, 300, 310);

  @Test
  void anOwnersStagesCountFromTheLastSend() {
    List<Step> steps =
        List.of(
            new Step(3, Kind.SENT, "a"),
            new Step(5, Kind.REDIRECTED, "a"),
            new Step(50, Kind.SENT, "b"),
            new Step(370, Kind.ANSWERED, "b"));
    SlowPut put = new SlowPut(0, 370, 1, 4, 2, "", steps, Optional.of(STAGES));

    assertThat(DelayText.stages(put, 1000, id -> "node" + id))
        .isEqualTo(
            "sent to a at 1003, redirected by a at 1005, sent to b at 1050, arrived at 1057,"
                + " admitted at 1077, not synced there, synced by follower node9 at 1357,"
                + " answered at 1367, the answer came at 1370");
  }

  @Test
  void aPutThatNoOwnerAnsweredSaysSo() {
    List<Step> steps = List.of(new Step(3, Kind.SENT, "a"), new Step(90, Kind.LINK_LOST, "a"));

    assertThat(
            DelayText.stages(
                new SlowPut(0, 5000, 1, 4, 2, "", steps, Optional.empty()), 0, id -> ""))
        .isEqualTo("sent to a at 3, lost its link to a at 90, given up at 5000");
  }

  @Test
  void oneNodesLongTurnsShowThoughTheyVanishAmongAll() {
    assertThat(
            TurnTimes.of(
                List.of(List.of(1_000_000L, 0L, 0L, 1L), List.of(900L, 0L, 100L, 0L), List.of())))
        .isEqualTo(new TurnTimes(0, 2, 3));
  }

  @Test
  void aClustersSlowestPutsAndLatestElectionsComeFirst() {
    ClusterDelays delays =
        ClusterDelays.of(
            ClusterMap.NONE,
            Map.of("a", delays(400, 2000), "b", delays(900, 1000)),
            List.of("c"),
            1);

    assertThat(delays.text().lines())
        .anyMatch(line -> line.contains("2 fragments of run 1 from readout to group 4 took 900 ms"))
        .anyMatch(line -> line.contains("group 4, a last heard an owner at 0, stood at 300"))
        .contains("No answer came from node c.")
        .hasSize(6);
  }

  private static Delays delays(int tookMs, long electedMs) {
    List<Step> sent = List.of(new Step(3, Kind.SENT, "a"));
    return new Delays(
        List.of(new SlowPut(0, tookMs, 1, 4, 2, "readout", sent, Optional.of(STAGES))),
        List.of(new ElectionStages(4, 2, electedMs, false, 300, 310, 320, 330)),
        List.of(),
        List.of(1L),
        SentCounts.NONE);
  }
}
