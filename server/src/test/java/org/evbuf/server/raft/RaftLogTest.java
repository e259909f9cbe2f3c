package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import org.junit.jupiter.api.Test;

class RaftLogTest {
  @Test
  void appendingFromInsideApplyBreaksAnInvariant() {
    RaftLog<FakeHost.Entry> log = new RaftLog<>();
    log.append(new FakeHost.Entry(1, 1, null, 1, 1));
    assertThatIllegalStateException()
        .isThrownBy(() -> log.commitThrough(1, log::append))
        .withMessageContaining("being applied");
  }
}
