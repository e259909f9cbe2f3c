package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.server.raft.RaftMessage.Ack;
import org.evbuf.server.raft.RaftMessage.Append;
import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.raft.RaftMessage.VoteRequest;
import org.evbuf.server.raft.RaftState.Position;
import org.junit.jupiter.api.Test;

/** One race each. The group is founded at index 1, so a first leader's own entry is index 2. */
class RaftGroupTest {
  private final FakeHost host = new FakeHost(1L, 2L, 3L);
  private final RaftGroup<FakeHost.Entry> raft = host.raft;

  private static Append after(long term, long prevIndex, long prevTerm) {
    return new Append(term, prevIndex, FakeHost.digestOf(prevIndex, prevTerm), 1, 0, true);
  }

  private boolean grants(long candidate, VoteRequest request) {
    raft.step(candidate, request);
    host.sync();
    return host.take(VoteReply.class).get(0).granted();
  }

  @Test
  void aVoteLeavesOnlyOnceItIsDurableAndIsGivenOnce() {
    raft.step(2, new VoteRequest(1, false, 1, 0));
    assertThat(host.take(VoteReply.class)).isEmpty();
    host.sync();
    assertThat(host.take(VoteReply.class))
        .containsExactly(new VoteReply(1, false, true, new RaftState.Position(1, 0), 1));
    assertThat(grants(3, new VoteRequest(1, false, 9, 0))).isFalse();
  }

  @Test
  void aCandidateLeadsOnlyOnceItsOwnVoteIsDurable() {
    host.tick(100);
    raft.step(2, new VoteReply(1, true, true));
    raft.step(2, new VoteReply(1, false, true));
    assertThat(raft.leadership()).isNull();
    host.sync();
    assertThat(raft.leadership()).isNotNull();
  }

  @Test
  void aFollowerAcknowledgesOnlyWhatIsSynced() {
    host.follow(2, after(1, 1, 0), 1);
    host.sync();
    host.take(Ack.class);
    host.follow(2, after(1, 2, 1), 1);
    raft.step(2, new Heartbeat(1, 1, 1, 0, false, CopyDemand.LATE, true));
    assertThat(host.take(Ack.class)).extracting(Ack::index).containsOnly(2L);
    host.sync();
    assertThat(host.take(Ack.class)).extracting(Ack::index).containsExactly(3L);
  }

  @Test
  void anOverwrittenEntrysSyncDoesNotVouchForItsReplacement() {
    host.follow(2, after(1, 1, 0), 1, 1);
    host.follow(3, after(2, 1, 0));
    raft.step(3, new Heartbeat(2, 1, 1, 0, false, CopyDemand.LATE, true));
    host.sync();
    host.take(Ack.class);
    host.follow(3, after(2, 1, 0), 2);
    assertThat(host.abandoned).containsExactly(2L, 3L);
    assertThat(host.take(Ack.class)).isEmpty();
    host.sync();
    assertThat(host.take(Ack.class)).extracting(Ack::index).containsExactly(2L);
  }

  @Test
  void aNewLeadersHeartbeatCommitsNoEntryThatItHasNotMatched() {
    host.follow(2, after(1, 1, 0), 1);
    host.follow(3, after(2, 1, 0));
    raft.step(3, new Heartbeat(2, 1, 2, 0, false, CopyDemand.LATE, true));
    assertThat(host.applied).isEmpty();
  }

  @Test
  void aFollowerThatHearsItsLeaderRefusesPreVotesUntilTheirLinkBreaks() {
    host.follow(2, after(1, 1, 0));
    host.sync();
    assertThat(grants(3, new VoteRequest(2, true, 5, 1))).isFalse();
    raft.onPeerLost(2);
    assertThat(grants(3, new VoteRequest(2, true, 5, 1))).isTrue();
    assertThat(raft.term()).isEqualTo(1);
  }

  @Test
  void ofTwoEqualsThatStandAtOnceOneGivesWay() {
    FakeHost higher = new FakeHost(1L, -2L, 3L);
    for (FakeHost each : List.of(host, higher)) {
      each.follow(3, after(1, 1, 0));
      each.sync();
      each.raft.onPeerLost(3);
    }
    assertThat(grants(2, new VoteRequest(2, true, 1, 0))).isFalse();
    higher.raft.step(-2, new VoteRequest(2, true, 1, 0));
    assertThat(higher.take(VoteReply.class)).extracting(VoteReply::granted).containsExactly(true);
  }

  @Test
  void aLeaderCountsItselfOnlyAfterItsSync() {
    host.win(2);
    host.ack(2, 0, 2);
    assertThat(host.applied).isEmpty();
    host.sync();
    assertThat(host.applied).containsExactly(2L);
  }

  @Test
  void aLeaderThatResignsVotesForAnyLogWithAllThatItCommitted() {
    resignWithEntryThreeUncommitted();

    assertThat(grants(2, new VoteRequest(2, false, 1, 0))).isFalse();
    assertThat(grants(2, new VoteRequest(2, false, 2, 1))).isTrue();
  }

  @Test
  void itStopsThatOnceItHasTakenALaterLeadersEntry() {
    resignWithEntryThreeUncommitted();
    host.follow(2, after(2, 3, 1), 2);
    host.sync();

    assertThat(grants(3, new VoteRequest(3, false, 3, 1))).isFalse();
  }

  @Test
  void oneThatHasCommittedNothingConcedesNothing() {
    host.follow(2, after(1, 1, 0), 1);
    host.win(2);
    raft.resign(List.of(3L));
    host.take(VoteReply.class);

    assertThat(grants(3, new VoteRequest(3, false, 1, 0))).isFalse();
  }

  private void resignWithEntryThreeUncommitted() {
    Leadership<FakeHost.Entry> leadership = host.win(2);
    host.sync();
    host.ack(2, 0, 2);
    leadership.propose(host.write(3, 1, null));
    host.sync();
    raft.resign(List.of(2L));
  }

  @Test
  void twoFollowersAreAMajorityWithoutTheirLeader() {
    host.win(2);
    host.ack(2, 0, 2);
    host.ack(3, 0, 2);
    assertThat(host.applied).containsExactly(2L);
  }

  @Test
  void fiveReplicasNeedThree() {
    assertThat(new FakeHost(1L, 2L, 3L, 4L, 5L).win(2, 2, 9)).isNull();
    FakeHost five = new FakeHost(1L, 2L, 3L, 4L, 5L);
    five.win(2, 3);
    five.sync();
    five.ack(4, 0, 2);
    assertThat(five.applied).isEmpty();
    five.ack(5, 0, 2);
    assertThat(five.applied).containsExactly(2L);
  }

  @Test
  void anAbsentFollowerHelpsToCommitOnlyWithTheRollCallOfItsReturn() {
    Leadership<FakeHost.Entry> leadership = host.win(2);
    host.sync();
    host.ack(2, 0, 2);
    leadership.propose(host.write(3, 1, null));
    host.sync();

    host.ack(3, 0, 3);
    assertThat(host.applied).containsExactly(2L);
    host.sync();
    host.ack(3, 0, 4);
    assertThat(host.applied).containsExactly(2L, 3L, 4L);
  }

  /** Figure 8 of the Raft paper, and the dissertation's erratum on changes of members. */
  @Test
  void anOlderTermsEntryCommitsOnlyWithOneOfTheLeadersOwn() {
    host.follow(2, after(1, 1, 0), 1);
    Leadership<FakeHost.Entry> leader = host.win(3);
    host.sync();
    host.ack(3, 0, 2);
    assertThat(host.applied).isEmpty();
    assertThat(leader.canChangeMembers()).isFalse();
    host.ack(3, 0, 3);
    assertThat(host.applied).containsExactly(2L, 3L);
    leader.changeMembers(List.of(1L, 2L, 3L), List.of(4L));
    assertThat(leader.canChangeMembers()).isFalse();
  }

  @Test
  void aReadWaitsForARoundThatBeganAfterItAndFailsIfTheLeaderStepsDown() {
    Leadership<FakeHost.Entry> leader = host.win(2);
    host.sync();
    raft.flush();
    List<Boolean> confirmed = new ArrayList<>();
    leader.confirmRead(confirmed::add);
    host.ack(2, 1, 2);
    assertThat(confirmed).isEmpty();
    raft.flush();
    host.ack(2, 2, 2);
    leader.confirmRead(confirmed::add);
    raft.step(3, new Heartbeat(2, 1, 0, 0, false, CopyDemand.LATE, true));
    assertThat(confirmed).containsExactly(true, false);
  }

  @Test
  void aLeaderThatHearsNobodyStepsDown() {
    host.win(2);
    host.tick(Leadership.QUORUM_TICKS);
    assertThat(raft.leadership()).isNull();
  }

  @Test
  void aFollowerPassesOnTheCommitsThatItKnows() {
    host.win(2);
    raft.step(2, host.ackOf(0, 2, PayloadStatus.LATE, 1));
    assertThat(host.applied).isEmpty();
    raft.step(2, host.ackOf(0, 2, PayloadStatus.LATE, 2));
    assertThat(host.applied).containsExactly(2L);
  }

  @Test
  void aReplicaThatLacksPayloadsVotesByItsWholeLogAndStands() {
    host.payloads = PayloadStatus.REPAIRING;
    raft.begin(new Position(10, 1), raft.log().members());
    raft.onCheckpointed();
    host.follow(2, after(1, 10, 1), 1, 1);
    host.sync();
    host.tick(200);
    assertThat(host.take(VoteRequest.class)).isNotEmpty();
    assertThat(grants(3, new VoteRequest(2, false, 11, 1))).isFalse();
    assertThat(grants(3, new VoteRequest(2, false, 12, 1))).isTrue();
  }

  @Test
  void aReplicaSaysNothingUntilItsNewStateIsDurable() {
    raft.begin(new Position(10, 1), raft.log().members());
    raft.step(2, new Heartbeat(1, 1, 10, 0, false, CopyDemand.LATE, true));
    raft.step(3, new VoteRequest(2, false, 10, 1));
    host.sync();
    assertThat(host.take(RaftMessage.class)).isEmpty();
  }

  @Test
  void aDiscardedReplicaVotesForNobody() {
    raft.discard();
    assertThat(grants(2, new VoteRequest(1, false, 9, 0))).isFalse();
  }

  @Test
  void aLeaderThatCannotReadItsOwnEntryOutwaitsTheMostPatientFollower() {
    host.tick(100);
    raft.step(2, new VoteReply(1, true, true));
    raft.step(2, new VoteReply(1, false, true));
    host.sync();
    host.take(VoteRequest.class);
    raft.onEntriesLost(2);
    host.tick(80);
    assertThat(raft.leadership()).isNull();
    assertThat(host.take(VoteRequest.class)).isEmpty();
    host.tick(80);
    assertThat(host.take(VoteRequest.class)).isNotEmpty();
  }

  @Test
  void votesThatComeAfterTheCandidatesTimeoutStillElectIt() {
    standAndTimeOut();
    raft.step(2, new VoteReply(1, false, true));
    assertThat(raft.leadership()).isNotNull();
    assertThat(raft.term()).isEqualTo(1);
  }

  @Test
  void aCandidatesTimeoutBeginsOnceItsRequestsHaveLeft() {
    host.tick(100);
    raft.step(2, new VoteReply(1, true, true));
    host.take(VoteRequest.class);
    host.tick(100);
    host.sync();
    host.tick(3);

    assertThat(host.take(VoteRequest.class)).hasSize(2).noneMatch(VoteRequest::pre);
  }

  @Test
  void noPreVoteIsAskedForOrGivenByWayOfTheDisk() {
    host.follow(2, after(1, 1, 0));
    raft.onPeerLost(2);
    raft.step(3, new VoteRequest(2, true, 5, 1));
    host.sync();

    assertThat(host.take(RaftMessage.class)).hasOnlyElementsOfType(Ack.class);
  }

  @Test
  void aReplicaGivesTheMemberThatItBackedTimeToSaveItsTermButOnlyOnce() {
    host.membersSyncMs = 200;
    assertThat(grants(2, new VoteRequest(1, true, 1, 0))).isTrue();
    host.tick(15);
    raft.step(3, new VoteRequest(1, true, 1, 0));
    assertThat(host.take(RaftMessage.class)).isEmpty();

    host.tick(1);
    assertThat(grants(2, new VoteRequest(1, true, 9, 0))).isTrue();
    assertThat(grants(3, new VoteRequest(1, true, 9, 0))).isTrue();
  }

  @Test
  void aLeaderWaitsForItsSuccessorsSyncsFromWhenItHasAskedIt() {
    host.membersSyncMs = 100;
    Leadership<FakeHost.Entry> leadership = host.win(2);
    host.sync();
    host.ack(2, 0, 2);
    leadership.propose(host.write(3, 1, null));
    leadership.transferTo(2, 0);
    host.tick(25);
    host.ack(2, 0, 3);
    host.tick(25);
    assertThat(leadership.serving()).isFalse();

    host.ack(2, 0, 3);
    host.tick(35);
    assertThat(leadership.serving()).as("a successor that declines").isTrue();
  }

  @Test
  void aLateVoteAndAPreVoteDoNotAddUp() {
    FakeHost five = new FakeHost(1L, 2L, 3L, 4L, 5L);
    five.tick(100);
    five.raft.step(2, new VoteReply(1, true, true));
    five.raft.step(3, new VoteReply(1, true, true));
    five.sync();
    five.tick(100);
    five.raft.step(2, new VoteReply(2, true, true));
    five.raft.step(3, new VoteReply(1, false, true));
    assertThat(five.raft.leadership()).isNull();
    assertThat(five.raft.term()).isEqualTo(1);
  }

  @Test
  void aLateVoteDoesNotElectALeaderTwiceInOneTerm() {
    standAndTimeOut();
    raft.step(2, new VoteReply(1, false, true));
    raft.stepDown();
    host.tick(100);
    raft.step(3, new VoteReply(1, false, true));
    host.sync();
    assertThat(raft.leadership()).isNull();
  }

  private void standAndTimeOut() {
    host.tick(100);
    raft.step(2, new VoteReply(1, true, true));
    host.sync();
    host.tick(100);
  }
}
