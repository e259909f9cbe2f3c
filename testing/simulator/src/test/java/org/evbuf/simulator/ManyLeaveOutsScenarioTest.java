package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evbuf.client.Admin;
import org.evbuf.client.Claim;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.NodeHealth.Intake;
import org.evbuf.server.peer.Packet;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Other runs have more leave-outs than the groups would have room for. */
@Tag("slow")
class ManyLeaveOutsScenarioTest {
  private static final long RUN = 2;
  private static final int SUBDETECTORS = 600;
  private static final RunSettings SETTINGS =
      new RunSettings(SUBDETECTORS, 1, 0, 3_600_000, 1_000, 10);

  /** At worst two refusals make an offer, and the next resend has a grant. */
  private static final int GRANT_ROUNDS = 3;

  /** Scattered, so that they don't pack well. */
  private static final List<Integer> DEAD =
      new Random(1).ints(0, SUBDETECTORS).distinct().limit(400).sorted().boxed().toList();

  private static final List<Integer> ALIVE =
      IntStream.range(0, SUBDETECTORS).boxed().filter(each -> !DEAD.contains(each)).toList();

  /**
   * The events below {@code event} have all that the living subdetectors send, and it has all but
   * the {@code refused}. The room may end before an event, or within it.
   */
  private record Edge(int event, List<Integer> refused) {
    int begunEvents() {
      return refused.equals(ALIVE) ? event : event + 1;
    }
  }

  private final Scenario scenario =
      new Scenario(new Simulation(1, Layout.of(3, 1), null), RunSettings.of(1));
  private final EvbufClient client = scenario.simulation.operator().unchecked();

  @BeforeEach
  void openRuns() {
    order(admin -> admin.openRun(RUN, SETTINGS));
    for (long run = 100; run < 260; run++) {
      long own = run;
      order(admin -> admin.openRun(own, SETTINGS));
      order(admin -> admin.expect(own, DEAD, 0, false));
    }
  }

  @Test
  void aLeaveOutFreesAFullBufferAndHoldsUpNoChange() {
    int events = fill().event();

    order(admin -> admin.expect(RUN, DEAD, 0, false));

    scenario.pass(2_500);
    assertThat(scenario.await(client.admin().ledger(RUN)).ready())
        .isGreaterThanOrEqualTo(events / 2);
    order(admin -> admin.changeRun(RUN, RunChange.NONE.withQuarantineAfter(5)));
    assertThat(claim(events)).allSatisfy(grant -> assertLacks(grant, Incomplete.LEFT_OUT));
    scenario.pass(20_000);
    assertThat(put(1_000, ALIVE)).containsOnly(Answer.SAVED);
  }

  @Test
  void laterEventsAreBuiltAlsoByOtherOwners() {
    order(admin -> admin.expect(RUN, DEAD, 0, false));
    put(0, ALIVE);
    assertLacks(claim(1).get(0), Incomplete.LEFT_OUT);

    put(1, ALIVE.subList(1, ALIVE.size()));
    scenario.pass(15_000);
    scenario.cluster.nodes().forEach(SimNode::cutPower);
    scenario.cluster.nodes().forEach(SimNode::start);
    scenario.pass(15_000);
    put(1, ALIVE.subList(0, 1));

    assertLacks(claim(1).get(0), Incomplete.LEFT_OUT);
  }

  @Test
  void aPutBackIsInForceAtOnce() {
    order(admin -> admin.expect(RUN, DEAD, 0, false));
    order(admin -> admin.expect(RUN, DEAD.get(7), 1, true));

    put(0, ALIVE);
    put(1, ALIVE);
    scenario.pass(5_000);

    assertThat(claim(1)).extracting(Grant::event).containsExactly(0L);
    assertThat(scenario.await(client.admin().oldestFilling(RUN, 1)).get(0).missing())
        .containsExactly(DEAD.get(7));
  }

  @Test
  void theClaimsOfAClosedRunTellWhatWasLeftOut() {
    put(1_000, ALIVE.subList(1, ALIVE.size()));
    Edge edge = fill();

    order(admin -> admin.expect(RUN, DEAD, 0, false));
    order(admin -> admin.closeRun(RUN));

    List<Grant> grants = claim(edge.begunEvents() + 1);
    assertThat(grants).hasSize(edge.begunEvents() + 1);
    assertThat(grants).allSatisfy(grant -> assertThat(grant.leftOut()).isEqualTo(toArray(DEAD)));
    assertThat(grants)
        .filteredOn(grant -> grant.event() == 1_000)
        .singleElement()
        .satisfies(grant -> assertLacks(grant, Incomplete.RUN_CLOSED, ALIVE.get(0)));
    assertThat(grants)
        .filteredOn(grant -> grant.event() != 1_000)
        .allSatisfy(
            grant ->
                assertThat(grant.missing())
                    .isEqualTo(
                        toArray(grant.event() == edge.event() ? edge.refused() : List.of())));
  }

  @Test
  void afterALeaveOutTheRefusedFragmentsGetInAndNoEventLacksAny() {
    put(1_000, ALIVE.subList(1, ALIVE.size()));
    Edge edge = fill();

    order(admin -> admin.expect(RUN, DEAD, 0, false));

    List<Integer> held = edge.refused();
    for (int round = 0; !held.isEmpty(); round++) {
      assertThat(round).as("the rounds of resends").isLessThan(GRANT_ROUNDS);
      held = refusedOf(edge.event(), held);
      scenario.pass(FullBuffer.ROUND_MS);
    }
    assertThat(put(1_000, ALIVE)).containsOnly(Answer.SAVED);
    assertThat(claim(edge.event() + 2))
        .hasSize(edge.event() + 2)
        .allSatisfy(grant -> assertLacks(grant, Incomplete.LEFT_OUT));
  }

  /** Puts until the first refusal, for which some node must lack that kind of room. */
  private Edge fill() {
    Set<Intake> intakes = EnumSet.noneOf(Intake.class);
    scenario
        .simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Packet packet) {
                intakes.add(packet.health().intake());
              }
            });
    Edge edge = null;
    for (int event = 0; edge == null; event++) {
      intakes.clear();
      if (refusedOf(event, ALIVE.subList(0, 1)).isEmpty()) {
        List<Integer> refused = refusedOf(event, ALIVE);
        if (!refused.isEmpty()) {
          assertThat(refused).as("a saved fragment needs no room").doesNotContain(ALIVE.get(0));
          assertThat(intakes).containsAnyOf(Intake.COMPLETING, Intake.NONE);
          edge = new Edge(event, refused);
        }
      } else {
        assertThat(intakes).anyMatch(intake -> intake != Intake.ALL);
        edge = new Edge(event, ALIVE);
      }
    }
    scenario.pass(10_000);
    return edge;
  }

  /** Puts the fragments, and returns the subdetectors that found no room. */
  private List<Integer> refusedOf(long event, List<Integer> subdetectors) {
    List<Answer> answers = put(event, subdetectors);
    assertThat(answers).isSubsetOf(Answer.SAVED, Answer.FULL);
    return IntStream.range(0, answers.size())
        .filter(each -> answers.get(each) == Answer.FULL)
        .mapToObj(subdetectors::get)
        .toList();
  }

  private List<Answer> put(long event, List<Integer> subdetectors) {
    List<CompletableFuture<PutResult>> puts =
        subdetectors.stream().map(each -> client.put(RUN, event, each, new byte[8])).toList();
    return puts.stream().map(put -> scenario.await(put).answer()).toList();
  }

  /** Claims and deletes at least so many. */
  private List<Grant> claim(int events) {
    List<Grant> grants = new ArrayList<>();
    for (int tries = 0; grants.size() < events; tries++) {
      assertThat(tries).as("the events can be claimed").isLessThan(events + 20);
      for (Claim claim : scenario.await(client.claim(Scenario.options(Queue.READY)))) {
        grants.add(claim.grant());
        assertThat(scenario.await(claim.delete()).answer()).isEqualTo(Answer.OK);
      }
    }
    return grants;
  }

  private static void assertLacks(Grant grant, Incomplete reason, int... missing) {
    assertThat(grant.incomplete()).isEqualTo(reason);
    assertThat(grant.leftOut()).isEqualTo(toArray(DEAD));
    assertThat(grant.missing()).isEqualTo(missing);
  }

  private static int[] toArray(List<Integer> subdetectors) {
    return subdetectors.stream().mapToInt(Integer::intValue).toArray();
  }

  private <T> void order(Function<Admin, CompletableFuture<T>> call) {
    assertThat(
            scenario.simulation.await(scenario.simulation.operator().admin("order", call)).answer())
        .isEqualTo(Answer.OK);
  }
}
