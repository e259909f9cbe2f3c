package org.evbuf.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RENEW;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Network;
import org.evbuf.simulator.world.SeededRandom;
import org.evbuf.simulator.world.Timeline;
import org.evbuf.simulator.world.Violation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Histories that break a promise, told to the checker with no cluster behind them. */
class CheckerTest {
  private static final Key KEY = new Key(1, 5, 0);
  private static final byte[] ONE = {1, 1};
  private static final byte[] OTHER = {2, 2};
  private static final int LEASE_MS = 1_000;

  private static final class OneGroup implements Checker.Groups {
    @Override
    public int groupOf(long run, long event) {
      return 1;
    }

    @Override
    public long deletedEventsKept() {
      return 100;
    }

    @Override
    public long termOfIssuer(long token) {
      return 1;
    }
  }

  private final Timeline timeline = new Timeline(null);
  private final Checker checker = new Checker(timeline, new OneGroup(), Coverage.start());
  private final Network network = new Network(timeline, new SeededRandom(1));
  private final Host worker = network.addHost("worker", Role.WORKER);
  private final Host owner = network.addHost("owner", Role.NODE);

  @BeforeEach
  void openRun() {
    checker.open(1, RunSettings.of(1)).run();
  }

  @Test
  void twoValuesForOneKey() {
    save();
    assertCaught(() -> checker.put(KEY, OTHER).accept(Answer.SAVED), "two values");
  }

  @Test
  void identicalRetryRefused() {
    save();
    assertCaught(() -> checker.put(KEY, ONE).accept(Answer.CONFLICT), "no other value");
  }

  @Test
  void readMissesWhatWasSavedBeforeItButNotWhatWasSavedDuringIt() {
    Consumer<List<Fragment>> overlapping = read();
    save();
    overlapping.accept(List.of());
    assertCaught(() -> read().accept(List.of()), "missed");
  }

  @Test
  void partialValue() {
    save();
    assertCaught(() -> read().accept(List.of(new Fragment(5, 0, new byte[] {1}))), "nobody sent");
  }

  @Test
  void refusedPutStoredAfterAll() {
    checker.put(KEY, ONE).accept(Answer.FULL);
    assertCaught(() -> read().accept(List.of(new Fragment(5, 0, ONE))), "always refused");
  }

  @Test
  void claimOfAnEventThatLacksAFragment() {
    assertCaught(() -> claim(10, 1), "without fragment 0");
  }

  @Test
  void secondClaimWhileTheFirstLeaseRuns() {
    save();
    claim(10, 1);
    assertCaught(() -> claim(11, 2), "before its lease ran out");
  }

  @Test
  void staleTokenAccepted() {
    save();
    Grant stale = claim(10, 1);
    timeline.runFor(LEASE_MS);
    claim(11, 2);
    assertCaught(() -> checker.act(stale, RENEW).accept(Answer.OK), "stale token");
    assertCaught(() -> checker.act(stale, DELETE).accept(Answer.OK), "stale token");
    assertCaught(() -> checker.fencedRead(stale).accept(Answer.OK), "stale token");
  }

  @Test
  void finishedEventReturns() {
    save();
    checker.act(claim(10, 1), DELETE).accept(Answer.OK);
    assertCaught(() -> claim(11, 2), "after its deletion");
  }

  @Test
  void keptEventGoesToAFilterAgain() {
    save();
    checker.act(claim(10, 1), KEEP).accept(Answer.OK);
    assertCaught(() -> claim(11, 2), "after it was kept");
  }

  @Test
  void savedEventIsOwedUntilADeleteMayHaveWorked() {
    save();
    Grant grant = claim(10, 1);
    checker.act(grant, DELETE).accept(Answer.NO_MAJORITY);
    assertThat(checker.unfinished()).containsExactly("event 1/5");
    checker.act(grant, DELETE).accept(Answer.OK);
    assertThat(checker.unfinished()).isEmpty();
  }

  @Test
  void claimBothTakenBackAndDeleted() {
    save();
    Grant grant = claim(10, 1);
    Consumer<Answer> delete = checker.act(grant, DELETE);
    checker
        .takeBack(1, 5)
        .accept(Optional.of(new HeldEvent.Holder(1, "", Queue.READY, 10, 1, 0, LEASE_MS)));
    assertCaught(() -> delete.accept(Answer.OK), "was taken back");
  }

  @Test
  void deleteGetsFullOnlyInAnOverload() {
    save();
    Grant grant = claim(10, 1);
    checker.refusals().enforce();
    Runnable end = checker.refusals().overload.lastsUntil(() -> {});
    checker.act(grant, DELETE).accept(Answer.FULL);
    end.run();
    timeline.runFor(6_000);
    assertCaught(() -> checker.act(grant, DELETE).accept(Answer.FULL), "in no overload");
  }

  @Test
  void readGetsDamagedOnlyNearAFault() {
    RefusalRules refusals = checker.refusals();
    refusals.enforce();
    refusals.copiesOutOfReach.occurs();
    timeline.runFor(6_000);
    turnAwayARead();
    refusals.onEndedFetching(worker, "a read that began at the fault", 0, 300);
    refusals.onDamaged("a read that began at the fault", 0);
    assertCaught(
        () -> refusals.onEndedFetching(worker, "a later read", 6_000, 300), "with a copy in reach");
    assertCaught(() -> refusals.onDamaged("a later read", 6_000), "with a copy in reach");
  }

  @Test
  void readLacksItsPayloadWithoutAFaultOnlyWhileItsOwnerGetsNewPayloadsOfIt() {
    RefusalRules refusals = checker.refusals();
    refusals.enforce();
    turnAwayARead();
    supply(KEY.event() + 1);
    assertCaught(
        () -> refusals.onEndedFetching(worker, "the read", 0, 300), "with a copy in reach");

    supply(KEY.event());
    refusals.onEndedFetching(worker, "the read", 0, 300);
    assertCaught(() -> refusals.onDamaged("the read", 0), "got DAMAGED");

    turnAwayARead();
    supply(KEY.event());
    assertCaught(
        () -> refusals.onEndedFetching(worker, "the read", 0, 300), "with a copy in reach");
  }

  @Test
  void aFetchDoesNotExcuseAnEndBeforeTheDeadline() {
    RefusalRules refusals = checker.refusals();
    refusals.enforce();
    turnAwayARead();
    supply(KEY.event());
    assertCaught(
        () -> refusals.onEndedFetching(worker, "the read", 0, 1_000), "with a copy in reach");
  }

  @Test
  void readThatNoOwnerTurnedAwayMayNotLackItsPayload() {
    checker.refusals().enforce();
    assertCaught(
        () -> checker.refusals().onEndedFetching(worker, "the read", 0, 300),
        "with a copy in reach");
  }

  private void turnAwayARead() {
    Request read =
        new Request.Read(1, KEY.run(), KEY.event(), 0, KEY.event(), 0, Selection.ALL, 0, 100);
    AwaitedFetches fetches = checker.refusals().fetches;
    fetches.onSend(worker, owner, new Call(1, 1, read));
    fetches.onSend(owner, worker, new Response(1, new Reply.Busy(Answer.DAMAGED, "")));
    timeline.runFor(300);
  }

  private void supply(long event) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, event, 0, ONE.length, 0);
    Fragments fragments = new Fragments(ByteBufUtil.getBytes(table), Unpooled.wrappedBuffer(ONE));
    checker
        .refusals()
        .fetches
        .onSupplied(owner, new PeerMessage.HavePayloads(1, 1, KEY.run(), fragments));
  }

  private void save() {
    checker.put(KEY, ONE).accept(Answer.SAVED);
  }

  private Consumer<List<Fragment>> read() {
    return checker.read(1, Span.ofEvents(0, 9), Selection.ALL);
  }

  private Grant claim(long token, int attempt) {
    int[] none = {};
    Grant grant =
        new Grant(
            1,
            5,
            token,
            attempt,
            attempt,
            1,
            Incomplete.NO,
            none,
            none,
            false,
            Optional.empty(),
            List.of(),
            false,
            0,
            false,
            0);
    checker.claim(Queue.READY, LEASE_MS).accept(grant);
    return grant;
  }

  private static void assertCaught(Runnable history, String complaint) {
    assertThatThrownBy(history::run).isInstanceOf(Violation.class).hasMessageContaining(complaint);
  }
}
