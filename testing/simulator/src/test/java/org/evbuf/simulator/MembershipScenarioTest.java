package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.bytes;
import static org.evbuf.simulator.Scenario.key;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A group's members or owner change while its puts go on. The check of the majority rule judges
 * each change, and {@link PlantedBugTest} shows that it would object.
 */
@Tag("slow")
public class MembershipScenarioTest {
  private static final int PUT_GAP_MS = 5;
  private static final byte[] LAST_VALUE = bytes("in the log's last block");

  private Scenario scenario;
  private int group;
  private long nextEvent;
  private long longestPutMs;
  private int openPuts;
  private Membership members = Membership.NONE;

  private void form(int nodes, int replicas) {
    Layout usual = Layout.of(nodes, 1);
    Layout layout =
        new Layout(
            new ClusterMap.Shape(nodes, replicas, 1), 1, 200, usual.sizes(), usual.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), RunSettings.of(1).withRangeWidth(1));
    scenario.pass(3_000);
    group = scenario.groupOf(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void aLaggingLearnerReplacesADeadVoter(int lagMs) {
    form(4, 3);
    SimNode dead = scenario.followersOf(0).get(0);
    long deadId = dead.report().id();
    scenario.simulation.network().lag(outsider().host(), lagMs);
    dead.cutPower();
    scenario.pass(9_000);

    putUntil(() -> !members().includes(deadId), 6_000);
    assertThat(members().voters()).hasSize(3);
    assertThat(longestPutMs).isLessThan(100 + 4 * lagMs);
  }

  @Test
  void aLaggingLearnerReplacesAWipedVoter() {
    form(3, 3);
    SimNode wiped = scenario.followersOf(0).get(0);
    long oldId = wiped.report().id();
    scenario.simulation.network().lag(wiped.host(), 15);
    wiped.cutPower();
    wiped.disk().wipe();
    wiped.start();

    putUntil(() -> !members().includes(oldId) && members().voters().size() == 3, 6_000);
  }

  @Test
  public void aHolderIsDrainedThoughAllWhoStayLag() {
    form(4, 3);
    scenario.simulation.network().lag(outsider().host(), 40);
    List<SimNode> followers = scenario.followersOf(0);
    scenario.simulation.network().lag(followers.get(0).host(), 40);

    drainUnderLoad(followers.get(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void aDrainedOwnerHandsOverToALaggingFollower(int lagMs) {
    form(4, 3);
    SimNode owner = scenario.ownerOf(0);
    SimNode quick = scenario.followersOf(0).get(0);
    scenario.cluster.nodes().stream()
        .filter(node -> node != owner && node != quick)
        .forEach(node -> scenario.simulation.network().lag(node.host(), lagMs));

    drainUnderLoad(owner);
  }

  /** A simulated link's round trip is two to four times its lag. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void aLaggingPreferredOwnerGetsItsGroupBack(int lagMs) {
    SimNode preferred = restartOwnerWithLag(lagMs);

    putUntil(() -> scenario.cluster.ownerOf(group).orElse(null) == preferred, 10_000);
  }

  /** Every link lags by 60 ms, so no node is unfit. */
  @Test
  void soDoesOneThatIsNoFartherAwayThanTheOthers() {
    form(3, 3);
    scenario.cluster.nodes().forEach(node -> scenario.simulation.network().lag(node.host(), 30));
    scenario.pass(3_000);
    SimNode preferred = scenario.ownerOf(0);
    preferred.kill();
    scenario.pass(1_000);
    preferred.start();

    putUntil(() -> scenario.cluster.ownerOf(group).orElse(null) == preferred, 10_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 200})
  void aPreferredOwnerThatIsTooFarAwayIsNotTried(int lagMs) {
    SimNode preferred = restartOwnerWithLag(lagMs);
    putFor(1_000);
    longestPutMs = 0;

    putFor(4_000);
    assertThat(scenario.ownerOf(0)).isNotSameAs(preferred);
    assertThat(longestPutMs).isLessThan(100);
  }

  private SimNode restartOwnerWithLag(int lagMs) {
    form(3, 3);
    SimNode preferred = scenario.ownerOf(0);
    preferred.kill();
    scenario.pass(1_000);
    scenario.simulation.network().lag(preferred.host(), lagMs);
    preferred.start();
    return preferred;
  }

  @Test
  void aLearnerThatDiesWhileCommitsWaitForItHoldsThemUpBriefly() {
    form(4, 3);
    SimNode learner = outsider();
    scenario.simulation.network().lag(learner.host(), 100);
    // The spare stays without a payload, so the voters after the swap have no other majority.
    SimNode chosen = saveAndFindHolder(nextEventOfGroup());
    scenario.followersOf(0).stream()
        .filter(follower -> follower != chosen)
        .forEach(scenario::withholdFetchedPayloadsFrom);
    chosen.cutPower();
    scenario.pass(9_000);
    putUntil(() -> !members().learners().isEmpty(), 6_000);
    putUntil(() -> openPuts > 10, 6_000);
    learner.cutPower();

    putFor(500);
    assertThat(openPuts).isLessThan(5);
    putFor(2_500);
    assertThat(longestPutMs).isLessThan(500);
  }

  @Test
  void fiveReplicasThatLoseTwoDisksStillSaveOnThree() {
    form(5, 5);
    List<SimNode> wiped = scenario.followersOf(0).subList(0, 2);
    List<Long> oldIds = wiped.stream().map(node -> node.report().id()).toList();
    for (SimNode node : wiped) {
      node.cutPower();
      node.disk().wipe();
      // So that both are learners before either is filled.
      node.disk().setSlowestUs(200_000);
      node.start();
    }

    putUntil(
        () -> {
          assertThat(members().majority()).isEqualTo(3);
          return oldIds.stream().noneMatch(members()::includes) && members().voters().size() == 5;
        },
        10_000);
  }

  /** Two votes of four on one machine would stop the controller if that machine died. */
  @Test
  void aControllerThatIsGrowingDropsAWipedVoterBeforeItPromotesAnother() {
    SimNode wiped = formAndPickAFollowerOfTheController();
    Cluster cluster = scenario.cluster;
    List<SimNode> holders = cluster.holdersOf(group);
    long oldId = wiped.report().id();
    wiped.cutPower();
    wiped.disk().wipe();
    wiped.start();
    List<Runnable> stalls = new ArrayList<>();
    cluster.nodes().stream()
        .filter(node -> !holders.contains(node))
        .forEach(node -> stalls.add(node.disk().stall()));
    stalls.add(stallOnceItHasJoined(wiped));
    // The fifth zone gives the controller five replicas, none of which can be filled yet.
    cluster.addNodes(1);
    stalls.add(stallOnceItHasJoined(cluster.nodes().get(4)));
    scenario.awaitThat(
        "it is to grow, without the wiped voter",
        () -> {
          List<Long> target = cluster.map().groups().get(group).target();
          return target.size() == 5 && !target.contains(oldId);
        });
    stalls.forEach(Runnable::run);

    scenario.awaitThat(
        "it has grown",
        () -> {
          List<Long> voters = members().voters();
          assertThat(voters.size() > 3 && voters.contains(oldId)).as("%s", voters).isFalse();
          return voters.size() == 5;
        });
  }

  /** It may begin to grow before it has heard of the new identity, and so keep the old a while. */
  @Test
  void aControllerThatGrowsAsAVoterIsWipedNeverGivesThatMachineTwoVotes() {
    SimNode wiped = formAndPickAFollowerOfTheController();
    long oldId = wiped.report().id();
    wiped.cutPower();
    wiped.disk().wipe();
    scenario.cluster.addNodes(1);
    scenario.awaitThat(
        "it is to grow", () -> scenario.cluster.map().groups().get(group).target().size() == 5);
    wiped.start();
    long newId = wiped.report().id();

    scenario.awaitThat(
        "it has grown, without the wiped voter",
        () -> {
          List<Long> voters = members().voters();
          assertThat(voters.containsAll(List.of(oldId, newId))).as("%s", voters).isFalse();
          return voters.size() == 5 && !voters.contains(oldId);
        });
  }

  private SimNode formAndPickAFollowerOfTheController() {
    form(4, 3);
    group = ClusterMap.CONTROLLER;
    SimNode owner = scenario.cluster.ownerOf(group).orElseThrow();
    return scenario.cluster.holdersOf(group).stream()
        .filter(node -> node != owner)
        .findAny()
        .orElseThrow();
  }

  private Runnable stallOnceItHasJoined(SimNode node) {
    scenario.awaitThat(
        node + " has joined", () -> scenario.cluster.map().node(node.report().id()).isPresent());
    return node.disk().stall();
  }

  @Test
  void aDamagedDiskIsKeptWhileOnlyOneOtherHoldsItsPayloads() {
    form(3, 3);
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    long event = 0;
    while (scenario.ownerOf(event) == controller) {
      event++;
    }
    SimNode damaged =
        scenario.followersOf(event).stream().filter(node -> node != controller).findAny().get();
    long oldId = damaged.report().id();
    Runnable unstall = controller.disk().stall();
    assertThat(scenario.put(event, 0, LAST_VALUE)).isEqualTo(Answer.SAVED);
    damageLog(damaged);

    scenario.pass(10_000);
    assertThat(damaged.report().id()).as("its identity").isEqualTo(oldId);
    unstall.run();
    scenario.awaitThat("it rejoins", () -> damaged.report().id() != oldId);
    assertThat(holdersOf(event)).contains(controller, scenario.ownerOf(event));
  }

  @Test
  public void aDamagedDiskIsKeptUntilTheSpareHasFetched() {
    form(3, 3);
    for (int saved = 0; saved < 40; saved++) {
      assertThat(scenario.put(nextEventOfGroup(), 0, new byte[15_000])).isEqualTo(Answer.SAVED);
    }
    long last = nextEventOfGroup();
    SimNode damaged = saveAndFindHolder(last);
    SimNode spare =
        scenario.followersOf(0).stream().filter(node -> node != damaged).findAny().orElseThrow();
    long oldId = damaged.report().id();
    scenario.simulation.network().lag(spare.host(), 50);
    damageLog(damaged);

    scenario.awaitThat("it rejoins", () -> damaged.report().id() != oldId);
    assertThat(holdersOf(last)).as("the holders").contains(spare);
  }

  @Test
  void aDamagedDiskRejoinsThoughTheFollowersLag() {
    form(5, 5);
    scenario.followersOf(0).forEach(node -> scenario.simulation.network().lag(node.host(), 15));
    SimNode damaged = saveAndFindHolder(nextEventOfGroup());
    long oldId = damaged.report().id();
    damageLog(damaged);

    putUntil(() -> damaged.report().id() != oldId, 6_000);
  }

  /** Returns a follower that holds the fragment. */
  private SimNode saveAndFindHolder(long event) {
    assertThat(scenario.put(event, 0, LAST_VALUE)).isEqualTo(Answer.SAVED);
    return scenario.followersOf(event).stream()
        .filter(holdersOf(event)::contains)
        .findAny()
        .orElseThrow();
  }

  private static void damageLog(SimNode node) {
    node.cutPower();
    node.disk().damageFrom(LAST_VALUE, 1);
    node.start();
  }

  private void drainUnderLoad(SimNode drained) {
    long id = drained.report().id();
    scenario.simulation.operator().admin("drain", admin -> admin.drain(id, true));
    putUntil(() -> members().voters().size() == 3 && !members().includes(id), 10_000);
  }

  private void putFor(int durationMs) {
    long endMs = scenario.simulation.timeline().nowMs() + durationMs;
    putUntil(() -> scenario.simulation.timeline().nowMs() >= endMs, durationMs);
  }

  /** Sends the group a steady stream of puts, of which none may fail. */
  private void putUntil(BooleanSupplier done, int limitMs) {
    long endMs = scenario.simulation.timeline().nowMs() + limitMs;
    while (!done.getAsBoolean()) {
      long startMs = scenario.simulation.timeline().nowMs();
      assertThat(startMs).as(scenario.cluster::describe).isLessThan(endMs);
      long event = nextEventOfGroup();
      openPuts++;
      scenario
          .readout
          .put(key(event, 0), bytes("event " + event))
          .onEnd(
              answer -> {
                assertThat(answer).isEqualTo(Answer.SAVED);
                openPuts--;
                longestPutMs =
                    Math.max(longestPutMs, scenario.simulation.timeline().nowMs() - startMs);
              });
      scenario.pass(PUT_GAP_MS);
    }
  }

  private long nextEventOfGroup() {
    while (scenario.groupOf(nextEvent) != group) {
      nextEvent++;
    }
    return nextEvent++;
  }

  private List<SimNode> holdersOf(long event) {
    return scenario.simulation.majorityRule().holdersOf(key(event, 0));
  }

  /** The newest that any owner has committed. */
  private Membership members() {
    for (NodeReport report : scenario.cluster.reports()) {
      for (NodeReport.Replica replica : report.replicas()) {
        if (replica.owner()
            && replica.group() == group
            && replica.members().index() > members.index()) {
          members = replica.members();
        }
      }
    }
    return members;
  }

  private SimNode outsider() {
    List<SimNode> holders = scenario.cluster.holdersOf(group);
    return scenario.cluster.nodes().stream()
        .filter(node -> !holders.contains(node))
        .findAny()
        .orElseThrow();
  }
}
