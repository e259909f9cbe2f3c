package org.evbuf.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.support.ByteLimits;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.server.support.Ticks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Puts that come faster than the disk takes them. */
class AdmissionTest {
  private static final int LENGTH = 1 << 19;

  private static final byte SAVED = Answer.SAVED.code();
  private static final byte FULL = Answer.FULL.code();
  private static final byte TAKEN = Reply.Answers.AGAIN;
  private static final byte LATER = Reply.Answers.LATER;

  private LoneNode node =
      LoneNode.formed((1 << 20) + (64 << 10), RunSettings.of(1).withRangeWidth(1 << 20));

  /** How long ago the readout last put anything. */
  private int idleMs;

  private int heldDeadlineMs = 5000;
  private long nextLateEvent = 200_000;

  private List<Supplier<Reply>> putEach(Link link, long firstEvent, int events) {
    return LongStream.range(firstEvent, firstEvent + events)
        .mapToObj(event -> node.ask(link, node.put(event, 1, LENGTH)))
        .toList();
  }

  private static boolean saved(Supplier<Reply> reply) {
    return reply.get() instanceof Reply.Answers answers
        && answers.codes()[0] == Answer.SAVED.code();
  }

  private void pass(int ms) {
    IntStream.range(0, ms / Ticks.TICK_MS).forEach(tick -> node.tick());
  }

  private Request.Put aged(Request.Put put, int waitedMs) {
    return new Request.Put(
        put.group(),
        put.run(),
        put.fragments(),
        new Request.Age(waitedMs, 5000 - waitedMs),
        put.senders());
  }

  private byte[] codes(Request request) {
    return ((Reply.Answers) node.call(request)).codes();
  }

  private int groupOf(long run, long event) {
    RunRecord record = node.map().run(run).orElseThrow();
    return node.map().groupListOf(record)[node.map().placementOf(record).slotOf(event)];
  }

  /** The codes for fragments of these events, which have waited so long in their readout. */
  private byte[] heldOf(long run, int subdetector, int waitedMs, long... events) {
    byte[] table = new byte[events.length * FragmentTable.ROW_BYTES];
    for (int row = 0; row < events.length; row++) {
      FragmentTable.setRow(table, row, events[row], subdetector, Limits.MAX_FRAGMENT_BYTES, 0);
    }
    Request.Age age = new Request.Age(waitedMs, heldDeadlineMs - waitedMs);
    int group = groupOf(run, events[0]);
    Request.HeldBatch batch = new Request.HeldBatch(group, run, table, age, List.of());
    Supplier<Reply> reply = node.ask(node.connect(), new Request.Held(List.of(batch), 0, idleMs));
    // Only an overloaded node lets its answer wait.
    for (int tick = 0; reply.get() == null && tick < Ticks.PER_SECOND; tick++) {
      overload(Ticks.TICK_MS);
    }
    return ((Reply.Shed) reply.get()).batches().get(0).codes();
  }

  /** Each event is more than the node saves within a deadline. */
  private byte[] held(int subdetector, int waitedMs, long... events) {
    return heldOf(1, subdetector, waitedMs, events);
  }

  /** All puts have waited 2.9 s of their 5. */
  private void overload(int ms) {
    for (int i = 0; i < 10 * ms / Ticks.TICK_MS; i++) {
      assertThat(codes(aged(node.put(100_000 + i, 1, 1), 2900))).containsExactly(SAVED);
      pass(i % 10 == 0 ? Ticks.TICK_MS : 0);
    }
  }

  /** A late put lies long in its socket, so it is the node that is the limit. */
  private void saturate() {
    putAfter(node::freeze);
  }

  /** The node is awake meanwhile, so it is the put's link that is slow. */
  private void putOverASlowLink() {
    putAfter(this::pass);
  }

  private void putAfter(IntConsumer transit) {
    long lightRun = 9;
    if (node.map().run(lightRun).isEmpty()) {
      node.call(new Request.OpenRun(lightRun, RunSettings.of(1).withRangeWidth(1 << 20)));
    }
    int group = groupOf(lightRun, nextLateEvent);
    Link link = node.connect();
    for (int transitMs : new int[] {0, SaveRate.QUEUE_MS}) {
      Request.Put put = node.put(nextLateEvent++, 1, transitMs * 500);
      Request.Age age = new Request.Age(2900, 2100, 1_000_000);
      transit.accept(transitMs);
      assertThat(node.ask(link, new Request.Put(group, lightRun, put.fragments(), age, List.of())))
          .matches(AdmissionTest::saved);
    }
    node.tick();
  }

  /** For so many spells of 0.6 s. */
  private void stayOverloaded(int spells) {
    IntStream.range(0, spells).forEach(spell -> saturate());
  }

  @Test
  void aRangeFromManyReadoutsPassesWithoutWaiting() {
    LoneNode roomy = LoneNode.formed(8 << 20, RunSettings.of(1).withRangeWidth(1 << 20));
    roomy.stallDisk(true);
    Set<CoverageMark> reached = ConcurrentHashMap.newKeySet();
    CoverageMark.observe((path, group) -> reached.add(path));
    List<Supplier<Reply>> replies =
        IntStream.range(0, 400)
            .mapToObj(i -> roomy.ask(roomy.connect(), roomy.put(i, 1, 26_000)))
            .toList();
    assertThat(reached).doesNotContain(CoverageMark.PUT_WAITED);
    roomy.stallDisk(false);
    assertThat(replies).allMatch(AdmissionTest::saved);
  }

  @Test
  void onlyAReadoutBeyondItsCreditIsPaused() {
    LoneNode.FakeLink greedy = node.connect();
    LoneNode.FakeLink modest = node.connect();
    node.stallDisk(true);
    List<Supplier<Reply>> replies = new ArrayList<>(putEach(greedy, 0, 100));
    replies.addAll(putEach(modest, 100, 1));
    assertThat(greedy.paused).isTrue();
    assertThat(modest.paused).isFalse();
    pass(1000);
    assertThat(replies).allMatch(reply -> reply.get() == null);

    node.stallDisk(false);
    assertThat(replies).allMatch(AdmissionTest::saved);
    assertThat(greedy.paused).isFalse();
  }

  @Test
  void creditFollowsALinksBytes() {
    Link heavy = node.connect();
    putEach(heavy, 0, 8);
    Reply light = putEach(node.connect(), 8, 1).get(0).get();
    Reply last = putEach(heavy, 9, 1).get(0).get();
    assertThat(((Reply.Answers) light).creditBytes())
        .isBetween(Limits.FIRST_CREDIT_BYTES, ByteLimits.DEFAULT.putWindow() / 6);
    assertThat(((Reply.Answers) last).creditBytes())
        .isGreaterThan(ByteLimits.DEFAULT.putWindow() * 5 / 6);
  }

  @Test
  void theRangeThatCameFirstGoesInFirst() {
    node.stallDisk(true);
    putEach(node.connect(), 0, 30);
    putEach(node.connect(), 200, 1);
    putEach(node.connect(), 100, 2);
    putEach(node.connect(), 201, 1);
    node.stallDisk(false);
    pass(2000);

    Request claim = new Request.Claim(Queue.READY, 64, 10_000, 1, Selection.of());
    assertThat(((Reply.Claimed) node.call(claim)).grants().stream().map(Grant::event))
        .endsWith(200L, 201L, 100L, 101L);
  }

  @Test
  void aStuckGroupAnswersRetriesAtOnceAndRefusesTheRestBeforeTheirDeadline() {
    node.call(node.put(0, 1, LENGTH));
    LoneNode.FakeLink readout = node.connect();
    node.stallDisk(true);
    putEach(readout, 100, 30);
    assertThat(node.ask(readout, node.put(0, 1, LENGTH))).matches(AdmissionTest::saved);
    Supplier<Reply> withRetry = node.ask(readout, aged(node.put(0, 2, LENGTH), 4000));
    pass(400);
    assertThat(withRetry.get()).isNull();
    pass(200);
    assertThat(((Reply.Answers) withRetry.get()).codes()).containsExactly(SAVED, FULL);
  }

  @Test
  void aLastingOverloadShedsEventsThatHaveNotBegunForAWhile() {
    node = LoneNode.formed(1 << 20, RunSettings.of(2).withRangeWidth(1 << 20));

    node.call(node.put(1, 1, 1));
    overload(1500);
    saturate();
    assertThat(held(1, 3500, 0, 1)).as("the second has begun").containsExactly(FULL, TAKEN);
    assertThat(held(0, 0, 0)).as("another readout").containsExactly(FULL);
    assertThat(codes(node.put(0, 1, 1))).containsExactly(FULL);

    Request.Put first = node.put(1, 1, 1);
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, 1, 1, 1, first.fragments().rows().hash(0));
    Fragments second = new Fragments(table, first.fragments().values());
    assertThat(codes(new Request.Put(first.group(), first.run(), second)))
        .as("the rest of a begun event")
        .containsExactly(SAVED);

    pass(5100);
    assertThat(codes(node.put(0, 1, 1))).containsExactly(SAVED);
  }

  /** More than the node saves within a deadline. */
  private static long[] manyEvents(long step) {
    return LongStream.rangeClosed(1, 100).map(index -> index * step).toArray();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 400, 7_919})
  void allReadoutsHearTheSameOfEachEventHoweverFarApart(long step) {
    node = LoneNode.formed(1 << 20, RunSettings.of(2).withRangeWidth(1 << 20));
    overload(1500);
    saturate();

    byte[] codes = held(0, 0, manyEvents(step));
    assertThat(codes).startsWith(TAKEN).endsWith(FULL);
    assertThat(held(1, 0, manyEvents(step))).isEqualTo(codes);
  }

  @Test
  void whatIsShedInTheReadoutsIsReportedAsShed() {
    overload(1500);
    saturate();
    assertThat(held(0, 0, manyEvents(1))).endsWith(FULL);
    pass(1000);
    NodeReport report = ((Reply.Description) node.call(new Request.Describe())).report();
    assertThat(
            Arrays.stream(report.recent().decode())
                .mapToLong(second -> second[Count.SHED_FRAGMENTS.ordinal()])
                .sum())
        .isPositive()
        .isEqualTo(report.counters().refusedFragments());
  }

  @Test
  void whatADeadReadoutOwesHoldsNothingBackForLong() {
    overload(1500);
    saturate();
    assertThat(held(0, 0, manyEvents(1))).endsWith(FULL);
    for (int event = 200; event < 203; event++) {
      assertThat(held(0, 0, event)).containsExactly(FULL);
      stayOverloaded(1);
    }
    stayOverloaded(1);
    assertThat(held(0, 0, 300)).containsExactly(TAKEN);
  }

  @Test
  void whatAReadoutHasYetToNameIsOwedUntilItsDeadline() {
    node = LoneNode.formed(1 << 20, RunSettings.of(2).withRangeWidth(1 << 20));
    overload(1500);
    stayOverloaded(4);
    assertThat(held(1, 0, 50_000)).as("it shows its fragments' size").containsExactly(TAKEN);
    saturate();
    assertThat(codes(aged(node.put(0, 100, 1), 10))).startsWith(SAVED).endsWith(FULL);
    for (int event = 200; event < 205; event++) {
      stayOverloaded(1);
      assertThat(held(0, 0, event)).as("event " + event).containsExactly(FULL);
    }
    stayOverloaded(1);
    assertThat(held(0, 0, 300)).containsExactly(TAKEN);
  }

  @Test
  void whatIsPastItsDeadlineIsOwedNoLonger() {
    node = LoneNode.formed(1 << 20, RunSettings.of(2).withRangeWidth(1 << 20));
    overload(1500);
    saturate();
    int waitedMs = 2_600;
    assertThat(held(0, waitedMs, manyEvents(1))).startsWith(TAKEN).endsWith(FULL);
    for (int ageMs = waitedMs; ageMs < 5_000; ageMs += 900) {
      held(0, 0, ageMs + 10_000);
      stayOverloaded(1);
    }
    assertThat(held(0, 0, 300)).as("a new event, once those have expired").containsExactly(TAKEN);
  }

  @Test
  void sheddingEndsOnceTheNodeHasTimeHoweverOldAndLongTheBacklog() {
    overload(1500);
    saturate();
    assertThat(held(0, 3500, manyEvents(1))).containsOnly(FULL);

    for (int list = 2; list <= 4; list++) {
      overload(700);
      assertThat(held(0, 3500, manyEvents(1000L * list + 1))).containsOnly(TAKEN);
    }
    assertThat(held(0, 0, manyEvents(1))).as("the resends").containsOnly(TAKEN);
  }

  @Test
  void eventsWithALongDeadlineWaitUntilThatIsNear() {
    overload(1500);
    saturate();
    heldDeadlineMs = 60_000;
    assertThat(held(0, 45_000, manyEvents(1))).startsWith(TAKEN).endsWith(LATER);
    saturate();
    assertThat(held(0, 56_000, manyEvents(1))).endsWith(FULL);
  }

  @Test
  void aTriggerThatHasPausedIsNotShedForAnotherThatGoesOn() {
    overload(1500);
    saturate();
    assertThat(held(0, 0, manyEvents(1))).endsWith(FULL);

    idleMs = 2000;
    assertThat(held(0, 2000, manyEvents(401))).containsOnly(LATER);
  }

  @Test
  void aReadoutsSlowLinkAndOldBacklogHoldNoWorkerBack() {
    for (int put = 0; put < 20; put++) {
      putOverASlowLink();
    }

    Request claim = new Request.Claim(Queue.READY, 1, 10_000, 1, Selection.of());
    for (int claims = 0; claims < 10; claims++) {
      assertThat(node.ask(node.connect(), claim).get()).isInstanceOf(Reply.Claimed.class);
    }
  }

  @Test
  void aBusyNodeShedsNothingThatItWillSaveInTime() {
    overload(1500);
    saturate();
    assertThat(held(0, 1000, 0)).containsExactly(TAKEN);
  }

  @Test
  void whatATriggerPutBeforeItPausedOnlyWaits() {
    overload(1500);
    saturate();
    idleMs = 2000;
    assertThat(held(0, 2000, manyEvents(1))).startsWith(TAKEN).endsWith(LATER);
  }

  @Test
  void norDoesOneThatWaitsForItsReadouts() {
    overload(1500);
    assertThat(held(0, 3500, manyEvents(1))).containsOnly(TAKEN);
  }

  @Test
  void nothingIsShedBeforeTheTriggerCouldHaveObeyedTheBusySignal() {
    saturate();
    assertThat(held(0, 3500, manyEvents(1))).containsOnly(TAKEN);
  }

  @Test
  void aShortRushOfLatePutsShedsNothing() {
    overload(500);
    assertThat(held(0, 3500, manyEvents(1))).containsOnly(TAKEN);
  }

  @Test
  void norDoesItOnASaturatedNodeUntilItLasts() {
    saturate();
    overload(500);
    assertThat(held(0, 3500, manyEvents(1))).doesNotContain(FULL);
    overload(1000);
    saturate();
    assertThat(held(0, 3500, manyEvents(400))).endsWith(FULL);
  }

  @Test
  void aLoneLateReadoutShedsNothing() {
    for (int i = 0; i < 1000; i++) {
      assertThat(codes(aged(node.put(1000 + i, 1, 1), i % 10 == 0 ? 4000 : 0)))
          .containsExactly(SAVED);
      pass(i % 10 == 0 ? Ticks.TICK_MS : 0);
    }
    putOverASlowLink();
    assertThat(held(0, 3500, manyEvents(1))).containsOnly(TAKEN);
    overload(800);
    assertThat(held(0, 3500, manyEvents(1001))).containsOnly(TAKEN);
  }

  @Test
  void aFewBytesAreNotShedForAnotherRunsBacklog() {
    long light = 2;
    node.call(new Request.OpenRun(light, RunSettings.of(1)));
    overload(1500);
    saturate();
    assertThat(held(0, 1000, manyEvents(1))).endsWith(FULL);

    assertThat(heldOf(light, 0, 1000, 0)).containsExactly(TAKEN);
  }

  @Test
  void aWaitingPutIsRefusedOnceACommitWouldOutlastItsDeadline() {
    Link link = node.connect();
    for (int event = 0; event < 8; event++) {
      node.stallDisk(true);
      putEach(link, event, 1);
      pass(1500);
      node.stallDisk(false);
      node.tick();
    }
    node.stallDisk(true);
    putEach(link, 8, 40);
    Supplier<Reply> late = node.ask(link, aged(node.put(48, 1, LENGTH), 2800));
    pass(1500);
    node.stallDisk(false);
    node.tick();
    assertThat(((Reply.Answers) late.get()).codes()).containsExactly(FULL);
  }
}
