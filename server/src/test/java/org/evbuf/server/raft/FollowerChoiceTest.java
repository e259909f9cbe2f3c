package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.junit.jupiter.api.Test;

/** Who gets an entry's payload, and when. Followers with lower numbers are preferred. */
class FollowerChoiceTest {
  private FakeHost host;
  private Leadership<FakeHost.Entry> leader;
  private List<Long> followers;
  private long ticks;

  /** Node 1 leads, and everyone has its first entry. */
  private long acknowledged;

  private void lead(Long... voters) {
    host = new FakeHost(voters);
    followers = List.of(voters).subList(1, voters.length);
    leader = host.win(followers.stream().mapToLong(Long::longValue).toArray());
    host.sync();
    followers.forEach(follower -> host.ack(follower, 0, 2));
    acknowledged = 2;
    pass(1);
    // That tick wrote a roll call.
    acknowledged = host.raft.log().lastIndex();
    host.sync();
    followers.forEach(follower -> host.ack(follower, 0, acknowledged));
    host.sentWhole.clear();
  }

  private long propose() {
    long index = host.raft.log().lastIndex() + 1;
    leader.propose(host.write(index, host.raft.term(), null));
    leader.release();
    host.raft.flush();
    return index;
  }

  /** Every follower answers heartbeats meanwhile, and acknowledges nothing new. */
  private void pass(int count) {
    for (int i = 0; i < count; i++) {
      followers.forEach(follower -> host.ack(follower, 0, acknowledged));
      host.raft.tick(++ticks);
      host.raft.flush();
    }
  }

  private List<Long> whoGotWhole(long index) {
    return followers.stream()
        .filter(follower -> host.sentWhole.getOrDefault(follower, List.of()).contains(index))
        .toList();
  }

  @Test
  void aSpareGetsAnEntryOnlyOnceItIsCommittedAndThenBare() {
    lead(1L, 2L, 3L);
    ticks = 11;
    long index = propose();
    host.sync();
    pass(1);
    assertThat(whoGotWhole(index)).containsExactly(2L);
    assertThat(host.sentBare).isEmpty();

    host.ack(2, 0, index);
    ticks = 23;
    pass(1);
    assertThat(host.sentBare.get(3L)).containsExactly(index);
    assertThat(whoGotWhole(index)).containsExactly(2L);
  }

  @Test
  void twoOfFourFollowersAreChosen() {
    lead(1L, 2L, 3L, 4L, 5L);
    assertThat(whoGotWhole(propose())).containsExactly(2L, 3L);
  }

  @Test
  void aLinkThatIsLostDuringATakeOverKeepsTheFirstEntryFromNobody() {
    host = new FakeHost(1L, 2L, 3L);
    leader = host.win(2, 3);
    leader.onPeerLost(2);
    host.sentWhole.clear();

    // Node 2 stays away, and node 3 needs the entry again.
    host.raft.step(3, new RaftMessage.Reject(host.raft.term(), 0, 1));
    for (int i = 0; i < 20; i++) {
      host.ack(3, 0, 1);
      host.raft.tick(++ticks);
      host.raft.flush();
    }

    assertThat(host.sentWhole).containsEntry(3L, List.of(2L));
  }

  @Test
  void aLateFollowerIsReplacedAndItsSuccessorGetsTheUncommittedPayloads() {
    lead(1L, 2L, 3L);
    long committed = propose();
    host.sync();
    host.ack(2, 0, committed);
    long waiting = propose();
    host.sync();
    pass(3);

    assertThat(host.sentBare.get(3L)).containsExactly(committed);
    assertThat(whoGotWhole(waiting)).containsExactly(2L, 3L);
    host.ack(3, 0, waiting);
    assertThat(whoGotWhole(propose())).containsExactly(3L);
  }

  @Test
  void aLoadedFollowerIsPassedOverButNoiseLeavesThePreferredOrder() {
    lead(1L, 2L, 3L);
    host.expectedMs.put(2L, 9);
    pass(1);
    long first = propose();
    assertThat(whoGotWhole(first)).containsExactly(2L);
    host.sync();
    host.ack(2, 0, first);

    host.expectedMs.put(2L, 50);
    pass(1);
    assertThat(whoGotWhole(propose())).containsExactly(3L);
  }

  @Test
  void aFollowerThatIsTakenOutIsASpareUnlessNoMajorityIsLeftWithoutIt() {
    lead(1L, 2L, 3L);
    host.takenOut.add(2L);
    pass(1);
    long index = propose();
    assertThat(whoGotWhole(index)).containsExactly(3L);

    host.raft.onPeerLost(3);
    host.raft.flush();
    assertThat(whoGotWhole(index)).contains(2L);
  }

  @Test
  void anUnfitFollowerIsASpareEvenInARepairUnlessACommitNeedsIt() {
    lead(1L, 2L, 3L);
    host.unfit.add(2L);
    leader.wantAllCopies();
    long index = propose();
    assertThat(whoGotWhole(index)).containsExactly(3L);

    host.raft.onPeerLost(3);
    host.raft.flush();
    assertThat(whoGotWhole(index)).contains(2L);
  }

  @Test
  void followersThatAreAllUnfitAreChosenAsUsual() {
    lead(1L, 2L, 3L);
    host.unfit.addAll(followers);
    pass(1);
    assertThat(whoGotWhole(propose())).containsExactly(2L);
  }

  @Test
  void aHandoverAddsOnlyTheSuccessorAndHurriesNoCopy() {
    lead(1L, 2L, 3L, 4L, 5L);
    long index = propose();
    host.take(Heartbeat.class);

    leader.transferTo(5, 0);
    host.raft.flush();
    assertThat(whoGotWhole(index)).containsExactly(2L, 3L, 5L);
    pass(3);
    assertThat(host.take(Heartbeat.class)).map(Heartbeat::copies).containsOnly(CopyDemand.LATE);
  }

  @Test
  void aNewLeadersFirstPutsGoOnlyToAMajority() {
    host = new FakeHost(1L, 2L, 3L);
    followers = List.of(2L, 3L);
    host.unfit.add(2L);
    leader = host.win(2, 3);
    host.sync();
    host.ack(2, 0, 2);

    assertThat(whoGotWhole(propose())).containsExactly(3L);
  }

  @Test
  void aSilentFollowerMakesCopiesDueButNotUrgent() {
    lead(1L, 2L, 3L, 4L, 5L);
    followers = List.of(3L, 4L, 5L);
    pass(25);
    host.sync();
    host.take(Heartbeat.class);
    pass(3);

    assertThat(host.take(Heartbeat.class)).map(Heartbeat::copies).containsOnly(CopyDemand.DUE);
    assertThat(whoGotWhole(propose())).hasSize(2);
  }

  @Test
  void aBrokenLinkNeedsNoTimer() {
    lead(1L, 2L, 3L);
    long index = propose();
    host.raft.onPeerLost(2);
    host.raft.flush();
    assertThat(whoGotWhole(index)).contains(3L);
  }

  @Test
  void aLeaderWithALateDiskUsesBothFollowers() {
    lead(1L, 2L, 3L);
    long index = propose();
    host.ack(2, 0, index);
    pass(3);
    host.ack(3, 0, index);

    assertThat(whoGotWhole(index)).containsExactly(2L, 3L);
    assertThat(host.applied).contains(index);
  }

  @Test
  void whileOneIsRepairedAllGetPayloadsAndAreToldToFetch() {
    lead(1L, 2L, 3L);
    host.payloads = PayloadStatus.REPAIRING;
    host.take(Heartbeat.class);
    pass(3);

    assertThat(host.take(Heartbeat.class)).map(Heartbeat::copies).containsOnly(CopyDemand.URGENT);
    assertThat(whoGotWhole(propose())).containsExactly(2L, 3L);
  }

  @Test
  void sparesHearOfARepairThatIsOverBeforeTheNextHeartbeat() {
    lead(1L, 2L, 3L);
    host.payloads = PayloadStatus.REPAIRING;
    pass(1);
    host.payloads = PayloadStatus.COMPLETE;
    host.take(Heartbeat.class);
    pass(3);

    assertThat(host.take(Heartbeat.class)).map(Heartbeat::copies).containsOnly(CopyDemand.URGENT);
  }

  @Test
  void nothingCommitsWhileAChangeWaitsForItsVotersToHoldWhatIsCommitted() {
    lead(1L, 2L, 3L);
    leader.wantAllCopies();
    long first = propose();
    host.sync();
    host.ack(2, 0, first);

    leader.changeMembers(List.of(1L, 3L), List.of());
    long second = propose();
    host.sync();
    host.ack(2, 0, second);
    assertThat(host.raft.log().members().voters()).hasSize(3);
    assertThat(host.raft.log().commit()).isEqualTo(first);

    host.ack(3, 0, first);
    assertThat(host.raft.log().members().voters()).containsExactly(1L, 3L);
    assertThat(host.raft.log().commit()).isEqualTo(first);
  }

  @Test
  void aChangeIsGivenUpOnceAVoterThatItNeedsLacksAPayload() {
    lead(1L, 2L, 3L);
    leader.wantAllCopies();
    long first = propose();
    host.sync();
    host.ack(2, 0, first);
    leader.changeMembers(List.of(1L, 3L), List.of());
    long second = propose();
    host.sync();
    host.ack(2, 0, second);

    host.raft.step(3, host.ackOf(0, first, PayloadStatus.REPAIRING, first));

    assertThat(host.raft.log().members().voters()).hasSize(3);
    assertThat(host.raft.log().commit()).isEqualTo(second);
  }

  @Test
  void payloadsAreSafeOnlyOnAMajorityThatHoldsThemThroughTheCommit() {
    lead(1L, 2L, 3L, 4L);
    long index = propose();
    host.sync();
    host.ack(2, 0, index);
    host.raft.step(3, host.ackOf(0, index, PayloadStatus.LATE, index));

    assertThat(leader.holders().majorityHoldsCommitted(List.of(1L, 2L, 3L))).isTrue();
    assertThat(leader.holders().majorityHoldsCommitted(List.of(1L, 3L, 4L))).isFalse();
    host.ack(3, 0, index);
    assertThat(leader.holders().majorityHoldsCommitted(List.of(1L, 3L, 4L))).isTrue();
    host.raft.step(3, new RaftMessage.Compare(host.raft.term(), 1, true, History.Tip.NONE));
    assertThat(leader.holders().majorityHoldsCommitted(List.of(1L, 3L, 4L))).isFalse();
  }

  @Test
  void aMemberThatAskedToRejoinAndThenTookPartAgainIsJudgedAnew() {
    lead(1L, 2L, 3L);
    assertThat(leader.holders().canDoWithout(2)).isTrue();

    host.raft.step(2, new RaftMessage.Compare(host.raft.term(), 1, true, History.Tip.NONE));
    long index = propose();
    host.sync();
    host.ack(2, 0, index);

    assertThat(leader.holders().canDoWithout(2)).isFalse();
    host.ack(3, 0, index);
    assertThat(leader.holders().canDoWithout(2)).isTrue();
  }
}
