package org.evbuf.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.cli.Losses.Loss;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.SalvageState;
import org.junit.jupiter.api.Test;

/** Group 1 has the voters 1 to 5. Nodes 6 and 7 are outside it. */
class LossesTest {
  private static final List<Long> VOTERS = List.of(1L, 2L, 3L, 4L, 5L);
  private static final Membership MAPPED = new Membership(1, VOTERS, List.of());

  @Test
  void aGroupThatIsOnlyElectingIsNotLost() {
    assertThat(find(1, whole(1, 3, 9), whole(2, 3, 9), whole(3, 3, 9))).isEmpty();
  }

  @Test
  void aVoterThatLacksPayloadsCountsTowardsAMajority() {
    NodeReport lacking = node(3, 1, replica(3, 9, false, false));
    assertThat(find(1, whole(1, 3, 9), whole(2, 3, 9), lacking)).isEmpty();
  }

  @Test
  void aGroupWithAnOwnerIsNotLostThoughTheMapIsStale() {
    assertThat(find(1, node(6, 1, replica(4, 9, true, true)))).isEmpty();
  }

  @Test
  void theLaterTermWinsAndThenTheLongerLog() {
    assertThat(find(1, whole(1, 3, 90), whole(2, 4, 80)))
        .containsExactly(new Loss(1, List.of("n3", "n4", "n5"), "n2", true, 80, 0));
    assertThat(find(1, whole(1, 4, 90), whole(2, 4, 80)))
        .extracting(Loss::heir)
        .containsExactly("n1");
  }

  @Test
  void aBlankReplicaVotesButNeverInherits() {
    NodeReport blank = node(3, 1, replica(0, 0, false, false));

    assertThat(find(1, whole(1, 3, 90), whole(2, 3, 80), blank)).isEmpty();
    assertThat(find(1, whole(1, 3, 90), blank)).extracting(Loss::heir).containsExactly("n1");
    assertThat(find(1, blank)).extracting(Loss::survives).containsExactly(false);
  }

  @Test
  void anHeirThatLacksPayloadsIsPointedOut() {
    NodeReport learner = node(6, 1, replica(3, 91, false, false));

    assertThat(find(1, whole(1, 3, 90), learner))
        .extracting(Loss::remains)
        .containsExactly("91 events, LACKING 2K of their payload");
    assertThat(find(1, whole(1, 3, 91), learner))
        .extracting(Loss::remains)
        .containsExactly("91 events");
  }

  @Test
  void aLearnerWithRoomInheritsHoweverLittleItHasFetched() {
    assertThat(heirOf(whole(1, 3, 90), node(6, 1, learning(95, 4_000, 96)))).isEqualTo("n6");
    assertThat(heirOf(whole(1, 3, 90), node(6, 1, learning(95, 4_096, 0)))).isEqualTo("n6");
  }

  /** Its last five entries may be keeps and deletes. */
  @Test
  void aFullNodeKeepsItsNewerLogHoweverMuchItLacks() {
    assertThat(heirOf(whole(1, 3, 90), node(2, 1, true, learning(95, 4_096, 0)))).isEqualTo("n2");
    assertThat(heirOf(whole(1, 3, 90), node(6, 1, true, learning(95, 1, 4_095)))).isEqualTo("n6");
  }

  @Test
  void theLatestOutdatedReplicaInheritsIfNoLogIsLeft() {
    assertThat(heirOf(outdated(1, 900), outdated(2, 901), outdated(3, 800))).isEqualTo("n2");
    assertThat(heirOf(outdated(1, 900), whole(2, 3, 9))).isEqualTo("n2");
  }

  static NodeReport outdated(long id, long logTimeMs) {
    SalvageState state = new SalvageState(SalvageState.Stage.SET_ASIDE, List.of(), logTimeMs);
    return node(id, 1, partial(0, 0, state, Membership.NONE, 0, 4_096));
  }

  private static String heirOf(NodeReport... answers) {
    return find(1, answers).get(0).heir();
  }

  /** Node 6 became a learner at index 50. */
  private static NodeReport.Replica learning(long last, long lackingBytes, long storedBytes) {
    Membership members = new Membership(50, VOTERS, List.of(6L));
    return partial(3, last, SalvageState.NONE, members, lackingBytes, storedBytes);
  }

  private static NodeReport.Replica partial(
      long term,
      long last,
      SalvageState salvage,
      Membership members,
      long lackingBytes,
      long storedBytes) {
    return new NodeReport.Replica(
        1,
        term,
        last,
        salvage,
        false,
        false,
        0,
        lackingBytes,
        storedBytes,
        last,
        members,
        0,
        List.of(),
        NodeReport.Trust.FULL,
        List.of(),
        0,
        List.of(),
        false);
  }

  @Test
  void aControllerWithNoCopyLeftStartsFromTheNewestMap() {
    assertThat(find(ClusterMap.CONTROLLER, node(6, 11), node(7, 12)))
        .containsExactly(new Loss(0, List.of("n1", "n2", "n3", "n4", "n5"), "n7", false, 0, 0));
  }

  @Test
  void aMajorityOfTheMapsVotersIsNoneOfTheLogs() {
    Membership six = new Membership(8, List.of(1L, 2L, 3L, 4L, 5L, 6L), List.of());

    assertThat(find(1, logging(1, 9, six), logging(2, 8, six), logging(3, 8, six)))
        .containsExactly(new Loss(1, List.of("n4", "n5", "n6"), "n1", true, 9, 0));
  }

  @Test
  void aMajorityOfTheLogsVotersNeedsNoneOfTheMaps() {
    Membership moved = new Membership(8, List.of(1L, 4L, 5L, 6L, 7L), List.of());

    assertThat(find(1, logging(1, 9, moved), logging(6, 9, moved), logging(7, 9, moved))).isEmpty();
  }

  @Test
  void theVotersThatStayInASwapAreItsMajority() {
    Membership swap = new Membership(8, List.of(1L, 2L, 3L, 4L, 5L, 6L), List.of(), 5, 6);

    assertThat(find(1, logging(1, 9, swap), logging(2, 9, swap), logging(3, 9, swap))).isEmpty();
    assertThat(find(1, logging(1, 9, swap), logging(2, 9, swap), logging(6, 9, swap))).hasSize(1);
  }

  @Test
  void aNodeThatRunsWithoutAReplicaHasNoVote() {
    assertThat(losses(1, whole(1, 3, 9), node(2, 1), node(3, 0)).voteless(1)).containsExactly(2L);
  }

  @Test
  void aGroupThatWaitsAfterARestartIsGivenUpOnlyIfItIsNamed() {
    NodeReport waiting = node(3, 1, replica(3, 9, false, true, MAPPED, NodeReport.Trust.WAITING));
    Losses losses = losses(1, whole(1, 3, 9), whole(2, 3, 10), waiting);

    assertThat(losses.all()).isEmpty();
    assertThat(losses.named(1).map(Loss::heir)).contains("n2");
    assertThat(losses(1, whole(1, 3, 9), whole(2, 3, 9), whole(3, 3, 9)).named(1)).isEmpty();
  }

  private static List<Loss> find(int group, NodeReport... answers) {
    return losses(group, answers).all();
  }

  private static Losses losses(int group, NodeReport... answers) {
    return new Losses(mapOf(group), List.of(answers));
  }

  static ClusterMap mapOf(int group) {
    return new ClusterMap(
        1,
        1,
        new ClusterMap.Shape(7, 5, 1),
        LongStream.rangeClosed(1, 7)
            .mapToObj(id -> new ClusterMap.Node(id, "n" + id, "z" + id, false))
            .toList(),
        List.of(new ClusterMap.Group(group, VOTERS, MAPPED)),
        List.of(),
        List.of());
  }

  private static NodeReport whole(long id, long term, long lastIndex) {
    return node(id, 1, replica(term, lastIndex, false, true));
  }

  static NodeReport diverged(long id) {
    return node(id, 1, replica(3, 9, false, true, MAPPED, NodeReport.Trust.DIVERGED));
  }

  static NodeReport logging(long id, long lastIndex, Membership members) {
    return node(id, 1, replica(3, lastIndex, false, true, members, NodeReport.Trust.FULL));
  }

  private static NodeReport.Replica replica(long term, long last, boolean owner, boolean whole) {
    return replica(term, last, owner, whole, MAPPED, NodeReport.Trust.FULL);
  }

  private static NodeReport.Replica replica(
      long term,
      long last,
      boolean owner,
      boolean whole,
      Membership members,
      NodeReport.Trust trust) {
    return new NodeReport.Replica(
        1,
        term,
        last,
        SalvageState.NONE,
        owner,
        whole,
        0,
        whole ? 0 : 2048,
        4096,
        last,
        members,
        0,
        List.of(),
        trust,
        List.of(),
        0,
        List.of(),
        false);
  }

  private static NodeReport node(long id, long mapVersion, NodeReport.Replica... replicas) {
    return node(id, mapVersion, false, replicas);
  }

  private static NodeReport node(
      long id, long mapVersion, boolean full, NodeReport.Replica... replicas) {
    return new NodeReport(
        1,
        id,
        "n" + id,
        "z" + id,
        mapVersion,
        new NodeReport.Gauges(
            0, 0, 0, 0, full, 0, 0, 0, 0, 0, 0, 0, 0, false, false, Fitness.USUAL, List.of()),
        null,
        List.of(replicas),
        List.of(),
        List.of(),
        RecentCounts.NONE,
        NodeReport.Costs.NONE,
        List.of(),
        NodeReport.Kin.NONE);
  }
}
