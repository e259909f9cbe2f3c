package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.replica.Discarding;
import org.evbuf.server.replica.EventReplica;
import org.evbuf.server.replica.Replica;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.support.CoverageMark;
import org.evbuf.simulator.cluster.Layout;
import org.evbuf.simulator.cluster.SimNode;
import org.evbuf.simulator.world.Network;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns, and gets states or payloads over links whose queues take seconds to empty. */
@Tag("slow")
class SlowTransferScenarioTest {
  private static final int KIB = 1024;

  private Scenario scenario;
  private Network network;
  private SimNode away;

  /** By group, how often a state's first piece was sent. */
  private final Map<Integer, Integer> begun = new HashMap<>();

  private final List<PeerMessage.State> pieces = new ArrayList<>();
  private long fetchedBytes;

  /** Each owner has several groups, so that one state waits behind another. */
  @ParameterizedTest
  @CsvSource({"4, 30", "64, 30", "64, 12"})
  void eachStateIsSentOnce(int pieceKib, int kibPerSecond) {
    missEvents(pieceKib, 1, 6_000, 1);
    forgetLogs();
    returnBehind(kibPerSecond);
    awaitCopies();

    assertThat(begun).hasSizeGreaterThan(4).allSatisfy((group, n) -> assertThat(n).isOne());
  }

  @Test
  void aGroupThatNeedsTheReturningVoterServesAgain() {
    missEvents(4, 1, 6_000, 1);
    forgetLogs();
    returnBehind(30);
    scenario.pass(3_000);
    others().get(0).kill();
    awaitCopies();

    scenario.drain();
  }

  /** With so many groups, each usually keeps the entries of 14 s of this load. */
  @Test
  void aBusyGroupKeepsTheEntriesThatFollowTheState() {
    int events = 100;
    loseNode(Layout.of(3, 32), 16, RunSettings.of(1_000).withRangeWidth(1 << 20));
    LongStream.range(0, events).forEach(event -> putUnchecked(event, 0));
    scenario.pass(6_000);
    forgetLogs();
    returnBehind(80);
    int group = scenario.groupOf(0);
    long index = replicaOn(others().get(0), group).commit();
    for (int put = 0; replicaOn(away, group).commit() < index + 5_000; put++) {
      assertThat(put).isLessThan(12_000);
      putUnchecked(put % events, 1 + put / events);
      scenario.pass(5);
    }

    assertThat(begun.get(group)).isOne();
  }

  @Test
  void aStateThatLosesAPieceIsNotSentToItsEnd() {
    missEvents(1, 1 << 20, 6_000, 1);
    forgetLogs();
    Runnable mend = network.distort(packet -> withoutPiece(packet, 2));
    away.start();
    scenario.passUntil(() -> pieces.stream().anyMatch(piece -> piece.piece() == 3));
    mend.run();
    long spoiled = pieces.get(pieces.size() - 1).transfer();
    awaitCopies();

    assertThat(pieces).noneMatch(piece -> piece.transfer() == spoiled && piece.last());
  }

  @Test
  void aReplicaThatChangesDuringItsInstallGetsTheStateAgain() {
    missEvents(1, 1 << 20, 6_000, 1);
    forgetLogs();
    int group = scenario.groupOf(0);
    away.start();
    scenario.awaitThat(
        "the last piece",
        () -> pieces.stream().anyMatch(each -> each.group() == group && each.last()));
    Replica replica = replicaOn(away, group);
    scenario.awaitThat(
        "the install is given up",
        () -> {
          Discarding.discard(replica);
          return scenario.simulation.coverage().count(CoverageMark.INSTALL_GIVEN_UP) > 0;
        });
    awaitCopies();

    assertThat(begun.get(group)).isGreaterThan(1);
  }

  @Test
  void aStateThatLosesItsLastPiecesIsSentAgain() {
    missEvents(4, 1 << 20, 600, 1);
    forgetLogs();
    returnBehind(30);
    int group = scenario.groupOf(0);
    scenario.passUntil(() -> pieces.stream().anyMatch(it -> it.group() == group && it.last()));
    Runnable mend = network.cutDataLinks((from, to) -> true);
    scenario.pass(8_000);
    mend.run();
    awaitCopies();

    assertThat(begun.get(group)).isGreaterThan(1);
  }

  /**
   * At the lower rate, one answer takes longer than a link may be silent. An owner that lacks what
   * workers could claim asks a second source too.
   */
  @ParameterizedTest
  @ValueSource(ints = {30, 8})
  void fewPayloadsAreSentTwice(int kibPerSecond) {
    int events = 60;
    int bytes = 8 * KIB;
    missEvents(16, 1, events, bytes);
    returnBehind(kibPerSecond);
    awaitCopies();

    assertThat(fetchedBytes).isLessThan(3L * events * bytes / 2);
  }

  private void missEvents(int pieceKib, int rangeWidth, int events, int bytes) {
    loseNode(Layout.of(3, 3), pieceKib, RunSettings.of(1).withRangeWidth(rangeWidth));
    LongStream.range(0, events)
        .mapToObj(event -> scenario.readout.put(Scenario.key(event, 0), new byte[bytes]))
        .toList()
        .forEach(
            put -> assertThat(scenario.simulation.await(put).answer()).isEqualTo(Answer.SAVED));
    scenario.pass(6_000);
  }

  private void loseNode(Layout usual, int pieceKib, RunSettings settings) {
    // As on a real node, a segment is not soon used again.
    StoreSizes sizes = new StoreSizes(256 * KIB, 4, 8 * KIB, 8, 12 << 20, pieceKib * KIB);
    Layout layout = new Layout(usual.shape(), 1, 320, sizes, usual.indexBytes());
    scenario = new Scenario(new Simulation(1, layout, null), settings);
    network = scenario.simulation.network();
    scenario.pass(3_000);
    away = scenario.followersOf(0).get(0);
    away.kill();
    scenario.pass(1_000);
    network.tap((from, to, message) -> count(message));
  }

  /** The checker would take minutes over so many entries. */
  private void putUnchecked(long event, int subdetector) {
    var unused = scenario.readout.unchecked().put(Scenario.RUN, event, subdetector, new byte[1]);
  }

  /** After a checkpoint and a restart, no log reaches back to where the node stopped. */
  private void forgetLogs() {
    List<SimNode> others = others();
    others.forEach(SimNode::kill);
    others.forEach(SimNode::start);
    scenario.pass(5_000);
  }

  private List<SimNode> others() {
    return scenario.cluster.upNodes().stream().filter(node -> node != away).toList();
  }

  private void returnBehind(int kibPerSecond) {
    others().forEach(node -> network.throttleDataLinks(node.host(), kibPerSecond * KIB));
    away.start();
  }

  private void awaitCopies() {
    long saved = heldEvents(others().get(0));
    for (int seconds = 0; heldEvents(away) < saved; seconds++) {
      assertThat(seconds).as(scenario.cluster::describe).isLessThan(120);
      scenario.pass(1_000);
    }
  }

  /** In the groups of which the node has every payload. */
  private static long heldEvents(SimNode node) {
    long events = 0;
    for (Replica replica : node.replicas()) {
      if (replica instanceof EventReplica held && held.payloads().lackingBytes() == 0) {
        events += held.queries().heldEvents();
      }
    }
    return events;
  }

  private static Replica replicaOn(SimNode node, int group) {
    return node.replicas().stream().filter(each -> each.group == group).findAny().orElseThrow();
  }

  private static Packet withoutPiece(Packet packet, int number) {
    return packet.with(
        packet.messages().stream()
            .filter(each -> !(each instanceof PeerMessage.State state && state.piece() == number))
            .toList());
  }

  private void count(Object message) {
    if (message instanceof Packet packet) {
      for (PeerMessage each : packet.messages()) {
        if (each instanceof PeerMessage.State state && state.group() != ClusterMap.CONTROLLER) {
          pieces.add(state);
          begun.merge(state.group(), state.piece() == 0 ? 1 : 0, Integer::sum);
        } else if (each instanceof PeerMessage.HavePayloads have) {
          fetchedBytes += have.fragments().values().readableBytes();
        }
      }
    }
  }
}
