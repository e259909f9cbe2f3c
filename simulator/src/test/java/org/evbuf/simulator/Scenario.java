package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.evbuf.client.Claim;
import org.evbuf.client.ClaimOptions;
import org.evbuf.client.Fragment;
import org.evbuf.client.Span;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.simulator.check.Key;
import org.evbuf.simulator.cluster.Cluster;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.load.CheckedClient;
import org.evbuf.simulator.load.Pending;
import org.evbuf.simulator.world.Violation;

/** A formed cluster with one open run, driven by calls that wait for their answers. */
final class Scenario {
  static final long RUN = 7;
  static final int LEASE_MS = 1_000;

  final Simulation simulation;
  final Cluster cluster;
  final CheckedClient readout;
  final CheckedClient worker;

  Scenario(int nodes, RunSettings settings) {
    simulation = new Simulation(1, Layout.of(nodes, 1), null);
    cluster = simulation.cluster();
    simulation.form();
    simulation.insist(() -> simulation.operator().openRun(RUN, settings));
    readout = simulation.newClient(Role.READOUT);
    worker = simulation.newClient(Role.WORKER);
  }

  static Key key(long event, int subdetector) {
    return new Key(RUN, event, subdetector);
  }

  static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  static ClaimOptions options(Queue queue) {
    return ClaimOptions.of(queue).withLease(Duration.ofMillis(LEASE_MS)).withManualRenewal();
  }

  Answer put(long event, int subdetector, byte[] value) {
    return simulation.await(readout.put(key(event, subdetector), value)).answer();
  }

  /** Saves subdetector 0 of the event. */
  void save(long event) {
    assertThat(put(event, 0, bytes("the fragment of event " + event))).isEqualTo(Answer.SAVED);
  }

  List<Claim> claim(ClaimOptions options) {
    return simulation.await(worker.claim(options)).value();
  }

  Claim claimOne() {
    List<Claim> claims = claim(options(Queue.READY));
    assertThat(claims).hasSize(1);
    return claims.get(0);
  }

  Answer act(Claim claim, Action.Kind kind) {
    return simulation.await(worker.act(claim, kind)).answer();
  }

  Pending<List<Fragment>> scanAll() {
    return simulation.await(worker.scan(RUN, Span.ofEvents(0, -1), Selection.ALL));
  }

  /** Claims and deletes until every saved event is finished. */
  void drain() {
    while (!simulation.checker().unfinished().isEmpty()) {
      List<Claim> claims =
          claim(options(Queue.READY).withMax(16).withLease(Duration.ofSeconds(30)));
      assertThat(claims)
          .isNotEmpty()
          .allMatch(claim -> act(claim, Action.Kind.DELETE) == Answer.OK);
    }
  }

  int groupOf(long event) {
    return cluster.groupOf(RUN, event);
  }

  /** An event whose group has no replica on any of these nodes. */
  long eventHeldAwayFrom(List<SimNode> nodes) {
    return LongStream.range(0, 100)
        .filter(event -> cluster.holdersOf(groupOf(event)).stream().noneMatch(nodes::contains))
        .findFirst()
        .orElseThrow();
  }

  SimNode ownerOf(long event) {
    return cluster.ownerOf(groupOf(event)).orElseThrow();
  }

  List<SimNode> followersOf(long event) {
    SimNode owner = ownerOf(event);
    return cluster.holdersOf(groupOf(event)).stream().filter(node -> node != owner).toList();
  }

  void pass(int durationMs) {
    simulation.timeline().runFor(durationMs);
  }

  void awaitThat(String what, BooleanSupplier condition) {
    simulation.demand(
        condition, Violation.Rule.INTERNAL, () -> "never: " + what + "\n" + cluster.describe());
  }
}
