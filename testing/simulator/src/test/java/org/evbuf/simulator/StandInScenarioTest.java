package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.PutStages;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.rulings.Rounds;
import org.evbuf.server.rulings.RulingMessage;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.evbuf.simulator.world.Program;
import org.evbuf.simulator.world.Timeline;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where new ranges go, and what their rulings cost the puts. */
@Tag("slow")
class StandInScenarioTest {
  private record Ended(long event, long dueMs, long tookMs, Answer answer) {}

  private final JudgedSlot slot = new JudgedSlot();
  private final Scenario scenario = slot.scenario;
  private final Simulation simulation = scenario.simulation;
  private final Timeline timeline = simulation.timeline();
  private long nextEvent;

  @ParameterizedTest
  @ValueSource(ints = {2, 40})
  void aHealthyRunStaysAtHomeAndSeldomWaits(int gapMs) {
    trigger(2_000, gapMs);
    long waitedAtStart = count(CoverageMark.PUT_AWAITED_RULING);
    List<Ended> puts = trigger(6_000, gapMs);

    assertThat(puts).allMatch(put -> put.answer == Answer.SAVED && !isAway(put));
    assertThat(count(CoverageMark.PUT_AWAITED_RULING) - waitedAtStart)
        .isLessThanOrEqualTo(puts.size() / 200);
    assertThat(slot.mostSpans()).isLessThanOrEqualTo(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10, 40, 150})
  void aLostMajorityStrandsASecondOrTwoRanges(int gapMs) {
    trigger(5_000, gapMs);
    slot.killMajorityOf(slot.home);
    List<Ended> puts = trigger(Math.max(4_000, 100 * gapMs), gapMs);

    List<Ended> unsaved =
        puts.stream().filter(put -> isOfSlot(put) && put.answer != Answer.SAVED).toList();
    long ofASecond = 1_100L / gapMs * JudgedSlot.WIDTH / slot.eventsPerRound();
    assertThat(unsaved).hasSizeLessThanOrEqualTo((int) Math.max(ofASecond, 2 * JudgedSlot.WIDTH));
    long boundMs = Math.max(1_500, 2L * gapMs * slot.eventsPerRound());
    assertThat(puts)
        .filteredOn(put -> put.dueMs > boundMs)
        .anyMatch(this::isAway)
        .allMatch(put -> put.answer == Answer.SAVED);
  }

  @Test
  void rangesThatComeSecondsApartAreRuledOnlyShortlyBefore() {
    Scenario wide = new Scenario(new Simulation(1, Layout.of(7, 8), null), JudgedSlot.SETTINGS);
    wide.pass(12_000);
    int gapMs = 50;
    List<Pending<PutResult>> late = new ArrayList<>();
    for (int event = 0; event * gapMs < 24_000; event++) {
      if (event * gapMs == 14_000) {
        wide.followersOf(0).forEach(SimNode::kill);
      }
      Pending<PutResult> put = wide.readout.put(Scenario.key(event, 0), new byte[0]);
      if (event * gapMs > 16_200) {
        late.add(put);
      }
      wide.pass(gapMs);
    }
    assertThat(late).allMatch(put -> wide.simulation.await(put).answer() == Answer.SAVED);
  }

  /** A round takes 22 s, and a node often has no range for 5 s. */
  @Test
  void aSlowTriggersFirstRoundIsNotRuledAtItsStart() {
    Scenario wide = new Scenario(new Simulation(1, Layout.of(7, 8), null), JudgedSlot.SETTINGS);
    wide.pass(12_000);
    int gapMs = 200;
    List<Pending<PutResult>> late = new ArrayList<>();
    for (int event = 0; event * gapMs < 30_000; event++) {
      if (event * gapMs == 4_000) {
        wide.followersOf(0).forEach(SimNode::kill);
      }
      Pending<PutResult> put = wide.readout.put(Scenario.key(event, 0), new byte[0]);
      if (event * gapMs > 6_200) {
        late.add(put);
      }
      wide.pass(gapMs);
    }
    assertThat(late).allMatch(put -> wide.simulation.await(put).answer() == Answer.SAVED);
  }

  @Test
  void rangesMoveWithoutTheController() {
    scenario.save(slot.event(0));
    List<Host> voters =
        scenario.cluster.holdersOf(ClusterMap.CONTROLLER).stream().map(SimNode::host).toList();
    simulation.network().cut((from, to) -> voters.contains(from) && voters.contains(to));
    slot.stop(slot.home);
    scenario.pass(3_000);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).isEmpty();

    scenario.save(slot.event(5));
    assertThat(scenario.groupOf(slot.event(5))).isEqualTo(slot.standIn);
  }

  @Test
  void aHomeWithADeadMemberYieldsUntilItIsFitAgain() {
    SimNode member = slot.followersOf(slot.home).get(0);
    member.kill();
    List<Ended> degraded = trigger(5_000, 20);
    assertThat(degraded).allMatch(put -> put.answer == Answer.SAVED);
    assertThat(degraded)
        .filteredOn(put -> isOfSlot(put) && put.dueMs > 3_000)
        .isNotEmpty()
        .allMatch(this::isAway);

    member.start();
    assertThat(trigger(16_000, 20))
        .allMatch(put -> put.answer == Answer.SAVED && (put.dueMs < 14_000 || !isAway(put)));
  }

  /** A judge's owner may be the very node that has failed, or fail with it. */
  @ParameterizedTest
  @CsvSource({"false, NONE", "true, NONE", "false, STAND_IN", "false, REFEREE"})
  void aHomeWithADeadMemberAndAStarvedOneGetsNoNewRange(boolean freezes, String lateJudge) {
    List<SimNode> members = slot.followersOf(slot.home);
    Sickness.STARVED.afflict(members.get(0), simulation.network());
    trigger(5_000, 5);
    if (freezes) {
      members.get(1).host().program().pause();
    } else {
      members.get(1).kill();
    }
    if (!lateJudge.equals("NONE")) {
      int judge = lateJudge.equals("REFEREE") ? slot.referee : slot.standIn;
      List<Program> stalled =
          scenario.cluster.holdersOf(judge).stream().map(node -> node.host().program()).toList();
      stalled.forEach(Program::pause);
      timeline.afterUs(800_000, () -> stalled.forEach(Program::resume));
    }
    List<Ended> puts = trigger(4_000, 5).stream().filter(this::isOfSlot).toList();

    assertThat(puts).allMatch(put -> put.answer == Answer.SAVED && put.tookMs < 1_000);
    int ruledAheadMs = freezes ? 1_300 : 1_100;
    assertThat(puts)
        .filteredOn(put -> put.dueMs > ruledAheadMs)
        .isNotEmpty()
        .allMatch(this::isAway);
  }

  @Test
  void readoutsHearInTimeThatRangesLeaveAndReturn() {
    trigger(3_000, 40);
    SimNode member = slot.followersOf(slot.home).get(0);
    List<Host> owners = List.of(slot.ownerOf(slot.home).host(), slot.ownerOf(slot.standIn).host());
    List<Byte> codes = new ArrayList<>();
    simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (owners.contains(from)
                  && message instanceof Response each
                  && each.reply() instanceof Reply.Answers put) {
                codes.add(put.codes()[0]);
              }
            });

    member.kill();
    assertThat(trigger(5_000, 40)).anyMatch(put -> isOfSlot(put) && isAway(put));
    member.start();
    assertThat(trigger(16_000, 40)).anyMatch(put -> isOfSlot(put) && !isAway(put));
    assertThat(codes).isNotEmpty().doesNotContain(Reply.Answers.ELSEWHERE);
  }

  @Test
  void aNearlyFullHomeYieldsAndAFullJudgeStillRules() {
    long round = 0;
    int atHome = 0;
    for (; scenario.put(slot.event(round), 0, new byte[12_000]) == Answer.SAVED; round++) {
      atHome += scenario.groupOf(slot.event(round)) == slot.home ? 1 : 0;
      scenario.pass(250);
    }
    assertThat((double) atHome / round).as("the home's share").isBetween(0.4, 0.6);

    long lastRun = openRunsUntilTheHomeHasNoRoom();
    // This slot's stand-in is the full group, and its referee is not heard.
    int guestsHome = slot.duties().guestsHome();
    long event = 0;
    while (scenario.cluster.homeOf(lastRun, event) != guestsHome) {
      event++;
    }
    Host asker = slot.ownerOf(guestsHome).host();
    Host referee = slot.ownerOf(slot.duties().guestsReferee()).host();
    simulation.network().cut((from, to) -> from == referee && to == asker);
    Key key = new Key(lastRun, event, 0);
    assertThat(simulation.await(scenario.readout.put(key, new byte[8])).answer())
        .isIn(Answer.SAVED, Answer.FULL);
    assertThat(homeHasLogged(lastRun)).isFalse();
  }

  private long openRunsUntilTheHomeHasNoRoom() {
    long last = RUN;
    while (homeHasLogged(last)) {
      long run = ++last;
      simulation.insist(() -> simulation.operator().openRun(run, JudgedSlot.SETTINGS));
      scenario.pass(100);
      // A run that waits only briefly has not found the home full.
      scenario.pass(homeHasLogged(run) ? 0 : 5_000);
    }
    return last;
  }

  private boolean homeHasLogged(long run) {
    return slot.ownerOf(slot.home).replicas().stream()
        .anyMatch(each -> each.group == slot.home && ((EventReplica) each).queries().active(run));
  }

  @Test
  void theRulingsOfOpenRunsDoNotFillASmallIndex() {
    Layout usual = Layout.of(7, 4);
    Layout layout = new Layout(usual.shape(), 1, usual.segments(), usual.sizes(), 64 << 10);
    RunSettings settings = JudgedSlot.SETTINGS.withRangeWidth(1).withRetryWindowMs(100);
    Scenario small = new Scenario(new Simulation(1, layout, null), settings);
    for (long run : LongStream.range(100, 108).toArray()) {
      small.simulation.insist(() -> small.simulation.operator().openRun(run, settings));
      for (long event = 0; event < 28; event++) {
        Key key = new Key(run, event, 0);
        small.simulation.insist(() -> small.readout.put(key, new byte[0]));
        small.drain();
      }
    }
  }

  @Test
  void numbersThatJumpHoldUpNoPut() {
    for (int jump = 0; jump < 4; jump++, nextEvent += 1 << 24) {
      assertThat(trigger(5_000, 5)).allMatch(put -> put.answer == Answer.SAVED && put.tookMs < 200);
    }
  }

  @Test
  void numbersThatRiseInLongStepsAreSoonRuledAhead() {
    Random random = new Random(1);
    LongSupplier nanoseconds = () -> nextEvent += 1 + random.nextInt(4_000_000);
    assertThat(trigger(6_000, 2, nanoseconds)).allMatch(put -> put.answer == Answer.SAVED);
    long waited = count(CoverageMark.PUT_AWAITED_RULING);
    assertThat(trigger(1_000, 2, nanoseconds)).allMatch(put -> put.answer == Answer.SAVED);
    assertThat(count(CoverageMark.PUT_AWAITED_RULING)).isEqualTo(waited);

    slot.killMajorityOf(slot.home);
    assertThat(trigger(4_000, 2, nanoseconds))
        .filteredOn(put -> put.dueMs > 1_500)
        .allMatch(put -> put.answer == Answer.SAVED);
  }

  @Test
  void hashedNumbersAreSoonAllRuled() {
    Random random = new Random(1);
    assertThat(trigger(6_000, 2, random::nextLong)).allMatch(put -> put.answer == Answer.SAVED);
    long waited = count(CoverageMark.PUT_AWAITED_RULING);
    assertThat(trigger(1_000, 2, random::nextLong)).allMatch(put -> put.answer == Answer.SAVED);
    assertThat(count(CoverageMark.PUT_AWAITED_RULING)).isEqualTo(waited);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFloodOfScatteredNumbersTakesFewRulings(boolean rising) {
    Set<Rounds> asked = new HashSet<>();
    simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet) {
                for (PeerMessage each : packet.messages()) {
                  if (each instanceof PeerMessage.OfRulings of
                      && of.message().body() instanceof RulingMessage.Ask ask) {
                    asked.add(ask.rounds());
                  }
                }
              }
            });
    LongStream rounds = new Random(1).longs(1_000, 0, 1L << 50);

    List<Pending<PutResult>> puts =
        (rising ? rounds.sorted() : rounds)
            .mapToObj(
                round -> scenario.readout.put(Scenario.key(slot.event(round), 0), new byte[0]))
            .toList();

    assertThat(puts).allMatch(put -> simulation.await(put).answer() == Answer.SAVED);
    assertThat(asked.size()).isLessThan(100);
  }

  @Test
  void scatteredRulingsStopGrowingAndKeepTheirAways() {
    Runnable restart = slot.stop(slot.home);
    scenario.save(slot.event(0));
    restart.run();
    scenario.pass(12_000);

    int mostSpans = 0;
    for (long round : new Random(1).longs(700, 10, 1L << 50).toArray()) {
      mostSpans = Math.max(mostSpans, slot.mostSpans());
      scenario.save(slot.event(round));
      scenario.pass(100);
    }
    assertThat(mostSpans).as("a quarter of the cap of segments this small").isBetween(155, 165);
    scenario.save(slot.event((1L << 51) + 1_000_000));
    long waited = count(CoverageMark.PUT_AWAITED_RULING);
    scenario.save(slot.event(1L << 51));
    assertThat(count(CoverageMark.PUT_AWAITED_RULING)).isEqualTo(waited);

    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    assertThat(slot.put(slot.event(0) + 1)).isEqualTo(Answer.SAVED);
    assertThat(scenario.groupOf(slot.event(0) + 1)).isEqualTo(slot.standIn);
  }

  @Test
  void aWaitForSlowJudgesIsShownAndIsNoLoad() {
    scenario.save(slot.event(0));
    scenario.pass(2_000);
    Host home = slot.ownerOf(slot.home).host();
    List<PutStages> stages = new ArrayList<>();
    List<Integer> loadsMs = new ArrayList<>();
    simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Response each && each.reply() instanceof Reply.Answers saved) {
                saved.stages().ifPresent(stages::add);
              } else if (from == home && message instanceof Packet packet) {
                loadsMs.add(packet.health().load().waitMs());
              }
            });
    List<Host> judges =
        List.of(slot.ownerOf(slot.standIn).host(), slot.ownerOf(slot.referee).host());
    judges.forEach(judge -> simulation.network().lag(judge, 70));

    for (int sends = 0; sends < 20; sends++) {
      scenario.readout.put(Scenario.key(slot.event(10), 0), new byte[8]);
      scenario.pass(7);
    }
    scenario.pass(800);
    assertThat(stages).anyMatch(put -> put.ruledMs() >= 280);
    assertThat(loadsMs).isNotEmpty().allMatch(waitMs -> waitMs < 10);
  }

  private List<Ended> trigger(int durationMs, int gapMs) {
    return trigger(durationMs, gapMs, () -> nextEvent++);
  }

  private List<Ended> trigger(int durationMs, int gapMs, LongSupplier numbers) {
    List<Ended> ended = new ArrayList<>();
    List<Pending<PutResult>> puts = new ArrayList<>();
    for (long startMs = timeline.nowMs(); timeline.nowMs() < startMs + durationMs; ) {
      long event = numbers.getAsLong();
      long madeMs = timeline.nowMs();
      long dueMs = madeMs - startMs;
      puts.add(
          scenario
              .readout
              .put(Scenario.key(event, 0), new byte[0])
              .onEnd(
                  answer -> ended.add(new Ended(event, dueMs, timeline.nowMs() - madeMs, answer))));
      scenario.pass(gapMs);
    }
    puts.forEach(simulation::await);
    return ended;
  }

  private boolean isOfSlot(Ended put) {
    return scenario.cluster.homeOf(RUN, put.event) == slot.home;
  }

  private boolean isAway(Ended put) {
    return scenario.groupOf(put.event) != scenario.cluster.homeOf(RUN, put.event);
  }

  private long count(CoverageMark mark) {
    return simulation.coverage().count(mark);
  }
}
