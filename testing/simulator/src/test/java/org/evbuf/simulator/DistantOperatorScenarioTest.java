package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A near client repeats an order, while operators whose links lag give theirs on its subject. */
class DistantOperatorScenarioTest {
  private final Scenario scenario = new Scenario(5, RunSettings.of(8));
  private final Admin near =
      scenario.simulation.newClient(Role.OPERATOR, 5_000).unchecked().admin();
  private final List<Answer> nearAnswers = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {25, 100, 300})
  void aLeaveOutAndACloseGetIn(int lagMs) {
    Admin far = distant(lagMs, 5_000).unchecked().admin();
    repeat(() -> near.expect(RUN, 0, 0, true));

    assertThat(scenario.await(far.expect(RUN, 1, 0, false)).leftOut()).hasSize(1);
    assertThat(nearAnswers).containsOnly(Answer.OK);
    assertThat(scenario.await(far.closeRun(RUN)).state()).isEqualTo(RunRecord.State.CLOSED);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/hasty-orders-starve-a-distant-one.md",
      withExceptions = AssertionError.class)
  void alsoIfTheNearOrdersHaveShortDeadlines() {
    Admin far = distant(300, 5_000).unchecked().admin();
    Admin hasty = scenario.simulation.newClient(Role.OPERATOR, 500).unchecked().admin();
    repeat(() -> hasty.expect(RUN, 0, 0, true));

    CompletableFuture<RunRecord> order = far.expect(RUN, 1, 0, false);
    scenario.awaitThat("its order ends", order::isDone);
    assertThat(order).isCompletedWithValueMatching(run -> run.leftOut().size() == 1);
  }

  @Test
  void aDistantControllerResumesARun() {
    scenario.await(near.changeRun(RUN, RunChange.NONE.withHold("", true)));
    SimNode controller = scenario.cluster.ownerOf(ClusterMap.CONTROLLER).orElseThrow();
    scenario.simulation.network().lag(controller.host(), 60);
    repeat(() -> near.expect(RUN, 0, 0, true));

    RunRecord resumed = scenario.await(near.changeRun(RUN, RunChange.NONE.withHold("", false)));
    assertThat(resumed.settings().stages().held()).isZero();
  }

  @Test
  void aDrainGetsIn() {
    Admin far = distant(100, 5_000).unchecked().admin();
    repeat(() -> near.bringBack(scenario.cluster.nodes().get(0).zone()));

    long node = scenario.cluster.nodes().get(4).report().id();
    assertThat(scenario.await(far.drain(node, true)).nodes()).anyMatch(ClusterMap.Node::draining);
    assertThat(nearAnswers).containsOnly(Answer.OK);
  }

  @Test
  void operatorsAtManyDistancesAllGetIn() {
    List<Admin> far =
        IntStream.range(1, 8).mapToObj(i -> distant(50 * i, 5_000).unchecked().admin()).toList();
    repeat(() -> near.expect(RUN, 7, 0, true));

    IntStream.range(0, 7)
        .mapToObj(i -> far.get(i).expect(RUN, i, 0, false))
        .toList()
        .forEach(scenario::await);
    assertThat(scenario.await(near.map()).run(RUN).orElseThrow().leftOut()).hasSize(7);
    assertThat(nearAnswers).containsOnly(Answer.OK);
  }

  @Test
  void oneThatDiesBeforeItsTurnFailsNoOtherOrder() {
    CheckedClient far = distant(100, 600_000);
    List<Call> ticketed = new ArrayList<>();
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (from == far.host()
                  && message instanceof Call call
                  && call.request() instanceof Request.Ticketed) {
                ticketed.add(call);
              }
            });
    repeat(() -> near.expect(RUN, 0, 0, true));
    CompletableFuture<?> order = far.unchecked().admin().expect(RUN, 1, 0, false);
    scenario.awaitThat("it has a ticket", () -> !ticketed.isEmpty());
    scenario.pass(150);
    far.host().cutPower();
    nearAnswers.clear();
    scenario.pass(1_000);

    assertThat(order).isNotDone();
    assertThat(nearAnswers).containsOnly(Answer.OK);
  }

  private CheckedClient distant(int lagMs, int deadlineMs) {
    CheckedClient client = scenario.simulation.newClient(Role.OPERATOR, deadlineMs);
    scenario.await(client.unchecked().admin().expect(RUN, 0, 0, true));
    scenario.simulation.network().lag(client.host(), lagMs);
    return client;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes are recorded.
  private void repeat(Supplier<CompletableFuture<?>> order) {
    order
        .get()
        .whenComplete(
            (done, failure) -> {
              nearAnswers.add(failure == null ? Answer.OK : EvbufException.of(failure).answer());
              repeat(order);
            });
  }
}
