package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Host;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Paths between clients and nodes that pass handshakes and pings, and lose large packets. */
class SmallPacketsOnlyScenarioTest {
  private static final int LARGEST_PASSING = 1_500;
  private static final int LARGE = 1_600;

  private final Simulation simulation = new Simulation(1, Layout.of(4, 2), null);
  private final Scenario scenario = new Scenario(simulation, RunSettings.of(1).withRangeWidth(1));
  private final List<CheckedClient> readouts =
      Stream.generate(() -> simulation.newClient(Role.READOUT)).limit(5).toList();
  private final List<Pending<PutResult>> puts = new ArrayList<>();
  private final List<SimNode> nodes = scenario.cluster.nodes();
  private long nextEvent;
  private int forwardedPuts;

  SmallPacketsOnlyScenarioTest() {
    scenario.pass(10_000);
    simulation
        .network()
        .tap(
            (from, to, message) -> {
              if (message instanceof Call call
                  && call.request() instanceof Request.Put
                  && !simulation.clientHosts().contains(from)) {
                forwardedPuts++;
              }
            });
    putFor(2_000, LARGE);
  }

  @Test
  void aReadoutLosesNoPutAndGoesBackToADirectLinkOnlyOnceThatCarriesThem() {
    Runnable mend = limit(paths(readouts.subList(0, 1), nodes.subList(0, 1)));
    putFor(24_000, LARGE);
    assertAllSaved();
    assertThat(forwardedPuts).isPositive();

    mend.run();
    putFor(12_000, 10);
    forwardedPuts = 0;
    putFor(4_000, LARGE);
    assertAllSaved();
    assertThat(forwardedPuts).isZero();
  }

  @Test
  void putsAreSavedInTimeWhenEveryReadoutHasSuchAPath() {
    limit(paths(readouts, nodes.subList(0, 1)));
    putFor(20_000, LARGE);

    assertAllSaved();
  }

  @Test
  void aReadoutWithSuchPathsToTwoNodesCallsBothThroughTheOthers() {
    limit(paths(readouts.subList(0, 1), nodes.subList(0, 2)));
    putFor(12_000, LARGE);
    puts.clear();
    putFor(12_000, LARGE);

    assertAllSaved();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theOnlyWorkerReadsAndFinishesEveryEventThoughLargeRepliesAreLost(int node) {
    BiPredicate<Host, Host> inward = paths(List.of(scenario.worker), List.of(nodes.get(node)));
    limit((from, to) -> inward.test(to, from));

    assertThat(scenario.scanAll().value()).hasSameSizeAs(puts);
    scenario.drain();
  }

  @Test
  void aReadoutWithNoBetterPathGoesOnWithSmallPutsAfterACut() {
    BiPredicate<Host, Host> all = paths(readouts.subList(0, 1), nodes);
    limit(all);
    Runnable heal = simulation.network().cut(all);
    putFor(3_000, 10);
    heal.run();
    putFor(15_000, 10);
    puts.clear();
    putFor(4_000, 10);

    assertAllSaved();
  }

  private Runnable limit(BiPredicate<Host, Host> paths) {
    return simulation.network().limitFramesBetween(paths, LARGEST_PASSING);
  }

  private static BiPredicate<Host, Host> paths(List<CheckedClient> clients, List<SimNode> nodes) {
    return (from, to) ->
        clients.stream().anyMatch(client -> client.host() == from)
            && nodes.stream().anyMatch(node -> node.host() == to);
  }

  private void putFor(int durationMs, int bytes) {
    for (int passedMs = 0; passedMs < durationMs; passedMs += 100) {
      CheckedClient client = readouts.get(simulation.random().between(0, readouts.size() - 1));
      puts.add(client.put(Scenario.key(nextEvent++, 0), new byte[bytes]));
      scenario.pass(100);
    }
  }

  private void assertAllSaved() {
    assertThat(puts.stream().map(put -> simulation.await(put).answer()).distinct())
        .containsExactly(Answer.SAVED);
  }
}
