package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.FullBuffer.ROUND_MS;
import static org.evbuf.simulator.FullBuffer.ids;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The rules of offers and grants, each in a buffer that has only its last reserve left. */
@Tag("slow")
public class RoomGrantScenarioTest {
  static final String BUILT = "the event is built";
  static final String KEPT_OUT = "the second event is kept out";

  private static final Layout LAYOUT = Layout.of(3, 1);
  private static final int SUBDETECTORS = 9;
  private static final int LATE = SUBDETECTORS - 1;
  private static final RunSettings SETTINGS = RunSettings.of(SUBDETECTORS).withRangeWidth(1);

  /** The tests number their events from here. */
  private static final long BASE = 3 * 1_024;

  private static final int SMALL_SEGMENTS = 28;

  private final Set<Host> overfull = new HashSet<>();
  private Layout layout = LAYOUT;
  private FullBuffer buffer;
  private Scenario scenario;

  /** The only node that is full. */
  private SimNode small;

  /** What it tells its peers that it has for grants. */
  private long reserveBytes;

  private int fillers;

  @Test
  public void twoOwnersAreNotGivenTheSameRoom() {
    fill(SETTINGS);
    List<Long> events = ofDifferentOwners();
    int bytes = shareOfReserve(0.6);
    // Each asks before it can have heard what the other got.
    scenario.simulation.network().lag(small.host(), 150);
    events.forEach(event -> offer(event, 2, bytes));
    for (int round = 0; round < 2; round++) {
      events.forEach(event -> scenario.readout.put(new Key(RUN, BASE + event, 1), new byte[bytes]));
      scenario.pass(1_000);
    }
    assertThat(events.stream().map(event -> put(event, 1, bytes)))
        .as(KEPT_OUT)
        .containsExactlyInAnyOrder(Answer.SAVED, Answer.FULL);
  }

  @Test
  public void aFragmentThatWasSentOnceIsNoOffer() {
    fill(SETTINGS);
    // Some may have come back meanwhile.
    takeTheOrdinaryRoom();
    int bytes = shareOfReserve(0.7);
    // This readout then repeats only its lowest, of event 0.
    assertThat(put(1, 1, bytes)).isEqualTo(Answer.FULL);
    offer(1, 2, bytes);
    assertThat(send(1, 2, bytes)).as(KEPT_OUT).containsOnly(Answer.FULL);
    assertThatItIsBuilt(0, bytes);
  }

  @Test
  public void aBurstIntoAllGroupsLeavesTheReserve() {
    buffer = new FullBuffer(Layout.of(3, 8), SETTINGS);
    scenario = buffer.scenario;
    scenario.cluster.nodes().forEach(node -> scenario.simulation.network().lag(node.host(), 5));
    buffer.clog(RUN, BASE);
    for (int round = 0; round < 3; round++) {
      for (long event = 24; event < 48; event++) {
        scenario.readout.put(new Key(RUN, BASE + event, 1), new byte[30_000]);
      }
      scenario.pass(5_000);
    }
    assertThatItIsBuilt(0, 7_000);
  }

  @Test
  public void roomStaysSetAsideUntilItsEntriesHaveArrived() {
    fill(SETTINGS);
    List<Long> events = ofDifferentOwners();
    int bytes = shareOfReserve(0.7);
    events.forEach(event -> offer(event, 1, bytes));
    scenario.simulation.network().cutDataLinks((from, to) -> to == small.host());
    assertThat(send(events.get(0), 1, bytes)).containsOnly(Answer.SAVED);
    scenario.pass(300);
    assertThat(put(events.get(1), 1, bytes)).as(KEPT_OUT).isEqualTo(Answer.FULL);
  }

  @Test
  public void aRestartedNodeFirstLearnsWhatItHadSetAside() {
    fill(SETTINGS);
    List<Long> events = ofDifferentOwners();
    int bytes = shareOfReserve(0.6);
    events.forEach(event -> offer(event, 1, bytes));
    SimNode first = scenario.ownerOf(BASE + events.get(0));
    scenario.simulation.network().cut((from, to) -> from == first.host() && to == small.host());
    buffer.restart(small);
    scenario.pass(1_000);
    assertThat(put(events.get(1), 1, bytes)).as(KEPT_OUT).isEqualTo(Answer.FULL);
  }

  @Test
  void butItDoesNotWaitForAnOwnerThatItCannotHear() {
    fill(SETTINGS);
    List<Long> events = ofDifferentOwners();
    int bytes = shareOfReserve(0.4);
    SimNode first = scenario.ownerOf(BASE + events.get(0));
    scenario.simulation.network().cut((from, to) -> from == first.host() && to == small.host());
    buffer.restart(small);
    scenario.pass(3_000);
    assertThatItIsBuilt(events.get(1), bytes);
  }

  @Test
  public void anEventThatDoesNotFitIsSkipped() {
    fill(SETTINGS.withRangeWidth(64));
    int bytes = shareOfReserve(0.5);
    offer(0, 1, 3 * bytes);

    assertThatItIsBuilt(1, bytes);
  }

  @Test
  public void everyBegunEventKeepsItsOffers() {
    fill(SETTINGS.withRangeWidth(64));
    int bytes = shareOfReserve(0.5);
    LongStream.range(0, 40).forEach(event -> offer(event, LATE, bytes));
    assertThatItIsBuilt(40, bytes);
  }

  @Test
  void soDoesTheLowestOfManyThatHaveYetToBegin() {
    fill(SETTINGS.withRangeWidth(1_024));
    LongStream.range(901, 1_000).forEach(event -> offer(event, LATE, 1_000));
    buffer.readout(0, ids(RUN, BASE + 900, 1), 1, 1_000);
    assertThatItIsBuilt(900, 1_000);
  }

  @Test
  public void oneGroupIsGrantedOnlyItsShare() {
    fill(SETTINGS.withRangeWidth(16));
    int bytes = shareOfReserve(0.2);
    LongStream.range(0, 6).forEach(event -> offer(event, 1, bytes));
    assertThatItIsBuilt(16, 3 * bytes);
  }

  @Test
  void aReadoutThatResendsEveryNineSecondsIsNeverBlamed() {
    assertThat(secondsBlamed(9)).isEmpty();
  }

  @Test
  void aSlowerOneIsBlamedOnlyOnce() {
    List<Integer> blamed = secondsBlamed(12);
    assertThat(blamed).allMatch(second -> second < blamed.get(0) + 3);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-readout-is-blamed-once.md",
      withExceptions = AssertionError.class)
  void aSlowReadoutIsNeverBlamedBetweenItsResends() {
    assertThat(secondsBlamed(12)).isEmpty();
  }

  /** In three minutes, the resends meet the owner's periods in every phase. */
  private List<Integer> secondsBlamed(int resendS) {
    fill(SETTINGS);
    List<Integer> blamed = new ArrayList<>();
    for (int second = 0; second < 180; second++) {
      if (second % resendS == 0) {
        assertThat(put(0, LATE, 30_000)).isEqualTo(Answer.FULL);
      }
      scenario.pass(1_000);
      if (!buffer.holdup(RUN).isOffering(LATE)) {
        blamed.add(second);
      }
    }
    return blamed;
  }

  @Test
  void anEventThatAwaitsResendsIsNotSaidToLackRoom() {
    buffer = new FullBuffer(3, SETTINGS);
    scenario = buffer.scenario;
    buffer.clog(RUN, BASE + 1);
    offer(0, 0, 1_000);
    assertThat(buffer.holdup(RUN).event()).isEqualTo(BASE);
    assertThat(buffer.holdup(RUN).unoffered()).isEmpty();
    assertThat(buffer.holdup(RUN).offeredBytes()).isZero();
  }

  @Test
  void theGrantOfReadoutsThatHaveDiedLapses() {
    fill(SETTINGS);
    int bytes = shareOfReserve(0.6);
    offer(0, 1, bytes);
    scenario.pass(21_000);
    assertThatItIsBuilt(1, bytes);
    assertThat(buffer.holdup(RUN).isOffering(LATE)).isFalse();
  }

  @Test
  public void aResendThatIsLongerThanItsOfferMustBeOfferedAnew() {
    fill(SETTINGS);
    int bytes = shareOfReserve(0.2);
    offer(0, 1, bytes);
    assertThat(put(0, 1, 10 * bytes)).as("the longer fragment").isEqualTo(Answer.FULL);
    assertThatItIsBuilt(0, 2 * bytes);
  }

  /** Its readout would otherwise never get to the events that it can complete. */
  @Test
  void aLeftOutSubdetectorsOfferIsGrantedToo() {
    fill(SETTINGS);
    for (int each = 0; each < SUBDETECTORS; each++) {
      int subdetector = each;
      scenario.simulation.insist(
          () -> scenario.simulation.operator().leaveOut(RUN, subdetector, BASE + 900, BASE + 900));
    }
    offer(900, LATE, 1_000);
    assertThat(put(900, LATE, 1_000)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aReplicaThatGetsNothingHoldsUpNoGrant() {
    buffer = new FullBuffer(3, SETTINGS);
    scenario = buffer.scenario;
    buffer.clog(RUN, BASE + 1);
    takeTheFirstPlaces(SETTINGS);
    SimNode deaf = scenario.followersOf(BASE).get(0);
    scenario.simulation.network().cut((from, to) -> to == deaf.host());
    scenario.pass(5_000);
    buffer.readout(0, ids(RUN, BASE, 1), 1, 1_000);
    assertThatItIsBuilt(0, 1_000);
  }

  @Test
  void anOverfullNodeGrantsWhatItHasLeft() {
    makeBarelyOverfull();
    assertThatItIsBuiltWithoutALargeNode();
  }

  @Test
  void soDoesAGroupOfWhichEveryNodeIsOverfull() {
    layout = new Layout(LAYOUT.shape(), 1, SMALL_SEGMENTS, LAYOUT.sizes(), LAYOUT.indexBytes());
    leaveTheSmallNode(0.9);
    assertThat(overfull).hasSize(3);
    assertThatItIsBuilt(0, 1_000);
  }

  @Test
  void alsoAfterPutsThatCompleteNothing() {
    makeBarelyOverfull();
    IntStream.range(1, LATE).forEach(each -> buffer.readout(each, ids(RUN, 0, 3), 3, 3_000));
    buffer.goOnFor(10_000, ROUND_MS);
    assertThatItIsBuiltWithoutALargeNode();
  }

  /** After a minute the copies that it lacks count as repair, which chooses every follower. */
  @ParameterizedTest
  @ValueSource(ints = {0, 70_000})
  void alsoAfterSeveralSegmentsOfThem(int pauseMs) {
    makeBarelyOverfull();
    for (int each = 1; each < LATE; each++) {
      buffer.readout(each, ids(RUN, 0, 3), 3, 25_000);
      buffer.goOnFor(3_000, ROUND_MS);
      scenario.pass(each == 3 ? pauseMs : 0);
    }
    buffer.readouts.clear();
    assertThatItIsBuiltWithoutALargeNode();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/late-node-wears-an-overfull-one-away.md",
      withExceptions = AssertionError.class)
  void alsoAfterThoseThatCameWhileAnotherNodeWasLate() {
    makeBarelyOverfull();
    long storedBytes = small.report().gauges().storedBytes();
    for (int each = 1; each < LATE; each++) {
      Runnable mend =
          scenario.simulation.network().lag(scenario.cluster.nodes().get(1).host(), 300);
      buffer.readout(each, ids(RUN, 0, 3), 3, 7_000);
      buffer.goOnFor(2_000, ROUND_MS);
      mend.run();
      buffer.goOnFor(3_000, ROUND_MS);
    }
    buffer.readouts.clear();
    assertThat(small.report().gauges().storedBytes()).isEqualTo(storedBytes);
    assertThatItIsBuiltWithoutALargeNode();
  }

  @Test
  void anOverfullNodeHoldsUpNoReadoutThatPutsOneByOne() {
    makeBarelyOverfull();
    assertThatItIsBuiltOneByOne();
  }

  @Test
  @ExpectedToFail(
      value = "Only the last reserve is left, and such a readout covers no event",
      withExceptions = AssertionError.class)
  void norDoesOneThatIsNotQuiteOverfull() {
    for (double segments : new double[] {1.1, 1.2, 1.3}) {
      fillers = 0;
      reserveBytes = 0;
      leaveTheSmallNode(segments);
      assertThatItIsBuiltOneByOne();
    }
  }

  private void assertThatItIsBuiltOneByOne() {
    FullBuffer.Readout readout = buffer.readout(1, List.of(), 1, 3_000);
    IntStream.range(1, SUBDETECTORS).forEach(each -> readout.unsent.add(new Key(RUN, 0, each)));
    buffer.goOnFor(30_000, ROUND_MS);
    assertThat(buffer.whole).as(BUILT).containsExactlyElementsOf(ids(RUN, 0, 1));
  }

  private void makeBarelyOverfull() {
    leaveTheSmallNode(0.9);
    assertThat(LongStream.range(0, 3).mapToObj(scenario::ownerOf)).doesNotContain(small);
  }

  /** A granted event's last readout dies, which leaves the small node so much of its reserve. */
  private void leaveTheSmallNode(double segments) {
    fill(SETTINGS);
    int bytes = (int) (reserveBytes - segments * LAYOUT.sizes().segmentBytes()) / (LATE - 1);
    offer(1, 1, bytes);
    IntStream.range(1, LATE).forEach(each -> put(1, each, bytes));
    // It takes two periods of 10 s at most. A filler whose offer lapsed would have doubled those.
    for (int second = 0; buffer.holdup(RUN).isOffering(LATE); second++) {
      assertThat(second).as("the seconds until the grant has lapsed").isLessThan(25);
      scenario.pass(1_000);
    }
    scenario.pass(1_000);
  }

  private void assertThatItIsBuiltWithoutALargeNode() {
    scenario.cluster.nodes().get(1).kill();
    scenario.pass(5_000);
    assertThatItIsBuilt(0, 1_000);
  }

  private void fill(RunSettings settings) {
    Simulation simulation = new Simulation(1, layout, null);
    simulation
        .cluster()
        .sizeNextDisk((12 << 10) + (long) SMALL_SEGMENTS * LAYOUT.sizes().segmentBytes());
    buffer = new FullBuffer(simulation, settings);
    scenario = buffer.scenario;
    small = scenario.cluster.nodes().get(0);
    buffer.clog(RUN, BASE);
    takeTheFirstPlaces(settings);
    for (int before = -1; fillers > before; scenario.pass(5_000)) {
      before = fillers;
      takeTheOrdinaryRoom();
    }
    simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet && packet.health().overfull()) {
                overfull.add(from);
              }
              if (from == small.host() && message instanceof Packet packet) {
                packet
                    .health()
                    .shortage()
                    .ifPresent(
                        full ->
                            reserveBytes =
                                Math.max(reserveBytes, full.grantable().room().diskBytes()));
              }
            });
    scenario.pass(2_000);
  }

  /** The newest events take the room for fragments that complete nothing. */
  private void takeTheOrdinaryRoom() {
    while (put(buffer.events.size() - 1 - fillers / 4, 1 + fillers % 4, 2_000) == Answer.SAVED) {
      fillers++;
    }
  }

  /** Gives each group a lowest event that is never completed, so that all others need grants. */
  private void takeTheFirstPlaces(RunSettings settings) {
    for (long range = 0; range < 3; range++) {
      Key key = new Key(RUN, range * settings.rangeWidth(), 0);
      scenario.simulation.insist(() -> scenario.readout.put(key, new byte[1]));
    }
  }

  /** Two begun events, whose owners are the two large nodes. */
  private List<Long> ofDifferentOwners() {
    return LongStream.range(0, 3)
        .filter(event -> scenario.ownerOf(BASE + event) != small)
        .boxed()
        .toList();
  }

  /** The length of the fragments of an event that lacks so much of the reserve. */
  private int shareOfReserve(double share) {
    return (int) (share * reserveBytes / LATE);
  }

  private void offer(long event, int firstSubdetector, int bytes) {
    send(event, firstSubdetector, bytes);
    send(event, firstSubdetector, bytes);
    scenario.pass(50);
  }

  private List<Answer> send(long event, int firstSubdetector, int bytes) {
    return IntStream.range(firstSubdetector, SUBDETECTORS)
        .mapToObj(each -> put(event, each, bytes))
        .toList();
  }

  private Answer put(long event, int subdetector, int bytes) {
    return buffer.put(new Key(RUN, BASE + event, subdetector), bytes);
  }

  /** Well before any other offer or grant has lapsed. */
  private void assertThatItIsBuilt(long event, int bytes) {
    IntStream.range(1, SUBDETECTORS)
        .forEach(each -> buffer.readout(each, ids(RUN, BASE + event, 1), 1, bytes));
    for (int round = 0; round < 8; round++) {
      buffer.goOnFor(1, ROUND_MS);
    }
    assertThat(buffer.whole).as(BUILT).contains(new FullBuffer.EventId(RUN, BASE + event));
  }
}
