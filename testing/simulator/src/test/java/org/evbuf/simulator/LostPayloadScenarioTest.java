package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.SimDisk;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every copy of one payload is damaged. Its event is reported, and holds up nothing else. */
@Tag("slow")
public class LostPayloadScenarioTest {
  private static final byte[] VALUE = bytes("the one that rots");
  private static final byte[] LARGE_VALUE = Arrays.copyOf(VALUE, 12_000);
  private static final int EVENTS = 20;
  private static final int LARGE_EVENTS = 16;

  private Scenario scenario;

  @ParameterizedTest
  @CsvSource({
    "3, 1, READY",
    "3, 1, KEPT",
    "3, 3, READY",
    "3, 3, KEPT",
    "4, 1, READY",
    "4, 1, KEPT",
    "4, 3, READY",
    "4, 3, KEPT"
  })
  void theOthersAreServedAndItsReadFails(int nodes, int replicas, Queue queue) {
    saveEvents(nodes, replicas);
    if (queue == Queue.KEPT) {
      claimAll(Queue.READY).forEach(claim -> scenario.act(claim, Action.Kind.KEEP));
    }
    scenario.pass(10_000);
    damageEveryCopy();

    List<Claim> claims = claimAll(queue);

    for (Claim intact : claims.subList(1, EVENTS)) {
      assertThat(intact.grant().inline()).isTrue();
      assertThat(scenario.act(intact, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    }
    Claim damaged = claims.get(0);
    assertThat(damaged.grant().missing()).isEmpty();
    assertThat(scenario.simulation.await(scenario.worker.read(damaged, Selection.ALL)).answer())
        .isEqualTo(Answer.DAMAGED);
    assertThat(scenario.simulation.checker().unfinished()).hasSize(1);
    assertThat(scenario.cluster.degradedGroups()).containsExactly(scenario.groupOf(0));
  }

  @Test
  void itHoldsUpNoStreamFromBehindAnEventOfAnother() {
    saveEvents(3, 3);
    EvbufClient client = scenario.worker.unchecked();
    for (long event : new long[] {1, 0, 2, 3}) {
      Claim claim =
          scenario
              .await(client.claim(Scenario.RUN, event, Scenario.options(Queue.READY)))
              .orElseThrow();
      assertThat(scenario.await(claim.keep(event == 1 ? "jets" : "muons")).ok()).isTrue();
    }
    scenario.pass(10_000);
    damageEveryCopy();

    ClaimOptions muons =
        Scenario.options(Queue.KEPT)
            .withMax(3)
            .withRuns(Runs.ALL.withStreams(List.of("muons")))
            .withWait(Duration.ofMinutes(1));
    assertThat(scenario.await(client.claim(muons)))
        .extracting(Claim::event)
        .containsExactly(0L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itsOwnerIsDrainedOnceItsEventIsDeleted(int replicas) {
    SimNode leaver = drainItsOwnerInVain(replicas);

    List<Claim> claims = claimAll(Queue.READY);
    assertThat(claims.subList(1, EVENTS)).allMatch(claim -> claim.grant().inline());
    assertThat(scenario.act(claims.get(0), Action.Kind.DELETE)).isEqualTo(Answer.OK);

    scenario.awaitThat("it is drained", () -> !holders().contains(leaver));
    scenario.simulation.awaitFullCopies();
    assertThat(holders()).hasSize(replicas);
    assertThat(scenario.scanAll().value()).hasSize(EVENTS - 1);
  }

  @Test
  void itsOwnerIsDrainedOnceItIsDeclaredLost() {
    SimNode leaver = drainItsOwnerInVain(3);
    long id = leaver.report().id();
    leaver.kill();
    scenario.pass(30_000);
    assertThat(members().all()).contains(id);

    scenario.simulation.insist(
        () ->
            scenario.simulation.operator().admin("lost", admin -> admin.declareLost(List.of(id))));

    scenario.awaitThat("it is replaced", () -> !members().includes(id) && voters().size() == 3);
    assertThatOnlyTheFirstIsLost(3);
  }

  @Test
  void aVoterThatNeverHadACopyIsDrainedUnaided() {
    saveEvents(5, 3);
    scenario.pass(10_000);
    damageEveryCopy();
    scenario.pass(30_000);
    List<SimNode> first = holders();
    scenario.followersOf(0).get(0).kill();
    scenario.pass(60_000);
    SimNode newcomer =
        holders().stream().filter(node -> !first.contains(node)).findFirst().orElseThrow();
    assertThat(voters()).contains(newcomer.report().id());

    drain(newcomer);

    scenario.awaitThat("it is drained", () -> !holders().contains(newcomer));
    assertThatOnlyTheFirstIsLost(3);
  }

  @Test
  void aVoterThatMayHaveTheLastCopyIsDroppedOnlyOnceItIsDeclaredLost() {
    SimNode away = loseAllCopiesButOneThatIsAway(4);
    long id = away.report().id();

    scenario.simulation.insist(
        () ->
            scenario.simulation.operator().admin("lost", admin -> admin.declareLost(List.of(id))));

    scenario.awaitThat("it is dropped", () -> !members().includes(id) && voters().size() == 3);
    assertThatOnlyTheFirstIsLost(3);
  }

  @Test
  void aVoterThatReturnsWithTheLastCopyMendsTheOthers() {
    assertThatItMendsTheOthers(loseAllCopiesButOneThatIsAway(4));
  }

  @Test
  void aVoterThatDiedBeforeTheDamageWasFoundIsReplacedAndKeepsItsCopy() {
    SimNode away = loseAllCopiesButOneThatIsAway(6);

    assertThat(voters()).hasSize(3).doesNotContain(away.report().id());
    assertThat(scenario.ownerOf(0).report().replicas())
        .flatExtracting(NodeReport.Replica::unreadable)
        .containsExactly(new NodeReport.EventId(Scenario.RUN, 0));

    // In the end, no voter is left that ever saw it.
    for (SimNode next : holders().stream().filter(this::keepsDamaged).toList()) {
      next.kill();
      scenario.pass(100_000);
      assertThat(voters()).hasSize(3).doesNotContain(next.report().id());
    }
    assertThatItMendsTheOthers(away);
  }

  @Test
  public void theLastIntactCopyStaysWithAMember() {
    saveTheFirstWhereNoCacheKeepsIt(5);
    scenario.pass(30_000);

    SimNode away = rotAllDisksButOneThatIsAway();

    assertThat(members().learners()).contains(away.report().id());
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.DAMAGED);
    assertThatItMendsTheOthers(away);
  }

  /** One voter may fetch from the other's cache, if their scrubs are far enough apart. */
  @Test
  void theLastIntactDiskIsDroppedOnlyIfACacheHasMendedTheOthers() {
    saveEventsOnDiskOnly(5);

    SimNode away = rotAllDisksButOneThatIsAway();

    List<SimNode> rest = holders();
    rest.forEach(SimNode::kill);
    rest.forEach(SimNode::start);
    scenario.pass(10_000);
    assertThat(scenario.scanAll().answer())
        .isEqualTo(members().includes(away.report().id()) ? Answer.DAMAGED : Answer.OK);
    assertThatItMendsTheOthers(away);
  }

  private SimNode rotAllDisksButOneThatIsAway() {
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    holders().stream().filter(node -> node != away).forEach(node -> node.disk().rot(VALUE));
    scenario.pass(120_000);
    return away;
  }

  @Test
  void aVoterWhoseLastWordWasThatItHasAllIsReplacedAndKeepsItsCopy() {
    saveTheFirstWhereNoCacheKeepsIt(4);
    scenario.pass(20_000); // Between two of its passes.
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    scenario.cluster.allowTwoHistories();
    holders().forEach(holder -> holder.disk().rot(VALUE));
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.DAMAGED);
    scenario.pass(100_000);

    assertThat(voters()).hasSize(3).doesNotContain(away.report().id());
    assertThatItMendsTheOthers(away);
  }

  @Test
  void votersThatRestartBeforeTheySaveTheDamageKeepTheLearnerWithTheLastCopy() {
    // With nothing else to fetch and save, the new voter is promoted between two checkpoints.
    saveTheFirst(4, 3);
    scenario.pass(10_000);
    SimNode away = scenario.followersOf(0).get(0);
    long id = away.report().id();
    away.kill();
    List<SimNode> rotten = holders();
    SimNode owner = scenario.ownerOf(0);
    scenario.passUntil(() -> !learnersOn(owner).isEmpty());
    // As on a large disk, the scrub comes to it only a while after each start.
    rotten.forEach(holder -> holder.disk().delayReadsMs(900));
    damageEveryCopy();
    scenario.passUntil(() -> rotten.stream().allMatch(node -> learnersOn(node).contains(id)));

    holders().forEach(SimNode::kill);
    rotten.forEach(SimNode::start);
    scenario.pass(10_000);
    rotten.forEach(holder -> holder.disk().delayReadsMs(0));
    scenario.cluster.nodes().stream().filter(node -> node != away).forEach(SimNode::start);
    scenario.pass(30_000);
    away.start();
    scenario.pass(30_000);

    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.OK);
    assertThat(scenario.scanAll().value()).hasSize(1);
  }

  @Test
  void aVoterWhoseReadsHangIsReplacedAndKeepsItsCopy() {
    saveEventsOnDiskOnly(5);
    SimNode hung = scenario.followersOf(0).get(0);
    // While they are down, or they would mend each other from what their scrubbers have cached.
    List<SimNode> holders = holders();
    holders.forEach(SimNode::kill);
    hung.disk().stallReads();
    scenario.cluster.allowTwoHistories();
    holders.stream().filter(node -> node != hung).forEach(node -> node.disk().rot(VALUE));
    holders.forEach(SimNode::start);
    scenario.scanAll();
    scenario.pass(120_000);

    assertThat(voters()).hasSize(3).doesNotContain(hung.report().id());
    assertThat(scenario.ownerOf(0).report().replicas())
        .flatExtracting(NodeReport.Replica::unreadable)
        .containsExactly(new NodeReport.EventId(Scenario.RUN, 0));
    hung.disk().resumeReads();
    assertThatItMendsTheOthers(hung);
  }

  @Test
  void intactCopiesOnAHungDiskAreNotCalledDamaged() {
    hangTheOnlyHolderAndEmptyAnother();

    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hung-voter-holds-up-a-repair.md",
      withExceptions = AssertionError.class)
  void aVoterThatIsGoneIsReplacedWhileTheOnlyHolderHangs() {
    long gone = hangTheOnlyHolderAndEmptyAnother();

    assertThat(voters()).hasSize(3).doesNotContain(gone);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void itIsNotCountedAmongTheBytesToRepair(int replicas) {
    saveEvents(3, replicas);
    scenario.pass(10_000);
    damageEveryCopy();
    scenario.pass(30_000);

    assertThat(holders()).allMatch(node -> node.report().gauges().repairPendingBytes() == 0);
  }

  /** Returns the identity that the emptied node had. */
  private long hangTheOnlyHolderAndEmptyAnother() {
    saveEventsOnDiskOnly(3);
    SimNode behind = scenario.followersOf(0).get(0);
    SimNode emptied = scenario.followersOf(0).get(1);
    SimNode hung = scenario.ownerOf(0);
    behind.kill();
    scenario.save(EVENTS);
    scenario.pass(10_000);
    List.of(emptied, hung).forEach(SimNode::kill);
    List.of(emptied, hung).forEach(SimNode::start);
    scenario.pass(10_000);
    behind.start();
    scenario.passUntil(
        () ->
            SalvageScenarioTest.replicaAt(behind, group())
                .anyMatch(each -> each.lackingBytes() > 0));
    // The scrubber has read the payload, and only a restart takes it out of the cache.
    hung.kill();
    hung.disk().stallReads();
    hung.start();
    long gone = emptied.report().id();
    emptied.kill();
    emptied.disk().wipe();
    emptied.start();
    scenario.pass(60_000);
    return gone;
  }

  @ParameterizedTest
  @EnumSource
  void aSickVoterHoldsUpNoRepairAndKeepsItsCopy(Sickness sickness) {
    saveEventsOnDiskOnly(5);
    SimNode sick = scenario.followersOf(0).get(0);
    Runnable cure = sickness.afflict(sick, scenario.simulation.network());
    scenario.cluster.allowTwoHistories();
    holders().stream().filter(node -> node != sick).forEach(node -> node.disk().rot(VALUE));
    if (sickness.mayFollow()) {
      drain(sick);
    }
    scenario.pass(120_000);

    assertThat(voters()).hasSize(3).doesNotContain(sick.report().id());
    cure.run();
    assertThatItMendsTheOthers(sick);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredDiskThatWasKnownToLackItRejoinsUnderANewOwner(boolean awayAtFirst) {
    saveEvents(3, 3);
    scenario.pass(10_000);
    SimNode older = scenario.followersOf(0).get(0);
    long id = older.report().id();
    if (awayAtFirst) {
      older.kill();
      older.disk().rot(VALUE);
    }
    damageEveryCopy();
    scenario.pass(10_000);
    older.start();
    scenario.pass(30_000);
    SimDisk.Backup backup = older.disk().backUp();
    scenario.save(EVENTS);
    scenario.pass(10_000);

    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.simulation.rollBack(older, backup);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(60_000);

    assertThat(voters()).hasSize(3).doesNotContain(id).contains(older.report().id());
  }

  @Test
  void aDiskThatWasKnownToLackItIsKeptIfItsCopyNowReadsRight() {
    saveEvents(3, 3);
    scenario.pass(10_000);
    SimNode older = scenario.followersOf(0).get(0);
    long id = older.report().id();
    older.kill();
    Runnable mend = older.disk().failReadsOf(VALUE);
    damageEveryCopy();
    older.start();
    scenario.pass(30_000);
    SimDisk.Backup backup = older.disk().backUp();
    scenario.save(EVENTS);
    scenario.pass(10_000);

    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.simulation.rollBack(older, backup);
    mend.run();
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(30_000);
    assertThat(older.report().id()).isEqualTo(id);

    assertThat(scenario.act(claimAll(Queue.READY).get(0), Action.Kind.DELETE)).isEqualTo(Answer.OK);
    scenario.awaitThat("it rejoins", () -> older.report().id() != id);
  }

  @Test
  void anUntrustedDiskWithTheLastCopyIsEmptiedOnlyOnceItsEventIsDeleted() {
    saveEvents(3, 3);
    scenario.pass(10_000);
    byte[] last = bytes("where its log is damaged");
    assertThat(scenario.put(EVENTS, 0, last)).isEqualTo(Answer.SAVED);
    SimNode untrusted = scenario.ownerOf(0);
    long id = untrusted.report().id();
    untrusted.cutPower();
    untrusted.disk().damageFrom(last, 1);
    damageEveryCopy();
    untrusted.start();
    scenario.pass(60_000);
    assertThat(untrusted.report().id()).isEqualTo(id);

    assertThat(scenario.act(claimAll(Queue.READY).get(0), Action.Kind.DELETE)).isEqualTo(Answer.OK);

    scenario.awaitThat("it rejoins", () -> untrusted.report().id() != id);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aReadoutThatSendsItAgainMendsIt(int replicas) {
    saveEvents(3, replicas);
    scenario.pass(10_000);
    damageEveryCopy();

    assertThat(scenario.put(0, 0, VALUE)).isEqualTo(Answer.SAVED);

    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.OK);
  }

  @Test
  void aRetryThatHasNoRoomToMendItIsSavedOnlyOnceItHas() {
    saveLargeOnesToo();
    damageEveryCopy();
    fillTheBuffer();

    assertThat(putLargeOnes()).contains(Answer.NO_MAJORITY).doesNotContain(Answer.FULL);

    for (int round = 0; round < 4; round++) {
      scenario.claim(Scenario.options(Queue.READY).withMax(64)).stream()
          .filter(claim -> claim.grant().run() != Scenario.RUN)
          .forEach(claim -> scenario.act(claim, Action.Kind.DELETE));
    }
    assertThat(putLargeOnes()).containsOnly(Answer.SAVED);
  }

  @Test
  void aRetryThatHasNoRoomIsSavedIfAPeerHasAnIntactCopy() {
    saveLargeOnesToo();
    fillTheBuffer();
    SimNode owner = scenario.ownerOf(0);
    assertThat(owner.disk().rot(VALUE)).isPositive();
    scenario.awaitThat(
        "all are found", () -> owner.report().counters().damagedFragments() > LARGE_EVENTS);

    assertThat(putLargeOnes()).containsOnly(Answer.SAVED);
  }

  /** They lie among others, so that mending one frees no room for the next. */
  private void saveLargeOnesToo() {
    saveEvents(3, 3);
    for (int event = EVENTS; event < EVENTS + LARGE_EVENTS; event++) {
      assertThat(scenario.put(event, 0, LARGE_VALUE)).isEqualTo(Answer.SAVED);
      for (int other = 1; other <= 2; other++) {
        assertThat(scenario.put(event + 100L * other, 0, new byte[24_000])).isEqualTo(Answer.SAVED);
      }
    }
    scenario.pass(10_000);
  }

  /** Each that is answered as saved must then be readable. */
  private List<Answer> putLargeOnes() {
    List<Answer> answers = new ArrayList<>();
    for (int event = EVENTS; event < EVENTS + LARGE_EVENTS; event++) {
      Answer answer = scenario.put(event, 0, LARGE_VALUE);
      if (answer == Answer.SAVED) {
        assertThat(scenario.simulation.await(scenario.worker.get(Scenario.key(event, 0))).answer())
            .isEqualTo(Answer.OK);
      }
      answers.add(answer);
    }
    return answers;
  }

  private void fillTheBuffer() {
    long run = Scenario.RUN + 1;
    scenario.simulation.insist(
        () -> scenario.simulation.operator().openRun(run, RunSettings.of(2).withRangeWidth(1)));
    for (int subdetector = 0; subdetector < 2; subdetector++) {
      // Compaction may free more after the first refusal.
      for (long event = 0, refusals = 0; refusals < 5; ) {
        Key key = new Key(run, event, subdetector);
        Answer answer =
            scenario.simulation.await(scenario.readout.put(key, new byte[8_000])).answer();
        if (answer == Answer.SAVED) {
          event++;
          refusals = 0;
        } else {
          assertThat(answer).isEqualTo(Answer.FULL);
          refusals++;
          scenario.pass(1_000);
        }
      }
    }
  }

  @Test
  void aDeadFollowerThatWasKnownToLackItIsReplaced() {
    assertIsReplacedOnceDead(() -> scenario.followersOf(0).get(0));
  }

  @Test
  void aDeadOwnerThatWasKnownToLackItIsReplaced() {
    assertIsReplacedOnceDead(() -> scenario.ownerOf(0));
  }

  @Test
  void aRestartOfAllDoesNotForgetWhoLackedIt() {
    assertIsReplacedOnceDead(
        () -> {
          scenario.cluster.nodes().forEach(SimNode::kill);
          scenario.cluster.nodes().forEach(SimNode::start);
          scenario.awaitThat(
              "it has an owner", () -> scenario.cluster.ownerOf(group()).isPresent());
          return scenario.ownerOf(0);
        });
  }

  @Test
  void aSecondLostPayloadThatIsDeletedMeanwhileChangesNothing() {
    saveEvents(4, 3);
    scenario.pass(10_000);
    scenario.cluster.allowTwoHistories();
    holders().forEach(holder -> holder.disk().rot(bytes("the fragment of event 7")));
    damageEveryCopy();
    scenario.pass(30_000);
    SimNode victim = scenario.followersOf(0).get(0);
    long id = victim.report().id();
    assertThat(victim.report().counters().damagedFragments()).isEqualTo(2);

    victim.kill();
    Claim claim = claimAll(Queue.READY).get(7);
    assertThat(scenario.act(claim, Action.Kind.DELETE)).isEqualTo(Answer.OK);
    scenario.pass(60_000);

    assertThat(voters()).hasSize(3).doesNotContain(id);
  }

  private SimNode drainItsOwnerInVain(int replicas) {
    saveEvents(4, replicas);
    scenario.pass(10_000);
    damageEveryCopy();
    scenario.awaitThat("it has an owner", () -> scenario.cluster.ownerOf(group()).isPresent());
    SimNode leaver = scenario.ownerOf(0);
    drain(leaver);
    scenario.pass(120_000);

    assertThat(voters()).hasSize(replicas).contains(leaver.report().id());
    assertThat(scenario.ownerOf(0).report().replicas())
        .flatExtracting(NodeReport.Replica::unreadable)
        .containsExactly(new NodeReport.EventId(Scenario.RUN, 0));
    return leaver;
  }

  private void drain(SimNode node) {
    long id = node.report().id();
    scenario.simulation.insist(
        () -> scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true)));
  }

  private void assertIsReplacedOnceDead(Supplier<SimNode> victim) {
    saveEvents(4, 3);
    scenario.pass(10_000);
    damageEveryCopy();
    scenario.pass(30_000);
    SimNode dead = victim.get();
    long id = dead.report().id();

    dead.kill();
    scenario.pass(60_000);

    assertThat(voters()).hasSize(3).doesNotContain(id);
  }

  private void assertThatItMendsTheOthers(SimNode away) {
    away.start();

    scenario.awaitThat("it has left", () -> members().learners().isEmpty());
    scenario.simulation.awaitFullCopies();
    assertThat(scenario.scanAll().value()).hasSize(EVENTS);
  }

  private boolean keepsDamaged(SimNode node) {
    return node.report().counters().damagedFragments() > 0;
  }

  private SimNode loseAllCopiesButOneThatIsAway(int nodes) {
    saveEvents(nodes, 3);
    scenario.pass(10_000);
    SimNode away = scenario.followersOf(0).get(0);
    away.kill();
    damageEveryCopy();
    scenario.pass(100_000);
    assertThat(holders()).hasSize(3);
    assertThat(members().all()).contains(away.report().id());
    return away;
  }

  private void assertThatOnlyTheFirstIsLost(int replicas) {
    scenario.pass(1_000);
    assertThat(holders()).hasSize(replicas);
    for (SimNode holder : holders()) {
      assertThat(SalvageScenarioTest.replicaAt(holder, group()))
          .extracting(NodeReport.Replica::lackingBytes)
          .containsExactly((long) VALUE.length);
    }
    assertThat(scenario.scanAll().answer()).isEqualTo(Answer.DAMAGED);
    assertThat(claimAll(Queue.READY).subList(1, EVENTS)).allMatch(claim -> claim.grant().inline());
  }

  private void saveEvents(int nodes, int replicas) {
    saveTheFirst(nodes, replicas);
    for (int event = 1; event < EVENTS; event++) {
      scenario.save(event);
    }
  }

  private void saveTheFirst(int nodes, int replicas) {
    Layout usual = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, 1), 1, 40, usual.sizes(), usual.indexBytes());
    scenario =
        new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(4096));
    assertThat(scenario.put(0, 0, VALUE)).isEqualTo(Answer.SAVED);
  }

  private void saveEventsOnDiskOnly(int nodes) {
    saveEvents(nodes, 3);
    restartAfterACheckpoint();
    scenario.pass(30_000);
  }

  private void saveTheFirstWhereNoCacheKeepsIt(int nodes) {
    saveTheFirst(nodes, 3);
    // The scrub reads these next, which takes the first out of the cache.
    for (int event = 1; event < EVENTS; event++) {
      assertThat(scenario.put(event, 0, new byte[8_000])).isEqualTo(Answer.SAVED);
    }
    restartAfterACheckpoint();
  }

  private void restartAfterACheckpoint() {
    scenario.pass(10_000);
    // A checkpoint has it by now, and a restart takes it out of memory.
    scenario.cluster.nodes().forEach(SimNode::kill);
    scenario.cluster.nodes().forEach(SimNode::start);
  }

  private List<Long> learnersOn(SimNode node) {
    return node.replicas().stream()
        .filter(replica -> replica.group == group())
        .flatMap(replica -> replica.members().learners().stream())
        .toList();
  }

  private int group() {
    return scenario.groupOf(0);
  }

  private List<SimNode> holders() {
    return scenario.cluster.holdersOf(group());
  }

  private List<Long> voters() {
    return members().voters();
  }

  private Membership members() {
    return scenario.cluster.map().groups().get(group()).members();
  }

  private void damageEveryCopy() {
    scenario.cluster.allowTwoHistories();
    List<SimNode> holders = holders();
    for (SimNode holder : holders) {
      holder.kill();
      assertThat(holder.disk().rot(VALUE)).isPositive();
      holder.start();
    }
    scenario.awaitThat(
        "it is found",
        () -> holders.stream().allMatch(node -> node.report().counters().damagedFragments() > 0));
  }

  private List<Claim> claimAll(Queue queue) {
    List<Claim> claims = new ArrayList<>();
    while (claims.size() < EVENTS) {
      List<Claim> more =
          scenario.claim(
              Scenario.options(queue)
                  .withMax(16)
                  .withLease(Duration.ofSeconds(30))
                  .withWait(Duration.ofSeconds(10)));
      assertThat(more).isNotEmpty();
      claims.addAll(more);
    }
    return claims;
  }
}
