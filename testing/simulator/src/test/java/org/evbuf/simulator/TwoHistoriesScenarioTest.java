package org.evbuf.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.DroppedPuts;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.SalvageState;
import org.evbuf.server.peer.Packet;
import org.evbuf.server.peer.PeerMessage;
import org.evbuf.server.raft.RaftMessage;
import org.evbuf.simulator.cluster.SimNode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An owner's machine is resumed from a snapshot of its memory. Two simulations with one seed are
 * the same up to the snapshot. In the first the owner goes on with the holder, and in the second
 * with the other follower. The holder's disk is then carried into the second.
 */
class TwoHistoriesScenarioTest {
  private static final class World {
    final Scenario scenario;
    final SimNode holder;
    final SimNode other;

    World(int nodes) {
      scenario = new Scenario(nodes, RunSettings.of(1).withRangeWidth(4096));
      scenario.introduceReadout();
      scenario.pass(2_000);
      holder = scenario.followersOf(0).get(0);
      other = scenario.followersOf(0).get(1);
    }

    void save(int events, String value) {
      for (int event = 0; event < events; event++) {
        assertThat(scenario.put(event, 0, Scenario.bytes(value))).isEqualTo(Answer.SAVED);
      }
    }

    /** Its peers only notice by its silence. */
    Runnable vanish(SimNode node) {
      return scenario.simulation.network().isolate(List.of(node.host()));
    }

    void saveAnotherEvent() {
      assertThat(scenario.put(1, 0, Scenario.bytes("first"))).isEqualTo(Answer.SAVED);
    }

    /** Nothing is left of its events to compare. */
    void finishAndForget() {
      scenario.drain();
      scenario.pass(330_000);
      restartAllBut(holder);
    }

    /** Only what the last checkpoint left over remains of the logs. */
    void restartAllBut(SimNode absent) {
      scenario.pass(6_000);
      List<SimNode> nodes = scenario.cluster.upNodes().stream().filter(n -> n != absent).toList();
      nodes.forEach(SimNode::kill);
      nodes.forEach(SimNode::start);
      scenario.pass(3_000);
    }

    NodeReport.Replica copyOn(SimNode node) {
      return node.report().replicas().stream()
          .filter(replica -> replica.group() == scenario.groupOf(0))
          .findFirst()
          .orElseThrow();
    }
  }

  private World first;
  private World second;

  /** Neither history has an election before its puts, so both are of one term. */
  @ParameterizedTest
  @CsvSource({
    "3, 1, 0, false", "3, 1, 1, false", "3, 20, 1, false", "3, 1, 20, false",
    "3, 1, 20, true", "3, 20, 1, true", "3, 20, 600, true", "5, 1, 20, true"
  })
  void theOwnerResumesInItsTerm(int nodes, int lost, int later, boolean restart) {
    first = new World(nodes);
    first.vanish(first.other);
    first.save(lost, "first");
    first.scenario.pass(500);

    second = new World(nodes);
    second.holder.kill();
    second.save(later, "second");
    second.scenario.pass(nodes > 3 ? 30_000 : 0);
    if (restart) {
      second.restartAllBut(second.holder);
    }

    assertThatTheHolderKeeps(lost);
  }

  @ParameterizedTest
  @CsvSource({"1, 20", "20, 1"})
  void bothHistoriesElectAnOwnerInTheSameTerm(int lost, int later) {
    first = new World(3);
    first.other.kill();
    first.restartAllBut(first.other);
    first.save(lost, "first");
    first.scenario.pass(500);

    second = new World(3);
    second.holder.kill();
    second.restartAllBut(second.holder);
    second.save(later, "second");
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(lost);
  }

  /** Nothing happens to the second history at the fork. */
  @Test
  void theHolderWasAwayAtTheSnapshot() {
    first = new World(3);
    first.holder.kill();
    first.scenario.pass(3_000);
    first.other.kill();
    first.holder.start();
    first.scenario.pass(2_000);
    first.save(1, "first");
    first.scenario.pass(500);

    second = new World(3);
    second.holder.kill();
    second.scenario.pass(3_000);
    second.save(20, "second");
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(1);
  }

  /** It crashes as soon as a second put has told its disk of the first one's commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void theHolderCrashedJustAfterItsReturn(int later) {
    forkAtTheHoldersReturn();
    first.saveAnotherEvent();
    second.save(later, "second");
    second.restartAllBut(second.holder);

    assertThatTheHolderKeeps(1);
  }

  /** With no second put, it knows of the commit only once the owner has recorded that. */
  @ParameterizedTest
  @CsvSource({"0, false", "60, false", "1000, true"})
  void andItsEventHasLongFinishedWithAnotherValue(int crashAfterMs, boolean knowsOfTheCommit) {
    forkAtTheHoldersReturn();
    first.scenario.pass(crashAfterMs);
    second.save(1, "second");
    second.finishAndForget();

    if (knowsOfTheCommit) {
      assertThatTheHolderKeeps(1);
    } else {
      bringTheHolderOverWithoutEcho();
      assertThatTheFirstPutCanBeDumped();
    }
  }

  private void forkAtTheHoldersReturn() {
    first = new World(3);
    first.holder.kill();
    first.scenario.pass(3_000);
    first.vanish(first.other);
    first.holder.start();
    first.save(1, "first");

    second = new World(3);
    second.holder.kill();
    second.scenario.pass(3_000);
  }

  /** Large puts bring a checkpoint, and then all restart before they miss the holder. */
  @Test
  void theEntriesAfterTheForkAreGoneBeforeTheHolderIsCalledAbsent() {
    forkWithOnePut(3);
    Runnable heal = second.vanish(second.holder);
    second.save(14, "second".repeat(4_000));
    second.scenario.pass(100);
    second.scenario.cluster.upNodes().forEach(SimNode::kill);
    heal.run();
    second.scenario.cluster.nodes().stream()
        .filter(node -> node != second.holder)
        .forEach(SimNode::start);
    second.scenario.pass(3_000);
    second.finishAndForget();

    assertThatTheHolderKeeps(1);
  }

  @Test
  void fourOthersHaveLeftTheGroupSince() {
    forkWithOnePut(9);
    second.holder.kill();
    second.save(20, "second");
    second.scenario.drain();
    for (int left = 0; left < 4; left++) {
      second.scenario.pass(30_000);
      second.scenario.followersOf(0).get(0).kill();
    }
    second.scenario.pass(30_000);

    assertThatTheHolderKeeps(1);
  }

  /** A record takes dozens of leavers to run out, so here the answers are changed to say so. */
  @Test
  void aReplicaWhoseGroupCannotTellIsSetAside() {
    forkWithOnePut(5);
    second.holder.kill();
    second.save(20, "second");
    second.scenario.pass(30_000);
    second
        .scenario
        .simulation
        .network()
        .distort(
            packet ->
                withoutEcho(packet)
                    .with(
                        packet.messages().stream()
                            .map(TwoHistoriesScenarioTest::forgetful)
                            .toList()));
    bringTheHolderOver();

    assertThat(second.copyOn(second.holder))
        .returns(SalvageState.Stage.SET_ASIDE, copy -> copy.salvage().stage())
        .returns(1L, NodeReport.Replica::heldEvents);
  }

  private static PeerMessage forgetful(PeerMessage message) {
    if (message instanceof PeerMessage.Raft raft
        && raft.message() instanceof RaftMessage.Summary said
        && said.kinship() == RaftMessage.Kinship.LEFT_OUT) {
      return new PeerMessage.Raft(
          raft.group(),
          new RaftMessage.Summary(
              said.term(),
              said.nonce(),
              said.trust(),
              said.discarded(),
              said.ownersLastIndex(),
              said.last(),
              said.members(),
              said.committedMembers(),
              said.mapsMembersIndex(),
              said.tip(),
              RaftMessage.Kinship.FORGOTTEN));
    }
    return message;
  }

  private void forkWithOnePut(int nodes) {
    first = new World(nodes);
    first.vanish(first.other);
    first.save(1, "first");
    first.scenario.pass(500);
    second = new World(nodes);
  }

  /** What becomes of the event in the second history. */
  enum Sequel {
    NEVER_BEGUN,
    OTHER_VALUE,
    OTHER_VALUE_LONG_FINISHED,
    /** The holder has been replaced, and gives up its whole replica. */
    HOLDER_REPLACED
  }

  @ParameterizedTest
  @EnumSource(Sequel.class)
  void theHolderNeverLearntOfItsLastCommit(Sequel sequel) {
    int nodes = sequel == Sequel.HOLDER_REPLACED ? 5 : 3;
    first = new World(nodes);
    first.vanish(first.other);
    first.save(1, "first");

    second = new World(nodes);
    second.holder.kill();
    second.restartAllBut(second.holder);
    if (sequel == Sequel.OTHER_VALUE || sequel == Sequel.OTHER_VALUE_LONG_FINISHED) {
      second.save(1, "second");
    }
    if (sequel == Sequel.OTHER_VALUE_LONG_FINISHED) {
      second.scenario.drain();
    }
    second.scenario.pass(sequel.compareTo(Sequel.OTHER_VALUE) > 0 ? 330_000 : 0);
    bringTheHolderOver();

    assertThat(second.holder.report().dropped())
        .isEqualTo(new DroppedPuts(1, sequel == Sequel.OTHER_VALUE_LONG_FINISHED ? 0 : 1, 0, 0, 0));
    assertThat(second.scenario.scanAll().answer()).isEqualTo(Answer.OK);
    assertThatTheFirstPutCanBeDumped();
  }

  private void assertThatTheFirstPutCanBeDumped() {
    second.holder.cutPower();
    assertThat(second.holder.droppedPuts())
        .singleElement()
        .returns(Scenario.key(0, 0), SimNode.DroppedPut::key)
        .returns(Scenario.bytes("first"), SimNode.DroppedPut::value);
  }

  /** The other follower only heard the owner's sequence, and has none of the lost entries. */
  @Test
  void aNeighbourThatHeardTheLostHistoryStopsTheResumedOwner() {
    first = new World(3);
    long otherId = first.other.report().id();
    first
        .scenario
        .simulation
        .network()
        .distort(packet -> packet.to() == otherId ? packet.with(List.of()) : packet);
    first.save(100, "first");
    first.scenario.pass(500);
    first.other.kill();

    second = new World(3);
    SimNode resumed = second.scenario.ownerOf(0);
    second.holder.kill();
    second.other.kill();
    second.scenario.simulation.checker().onSalvage();
    second.scenario.cluster.allowTwoHistories();
    second.other.restore(first.other.disk().backUp());
    second.other.start();
    second.scenario.pass(10_000);

    assertThat(second.scenario.put(0, 0, Scenario.bytes("second"))).isNotEqualTo(Answer.SAVED);
    assertThat(resumed.replicas()).isEmpty();

    second
        .scenario
        .simulation
        .replicationRules()
        .takeAcksOf(first.scenario.simulation.replicationRules());
    bringTheHolderOver();

    assertThat(second.scenario.put(0, 0, Scenario.bytes("first"))).isEqualTo(Answer.SAVED);
    assertThat(second.copyOn(second.holder))
        .returns(NodeReport.Trust.FULL, NodeReport.Replica::trust)
        .returns(100L, NodeReport.Replica::heldEvents);
  }

  private void bringTheHolderOver() {
    first.holder.kill();
    second.scenario.simulation.checker().onSalvage();
    second.scenario.cluster.allowTwoHistories();
    second.holder.restore(first.holder.disk().backUp());

    second.holder.start();
    second.scenario.pass(20_000);
  }

  /** The holder's echo stops the resumed machine only after that has saved puts of its own. */
  @Test
  void anEchoThatComesLateCostsNeitherHistory() {
    first = new World(3);
    first.vanish(first.other);
    first.save(20, "first");
    first.scenario.pass(500);

    second = new World(3);
    second.holder.kill();
    second.save(1, "second");
    second.scenario.pass(500);
    second
        .scenario
        .simulation
        .replicationRules()
        .takeAcksOf(first.scenario.simulation.replicationRules());
    bringTheHolderOver();

    List<NodeReport.Replica> copies =
        List.of(second.copyOn(second.holder), second.copyOn(second.other));
    assertThat(copies).extracting(NodeReport.Replica::heldEvents).containsExactly(20L, 1L);
    assertThat(copies).extracting(NodeReport.Replica::trust).contains(NodeReport.Trust.DIVERGED);
    assertThat(second.scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
  }

  /** As if the resumed machine had since synced more than it has lost. */
  private static Packet withoutEcho(Packet packet) {
    return new Packet(
        packet.from(),
        packet.clusterId(),
        packet.lineage(),
        packet.to(),
        packet.sequence(),
        packet.yourBoot(),
        0,
        packet.health(),
        packet.work(),
        packet.messages());
  }

  private void bringTheHolderOverWithoutEcho() {
    second.scenario.simulation.network().distort(TwoHistoriesScenarioTest::withoutEcho);
    bringTheHolderOver();
  }

  private void assertThatTheHolderKeeps(long events) {
    bringTheHolderOverWithoutEcho();

    assertThat(second.copyOn(second.holder))
        .returns(NodeReport.Trust.DIVERGED, NodeReport.Replica::trust)
        .returns(events, NodeReport.Replica::heldEvents);
    assertThat(second.scenario.scanAll().answer()).isEqualTo(Answer.NO_MAJORITY);
  }
}
