package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.SeededRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** However a buffer has filled, it can still be marked, closed, restarted and drained. */
@Tag("slow")
class SpaceScenarioTest {
  private static final long NARROW = Scenario.RUN;
  private static final long WIDE = 8;
  private static final int SUBDETECTORS = 100;
  private static final int SEGMENTS = 64;

  private final List<Long> begun = new ArrayList<>();
  private Scenario scenario;
  private long wideEvents;

  @Test
  void oldCopiesOfChangedEventsTakeNoReserve() {
    start(1, SEGMENTS, SEGMENTS, SUBDETECTORS);
    put(NARROW, LongStream.range(0, 20), 0, 100);
    fillWide(10, 0, 900);
    scenario.pass(11_000);
    put(WIDE, LongStream.range(0, wideEvents).filter(event -> event % 2 == 0), 1, 0);
    scenario.pass(11_000);

    closeAndDrain();
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 1500})
  void aBurstOfWideEventsBesideNarrowOnesTakesNoReserve(int narrowEvents) {
    start(1, SEGMENTS, SEGMENTS, SUBDETECTORS);
    put(NARROW, LongStream.range(0, narrowEvents), 0, 0);
    scenario.pass(11_000);
    fillWide(400, 0, 1001);
    scenario.pass(11_000);

    closeAndDrain();
  }

  @Test
  void aSmallNodeTakesNoMoreOfWhatItMissedThanItCanCheckpoint() {
    SimNode small = outgrowANodeThatIsAway();
    restart(small);

    closeAndDrain();
  }

  @Test
  @ExpectedToFail(
      value = "A replica that has no room for its group's index can't stand in for another",
      withExceptions = AssertionError.class)
  void aNodeThatItsGroupsHaveOutgrownStillMakesAMajority() {
    outgrowANodeThatIsAway();
    scenario.cluster.nodes().get(2).kill();
    scenario.pass(30_000);

    for (long event = 0; event < wideEvents; event += 8) {
      assertThat(scenario.simulation.await(scenario.worker.get(new Key(WIDE, event, 0))).answer())
          .isEqualTo(Answer.OK);
    }
  }

  @Test
  void aKeepPassesThoughOneReplicaIsOutgrown() {
    outgrowANodeThatIsAway();
    scenario.simulation.insist(() -> scenario.simulation.operator().markIncomplete(WIDE, 0, 99));

    assertThat(awaitAll(claim(Queue.READY), claim -> scenario.worker.act(claim, Action.Kind.KEEP)))
        .containsOnly(Answer.OK);
  }

  /** The small node holds its groups' states, but they have left it no room for any put. */
  @ParameterizedTest
  @ValueSource(ints = {243, 258})
  void anOverfullReplicaThatAMajorityNeedsTakesResults(int events) {
    outgrowANodeThatIsAway(events, 10);
    scenario.simulation.insist(
        () -> scenario.simulation.operator().markIncomplete(WIDE, 0, events));
    scenario.pass(3_000);
    scenario.cluster.nodes().get(2).kill();
    scenario.pass(15_000);

    // Together they take several times the reserve.
    for (int round = 0; round < 12; round++) {
      List<Claim> claims =
          scenario.claim(
              Scenario.options(Queue.READY).withMax(5).withLease(Duration.ofSeconds(20)));
      assertThat(awaitAll(claims, claim -> scenario.worker.act(claim, Action.Kind.KEEP)))
          .containsOnly(Answer.OK);
      act(claim(Queue.KEPT), Action.Kind.DELETE);
    }
  }

  /** Returns the node, some time after it has come back. */
  private SimNode outgrowANodeThatIsAway() {
    return outgrowANodeThatIsAway(1200, 100);
  }

  private SimNode outgrowANodeThatIsAway(int events, int step) {
    start(1, 4 * SEGMENTS, SEGMENTS / 2, SUBDETECTORS);
    SimNode small = scenario.cluster.nodes().get(0);
    small.kill();
    scenario.pass(3_000);
    for (; wideEvents < events; wideEvents += step) {
      assertThat(put(WIDE, LongStream.range(wideEvents, wideEvents + step), 0, 10))
          .containsOnly(Answer.SAVED);
    }
    small.start();
    scenario.pass(11_000);
    return small;
  }

  /** The checker knows only its own small results, so this goes round it. */
  @Test
  void largeResultsTakeNoReserveOfASmallNode() {
    start(1, 4 * SEGMENTS, SEGMENTS / 2, 1);
    EvbufClient client = scenario.worker.unchecked();
    EvbufClient readout = scenario.readout.unchecked();
    int events = 600;
    for (int event = 0; event < events; event++) {
      assertThat(scenario.await(readout.put(WIDE, event, 0, new byte[10])).answer())
          .isEqualTo(Answer.SAVED);
    }
    SimNode small = scenario.cluster.nodes().get(0);
    small.kill();
    scenario.pass(3_000);
    for (int event = 0; event < events; event++) {
      Claim claim = scenario.await(client.claim(Scenario.options(Queue.READY))).get(0);
      assertThat(scenario.await(claim.keep(List.of("physics"), new byte[4_000])).answer())
          .isEqualTo(Answer.OK);
    }
    small.start();
    scenario.pass(11_000);
    restart(small);

    for (int event = 0; event < events; event++) {
      Claim claim = scenario.await(client.claim(Scenario.options(Queue.KEPT))).get(0);
      assertThat(scenario.await(claim.delete()).answer()).isEqualTo(Answer.OK);
    }
    scenario.simulation.awaitFullCopies();
  }

  /** The first readout fills the buffer, and the second all the room for events that have begun. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void lateReadoutsCompleteEveryEventOfAFullBuffer(int readouts) {
    start(1, 40, 40, readouts);
    fillWide(4, 6_000, 1001);
    put(WIDE, LongStream.range(0, wideEvents), 1, 4_000);

    List<Key> missing = new ArrayList<>();
    for (long event = 0; event < wideEvents; event++) {
      for (int subdetector = 0; subdetector < readouts; subdetector++) {
        missing.add(new Key(WIDE, event, subdetector));
      }
    }
    missing.removeIf(key -> key.subdetector() == 0 || !begun.contains(key.event()));
    for (int round = 0; !missing.isEmpty(); round++) {
      assertThat(round).as("rounds of retries").isLessThan(100);
      // Each readout sends on its own, so no put has all that an event lacks.
      for (int subdetector = 1; subdetector < readouts; subdetector++) {
        int own = subdetector;
        for (Key key : missing.stream().filter(k -> k.subdetector() == own).toList()) {
          if (!put(WIDE, LongStream.of(key.event()), own, 4_000).contains(Answer.SAVED)) {
            break;
          }
          missing.remove(key);
        }
      }
      scenario.pass(100);
      for (List<Claim> claims = claim(Queue.READY);
          !claims.isEmpty();
          claims = claim(Queue.READY)) {
        assertThat(claims).allMatch(claim -> claim.grant().incomplete() == Incomplete.NO);
        act(claims, Action.Kind.DELETE);
      }
    }
    assertThat(scenario.simulation.checker().unfinished()).isEmpty();
  }

  /** Nothing is deleted, so all room for the last copies must have been set aside. */
  @ParameterizedTest
  @CsvSource({"1, 2000", "4, 2000", "12, 2000", "1, 6000", "4, 6000", "2, 13000", "40, 500"})
  void aBufferThatFillsUpMakesItsLastCopies(int burst, int bytes) {
    start(1, 30, 30, 2);
    fillWide(burst, bytes, 1001);
    for (int from = 0, refusals = 0; from < begun.size() && refusals < 3; from += burst) {
      LongStream events = begun.stream().skip(from).limit(burst).mapToLong(event -> event);
      refusals = put(WIDE, events, 1, bytes).contains(Answer.SAVED) ? 0 : refusals + 1;
    }

    scenario.pass(20_000);

    assertThat(scenario.cluster.reports().stream().flatMap(report -> report.replicas().stream()))
        .allMatch(replica -> replica.lackingBytes() == 0);
  }

  /**
   * Every segment of one node has damaged copies that live on, more than it has room to replace.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aFullNodeWithDamageEverywhereGetsItsRoomBack(int keepEvery) {
    start(1, 40, 40, 3);
    byte[] mark = Scenario.bytes("this rots");
    byte[] value = new byte[3_000];
    System.arraycopy(mark, 0, value, 100, mark.length);
    for (int subdetector = 0; subdetector < 2; subdetector++) {
      for (long event = 0; ; event++) {
        Pending<?> put = scenario.readout.put(new Key(WIDE, event, subdetector), value);
        if (scenario.simulation.await(put).answer() != Answer.SAVED) {
          break;
        }
      }
      scenario.pass(5_000);
    }
    scenario.simulation.insist(() -> scenario.simulation.operator().closeRun(WIDE));
    scenario.simulation.awaitFullCopies();
    SimNode rotten = scenario.cluster.nodes().get(0);
    rotten.kill();
    rotten.disk().rot(mark);
    rotten.start();
    scenario.pass(20_000);

    for (List<Claim> claims = claim(Queue.READY); !claims.isEmpty(); claims = claim(Queue.READY)) {
      awaitAll(
          claims,
          claim ->
              scenario.worker.act(
                  claim, claim.event() % keepEvery == 0 ? Action.Kind.RENEW : Action.Kind.DELETE));
    }
    scenario.pass(15_000);

    assertThat(rotten.report().replicas()).allMatch(replica -> replica.lackingBytes() == 0);
    assertThat(put(NARROW, LongStream.range(0, 10), 0, 3_000)).containsOnly(Answer.SAVED);
  }

  /** {@code -Devbuf.spaceSeeds} tries more. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("evbuf.spaceSeeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyMixOfWidthsSizesResultsAndCapacitiesDrains(long seed) {
    SeededRandom random = new SeededRandom(seed);
    int segments = random.between(30, 70);
    start(
        seed,
        segments,
        random.oneOf(segments, 30),
        random.oneOf(4, 40, SUBDETECTORS, SUBDETECTORS));
    List<SimNode> nodes = scenario.cluster.nodes();
    put(NARROW, LongStream.range(0, random.spread(1, 600)), 0, random.oneOf(0, 100, 2_000));
    SimNode away = random.pick(nodes);
    if (random.chance(0.5)) {
      away.kill();
      scenario.pass(3_000);
    }
    fillWide(random.oneOf(5, 50, 400), random.oneOf(0, 0, 300, 3_000), random.oneOf(900, 1001));
    for (int subdetector = 1; subdetector < 4; subdetector++) {
      scenario.pass(random.spread(1, 8_000));
      int every = random.between(1, 4);
      put(
          WIDE,
          LongStream.range(0, wideEvents).filter(event -> event % every == 0),
          subdetector,
          random.oneOf(0, 0, 300));
      act(claim(Queue.READY), Action.Kind.KEEP);
      if (random.chance(0.3)) {
        restart(random.pick(scenario.cluster.upNodes()));
      }
    }
    if (!away.up()) {
      away.start();
    }
    scenario.pass(random.spread(1, 12_000));

    closeAndDrain();
  }

  private void start(long seed, int segments, int firstNodesSegments, int subdetectors) {
    Layout usual = Layout.of(3, 1);
    Simulation simulation =
        new Simulation(
            seed, new Layout(usual.shape(), 1, segments, usual.sizes(), usual.indexBytes()), null);
    simulation
        .cluster()
        .sizeNextDisk((12 << 10) + (long) firstNodesSegments * usual.sizes().segmentBytes());
    scenario = new Scenario(simulation, RunSettings.of(1).withRangeWidth(8));
    simulation.insist(
        () -> simulation.operator().openRun(WIDE, RunSettings.of(subdetectors).withRangeWidth(8)));
  }

  /** Begins events, so many at a time, until one is refused or a node has this fill. */
  private void fillWide(int burst, int bytes, int fillPermille) {
    List<Answer> answers = List.of();
    while (!answers.contains(Answer.FULL)
        && scenario.cluster.reports().stream()
            .allMatch(report -> report.gauges().fillPermille() < fillPermille)) {
      answers = put(WIDE, LongStream.range(wideEvents, wideEvents + burst), 0, bytes);
      for (Answer answer : answers) {
        if (answer == Answer.SAVED) {
          begun.add(wideEvents);
        }
        wideEvents++;
      }
    }
  }

  /** Sends as many at once as one of these small segments holds. */
  private List<Answer> put(long run, LongStream events, int subdetector, int bytes) {
    List<Key> keys = events.mapToObj(event -> new Key(run, event, subdetector)).toList();
    List<Answer> answers = new ArrayList<>();
    for (int from = 0, step = 30_000 / (bytes + 64); from < keys.size(); from += step) {
      awaitAll(
              keys.subList(from, Math.min(keys.size(), from + step)),
              key -> scenario.readout.put(key, new byte[bytes]))
          .forEach(answers::add);
    }
    return answers;
  }

  private <T> List<Answer> awaitAll(List<T> subjects, Function<T, Pending<?>> call) {
    List<Pending<?>> calls = subjects.stream().<Pending<?>>map(call).toList();
    return calls.stream().map(each -> scenario.simulation.await(each).answer()).toList();
  }

  private List<Claim> claim(Queue queue) {
    return scenario
        .simulation
        .insist(
            () ->
                scenario.worker.claim(
                    Scenario.options(queue).withMax(64).withLease(Duration.ofSeconds(20))))
        .value();
  }

  private void act(List<Claim> claims, Action.Kind kind) {
    awaitAll(claims, claim -> scenario.worker.act(claim, kind));
  }

  private void restart(SimNode node) {
    node.kill();
    node.start();
    scenario.pass(3_000);
  }

  private void closeAndDrain() {
    Simulation simulation = scenario.simulation;
    simulation.insist(() -> simulation.operator().markIncomplete(WIDE, 0, wideEvents / 2));
    simulation.insist(() -> simulation.operator().closeRun(WIDE));
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
    for (int idleMs = 0; !simulation.checker().unfinished().isEmpty(); ) {
      assertThat(idleMs).as("the wait for a claim").isLessThan(60_000);
      List<Claim> claims = new ArrayList<>(claim(Queue.READY));
      claims.addAll(claim(Queue.KEPT));
      act(claims, Action.Kind.DELETE);
      if (claims.isEmpty()) {
        scenario.pass(1_000);
        idleMs += 1_000;
      }
    }
    simulation.awaitFullCopies();
    simulation.insist(() -> scenario.readout.put(new Key(NARROW, 1 << 20, 0), new byte[100]));
  }
}
