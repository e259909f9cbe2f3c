package org.evbuf.server.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;

class OlderClientsTest {
  private static final int OLDER = Ending.KEPT_FROM_LEVEL - 1;
  private static final Ending CLOSED = Ending.ofBlock(0, 17, Duration.ZERO);
  private static final Ending OPEN = Ending.ofBlock(1, 117, Duration.ZERO);

  private final RunSettings blocks = RunSettings.of(1).withBlockSize(100);
  private final RunRecord run =
      new RunRecord(
          1,
          blocks.withBlocks(blocks.blocks().closedThrough(0)).withEndings(List.of(CLOSED, OPEN)),
          0,
          RunRecord.State.OPEN,
          1,
          List.of());
  private final ClusterMap map =
      ClusterMap.NONE.raisedTo(OLDER + 1, OLDER + 1).withRuns(List.of(run));

  private List<RunRecord> recordsAt(int level) {
    Reply.Run alone = (Reply.Run) OlderClients.lowered(new Reply.Run(run), level);
    Reply.Map whole =
        (Reply.Map)
            OlderClients.lowered(new Reply.Map(ClusterMap.CODEC.at(OLDER + 1).encode(map)), level);
    byte[] edit = MapEdit.CODEC.at(OLDER + 1).encode(MapEdit.of(map).withRuns(List.of(run)));
    Reply.MapEdits news =
        (Reply.MapEdits) OlderClients.lowered(new Reply.MapEdits(List.of(edit)), level);
    return List.of(
        alone.run(),
        ClusterMap.CODEC.decode(whole.encoded()).runs().get(0),
        MapEdit.CODEC.decode(news.edits().get(0)).runs().get(0));
  }

  @Test
  void aClientThatTakesEveryEndingForOneUnderWayGetsOnlyThose() {
    assertThat(recordsAt(OLDER))
        .allSatisfy(record -> assertThat(record.settings().endings()).containsExactly(OPEN));
    assertThat(recordsAt(OLDER + 1))
        .allSatisfy(
            record -> assertThat(record.settings().endings()).containsExactly(CLOSED, OPEN));
  }
}
