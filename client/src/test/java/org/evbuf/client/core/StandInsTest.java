package org.evbuf.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Reply.Answers.CLOSED_HERE;
import static org.evbuf.protocol.Reply.Answers.ELSEWHERE;
import static org.evbuf.protocol.Reply.Answers.TOO_LATE_HERE;
import static org.evbuf.protocol.Reply.Answers.UNRULED;

import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.PutResult;
import org.evbuf.client.Scan;
import org.evbuf.client.Span;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.Tokens;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls for a slot that has two groups, whose answers are scripted. */
class StandInsTest {
  private static final long RUN = 8;
  private static final int HOME = 1;
  private static final int STAND_IN = 2;
  private static final byte SAVED = Answer.SAVED.code();

  private final FakeCluster cluster = new FakeCluster(5);
  private final FakeLoop loop = cluster.loop;
  private final FakeNode home = cluster.node(HOME);
  private final FakeNode standIn = cluster.node(STAND_IN);
  private final EvbufClient client = cluster.client();

  /** The first events of the slot's first ranges. */
  private final long[] events =
      LongStream.range(0, 20)
          .map(range -> 64 * range)
          .filter(event -> new Placement(RUN, 64, 5).slotOf(event) == 0)
          .toArray();

  StandInsTest() {
    cluster.open(
        RUN,
        new Judges.Table(new int[] {1, 2, 3, 4, 0}, new int[] {2, 3, 4, 0, 1}, new TreeMap<>())
            .pack());
    loop.await(client.prepare(RUN));
  }

  @Test
  void aHealthyHomeIsAllThatAPutAsks() {
    assertThat(loop.await(put(events[0])).saved()).isTrue();
    assertThat(standIn.received(Request.ToOwner.class)).isEmpty();
  }

  @Test
  void eachRowFollowsItsRedirectAndTheNextRangeGoesWhereTheLastWent() {
    answer(home, event -> event == events[1] ? ELSEWHERE : SAVED);
    var both = List.of(put(events[0]), put(events[1]));
    assertThat(both).allMatch(put -> loop.await(put).saved());
    assertThat(putAt(standIn)).containsExactly(events[1]);

    loop.await(put(events[2]));
    loop.await(put(events[0] + 1));
    assertThat(putAt(standIn)).containsExactly(events[1], events[2]);
    assertThat(putAt(home)).containsExactly(events[0], events[1], events[0] + 1);
  }

  @Test
  void aNewRangeLeavesAFrozenHomeThatCannotSayThatItIsStuck() {
    answer(standIn, event -> SAVED);
    home.freeze();
    var fresh = put(events[1]);
    loop.pass(1_200);

    assertThat(fresh).isCompletedWithValueMatching(PutResult::saved);
    assertThat(putAt(standIn)).containsExactly(events[1]);
  }

  @ParameterizedTest
  @CsvSource({"true, 200", "false, 1200"})
  void aNewRangeLeavesADeadOrSilentHomeAndAStrandedOneStays(boolean dead, int withinMs) {
    answer(standIn, event -> event == events[0] ? ELSEWHERE : SAVED);
    home.script = request -> request instanceof Request.ToOwner ? FakeNode.SILENCE : null;
    if (dead) {
      home.kill();
    } else {
      home.saySoonThatItIsStuck(HOME);
    }
    var stranded = put(events[0]);
    var fresh = put(events[1]);
    loop.pass(withinMs);

    assertThat(fresh).isCompletedWithValueMatching(PutResult::saved);
    assertThat(loop.await(stranded).answer()).isIn(Answer.NO_MAJORITY, Answer.UNKNOWN);
    assertThat(putAt(standIn)).containsExactly(events[1]);
    assertThat(loop.await(((ClientCore) client).hasPuts())).isFalse();
  }

  @Test
  void aStoppedHomeTurnsAwayOnlyTheOffersOfItsOwnRanges() {
    answer(standIn, event -> event == events[0] ? ELSEWHERE : event == events[1] ? UNRULED : SAVED);
    home.kill();
    while (!offer(events[0]).stopped()) {
      loop.pass(50);
    }

    assertThat(offer(events[0]).outage().otherGroup()).isZero();
    PutResult unruled = offer(events[1]);
    assertThat(unruled.stopped()).isFalse();
    assertThat(unruled.outage().otherGroup()).isEqualTo(STAND_IN);
    assertThat(offer(events[2]).saved()).isTrue();
  }

  @Test
  void offersThatNeitherGroupTakesAreStoppedInTheEnd() {
    answer(home, event -> UNRULED);
    standIn.kill();
    long startMs = loop.nowMs();
    while (!offer(events[0]).stopped() && loop.nowMs() - startMs < 10_000) {
      loop.pass(50);
    }
    assertThat(loop.nowMs() - startMs).isBetween(3_000L, 3_200L);
  }

  @Test
  void butNotWhileBothHaveOwnersThatAreOnlySlowToRule() {
    answer(home, event -> UNRULED);
    answer(standIn, event -> UNRULED);
    for (long startMs = loop.nowMs(); loop.nowMs() - startMs < 10_000; loop.pass(50)) {
      assertThat(offer(events[0]).stopped()).isFalse();
    }
  }

  @Test
  void aPutTakesItsDoubtAlong() {
    answer(standIn, event -> Answer.FULL.code());
    home.script = request -> request instanceof Request.Put ? new Reply.InDoubt() : null;
    var put = put(events[0]);
    loop.pass(20);
    answer(home, event -> ELSEWHERE);

    assertThat(loop.await(put).answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(loop.await(put(events[0] + 1)).answer()).isEqualTo(Answer.FULL);
  }

  @Test
  void aRunIsClosedOnlyOnBothGroupsWord() {
    assertThat(outcome(CLOSED_HERE, UNRULED)).as("one group's no").isEqualTo(Answer.NO_MAJORITY);
    assertThat(outcome(CLOSED_HERE, CLOSED_HERE)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(outcome(CLOSED_HERE, TOO_LATE_HERE)).isEqualTo(Answer.TOO_LATE);
    assertThat(outcome(TOO_LATE_HERE, SAVED)).isEqualTo(Answer.SAVED);
    assertThat(outcome(ELSEWHERE, CLOSED_HERE)).isEqualTo(Answer.RUN_CLOSED);
  }

  @Test
  void onlyTheHolderCanMakeAPutFull() {
    answer(home, event -> UNRULED);
    answer(standIn, event -> UNRULED);
    assertThat(compare()).as("one group's no").isEqualTo(Answer.NO_MAJORITY);
    answer(standIn, event -> SAVED);
    assertThat(compare()).isEqualTo(Answer.SAVED);
    answer(standIn, event -> Reply.Answers.AGAIN);
    assertThat(compare()).isEqualTo(Answer.FULL);
  }

  @Test
  void aReadIsEmptyOnTheHoldersWordOrOnBoth() {
    read(home, new Reply.Page(Fragments.NONE, false));
    assertThat(loop.await(client.get(RUN, events[0], 0))).isEmpty();

    standIn.kill();
    var unsure = client.get(RUN, events[0], 0);
    loop.pass(6_000);
    assertThat(unsure).isCompletedExceptionally();

    read(home, new Reply.Page(Fragments.NONE, false, 0, true));
    assertThat(loop.await(client.get(RUN, events[0], 0))).isEmpty();
  }

  @Test
  void aScanPassesADeadGroupWhereTheOtherHasTheRange() {
    home.kill();
    read(
        standIn,
        new Reply.Page(
            FakeCluster.pack(List.of(new Fragment(events[0] + 3, 1, new byte[1]))), false));

    Scan scan = client.scan(RUN, Span.ofEvents(events[0], events[1]), Selection.ALL);
    assertThat(loop.await(scan.next())).extracting(Fragment::event).containsExactly(events[0] + 3);
    var atItsNextRange = scan.next();
    loop.pass(11_000);
    assertThat(atItsNextRange).isCompletedExceptionally();
  }

  @Test
  void aClaimByKeyNeedsTheHolderOrBothGroups() {
    home.script = request -> request instanceof Request.FindHolder ? new Reply.Count(0) : null;
    standIn.kill();
    var unsure = client.claim(RUN, events[0], ClaimOptions.of(Queue.READY));
    loop.pass(6_000);
    assertThat(unsure).as("one group's no").isCompletedExceptionally();

    home.kill();
    standIn.revive();
    standIn.script = request -> request instanceof Request.FindHolder ? new Reply.Count(1) : null;
    standIn.offer(events[0]);
    assertThat(loop.await(client.claim(RUN, events[0], ClaimOptions.of(Queue.READY)))).isPresent();
  }

  @Test
  void aBareTokenGoesToTheGroupThatGaveIt() {
    home.kill();
    long token = Tokens.of(5, Tokens.tagOf(cluster.map.clusterId()), STAND_IN);
    loop.await(client.read(RUN, events[0], token, Selection.ALL));
    loop.await(client.readPage(RUN, events[0], token, Selection.ALL, 0));
    loop.await(client.act(new Action(Action.Kind.DELETE, RUN, events[0], token, "")));
    assertThat(standIn.received(Request.ToOwner.class)).hasSize(3);
  }

  private Answer outcome(byte ofHome, byte ofStandIn) {
    answer(home, event -> ofHome);
    answer(standIn, event -> ofStandIn);
    return loop.await(put(events[0])).answer();
  }

  private CompletableFuture<PutResult> put(long event) {
    return client.put(RUN, event, 0, new byte[1]);
  }

  private PutResult offer(long event) {
    CompletableFuture<PutResult> result = new CompletableFuture<>();
    client.relay().offer("", RUN, event, 0, new byte[1], result::complete);
    return loop.await(result);
  }

  private Answer compare() {
    CompletableFuture<PutResult> result = new CompletableFuture<>();
    client.putIfSaved(RUN, events[0], 0, 1, 0, result::complete);
    return loop.await(result).answer();
  }

  private static List<Long> putAt(FakeNode node) {
    return node.received(Request.Put.class).stream()
        .map(put -> put.fragments().rows())
        .flatMap(rows -> IntStream.range(0, rows.count()).mapToObj(rows::event))
        .toList();
  }

  private static void read(FakeNode node, Reply page) {
    node.script = request -> request instanceof Request.Read ? page : null;
  }

  private static void answer(FakeNode node, LongFunction<Byte> codeOfEvent) {
    node.script =
        request -> {
          if (request instanceof Request.CountTotals) {
            return new Reply.Totals(true, List.of());
          }
          FragmentTable rows =
              request instanceof Request.Put put
                  ? put.fragments().rows()
                  : request instanceof Request.Compare compare
                      ? new FragmentTable(compare.table())
                      : null;
          if (rows == null) {
            return null;
          }
          byte[] codes = new byte[rows.count()];
          IntStream.range(0, codes.length)
              .forEach(row -> codes[row] = codeOfEvent.apply(rows.event(row)));
          return new Reply.Answers(codes, 1000, "");
        };
  }
}
