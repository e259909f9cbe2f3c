package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.simulator.Scenario.RUN;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A salvage's heir was down while an order was carried out, so only the map has that. */
@Tag("slow")
class MissedOrdersScenarioTest {
  private static final int EVENTS = 8;

  private final Scenario scenario = new Scenario(5, RunSettings.of(2).withRangeWidth(4096));
  private final int group = scenario.groupOf(0);
  private SimNode heir;

  @Test
  void noFilterGetsAnEventOfAHeldRun() {
    saveEvents(2);
    miss(admin -> admin.hold(RUN, ""));
    var claims = waitingFilter();

    salvage();

    assertThat(scenario.await(claims)).isEmpty();
    assertThat(ledger().ready()).isEqualTo(EVENTS);
  }

  @Test
  void norOfAKeptSpan() {
    saveEvents(2);
    miss(admin -> admin.keep(RUN, new KeptSpan(0, EVENTS, "rare")));
    var claims = waitingFilter();

    salvage();

    assertThat(scenario.await(claims)).isEmpty();
    assertThat(ledger().kept()).isEqualTo(EVENTS);
  }

  @Test
  void aClosedRunsEventsAreMarkedAsTheyWereBeforeTheSalvage() {
    saveEvents(1);
    miss(
        admin ->
            admin
                .expect(RUN, List.of(1), 0, EVENTS / 2 - 1, false)
                .thenCompose(record -> admin.closeRun(RUN)));

    salvage();

    assertThat(scenario.await(waitingFilter()))
        .hasSize(EVENTS)
        .allMatch(
            claim ->
                claim.grant().incomplete()
                    == (claim.event() < EVENTS / 2 ? Incomplete.LEFT_OUT : Incomplete.RUN_CLOSED));
  }

  private void saveEvents(int subdetectors) {
    for (int subdetector = 0; subdetector < subdetectors; subdetector++) {
      for (long event = 0; event < EVENTS; event++) {
        assertThat(scenario.put(event, subdetector, new byte[8])).isEqualTo(Answer.SAVED);
      }
    }
    scenario.pass(10_000);
  }

  /** Then the group's other members die, and the heir returns. */
  private void miss(Function<Admin, CompletableFuture<RunRecord>> order) {
    List<SimNode> members = scenario.cluster.holdersOf(group);
    heir = members.get(0);
    heir.kill();
    scenario.await(order.apply(admin()));
    scenario.pass(1_000);
    members.stream().filter(node -> node != heir).forEach(SimNode::kill);
    heir.start();
    scenario.pass(5_000);
    assertThat(scenario.cluster.ownerOf(ClusterMap.CONTROLLER)).isPresent();
  }

  private CompletableFuture<List<Claim>> waitingFilter() {
    return scenario
        .worker
        .unchecked()
        .claim(Scenario.options(Queue.READY).withMax(EVENTS).withWait(Duration.ofSeconds(10)));
  }

  /** A call may come at any moment, so the order must be in force from the first. */
  private void salvage() {
    int revision = heir.map().run(RUN).orElseThrow().revision();
    assertThat(replica().queries().config(RUN).revision()).isLessThan(revision);
    scenario.simulation.checker().onSalvage();
    var salvage = admin().salvage(heir.host().address(), group);
    scenario.passUntil(replica()::serving);
    assertThat(replica().queries().config(RUN).revision()).isEqualTo(revision);
    scenario.await(salvage);
  }

  private EventReplica replica() {
    return (EventReplica)
        heir.replicas().stream().filter(each -> each.group == group).findAny().orElseThrow();
  }

  private Ledger ledger() {
    return replica().queries().ledger(RUN);
  }

  private Admin admin() {
    return scenario.simulation.operator().unchecked().admin();
  }
}
