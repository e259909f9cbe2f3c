package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.evbuf.server.raft.RaftState.Position;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistoryTest {
  private static final long HOLDER = 1;

  @ParameterizedTest
  @CsvSource({"3, 1024, false", "4, 1024, true", "63, 10, false", "64, 10, true"})
  void itEitherSeesAForkOrSaysThatItHasForgotten(int laterLeavers, int digests, boolean forgot) {
    History history = History.NONE;
    for (long node = HOLDER; node <= HOLDER + laterLeavers; node++) {
      RollCall call = new RollCall(List.of(), List.of(node), Collections.nCopies(digests, 7));
      history = history.after(call, 2000 * node, node);
    }
    History.Tip forked = new History.Tip(new Position(1995, 1), 8, 9);

    assertThat(history.forgot(HOLDER, forked)).isEqualTo(forgot);
    assertThat(history.leftOut(HOLDER, forked)).isEqualTo(!forgot);
  }
}
