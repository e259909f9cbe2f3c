package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evbuf.client.Claim;
import org.evbuf.client.Fragment;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.LogRecord;
import org.evbuf.server.store.Recovery;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** A payload goes to a majority at once, and to the spare only if it lives on. */
class LateCopyScenarioTest {
  private static final byte[] VALUE = bytes("a payload with two copies");

  /** One group takes every event of these tests. */
  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));

  private final SimNode owner;
  private final SimNode chosen;
  private final SimNode spare;

  /** Event 0 has just been saved, and the spare has applied its bare entry. */
  LateCopyScenarioTest() {
    scenario.pass(3_000);
    assertThat(scenario.put(0, 0, VALUE)).isEqualTo(Answer.SAVED);
    owner = scenario.ownerOf(0);
    List<SimNode> followers = scenario.followersOf(0);
    int first = holdersOf(0).contains(followers.get(0)) ? 0 : 1;
    chosen = followers.get(first);
    spare = followers.get(1 - first);
    scenario.awaitThat("a bare entry", () -> spare.report().gauges().lateCopyBytes() > 0);
    assertThat(holdersOf(0)).containsExactlyInAnyOrder(owner, chosen);
  }

  private List<SimNode> holdersOf(long event) {
    return scenario.simulation.majorityRule().holdersOf(key(event, 0));
  }

  private static long fetchedBytes(SimNode node) {
    return node.report().counters().fetchedBytes();
  }

  @Test
  void anEventThatIsSoonDeletedIsNeverCopiedToTheSpare() {
    scenario.drain();
    scenario.pass(10_000);

    assertThat(fetchedBytes(spare)).isZero();
    assertThat(spare.report().gauges().lateCopyBytes()).isZero();
  }

  @Test
  void anEventThatStaysHasAllItsCopiesWithinTenSeconds() {
    assertThat(scenario.simulation.timeline().runUntil(() -> holdersOf(0).size() == 3, 9_500))
        .isTrue();
  }

  @Test
  void aKeptEventIsFetchedAtOnce() {
    assertThat(scenario.act(scenario.claimOne(), Action.Kind.KEEP)).isEqualTo(Answer.OK);
    scenario.pass(500);

    assertThat(fetchedBytes(spare)).isEqualTo(VALUE.length);
  }

  @Test
  void aCopyThatARolledBackOwnerForgotIsMadeAgain() {
    rollBackOneOfTwoHolders();
    awaitNoDegradedGroup();
    scenario.pass(10_000);

    assertThat(holdersOf(1)).hasSize(3);
  }

  @Test
  void andItsGroupIsDegradedWhileOnlyOneIsLeft() {
    rollBackOneOfTwoHolders();
    awaitNoDegradedGroup();

    assertThat(holdersOf(1)).hasSizeGreaterThanOrEqualTo(2);
  }

  @ParameterizedTest
  @IntRangeSource(from = 0, to = 75)
  void alsoIfThoseThatLackItRestartAgain(int msIntoRepair) {
    rollBackOneOfTwoHolders();
    List<SimNode> lacking = List.of(owner, spare);
    scenario.pass(1);
    scenario.awaitThat(
        "both repair",
        () -> lacking.stream().allMatch(node -> node.report().gauges().repairPendingBytes() > 0));
    scenario.pass(msIntoRepair);
    lacking.forEach(SimNode::kill);
    lacking.forEach(SimNode::start);
    awaitNoDegradedGroup();

    assertThat(holdersOf(1)).hasSizeGreaterThanOrEqualTo(2);
  }

  /** Of event 1. The other loses power before it has saved the sequence that would show this. */
  private void rollBackOneOfTwoHolders() {
    scenario.pass(10_000);
    spare.cutPower();
    scenario.pass(400);
    scenario.save(3);
    scenario.passUntil(() -> hasJustSavedSequences(chosen));
    SimDisk.Backup backup = owner.disk().backUp();
    assertThat(scenario.put(1, 0, VALUE)).isEqualTo(Answer.SAVED);
    // This entry records that the last is committed.
    assertThat(scenario.put(2, 0, VALUE)).isEqualTo(Answer.SAVED);
    owner.kill();
    scenario.simulation.rollBack(owner, backup);
    chosen.cutPower();
    List.of(owner, spare, chosen).forEach(SimNode::start);
  }

  private boolean hasJustSavedSequences(SimNode node) {
    Deque<LogRecord> log = new ArrayDeque<>();
    new Recovery(node.disk(), scenario.cluster.layout().sizes())
        .replay((frame, position) -> log.add(frame.head(LogRecord.CODEC)));
    return log.peekLast() instanceof LogRecord.PeerSequences;
  }

  private void awaitNoDegradedGroup() {
    scenario.awaitThat("no group is degraded", () -> scenario.cluster.degradedGroups().isEmpty());
  }

  @Test
  void aDamagedCopyIsRebuiltAtOnce() {
    owner.kill();
    assertThat(owner.disk().rot(VALUE)).isPositive();
    owner.start();
    scenario.awaitThat("it is found", () -> owner.report().counters().damagedFragments() > 0);
    scenario.pass(500);

    assertThat(holdersOf(0)).contains(owner, chosen);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damageThatIsMendedDuringARestartHurriesTheSpare(boolean ofOwner) {
    SimNode damaged = ofOwner ? owner : chosen;
    damaged.kill();
    assertThat(damaged.disk().rot(VALUE)).isPositive();
    damaged.start();
    scenario.awaitThat("it is found", () -> damaged.report().counters().damagedFragments() > 0);
    scenario.pass(700);

    assertThat(fetchedBytes(damaged)).isEqualTo(VALUE.length);
    assertThat(fetchedBytes(spare)).isEqualTo(VALUE.length);
  }

  @Test
  void aGroupIsCalledWholeOnlyOnceItsRebuiltCopyIsDurable() {
    scenario.awaitThat("all copies", () -> holdersOf(0).size() == 3);
    chosen.kill();
    assertThat(chosen.disk().rot(VALUE)).isPositive();
    chosen.start();
    for (int ms = 0; ms < 5_000 && chosen.report().counters().damagedFragments() == 0; ms++) {
      scenario.pass(1);
    }
    Runnable unstall = chosen.disk().stall();
    scenario.pass(300);

    assertThat(fetchedBytes(chosen)).isEqualTo(VALUE.length);
    assertThat(chosen.report().replicas()).anyMatch(replica -> !replica.whole());
    unstall.run();
    scenario.simulation.awaitFullCopies();
    assertThat(holdersOf(0)).hasSize(3);
  }

  @Test
  void theSpareFetchesAtOnceWhenAHolderFallsSilent() {
    chosen.cutPower();
    scenario.pass(1_000);

    assertThat(holdersOf(0)).contains(spare);
  }

  @SuppressWarnings("ImmutableEnumChecker") // The actions have no state.
  enum Trouble {
    FROZEN_FOLLOWER(test -> test.chosen.host().program().pause()),
    KILLED_FOLLOWER(test -> test.chosen.kill()),
    FOLLOWER_WITHOUT_POWER(test -> test.chosen.cutPower()),
    SLOW_FOLLOWER(test -> test.chosen.disk().setSlowestUs(400_000)),
    SLOW_OWN_DISK(test -> test.owner.disk().setSlowestUs(400_000));

    private final Consumer<LateCopyScenarioTest> start;

    Trouble(Consumer<LateCopyScenarioTest> start) {
      this.start = start;
    }
  }

  @ParameterizedTest
  @EnumSource(Trouble.class)
  void costsAPutAtMostATenthOfASecond(Trouble trouble) {
    trouble.start.accept(this);
    long[] longestMs = {0};
    for (int event = 1; event <= 100; event++) {
      long startMs = scenario.simulation.timeline().nowMs();
      scenario
          .readout
          .put(key(event, 0), VALUE)
          .onEnd(
              answer ->
                  longestMs[0] =
                      Math.max(longestMs[0], scenario.simulation.timeline().nowMs() - startMs));
      scenario.pass(20);
    }
    scenario.pass(5_000);

    assertThat(scenario.simulation.checker().savedEvents()).isEqualTo(101);
    assertThat(longestMs[0]).isLessThanOrEqualTo(100);
  }

  @Test
  void aNewOwnerThatLacksPayloadsCallsNoneMissingAndGrantsNoLeaseWithoutThem() {
    for (int event = 1; event < 40; event++) {
      assertThat(scenario.put(event, 0, new byte[15_000])).isEqualTo(Answer.SAVED);
    }
    electTheSpare(40);

    Pending<List<Fragment>> read = scenario.worker.get(key(39, 0));
    for (int claimed = 0; claimed <= 40; ) {
      for (Claim claim : claimPatiently()) {
        assertThat(claim.grant().inline()).isTrue();
        assertThat(claim.grant().attempt()).isOne();
        assertThat(claim.grant().missing()).isEmpty();
        claimed++;
      }
    }
    assertThat(scenario.simulation.await(read).value()).hasSize(1);
  }

  /** A value that begins with XXH3's public secret has one hash, whatever its next bytes are. */
  @ParameterizedTest
  @CsvSource({"0, SAVED", "1, CONFLICT"})
  void anOwnerThatLacksAPayloadStillJudgesARepeat(byte ninthByte, Answer expected) {
    byte[] value = Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);
    for (long event = 1; event < 39; event++) {
      assertThat(scenario.put(event, 0, new byte[8_000])).isEqualTo(Answer.SAVED);
    }
    assertThat(scenario.put(39, 0, value)).isEqualTo(Answer.SAVED);
    electTheSpare(40);
    assertThat(holdersOf(39)).doesNotContain(spare);

    byte[] repeat = value.clone();
    repeat[8] = ninthByte;
    assertThat(scenario.put(39, 0, repeat)).isEqualTo(expected);
  }

  @Test
  void aFullBufferDrainsUnderAnOwnerThatLacksPayloads() {
    long event = 1;
    while (scenario.put(event, 0, new byte[15_000]) == Answer.SAVED) {
      event++;
    }
    cutChosenFromOwner();
    // A claim needs no room, and makes the spare's log the longer.
    List<Claim> claims = claimPatiently();
    awaitSpareInOffice();

    claims.forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    while (!scenario.simulation.checker().unfinished().isEmpty()) {
      claimPatiently().forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    }
    scenario.save(event + 1);
  }

  private List<Claim> claimPatiently() {
    List<Claim> claims =
        scenario.claim(
            Scenario.options(Queue.READY)
                .withMax(8)
                .withLease(Duration.ofSeconds(30))
                .withWait(Duration.ofSeconds(5)));
    assertThat(claims).isNotEmpty();
    return claims;
  }

  /** The spare alone of the followers gets this event, so only it can follow the owner. */
  private void electTheSpare(long event) {
    cutChosenFromOwner();
    scenario.save(event);
    awaitSpareInOffice();
  }

  private void cutChosenFromOwner() {
    scenario.simulation.network().cut((from, to) -> from == owner.host() && to == chosen.host());
  }

  private void awaitSpareInOffice() {
    owner.kill();
    scenario.simulation.network().lag(chosen.host(), 30);
    scenario.awaitThat(
        "the spare owns",
        () -> scenario.cluster.ownerOf(scenario.groupOf(0)).equals(Optional.of(spare)));
    assertThat(spare.report().gauges().lateCopyBytes()).isGreaterThan(100_000);
  }
}
