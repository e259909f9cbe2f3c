package org.evbuf.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evbuf.server.raft.CopyDemand;
import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.raft.RaftMessage.VoteRequest;
import org.junit.jupiter.api.Test;

/** Node 1 votes in term 5 of group 0. */
class ReplicationRulesTest {
  private static final VoteRequest STANDS = new VoteRequest(5, false, 1, 0);
  private static final VoteReply GRANTS = new VoteReply(5, false, true);
  private static final Heartbeat LEADS = new Heartbeat(5, 1, 1, 0, false, CopyDemand.LATE, true);

  private final ReplicationRules replicationRules = new ReplicationRules(null, 3);

  private void isASecondVote(Runnable message) {
    assertThatThrownBy(message::run).hasMessageContaining("two votes");
  }

  @Test
  void aCandidateVotesForNoOther() {
    replicationRules.hear(1, 2, 0, STANDS);
    isASecondVote(() -> replicationRules.hear(1, 3, 0, GRANTS));
  }

  @Test
  void aRolledBackCandidateMayVoteForAnotherButThenCannotLead() {
    replicationRules.hear(1, 2, 0, STANDS);
    replicationRules.onRollback(1);
    replicationRules.hear(1, 3, 0, GRANTS);
    isASecondVote(() -> replicationRules.hear(1, 2, 0, LEADS));
  }

  @Test
  void aRollbackDoesNotUndoAVoteThatWon() {
    replicationRules.hear(1, 2, 0, LEADS);
    replicationRules.onRollback(1);
    isASecondVote(() -> replicationRules.hear(1, 3, 0, GRANTS));
  }

  @Test
  void aRollbackDoesNotUndoAVoteForAnother() {
    replicationRules.hear(1, 2, 0, GRANTS);
    replicationRules.onRollback(1);
    isASecondVote(() -> replicationRules.hear(1, 3, 0, GRANTS));
  }
}
