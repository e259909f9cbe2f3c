package org.evbuf.audit.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.protocol.Action.Kind.DELETE;
import static org.evbuf.protocol.Action.Kind.KEEP;
import static org.evbuf.protocol.Action.Kind.RELEASE;
import static org.evbuf.protocol.Action.Kind.RENEW;
import static org.evbuf.protocol.Answer.CONFLICT;
import static org.evbuf.protocol.Answer.EVENT_CLOSED;
import static org.evbuf.protocol.Answer.FINISHED;
import static org.evbuf.protocol.Answer.FULL;
import static org.evbuf.protocol.Answer.INVALID;
import static org.evbuf.protocol.Answer.NO_MAJORITY;
import static org.evbuf.protocol.Answer.OK;
import static org.evbuf.protocol.Answer.RUN_CLOSED;
import static org.evbuf.protocol.Answer.SAVED;
import static org.evbuf.protocol.Answer.STALE_TOKEN;
import static org.evbuf.protocol.Answer.TOO_LATE;
import static org.evbuf.protocol.Answer.UNKNOWN;
import static org.evbuf.protocol.Queue.KEPT;
import static org.evbuf.protocol.Queue.READY;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.evbuf.audit.history.Entry;
import org.evbuf.audit.history.Event;
import org.evbuf.audit.history.Interval;
import org.evbuf.audit.history.Offer;
import org.evbuf.audit.history.Value;
import org.evbuf.protocol.Action.Kind;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

/** Each rule fires on an honest history that is doctored by one false entry. */
class CheckerTest {
  private static final Event WHOLE = new Event(1, 7);
  private static final Event HALF = new Event(1, 8);
  private static final Event NEW = new Event(1, 9);
  private static final Value A = new Value(WHOLE.key(0), 10, 1);
  private static final Value B = new Value(WHOLE.key(1), 10, 2);
  private static final Value NOT_A = new Value(WHOLE.key(0), 10, 3);
  private static final Value C = new Value(HALF.key(0), 0, 0);
  private static final Value LATE = new Value(HALF.key(1), 10, 4);
  private static final Value FRESH = new Value(NEW.key(0), 10, 5);

  /** Leases last 100 ms, and the retry window 1,000. */
  private static final List<Entry> HONEST =
      List.of(
          new Entry.Open(at(0), 1, new RunSettings(2, 4, 0, 1000, 1000, 3)),
          put(10, A, SAVED),
          put(15, B, UNKNOWN),
          put(20, NOT_A, CONFLICT),
          put(25, C, SAVED),
          put(30, LATE, FULL),
          read(40, A, B, C),
          claim(100, READY, 10, 1, A, B),
          act(150, RENEW, 10, OK),
          claim(300, READY, 20, 2, A, B),
          act(310, DELETE, 10, STALE_TOKEN),
          act(320, KEEP, 20, OK),
          claim(400, KEPT, 30, 1, A, B),
          act(410, KEEP, 20, OK),
          act(420, DELETE, 30, OK),
          put(430, A, SAVED),
          new Entry.Mark(at(500), HALF, HALF, OK),
          put(510, LATE, EVENT_CLOSED),
          halfClaim(520, Incomplete.MARKED, List.of(1)),
          new Entry.Act(at(530), DELETE, HALF, 40, "", OK),
          new Entry.Outage(new Interval(600_000, 700_000)),
          new Entry.Close(at(800), 1, OK),
          put(810, FRESH, RUN_CLOSED),
          put(820, FRESH, TOO_LATE),
          put(1500, A, FINISHED),
          put(1505, A, TOO_LATE),
          act(1510, DELETE, 30, FINISHED),
          act(1520, KEEP, 20, FINISHED),
          read(1600),
          count(new Ledger(2, 0, 0, 0, 0, 0, 1, 1, 1, 0)));

  @Test
  void anHonestHistoryPasses() {
    assertThat(Checker.check(HONEST)).isEmpty();
  }

  @TestFactory
  Stream<DynamicTest> falsePutsAndReadsAreCaught() {
    return Stream.of(
        caught("a key had two values", put(50, NOT_A, SAVED)),
        caught("CONFLICT with nothing", put(50, A, CONFLICT)),
        caught("CONFLICT with nothing", put(50, FRESH, CONFLICT)),
        caught("FINISHED inside the retry window", put(1000, A, FINISHED)),
        caught("FINISHED inside the retry window", put(1700, FRESH, FINISHED)),
        caught("TOO_LATE while the group could tell", put(1000, A, TOO_LATE)),
        caught("TOO_LATE while the group could tell", put(5, FRESH, TOO_LATE)),
        caught("a stored key was refused", put(900, A, RUN_CLOSED)),
        caught("refused as closed while open", put(5, FRESH, RUN_CLOSED)),
        caught("refused as closed while open", put(5, FRESH, EVENT_CLOSED)),
        caught("a valid put got a wrong answer", put(50, A, INVALID)),
        caught("saved after its run was closed", put(900, FRESH, SAVED)),
        caught("saved after its event was marked", put(515, LATE, SAVED)),
        caught("saved without a majority", put(650, FRESH, SAVED)),
        caught("an event was never finished", put(50, FRESH, SAVED)),
        caught("a claim lacked a saved fragment", put(50, LATE, SAVED)),
        caught("a refused value was stored", read(50, A, B, C, LATE)),
        caught("a value that nobody put", read(50, A, new Value(B.key(), 5, 9), C)),
        caught("a saved fragment was left out", read(50, A, B)),
        caught("a saved fragment was left out", read(50, A, C)),
        caught("a key out of order or outside the span", read(50, B, A, C)),
        caught(
            "a key out of order or outside the span",
            new Entry.Read(at(50), A.key(), A.key(), List.of(A, B))),
        caught("a deleted event was read", read(450, A, B, C)));
  }

  @TestFactory
  Stream<DynamicTest> falseClaimsAndActionsAreCaught() {
    Offer quarantined = new Offer(WHOLE, 25, 0, Incomplete.NO, List.of(), true, "", List.of(A, B));
    return Stream.of(
        caught("a wrong list of what is missing", halfClaim(505, Incomplete.MARKED, List.of())),
        caught("incomplete without a cause", halfClaim(50, Incomplete.NO, List.of(1))),
        caught("incomplete without a cause", halfClaim(50, Incomplete.MARKED, List.of(1))),
        caught("incomplete without a cause", halfClaim(50, Incomplete.RUN_CLOSED, List.of(1))),
        caught("incomplete without a cause", halfClaim(50, Incomplete.TIMED_OUT, List.of(1))),
        caught("incomplete without a cause", halfClaim(27, Incomplete.SPACE, List.of(1))),
        caught("a token or attempt didn't rise", claim(280, READY, 10, 1, A, B)),
        caught("a token or attempt didn't rise", claim(280, READY, 5, 0, A, B)),
        caught("a token or attempt didn't rise", claim(280, READY, 15, 1, A, B)),
        caught("claimed during a lease", claim(220, READY, 15, 2, A, B)),
        caught("claimed after its delete", claim(600, KEPT, 35, 2, A, B)),
        caught("a filter got a kept event", claim(350, READY, 25, 3, A, B)),
        caught("an archiver got what nobody kept in that stream", claim(50, KEPT, 5, 1, A, B)),
        caught("a kept event was quarantined", new Entry.Claim(at(350), KEPT, 10, quarantined)),
        caught("a stale token was accepted", act(305, DELETE, 10, OK)),
        caught("a stale token was accepted", act(330, RELEASE, 20, OK)),
        caught("a stale token was accepted", tokenRead(305, OK, A, B)),
        caught("a claim lacked a saved fragment", tokenRead(110, OK, A)),
        caught("one token both kept and deleted", act(320, DELETE, 20, OK)),
        caught("a token was refused during its lease", act(220, RENEW, 10, STALE_TOKEN)),
        caught("a token was refused during its lease", tokenRead(110, STALE_TOKEN)),
        caught("a winning token was called stale", act(900, DELETE, 30, STALE_TOKEN)),
        caught("a winning token was called stale", act(5000, DELETE, 30, STALE_TOKEN)),
        caught("a winning token was called stale", act(5000, KEEP, 20, STALE_TOKEN)),
        caught("a repeat was refused", act(1400, DELETE, 30, FINISHED)),
        caught("an action got FINISHED inside the retry window", act(110, RENEW, 10, FINISHED)),
        caught("a valid action got a wrong answer", act(110, RENEW, 10, FULL)),
        caught("the counts are off", count(new Ledger(3, 0, 0, 0, 0, 0, 2, 1, 1, 0))),
        caught("the counts are off", count(new Ledger(2, 0, 0, 0, 0, 0, 2, 0, 1, 0))),
        caught("a stall", new Entry.Stall(at(50), "no answer")));
  }

  @TestFactory
  Stream<DynamicTest> falseAnswersToOperatorsAreCaught() {
    return Stream.of(
        caught("a claim ended twice", takeBack(315, OK, OptionalLong.of(20))),
        caught("a stale token was accepted", takeBack(120, OK, OptionalLong.of(10))),
        caught("a valid claim wasn't taken back", takeBack(120, OK, OptionalLong.empty())),
        caught("claimed after its discard", new Entry.Discard(at(200), 1, OK)),
        caught("a stale token was accepted", new Entry.Discard(at(305), 1, OK)),
        caught("a deleted event was read", new Entry.Discard(at(35), 1, OK)));
  }

  @Test
  void onlyAnOrderThatMayHaveWorkedExcusesAShortLease() {
    Entry refused = act(200, RELEASE, 10, STALE_TOKEN);
    String rule = "a token was refused during its lease";
    assertThat(broken(refused)).containsExactly(rule);
    assertThat(broken(refused, takeBack(190, UNKNOWN, OptionalLong.empty()))).isEmpty();
    assertThat(broken(refused, takeBack(50, UNKNOWN, OptionalLong.empty()))).containsExactly(rule);
    assertThat(broken(refused, takeBack(190, NO_MAJORITY, OptionalLong.empty())))
        .containsExactly(rule);
    assertThat(broken(refused, new Entry.Discard(at(190), 1, UNKNOWN))).isEmpty();
    assertThat(broken(refused, new Entry.Discard(at(190), 1, NO_MAJORITY))).containsExactly(rule);
  }

  @Test
  void aDiscardEndsUnfilteredEventsButSparesKeptOnes() {
    List<Entry> history =
        new ArrayList<>(HONEST.stream().filter(e -> e.when().endUs() < 330_000).toList());
    history.add(new Entry.Discard(at(340), 1, OK));
    history.add(read(350, A, B));
    history.add(claim(400, KEPT, 30, 1, A, B));
    history.add(act(420, DELETE, 30, OK));
    assertThat(rules(history, count(new Ledger(2, 0, 0, 0, 0, 0, 0, 1, 1, 1)))).isEmpty();
    assertThat(rules(history, count(new Ledger(2, 0, 0, 0, 0, 0, 1, 1, 1, 0))))
        .containsExactly("the counts are off");
    assertThat(rules(history, count(new Ledger(3, 0, 0, 0, 0, 0, 0, 1, 1, 2))))
        .containsExactly("the counts are off");
    assertThat(rules(history, read(360))).containsExactly("a saved fragment was left out");
  }

  @Test
  void aRetryNeedsNoRoomEvenInAnOverload() {
    assertThat(broken(new Entry.Overload(new Interval(45_000, 55_000)), put(50, A, FULL)))
        .containsExactly("a stored key was refused");
  }

  @Test
  void aRetryGetsNoMajorityOnlyIfItsOwnerFallsSilent() {
    Entry retry = new Entry.Put(new Interval(2_000_000, 2_800_000), A, NO_MAJORITY);
    assertThat(broken(retry)).isEmpty();
    assertThat(broken(retry, get(2200), get(2600))).isEmpty();
    assertThat(broken(retry, get(2200), get(2400))).isEmpty();
    assertThat(broken(retry, get(2200), get(2400), get(2600)))
        .containsExactly("NO_MAJORITY while an owner answered");
  }

  @Test
  void onlyAnOverloadShrinksTheDefaultRetryWindowAndNeverBelow15Seconds() {
    Entry overload = new Entry.Overload(new Interval(0, 1_000_000));
    for (LongFunction<Entry> repeat :
        List.<LongFunction<Entry>>of(
            ms -> put(ms, A, FINISHED), ms -> act(ms, DELETE, 30, FINISHED))) {
      List<Entry> history =
          new ArrayList<>(HONEST.stream().filter(e -> e.when().endUs() < 1_000_000).toList());
      history.set(0, new Entry.Open(at(0), 1, RunSettings.of(2)));
      history.add(repeat.apply(16_000));
      assertThat(Checker.check(history)).isNotEmpty();
      history.add(overload);
      assertThat(Checker.check(history)).isEmpty();
      List<Entry> shorter = new ArrayList<>(history);
      shorter.set(0, new Entry.Open(at(0), 1, new RunSettings(2, 4, 0, 1000, 60_000, 3)));
      assertThat(Checker.check(shorter)).isNotEmpty();
      history.add(repeat.apply(15_000));
      assertThat(Checker.check(history)).isNotEmpty();
    }
  }

  @Test
  void byDefaultNeitherAgeNorAFullBufferExcusesAnIncompleteEvent() {
    for (Incomplete reason : Incomplete.values()) {
      List<Entry> history =
          List.of(
              new Entry.Open(at(0), 1, RunSettings.of(2)),
              put(25, C, SAVED),
              put(30, LATE, FULL),
              halfClaim(3_600_000, reason, List.of(1)));
      assertThat(rules(history)).as("%s", reason).containsExactly("incomplete without a cause");
    }
  }

  @Test
  void aVerdictInDoubtThatWonIsNeverCalledStale() {
    for (Entry.Act won : List.of(act(320, KEEP, 20, OK), act(420, DELETE, 30, OK))) {
      List<Entry> history = new ArrayList<>(HONEST);
      history.removeIf(e -> e instanceof Entry.Act act && act.token() == won.token());
      history.add(act(won.when().startUs() / 1000, won.kind(), won.token(), UNKNOWN));
      assertThat(Checker.check(history)).isEmpty();
      history.add(act(900, won.kind(), won.token(), STALE_TOKEN));
      assertThat(Checker.check(history))
          .extracting(Violation::rule)
          .containsExactly("a winning token was called stale");
    }
  }

  @Test
  void aMinorityMayHoldPutsUpForItsBoundAndNoLonger() {
    assertThat(stalled(List.of(0, 1, 2, 3, 4))).isEmpty();
    assertThat(stalled(List.of(0, 1, 2, 4, 5, 6))).isEmpty();
    assertThat(stalled(List.of(7, 8, 9, 10, 11, 12))).containsExactly("a fault stalled puts");
    assertThat(stalled(List.of(21, 22, 23, 24, 25, 26))).isEmpty();
  }

  @Test
  void refusalsAreAStallWhileTheBufferHasAmpleRoom() {
    List<Integer> seconds = List.of(7, 8, 9, 10, 11, 12);
    assertThat(stalled(seconds, FULL, pause(false))).isEmpty();
    assertThat(stalled(seconds, FULL, pause(true))).containsExactly("a fault stalled puts");
  }

  @Test
  void anOverloadExcusesNoStallAfterItsEnd() {
    Entry overload = new Entry.Overload(new Interval(0, 6_500_000));
    assertThat(stalled(List.of(1, 2, 3, 4, 5, 6, 7), UNKNOWN, pause(true), overload)).isEmpty();
    assertThat(stalled(List.of(7, 8, 9, 10, 11, 12), UNKNOWN, pause(true), overload))
        .containsExactly("a fault stalled puts");
  }

  /** It lasts the first 20 seconds. */
  private static Entry pause(boolean ampleRoom) {
    return new Entry.MinorityFault(new Interval(0, 20_000_000), "PAUSE", 5000, ampleRoom);
  }

  private static List<String> stalled(List<Integer> seconds) {
    return stalled(seconds, UNKNOWN, pause(false));
  }

  /** Puts get the answer for each of these seconds. */
  private static List<String> stalled(List<Integer> seconds, Answer answer, Entry... faults) {
    List<Entry> history = new ArrayList<>(List.of(HONEST.get(0)));
    history.addAll(List.of(faults));
    for (long second : seconds) {
      Interval when = new Interval(second * 1_000_000, (second + 1) * 1_000_000);
      history.add(new Entry.Put(when, FRESH, answer));
    }
    return rules(history);
  }

  @Test
  void aGaugeMayWarmUpButNotGoOnGrowing() {
    assertThat(Growth.of("files", List.of(10L, 50L, 90L, 100L, 99L, 140L, 101L, 98L)).violations())
        .isEmpty();
    assertThat(Growth.of("files", List.of(10L, 20L, 30L, 40L, 50L, 60L, 70L, 80L)).violations())
        .extracting(Violation::promise)
        .containsExactly(Promise.BOUNDED);
  }

  private static DynamicTest caught(String rule, Entry lie) {
    return DynamicTest.dynamicTest(rule, () -> assertThat(broken(lie)).contains(rule));
  }

  /** The rules that the honest history breaks once these are added. */
  private static List<String> broken(Entry... added) {
    return rules(HONEST, added);
  }

  private static List<String> rules(List<Entry> history, Entry... added) {
    List<Entry> doctored = new ArrayList<>(history);
    doctored.addAll(List.of(added));
    return Checker.check(doctored).stream().map(Violation::rule).toList();
  }

  private static Entry takeBack(long ms, Answer answer, OptionalLong token) {
    return new Entry.TakeBack(at(ms), WHOLE, answer, token);
  }

  private static Entry get(long ms) {
    return new Entry.Read(at(ms), A.key(), A.key(), List.of());
  }

  private static Interval at(long ms) {
    return new Interval(ms * 1000, ms * 1000 + 500);
  }

  private static Entry put(long ms, Value value, Answer answer) {
    return new Entry.Put(at(ms), value, answer);
  }

  private static Entry read(long ms, Value... values) {
    return new Entry.Read(at(ms), WHOLE.key(0), NEW.key(1), List.of(values));
  }

  private static Entry claim(long ms, Queue queue, long token, int attempt, Value... values) {
    String stream = queue == KEPT ? "t20" : "";
    Offer offer =
        new Offer(WHOLE, token, attempt, Incomplete.NO, List.of(), false, stream, List.of(values));
    return new Entry.Claim(at(ms), queue, 100, offer);
  }

  private static Entry halfClaim(long ms, Incomplete reason, List<Integer> missing) {
    Offer offer = new Offer(HALF, 40, 1, reason, missing, false, "", List.of(C));
    return new Entry.Claim(at(ms), READY, 100, offer);
  }

  private static Entry.Act act(long ms, Kind kind, long token, Answer answer) {
    return new Entry.Act(at(ms), kind, WHOLE, token, kind == KEEP ? "t" + token : "", answer);
  }

  private static Entry tokenRead(long ms, Answer answer, Value... values) {
    return new Entry.TokenRead(at(ms), WHOLE, 10, answer, List.of(values));
  }

  private static Entry count(Ledger ledger) {
    return new Entry.Count(at(2000), 1, ledger);
  }
}
