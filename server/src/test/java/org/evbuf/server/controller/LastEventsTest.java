package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Run 1 has blocks of 100. */
class LastEventsTest {
  private final ModelCluster cluster = ModelCluster.formed(3);

  @BeforeEach
  void open() {
    cluster.order(new Request.OpenRun(1, RunSettings.of(2).withBlockSize(100)));
  }

  private void finalizeLevel() {
    cluster.map = cluster.map.raisedTo(Ending.KEPT_FROM_LEVEL, Ending.KEPT_FROM_LEVEL);
  }

  private static Ending ofBlock(long lastEvent) {
    return Ending.ofBlock(lastEvent / 100, lastEvent, Duration.ZERO);
  }

  private static Ending ofRun(long lastEvent) {
    return Ending.ofRun(lastEvent, Duration.ZERO);
  }

  private Reply end(Ending ending) {
    return cluster.order(new Request.End(1, ending));
  }

  private void closeBlock(long block) {
    cluster.order(new Request.CloseBlock(1, block));
  }

  private RunRecord run() {
    return cluster.map.run(1).orElseThrow();
  }

  private List<Ending> endings() {
    return run().settings().endings();
  }

  @Test
  void untilFinalizeACloseKeepsNothingThatTheReleaseBeforeWouldTakeForAnEnding() {
    end(ofBlock(17));
    closeBlock(0);
    assertThat(endings()).isEmpty();
    end(ofRun(150));
    cluster.order(new Request.CloseRun(1));
    assertThat(endings()).isEmpty();
  }

  @Test
  void aClosedBlockKeepsItsLastEventButIsNoLongerEnding() {
    finalizeLevel();
    end(ofBlock(17));
    closeBlock(0);

    assertThat(endings()).containsExactly(ofBlock(17));
    EndingWaits waits = new EndingWaits(0);
    waits.follow(cluster.map, 1);
    assertThat(waits.dueCloses(cluster.map)).isEmpty();
    assertThat(end(ofBlock(17))).isInstanceOf(Reply.Run.class);
    assertThat(((Reply.Refused) end(ofBlock(18))).message()).contains("block 0 ended at event 17");
  }

  @Test
  void onlyTheNewestAreKeptAndTheyKeepNoBlockFromEnding() {
    finalizeLevel();
    for (long block = 0; block < 100; block++) {
      assertThat(end(ofBlock(100 * block + 5))).isInstanceOf(Reply.Run.class);
      closeBlock(block);
    }
    assertThat(endings()).hasSize(Ending.MOST_BLOCKS).endsWith(ofBlock(9905));
  }

  @Test
  void theRunsLastEventGoesToItsBlockAndOutlastsTheClose() {
    finalizeLevel();
    end(ofBlock(17));
    end(ofBlock(180));
    end(ofBlock(250));
    end(ofRun(150));
    cluster.order(new Request.CloseRun(1));

    assertThat(endings()).containsExactly(ofBlock(17), ofBlock(150), ofRun(150));
    assertThat(run().openEndings()).isEmpty();
    assertThat(((Reply.Refused) end(ofRun(151))).message()).contains("the run ended at event 150");

    cluster.map = cluster.map.withRuns(List.of(LastEvents.closedRun(cluster.map, run())));
    assertThat(run().lastEvent()).contains(150L);
    assertThat(end(ofRun(150))).isInstanceOf(Reply.Run.class);
    assertThat(((Reply.Refused) end(ofRun(151))).message()).contains("the run ended at event 150");
  }

  @Test
  void aRunsCloseKeepsThoseOfAllBlocksThatWereEnding() {
    finalizeLevel();
    LongStream.range(0, Ending.MOST_BLOCKS).forEach(block -> end(ofBlock(100 * block + 9)));
    end(ofRun(100 * Ending.MOST_BLOCKS + 9));
    cluster.order(new Request.CloseRun(1));

    assertThat(endings()).startsWith(ofBlock(9)).hasSize(Ending.MOST_BLOCKS + 2);
  }

  @Test
  void closedRunsThatDifferOnlyInTheirLastEventsTakeAFewBytesEach() {
    finalizeLevel();
    List<RunRecord> closed =
        LongStream.range(0, 256)
            .mapToObj(
                number ->
                    new RunRecord(
                        number,
                        run().settings().ending(ofRun(-2 - 1_000_003 * number)),
                        0,
                        RunRecord.State.CLOSING,
                        2,
                        List.of()))
            .map(closing -> LastEvents.closedRun(cluster.map, closing))
            .toList();
    ClusterMap map = cluster.map.withRuns(closed);

    assertThat(map.runTable().encodedBytes()).isLessThan(256 * 12);
    assertThat(ClusterMap.CODEC.decode(ClusterMap.CODEC.at(map.level()).encode(map)).runs())
        .containsExactlyElementsOf(closed);
  }

  @Test
  void aBlockThatWasClosedBeforeGetsNoLastEventFromItsRun() {
    finalizeLevel();
    closeBlock(0);
    end(ofRun(17));
    cluster.order(new Request.CloseRun(1));

    assertThat(endings()).containsExactly(ofRun(17));
  }
}
