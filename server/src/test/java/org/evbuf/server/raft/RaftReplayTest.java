package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.evbuf.protocol.Membership;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RaftReplayTest {
  private final AtomicLong looks = new AtomicLong();
  private final List<Watched> abandoned = new ArrayList<>();
  private final RaftReplay<Watched> replay =
      new RaftReplay<>(new RaftState(0, 0, 0, 0, Membership.NONE, RaftState.Position.NONE));

  /** Counts how often the log looks at it. */
  private record Watched(long term, int bytes, int bareBytes, long sequence, AtomicLong looks)
      implements LogEntry {
    @Override
    public long digest() {
      return term;
    }

    @Override
    public @Nullable RollCall rollCall() {
      return null;
    }

    @Override
    public @Nullable Membership membership() {
      looks.incrementAndGet();
      return null;
    }
  }

  @Test
  void aLongUncommittedTailTakesLinearWork() {
    for (int index = 1; index <= 2_000; index++) {
      replay(index, 1);
    }

    assertThat(replay.log().lastIndex()).isEqualTo(2_000);
    assertThat(looks.get()).isLessThan(4 * 2_000);
  }

  @Test
  void anEntryReplacesThoseFromItsIndexOn() {
    for (int index = 1; index <= 3; index++) {
      replay(index, 1);
    }
    replay(3, 2);
    replay(2, 3);

    assertThat(replay.log().lastIndex()).isEqualTo(2);
    assertThat(abandoned).extracting(Watched::term).containsExactly(1L, 1L, 2L);
  }

  private void replay(long index, long term) {
    replay.entry(index, new Watched(term, 1, 1, 0, looks), 0, applied -> {}, abandoned::add);
  }
}
