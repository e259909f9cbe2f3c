package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Response;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;

/** A client that misses an owner leaves one question with each replica, and is told of the next. */
class OwnerWatchScenarioTest {
  private record Question(Host replica, long knownTerm, long atMs) {}

  private record Hint(String owner, long atMs) {}

  private final Scenario scenario = new Scenario(3, RunSettings.of(1).withRangeWidth(4096));
  private final List<Question> questions = new ArrayList<>();

  /** Those that no longer name the old owner. */
  private final List<Hint> hints = new ArrayList<>();

  private final SimNode owner;
  private final List<SimNode> followers;

  OwnerWatchScenarioTest() {
    scenario.pass(3_000);
    scenario.save(0);
    owner = scenario.ownerOf(0);
    followers = scenario.followersOf(0);
    scenario.simulation.network().tap(this::record);
  }

  private void record(Host from, Host to, Object message) {
    if (message instanceof Call call && call.request() instanceof Request.AwaitOwner ask) {
      questions.add(new Question(to, ask.knownTerm(), nowMs()));
    } else if (message instanceof Response response
        && response.reply() instanceof Reply.Owner hint
        && !hint.address().equals(owner.host().address())) {
      hints.add(new Hint(hint.address(), nowMs()));
    }
  }

  private long nowMs() {
    return scenario.simulation.timeline().nowMs();
  }

  private List<Long> timesAsked(SimNode node) {
    return questions.stream()
        .filter(question -> question.replica == node.host())
        .map(Question::atMs)
        .toList();
  }

  @Test
  void aClientHearsOfTheNextOwnerAsItTakesOfficeWithoutAskingAgain() {
    scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0)));
    owner.cutPower();
    var read = scenario.worker.get(Scenario.key(0, 0));
    scenario.awaitThat("a hint", () -> !hints.isEmpty());

    Hint first = hints.get(0);
    assertThat(scenario.ownerOf(0)).isIn(followers);
    assertThat(first.owner).isEqualTo(scenario.ownerOf(0).host().address());
    assertThat(first.atMs - questions.get(questions.size() - 1).atMs)
        .as("held for the election, and not to its time limit")
        .isBetween(30L, Request.AwaitOwner.WAIT_MS - 1L);
    assertThat(scenario.simulation.await(read).value()).hasSize(1);
    assertThat(followers)
        .allSatisfy(
            node ->
                assertThat(timesAsked(node))
                    .as("once to learn the term, and once to wait")
                    .hasSizeBetween(1, 2));
  }

  @Test
  void aReadoutIsToldOfTheNextOwnerAndAsksNoFollower() {
    owner.cutPower();
    var put = scenario.readout.put(Scenario.key(1, 0), Scenario.bytes("in the gap"));

    assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.SAVED);
    assertThat(followers).allSatisfy(node -> assertThat(timesAsked(node)).isEmpty());
  }

  @Test
  void aClientThatPutsFindsAControllerThatHasLeftItsNode() {
    Scenario four = new Scenario(4, RunSettings.of(1));
    CheckedClient operator = four.simulation.operator();
    four.simulation.await(operator.put(Scenario.key(0, 0), Scenario.bytes("it greets all nodes")));
    SimNode former = four.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    long id = former.report().id();
    four.simulation.await(operator.admin("drain", admin -> admin.drain(id, true)));
    four.awaitThat("it holds nothing", () -> former.report().replicas().isEmpty());

    var opened = operator.openRun(Scenario.RUN + 1, RunSettings.of(1));

    assertThat(four.simulation.await(opened).answer()).isEqualTo(Answer.OK);
  }

  @Test
  void restartedNodesThatAwaitAWitnessAreNotPolled() {
    scenario.cluster.nodes().forEach(SimNode::kill);
    var put = scenario.readout.put(Scenario.key(1, 0), Scenario.bytes("in the gap"));
    scenario.pass(700);
    followers.forEach(SimNode::start);
    scenario.pass(1_000);
    questions.clear();
    scenario.pass(2_000);

    assertThat(followers).allSatisfy(node -> assertThat(timesAsked(node)).hasSizeLessThan(2));
    owner.start();
    assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.SAVED);
  }

  @Test
  void withoutAnElectionAReplicaIsAskedOnlyOnceInEachWait() {
    scenario.simulation.await(scenario.worker.get(Scenario.key(0, 0)));
    owner.kill();
    followers.get(0).kill();
    scenario.worker.get(Scenario.key(0, 0));
    scenario.pass(4 * Request.AwaitOwner.WAIT_MS);

    assertAskedAgainOnlyAfter(Request.AwaitOwner.WAIT_MS);
  }

  @Test
  void withoutAnElectionAReadoutChecksOnAReplicaEveryTwoSeconds() {
    owner.kill();
    followers.get(0).kill();
    scenario.readout.put(Scenario.key(1, 0), Scenario.bytes("in vain"));
    scenario.pass(5_000);

    assertAskedAgainOnlyAfter(2_000);
  }

  private void assertAskedAgainOnlyAfter(int gapMs) {
    // A client that guessed the owner right has never heard the term. It is told at once, once.
    questions.stream()
        .filter(question -> question.replica == followers.get(1).host())
        .findFirst()
        .filter(first -> first.knownTerm == 0)
        .ifPresent(questions::remove);
    List<Long> askedMs = timesAsked(followers.get(1));
    assertThat(askedMs).hasSizeGreaterThan(1);
    for (int i = 1; i < askedMs.size(); i++) {
      assertThat(askedMs.get(i) - askedMs.get(i - 1)).isGreaterThanOrEqualTo(gapMs);
    }
  }
}
