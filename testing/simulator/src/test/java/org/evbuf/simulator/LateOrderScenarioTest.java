package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufException;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.net.Link;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A proxy holds the sends of an operator's order, and delivers them after later calls. */
class LateOrderScenarioTest {
  /** What becomes of the order before its sends are delivered. */
  enum Fate {
    ANSWERED,
    ANSWERED_AND_THE_OWNER_RESTARTS,
    ANSWERED_BY_THE_NEXT_OWNER,
    UNKNOWN,
    ITS_CLIENT_DIES
  }

  private final Scenario scenario = new Scenario(5, RunSettings.of(2));
  private final CheckedClient sender = scenario.simulation.newClient(Role.OPERATOR, 30_000);
  private final Admin later = scenario.simulation.operator().unchecked().admin();
  private final List<Call> held = new ArrayList<>();
  private boolean holding;
  private boolean blocked;

  @ParameterizedTest
  @EnumSource
  void aLeaveOutDoesNotUndoItsPutBack(Fate fate) {
    order(fate, ClusterMap.CONTROLLER, admin -> admin.expect(RUN, 1, 100, false));
    scenario.await(later.expect(RUN, 1, 100, true));
    deliver();
    assertThat(run().leftOut()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aChangeDoesNotUndoTheNext(Fate fate) {
    order(
        fate,
        ClusterMap.CONTROLLER,
        admin -> admin.changeRun(RUN, RunChange.NONE.withQuarantineAfter(4)));
    RunRecord wanted = scenario.await(later.changeRun(RUN, RunChange.NONE.withQuarantineAfter(9)));
    deliver();
    assertThat(run().settings()).isEqualTo(wanted.settings());
  }

  @ParameterizedTest
  @EnumSource
  void aNodeIsNotDrainedAgain(Fate fate) {
    long node = scenario.cluster.nodes().get(4).report().id();
    order(fate, ClusterMap.CONTROLLER, admin -> admin.drain(node, true));
    scenario.await(later.drain(node, false));
    deliver();
    assertThat(scenario.await(later.map()).nodes()).noneMatch(ClusterMap.Node::draining);
  }

  @ParameterizedTest
  @EnumSource
  void aZoneThatIsOutIsNotBroughtBack(Fate fate) {
    String zone = scenario.cluster.nodes().get(4).zone();
    order(fate, ClusterMap.CONTROLLER, admin -> admin.bringBack(zone));
    scenario.await(later.takeOut(zone, Duration.ofHours(1)));
    deliver();
    assertThat(scenario.await(later.map()).nodes()).anyMatch(ClusterMap.Node::out);
  }

  @ParameterizedTest
  @EnumSource(names = {"UNKNOWN", "ITS_CLIENT_DIES"})
  void aCloseSparesARunThatIsOpenedLater(Fate fate) {
    order(fate, ClusterMap.CONTROLLER, admin -> admin.closeRun(RUN + 1));
    scenario.await(later.openRun(RUN + 1, RunSettings.of(1)));
    deliver();
    assertThat(scenario.await(later.map()).run(RUN + 1).orElseThrow().state())
        .isEqualTo(RunRecord.State.OPEN);
  }

  @Test
  void aTakeBackEndsNoClaimAfterItsDeadline() {
    scenario.save(5);
    scenario.put(5, 1, Scenario.bytes("the other fragment"));
    assertThat(scenario.claim(Scenario.options(Queue.READY).withLease(Duration.ofMinutes(10))))
        .hasSize(1);
    order(Fate.UNKNOWN, scenario.groupOf(5), admin -> admin.takeBack(RUN, 5));
    deliver();
    assertThat(scenario.await(later.ledger(RUN)).claimed()).isEqualTo(1);
  }

  /** A call whose client has died was never answered, and lasts until its deadline. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "ITS_CLIENT_DIES")
  void aMarkSparesAnEventThatBeginsAfterItsAnswer(Fate fate) {
    order(fate, scenario.groupOf(5), admin -> admin.markIncomplete(RUN, 5, 5));
    scenario.save(5);
    deliver();
    assertThat(scenario.await(later.ledger(RUN)).filling()).isEqualTo(1);
  }

  @Test
  void anOrderThatWaitsAtTheControllerPastItsDeadlineIsDropped() {
    Admin hurried = scenario.simulation.newClient(Role.OPERATOR, 300).unchecked().admin();
    scenario.pass(5_000);
    scenario.await(hurried.expect(RUN, 1, 0, true));
    List<Runnable> resumes =
        scenario.cluster.nodes().stream().map(node -> node.disk().stall()).toList();
    CompletableFuture<?> committing = later.openRun(RUN + 1, RunSettings.of(1));
    scenario.pass(50);
    Answer answer =
        scenario.await(
            hurried
                .expect(RUN, 1, 0, false)
                .handle((value, failure) -> EvbufException.of(failure).answer()));
    assertThat(answer).isEqualTo(Answer.UNKNOWN);
    resumes.forEach(Runnable::run);
    scenario.await(committing);
    scenario.pass(2_000);
    assertThat(run().leftOut()).isEmpty();
  }

  @Test
  void ordersOnOneRunFromManyClientsAtOnceAreAllCarriedOut() {
    scenario.await(later.openRun(RUN + 1, RunSettings.of(256)));
    List<Admin> admins =
        IntStream.range(0, 16)
            .mapToObj(each -> scenario.simulation.newClient(Role.OPERATOR).unchecked().admin())
            .toList();
    IntStream.range(0, 128)
        .mapToObj(each -> admins.get(each % 16).expect(RUN + 1, each, 0, false))
        .toList()
        .forEach(scenario::await);
    assertThat(scenario.await(later.map()).run(RUN + 1).orElseThrow().leftOut()).hasSize(128);
  }

  private RunRecord run() {
    return scenario.await(later.map()).run(RUN).orElseThrow();
  }

  private void order(Fate fate, int group, Function<Admin, CompletableFuture<?>> order) {
    scenario.pass(5_000);
    SimNode owner = scenario.cluster.ownerOf(group).orElseThrow();
    boolean arrives = fate == Fate.ANSWERED || fate == Fate.ANSWERED_AND_THE_OWNER_RESTARTS;
    holdSends(arrives);
    CompletableFuture<?> call = order.apply(sender.unchecked().admin());
    if (arrives) {
      scenario.await(call);
    } else {
      scenario.awaitThat("the order is on its way", () -> blocked);
    }
    switch (fate) {
      case ANSWERED -> {}
      case ANSWERED_AND_THE_OWNER_RESTARTS -> restart(owner);
      case ANSWERED_BY_THE_NEXT_OWNER -> {
        Runnable mend = scenario.simulation.network().isolate(List.of(owner.host()));
        sender.host().resetLinks(1);
        blocked = false;
        scenario.await(call);
        mend.run();
        scenario.pass(10_000);
      }
      case UNKNOWN -> {
        scenario.awaitThat("the call ends", call::isDone);
        assertThat(call.handle((value, failure) -> EvbufException.of(failure).answer()).join())
            .isEqualTo(Answer.UNKNOWN);
      }
      case ITS_CLIENT_DIES -> sender.host().cutPower();
    }
    holding = false;
  }

  /** Copies the sender's calls. Unless it arrives, the first that could act is stopped. */
  private void holdSends(boolean arrives) {
    holding = true;
    scenario.simulation.network().cut((from, to) -> blocked && from == sender.host());
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (holding && from == sender.host() && message instanceof Call call) {
                blocked |=
                    !arrives && isTicketed(call) && held.stream().noneMatch(this::isTicketed);
                held.add(call);
              }
            });
  }

  private boolean isTicketed(Call call) {
    return call.request() instanceof Request.Ticketed;
  }

  private void restart(SimNode node) {
    node.kill();
    node.start();
    scenario.pass(10_000);
  }

  private void deliver() {
    assertThat(held).anyMatch(this::isTicketed);
    Host proxy = scenario.simulation.network().addHost("proxy", Role.OPERATOR);
    List<Link> answered = new ArrayList<>();
    Link.Listener listener =
        new Link.Listener() {
          @Override
          public void onFrame(Link link, ByteBuf frame) {
            answered.add(link);
          }

          @Override
          public void onClosed(Link link, Link.Ending ending, String reason) {}
        };
    for (SimNode node : scenario.cluster.nodes()) {
      Link link = proxy.dial(node.host().address(), listener);
      held.forEach(call -> link.send(Call.CODEC, call));
      link.flush();
    }
    scenario.pass(2_000);
    assertThat(answered).hasSizeGreaterThanOrEqualTo(5 * held.size());
  }
}
