package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.inspect.StoredGroups;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A salvage of the controller forks the cluster's history, and nodes of the old one return. */
@Tag("slow")
class ForkedHistoryScenarioTest {
  private static final long NEW_RUN = RUN + 1;
  private static final List<Long> EVENTS = LongStream.range(0, 60).boxed().toList();

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(1));
  private final Simulation simulation = scenario.simulation;
  private final SimNode heir = node(2);

  ForkedHistoryScenarioTest() {
    scenario.pass(10_000);
  }

  @Test
  void whatIsPutAfterTheSalvageOutlivesTheReturnOfForgottenGroups() {
    growBehindTheHeirsBack();
    salvageAloneAt(heir);
    regrow();
    open(NEW_RUN + 1, 1);
    saveAll(NEW_RUN + 1, 0);

    start(0, 1, 3, 4);

    assertThat(readable(NEW_RUN + 1)).isEqualTo(EVENTS);
    // The salvaged map had never heard of the last two.
    assertThat(ShutOutNodes.dumpAndEmpty(scenario, List.of(node(0), node(1), node(3), node(4))))
        .containsKeys(EVENTS.stream().map(event -> new Key(NEW_RUN, event, 0)).toArray(Key[]::new));
  }

  @Test
  void aDiskKeepsItsEventsOfGroupsThatWereFoundedAgain() {
    growBehindTheHeirsBack();
    salvageAloneAt(heir);
    Set<Long> held = dumped(node(3));
    regrow();

    start(3);

    node(3).kill();
    held.removeAll(dumped(node(3)));
    assertThat(readable(NEW_RUN)).containsAll(held);
  }

  @Test
  void leaveToEmptyADiskDoesNotCoverGroupsThatWereForgotten() {
    growBehindTheHeirsBack();
    int forgotten = heir.map().groups().size();
    for (var claims = claimMany(); !claims.isEmpty(); claims = claimMany()) {
      claims.stream()
          .filter(claim -> scenario.cluster.groupOf(NEW_RUN, claim.event()) < forgotten)
          .forEach(claim -> scenario.await(claim.delete()));
    }
    scenario.pass(10_000);
    salvageAloneAt(heir);
    assertThat(dumped(node(3)))
        .isNotEmpty()
        .allMatch(event -> scenario.cluster.groupOf(NEW_RUN, event) >= forgotten);
    List<Long> generations =
        heir.map().groups().stream().map(group -> group.members().generation()).toList();

    assertThat(storedOn(node(3)).mayHoldMoreThan(generations)).isTrue();
  }

  @Test
  void nodesThatReturnAskBeforeTheyServe() {
    salvageAloneAt(heir);
    Runnable mend = simulation.network().lag(heir.host(), 1_000);
    List.of(node(0), node(1)).forEach(SimNode::start);

    List<Long> saved = put(RUN, 0);

    mend.run();
    scenario.pass(20_000);
    assertThat(readable(RUN)).containsAll(saved);
  }

  @Test
  void aNodeReturnsToARunWhoseNumberWasUsedAgainWithFewerSubdetectors() {
    heir.kill();
    open(NEW_RUN, 8);
    IntStream.range(0, 8).forEach(subdetector -> saveAll(NEW_RUN, subdetector));
    scenario.pass(10_000);
    salvageAloneAt(heir);
    open(NEW_RUN, 2);
    saveAll(NEW_RUN, 0);

    start(0);

    assertThat(readable(NEW_RUN)).isEqualTo(EVENTS);
    node(0).kill();
    assertThat(dumped(node(0))).containsAll(EVENTS);
  }

  @Test
  void anEarlierHeirDoesNotDisplaceTheLater() {
    List<Long> members = heir.map().groups().get(scenario.groupOf(0)).members().all();
    SimNode earlier = withId(members.get(2));
    SimNode later = withId(members.get(0));
    salvageAloneAt(earlier);
    salvageAloneAt(later);
    saveAll(RUN, 0);

    earlier.start();
    scenario.pass(30_000);

    assertThat(readable(RUN)).isEqualTo(EVENTS);
  }

  @Test
  void anHeirThatTheOldHistoryDeclaredLostGoesOn() {
    List<Long> lost = List.of(heir.report().id());
    heir.kill();
    scenario.pass(10_000);
    simulation.insist(() -> simulation.operator().admin("lost", admin -> admin.declareLost(lost)));
    scenario.pass(10_000);
    salvageAloneAt(heir);
    saveAll(RUN, 0);

    start(0);

    assertThat(readable(RUN)).isEqualTo(EVENTS);
  }

  private void growBehindTheHeirsBack() {
    heir.kill();
    scenario.cluster.addNodes(2);
    scenario.pass(30_000);
    assertThat(node(0).map().groups()).hasSizeGreaterThan(heir.map().groups().size());
    open(NEW_RUN, 1);
    saveAll(NEW_RUN, 0);
    scenario.pass(10_000);
  }

  private void regrow() {
    scenario.cluster.addNodes(3);
    scenario.pass(30_000);
  }

  private void salvageAloneAt(SimNode survivor) {
    scenario.cluster.upNodes().forEach(SimNode::kill);
    survivor.start();
    scenario.pass(5_000);
    for (ClusterMap.Group group : survivor.map().groups()) {
      assertThat(SalvageScenarioTest.salvage(scenario, group.id(), survivor)).isEqualTo(Answer.OK);
    }
    scenario.pass(5_000);
  }

  private void start(int... nodes) {
    IntStream.of(nodes).forEach(number -> node(number).start());
    scenario.pass(30_000);
  }

  private void open(long run, int subdetectors) {
    RunSettings settings = RunSettings.of(subdetectors).withRangeWidth(1);
    scenario.await(client(Role.OPERATOR).admin().openRun(run, settings));
  }

  private void saveAll(long run, int subdetector) {
    assertThat(put(run, subdetector)).isEqualTo(EVENTS);
  }

  /** Returns the events that were saved. */
  private List<Long> put(long run, int subdetector) {
    EvbufClient readout = client(Role.READOUT);
    return eventsWhere(
        event ->
            readout
                .put(run, event, subdetector, Scenario.bytes("event " + event))
                .thenApply(result -> result.answer() == Answer.SAVED));
  }

  private List<Long> readable(long run) {
    EvbufClient worker = client(Role.WORKER);
    return eventsWhere(
        event ->
            worker
                .get(run, event, 0)
                .thenApply(
                    read -> Arrays.equals(read.orElse(null), Scenario.bytes("event " + event))));
  }

  private List<Long> eventsWhere(Function<Long, CompletableFuture<Boolean>> call) {
    List<CompletableFuture<Boolean>> calls =
        EVENTS.stream().map(event -> call.apply(event).exceptionally(refusal -> false)).toList();
    return EVENTS.stream().filter(event -> scenario.await(calls.get(event.intValue()))).toList();
  }

  private List<Claim> claimMany() {
    return scenario.await(
        client(Role.WORKER)
            .claim(Scenario.options(Queue.READY).withMax(64).withLease(Duration.ofMinutes(1))));
  }

  /** The events of the new run that a dump of the stopped node gets. */
  private Set<Long> dumped(SimNode node) {
    StoredGroups stored = storedOn(node);
    return stored.groups().stream()
        .flatMap(group -> stored.read(group).events().stream())
        .flatMap(events -> EVENTS.stream().filter(event -> events.hasIntact(NEW_RUN, event, 0)))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private StoredGroups storedOn(SimNode node) {
    return new StoredGroups(node.disk(), scenario.cluster.layout().sizes());
  }

  /** The checker knows only one history. */
  private EvbufClient client(Role role) {
    return simulation.newClient(role).unchecked();
  }

  private SimNode node(int number) {
    return scenario.cluster.nodes().get(number);
  }

  private SimNode withId(long id) {
    return scenario.cluster.nodes().stream()
        .filter(node -> node.report().id() == id)
        .findAny()
        .orElseThrow();
  }
}
