package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.HeldEvent;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A mark or a take-back is carried out, and is sent again because its reply is lost. */
@Tag("slow")
class ResentOrderScenarioTest {
  enum Fault {
    THE_LINK_BREAKS,
    THE_OWNER_DIES,
    ALL_NODES_RESTART
  }

  private static final int EVENTS = 2000;

  /** All the events are in one group. */
  private final Scenario scenario = new Scenario(3, RunSettings.of(2).withRangeWidth(EVENTS));

  private final CheckedClient sender = scenario.simulation.newClient(Role.OPERATOR, 120_000);
  private final Admin other = scenario.simulation.operator().unchecked().admin();
  private boolean sent;

  @ParameterizedTest
  @EnumSource
  void aMarkCountsAllThatItMarkedAndNothingElse(Fault fault) {
    LongStream.range(0, 60).forEach(scenario::save);
    assertThat(scenario.await(other.markIncomplete(RUN, 0, 9))).isEqualTo(10);
    CompletableFuture<Long> mark =
        loseReply(admin -> admin.markIncomplete(RUN, 0, 59), fault, () -> assertReady(60));
    assertThat(scenario.await(mark)).isEqualTo(50);
    assertThat(scenario.await(sender.unchecked().admin().markIncomplete(RUN, 0, 59))).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void aTakeBackNamesTheClaimThatItEndedAndSparesTheNext(Fault fault) {
    markOneByOne(0, 1);
    List<Claim> claims = new ArrayList<>(List.of(claim()));
    scenario.simulation.checker().takeBack(RUN, 0);
    CompletableFuture<Optional<HeldEvent.Holder>> takeBack =
        loseReply(admin -> admin.takeBack(RUN, 0), fault, () -> claims.add(claim()));
    assertThat(scenario.await(takeBack).orElseThrow().token()).isEqualTo(claims.get(0).token());
    assertThat(scenario.act(claims.get(1), Action.Kind.DELETE)).isEqualTo(Answer.OK);
  }

  @Test
  void ordersBeforeAMarkDoNotHideItsCount() {
    markOneByOne(1, 2 * Limits.MAX_RECEIPTS);
    assertThat(scenario.await(markOvertakenBy(Limits.MAX_RECEIPTS - 1))).isEqualTo(1);
  }

  @Test
  void aCountThatTheGroupHasForgottenIsUnknown() {
    CompletableFuture<Long> mark = markOvertakenBy(Limits.MAX_RECEIPTS);
    assertThatThrownBy(() -> scenario.await(mark))
        .hasMessageContaining("UNKNOWN")
        .hasMessageContaining("is carried out");
  }

  private CompletableFuture<Long> markOvertakenBy(int marks) {
    scenario.save(0);
    return loseReply(
        admin -> admin.markIncomplete(RUN, 0, 0),
        Fault.THE_OWNER_DIES,
        () -> markOneByOne(EVENTS - marks, marks));
  }

  private void markOneByOne(long first, int events) {
    for (long event = first; event < first + events; event++) {
      scenario.save(event);
      assertThat(
              scenario
                  .simulation
                  .await(scenario.simulation.operator().markIncomplete(RUN, event, event))
                  .value())
          .isEqualTo(1);
    }
  }

  private Claim claim() {
    return scenario.claim(Scenario.options(Queue.READY).withLease(Duration.ofMinutes(10))).get(0);
  }

  private void assertReady(long events) {
    assertThat(scenario.await(other.ledger(RUN)).ready()).isEqualTo(events);
  }

  /** The sender hears nothing from its first send that can act until the fault. */
  private <T> CompletableFuture<T> loseReply(
      Function<Admin, CompletableFuture<T>> order, Fault fault, Runnable meanwhile) {
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) ->
                sent |=
                    from == sender.host()
                        && message instanceof Call call
                        && call.request() instanceof Request.Ticketed);
    Runnable mend = scenario.simulation.network().cut((from, to) -> sent && to == sender.host());
    CompletableFuture<T> call = order.apply(sender.unchecked().admin());
    scenario.awaitThat("the order is sent", () -> sent);
    scenario.pass(1_000);
    meanwhile.run();
    assertThat(call).isNotDone();
    sender.host().resetLinks(1);
    if (fault == Fault.THE_OWNER_DIES) {
      scenario.ownerOf(0).kill();
    } else if (fault == Fault.ALL_NODES_RESTART) {
      scenario.cluster.nodes().forEach(SimNode::kill);
      scenario.cluster.nodes().forEach(SimNode::start);
    }
    mend.run();
    return call;
  }
}
