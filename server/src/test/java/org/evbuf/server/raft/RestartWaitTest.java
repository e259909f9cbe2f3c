package org.evbuf.server.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport.Trust;
import org.evbuf.server.raft.RaftMessage.Compare;
import org.evbuf.server.raft.RaftMessage.Heartbeat;
import org.evbuf.server.raft.RaftMessage.Summary;
import org.evbuf.server.raft.RaftMessage.VoteReply;
import org.evbuf.server.raft.RaftMessage.VoteRequest;
import org.evbuf.server.raft.RaftState.Position;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;

/** Replica 1 has restarted with nothing but its group's founding. */
class RestartWaitTest {
  private static final int HOUR_S = 3600;
  private static final Position SHORT = new Position(1, 0);
  private static final Position LONG = new Position(7, 3);

  private FakeHost host = new FakeHost(true, 1L, 2L, 3L);
  private Membership members = host.raft.log().members();
  private Membership committed = Membership.NONE;
  private long mapsMembersIndex;
  private final Set<Long> discarded = new HashSet<>();

  private void answer(long from, long term, Trust trust, boolean owner, Position last) {
    host.raft.rollbackGuard().ask(from);
    long nonce = host.take(Compare.class).get(0).nonce();
    long ownersLast = owner ? last.index() : 0;
    host.raft.step(
        from,
        new Summary(
            term,
            nonce,
            trust,
            discarded.contains(from),
            ownersLast,
            last,
            members,
            committed.equals(Membership.NONE) ? members : committed,
            mapsMembersIndex,
            History.Tip.NONE,
            RaftMessage.Kinship.CONTINUES));
  }

  private boolean waits() {
    return host.raft.rollbackGuard().trust() == Trust.WAITING;
  }

  private boolean grants(VoteRequest request) {
    host.raft.step(3, request);
    host.sync();
    return host.take(VoteReply.class).stream().anyMatch(VoteReply::granted);
  }

  @Test
  void itNeitherVotesNorCountsOnTheWordOfAnOwnerThatMayHaveBeenDeposed() {
    answer(2, 1, Trust.FULL, true, new Position(2, 1));
    host.raft.step(2, new Heartbeat(1, 1, 1, 0, false, CopyDemand.LATE, true));
    host.sync();

    assertThat(host.take(RaftMessage.Ack.class)).isEmpty();
    assertThat(grants(new VoteRequest(5, false, 9, 4))).isFalse();
  }

  @Test
  void itThenVotesInNoTermThatItMayHaveVotedInAndForNoLogBehindTheBest() {
    answer(2, 3, Trust.WAITING, false, new Position(7, 3));
    answer(3, 1, Trust.WAITING, false, new Position(2, 1));

    assertThat(grants(new VoteRequest(3, false, 7, 3))).isFalse();
    assertThat(grants(new VoteRequest(4, false, 6, 3))).isFalse();
    assertThat(grants(new VoteRequest(4, false, 7, 3))).isTrue();
    host.tick(200);
    assertThat(host.take(VoteRequest.class)).isEmpty();
  }

  @Test
  void anOwnerWithAMajorityOfTrustedVotersTakesItBack() {
    host = new FakeHost(true, 1L, 2L, 3L, 4L, 5L);
    members = host.raft.log().members();
    answer(2, 1, Trust.FULL, true, new Position(2, 1));
    Position last = new Position(3, 1);
    answer(2, 1, Trust.FULL, true, last);
    answer(3, 1, Trust.FULL, false, last);
    answer(4, 1, Trust.WAITING, false, last);
    assertThat(waits()).isTrue();

    answer(4, 1, Trust.FULL, false, last);
    assertThat(waits()).isFalse();
  }

  /** Node 5 is paused with this replica's forgotten vote in term 2, and needs only one more. */
  @Test
  void itVotesForNobodyWhileASilentCandidateCouldStillWin() {
    host = new FakeHost(true, 1L, 2L, 3L, 4L, 5L);
    members = host.raft.log().members();
    for (long voter = 2; voter <= 4; voter++) {
      answer(voter, 1, Trust.FULL, voter == 2, new Position(2, 1));
    }
    assertThat(grants(new VoteRequest(2, false, 2, 1))).isFalse();

    answer(2, 1, Trust.FULL, true, new Position(3, 1));
    answer(3, 1, Trust.FULL, false, new Position(3, 1));
    assertThat(waits()).as("node 4 could still vote for it").isTrue();
  }

  @Test
  void itWaitsForAVoterThatItsOwnLogHasForgotten() {
    members = new Membership(5, List.of(1L, 2L, 4L), List.of());
    answer(2, 1, Trust.WAITING, false, new Position(6, 1));
    answer(3, 1, Trust.WAITING, false, new Position(2, 1));
    assertThat(waits()).isTrue();

    host.gone.add(4L);
    host.tick(1);
    assertThat(waits()).isFalse();
    assertThat(Forks.sameEra(1, host.raft.term())).as("its true disk may yet return").isFalse();
  }

  @Test
  void givingUpSkipsTheTermsThatALateWitnessMayHaveUsed() {
    passInTouchWith(3, HOUR_S);
    assertThat(waits()).isTrue();
    assertThat(awaited()).containsExactly(2L);

    giveUpOn(2);
    assertThat(waits()).isFalse();
    assertThat(Forks.sameEra(0, host.raft.term())).isFalse();
  }

  @Test
  void aloneItNamesNobodyAndAnOrderLapsesUnused() {
    giveUpOn(2);
    host.tick(60 * Ticks.PER_SECOND);
    assertThat(awaited()).isEmpty();

    passInTouchWith(3, 1);
    assertThat(waits()).isTrue();
  }

  @Test
  void aWitnessThatWasGivenUpBindsIfItAnswersBeforeThereIsALeader() {
    passInTouchWith(3, 1);
    giveUpOn(2);
    answer(2, 3, Trust.WAITING, false, LONG);

    assertThat(grantsShortLog()).isFalse();
  }

  @Test
  void aWordLapsesIntoALaterEraOnlyOnAnOperatorsOrder() {
    answer(2, 3, Trust.WAITING, false, LONG);
    passInTouchWith(3, HOUR_S);
    assertThat(awaited()).containsExactly(2L);
    assertThat(grantsShortLog()).isFalse();
    assertThat(Forks.sameEra(3, host.raft.term())).isTrue();

    giveUpOn(2);
    assertThat(Forks.sameEra(3, host.raft.term())).isFalse();
    assertThat(grantsShortLog()).isTrue();
  }

  @Test
  void aWordSinksWithItsWitnessesLog() {
    answer(2, 3, Trust.WAITING, false, LONG);
    answer(3, 0, Trust.WAITING, false, SHORT);
    assertThat(grantsShortLog()).isFalse();

    answer(2, 3, Trust.FULL, false, SHORT);
    assertThat(grantsShortLog()).isTrue();
  }

  @Test
  void aWitnessThatAnswersAndIsNotElectedBindsAndIsNamed() {
    for (int second = 0; second < 100; second++) {
      answer(2, 3, Trust.DIVERGED, false, LONG);
      passInTouchWith(3, 1);
      assertThat(second > 3 || awaited().isEmpty()).as("an election may be under way").isTrue();
    }

    assertThat(grantsShortLog()).isFalse();
    assertThat(awaited()).containsExactly(2L);
  }

  @Test
  void aLearnerAnswersIfItDiscardedItsReplicaBeforeItBecameOne() {
    members = new Membership(5, List.of(1L, 2L), List.of(4L));
    discarded.add(4L);
    mapsMembersIndex = 6;
    answer(2, 1, Trust.WAITING, false, new Position(5, 1));
    answer(4, 1, Trust.WAITING, false, Position.NONE);
    assertThat(waits()).isTrue();

    mapsMembersIndex = 5;
    answer(4, 1, Trust.WAITING, false, Position.NONE);
    assertThat(waits()).isFalse();
  }

  @Test
  void aVoterWhoseRemovalTheMapRecordsIsNotAwaited() {
    committed = new Membership(4, List.of(1L, 2L, 3L, 4L), List.of());
    members = new Membership(5, List.of(1L, 2L, 3L), List.of());
    answer(2, 1, Trust.WAITING, false, new Position(5, 1));
    answer(3, 1, Trust.WAITING, false, new Position(5, 1));
    assertThat(awaited()).containsExactly(4L);

    host.mapsMembers = members;
    host.tick(1);
    assertThat(waits()).isFalse();
  }

  @Test
  void aVoterThatHasDiscardedItsReplicaIsNoWitness() {
    discarded.add(2L);
    answer(2, 1, Trust.FULL, false, Position.NONE);
    answer(3, 1, Trust.WAITING, false, SHORT);

    assertThat(waits()).isTrue();
  }

  @Test
  void itWaitsForALearnerThatItCouldHavePromotedWithoutTheOtherVoter() {
    members = new Membership(2, List.of(1L, 2L), List.of(4L));
    answer(2, 1, Trust.WAITING, false, new Position(2, 1));
    assertThat(waits()).isTrue();

    answer(4, 1, Trust.WAITING, false, new Position(2, 1));
    assertThat(waits()).isFalse();
  }

  @Test
  void aLearnerWithTheLongestLogBindsNobody() {
    members = new Membership(1, List.of(1L, 3L), List.of(4L));
    answer(3, 0, Trust.WAITING, false, SHORT);
    answer(4, 3, Trust.WAITING, false, LONG);

    assertThat(grantsShortLog()).isTrue();
  }

  @Test
  void aNewVoterCountsOnlyOnceItHoldsItsPromotion() {
    host = new FakeHost(1L, 2L);
    Leadership<FakeHost.Entry> leadership = host.win(2);
    host.sync();
    host.ack(2, 0, 2);
    leadership.changeMembers(List.of(1L, 2L), List.of(4L));
    host.sync();
    host.ack(2, 0, 3);
    host.ack(4, 0, 3);
    leadership.propose(host.write(4, host.raft.term(), null));
    leadership.changeMembers(List.of(1L, 2L, 4L), List.of());
    host.sync();

    host.ack(4, 0, 4);
    assertThat(host.raft.log().commit()).isEqualTo(3);
    host.ack(4, 0, 5);
    assertThat(host.raft.log().commit()).isEqualTo(5);
  }

  @Test
  void theWaitEndsOnceTheGroupIsKnownToBeNewerThanTheRestart() {
    passInTouchWith(3, 1);
    assertThat(waits()).isTrue();

    host.mayHaveForgotten = false;
    host.tick(1);
    assertThat(waits()).isFalse();
  }

  @Test
  void itTestifiesToNoUncommittedEntryOnceOneCannotBeRead() {
    host = new FakeHost(1L, 2L, 3L);
    host.follow(2, new RaftMessage.Append(1, 1, FakeHost.digestOf(1, 0), 2, 0, true), 1, 1, 1);
    host.sync();
    host.raft.onEntriesLost(4);
    host.raft.step(3, new Compare(1, 5, true, History.Tip.NONE));

    assertThat(host.take(Summary.class).get(0).last()).isEqualTo(new Position(2, 1));
  }

  private List<Long> awaited() {
    return host.raft.rollbackGuard().awaited();
  }

  private void giveUpOn(long witness) {
    host.raft.rollbackGuard().giveUpOn(witness);
    host.tick(1);
  }

  private void passInTouchWith(long voter, int seconds) {
    for (int half = 0; half < 2 * seconds; half++) {
      answer(voter, 0, Trust.WAITING, false, SHORT);
      host.tick(Ticks.PER_SECOND / 2);
    }
  }

  private boolean grantsShortLog() {
    return grants(new VoteRequest(host.raft.term() + 1, false, SHORT.index(), SHORT.term()));
  }
}
