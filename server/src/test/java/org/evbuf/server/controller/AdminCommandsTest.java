package org.evbuf.server.controller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.MapEdit;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.evbuf.protocol.RunRecord.State;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.support.RoomForRuns;
import org.junit.jupiter.api.Test;

class AdminCommandsTest {
  private final ModelCluster cluster = ModelCluster.formed(5);

  @Test
  void theWidthIsChosenFromNodesAndSubdetectors() {
    assertThat(widthOn(cluster, 1, RunSettings.of(40))).isEqualTo(64);
    ModelCluster large = ModelCluster.formed(12);
    assertThat(widthOn(large, 1, RunSettings.of(40))).isEqualTo(128);
    assertThat(widthOn(large, 2, RunSettings.of(4096))).isEqualTo(8);
    assertThat(widthOn(ModelCluster.formed(9, 3, 3), 1, RunSettings.of(40))).isEqualTo(128);
    assertThat(widthOn(ModelCluster.formed(9), 1, RunSettings.of(40))).isEqualTo(64);
  }

  @Test
  void theWidthGrowsWithTheSpacing() {
    assertThat(widthOn(cluster, 1, RunSettings.of(40).withEventSpacing(400))).isEqualTo(25_600);
    assertThat(widthOn(cluster, 2, RunSettings.of(40).withEventSpacing(Limits.MAX_EVENT_SPACING)))
        .isEqualTo(1L << 54);
    assertInvalid(new Request.OpenRun(1, RunSettings.of(40).withEventSpacing(4)), "already open");
  }

  @Test
  void aGivenWidthWins() {
    assertThat(widthOn(cluster, 2, RunSettings.of(40).withEventSpacing(400).withRangeWidth(7)))
        .isEqualTo(7);
    assertThat(widthOn(cluster, 1, RunSettings.of(40).withRangeWidth(7))).isEqualTo(7);
  }

  @Test
  void aRepeatedOpenChangesNothingThoughTheClusterHasGrown() {
    RunRecord run = cluster.open(1);
    IntStream.range(0, 12).forEach(i -> cluster.start());
    cluster.settle();
    long version = cluster.map.version();

    assertThat(cluster.open(1)).isEqualTo(run);
    assertThat(cluster.order(new Request.OpenRun(1, run.settings()))).isEqualTo(new Reply.Run(run));
    assertThat(cluster.map.version()).isEqualTo(version);
  }

  @Test
  void anOpenWithOtherSettingsIsRefused() {
    cluster.open(1);
    assertInvalid(new Request.OpenRun(1, RunSettings.of(5)), "already open");
    assertInvalid(new Request.OpenRun(1, RunSettings.of(4).withRangeWidth(7)), "already open");
    assertInvalid(
        new Request.OpenRun(1, RunSettings.of(4).withRetryWindowMs(300_000)),
        "the default retry window");
  }

  @Test
  void aChangeRevisesAnOpenRunOnce() {
    RunRecord run = cluster.open(1);
    Request.ChangeRun change = new Request.ChangeRun(1, RunChange.NONE.withQuarantineAfter(4));
    cluster.order(change);
    cluster.order(change);

    RunRecord changed = cluster.map.run(1).orElseThrow();
    assertThat(changed.settings()).isEqualTo(run.settings().withQuarantineAfter(4));
    assertThat(changed.revision()).isEqualTo(run.revision() + 1);
    assertInvalid(new Request.ChangeRun(2, change.change()), "has not been opened");
  }

  @Test
  void aRunNumberIsNeverReused() {
    cluster.open(1);
    cluster.order(new Request.CloseRun(1));
    assertThat(((Reply.Refused) cluster.order(new Request.OpenRun(1, RunSettings.of(4)))).answer())
        .isEqualTo(Answer.RUN_CLOSED);
  }

  @Test
  void noRunOpensWhileTheClusterForms() {
    ModelCluster forming = new ModelCluster(5, 3, 1);
    assertThat(((Reply.Busy) forming.order(new Request.OpenRun(1, RunSettings.of(4)))).message())
        .contains("1 of 5 nodes");
  }

  @Test
  void runsShareADeckUntilTheGroupsChange() {
    assertThat(cluster.open(1).groupList()).isEqualTo(cluster.open(2).groupList());
    cluster.start();
    cluster.settle();
    assertThat(cluster.groupsOf(cluster.open(3))).hasSize(48);
    assertThat(cluster.groupsOf(cluster.open(1))).hasSize(40);
  }

  @Test
  void aGroupListLeavesOutGroupsWithoutAMajority() {
    cluster.kill(4L, 5L);
    assertThat(cluster.groupsOf(cluster.open(1)))
        .isNotEmpty()
        .noneMatch(group -> group.target().containsAll(List.of(4L, 5L)));
  }

  @Test
  void ordersInOneEditSeeEachOther() {
    AdminCommands orders = cluster.orders();
    orders.decide(new Request.OpenRun(1, RunSettings.of(4)));
    orders.decide(new Request.OpenRun(2, RunSettings.of(4)));
    orders.decide(new Request.CloseRun(1));
    assertThat(orders.decide(new Request.OpenRun(2, RunSettings.of(5))))
        .isInstanceOf(Reply.Refused.class);
    cluster.commit(orders.edit());

    assertThat(cluster.map.groupLists()).hasSize(1);
    assertThat(cluster.map.runs())
        .extracting(RunRecord::state)
        .containsExactly(State.CLOSING, State.OPEN);
  }

  @Test
  void aCloseIsAnsweredOnlyOnceTheRunIsClosed() {
    cluster.open(1);
    assertThat(cluster.order(new Request.CloseRun(1))).isInstanceOf(Reply.Busy.class);
    cluster.settle();
    assertThat(((Reply.Run) cluster.order(new Request.CloseRun(1))).run().state())
        .isEqualTo(State.CLOSED);
  }

  @Test
  void puttingASubdetectorBackEndsItsSpan() {
    cluster.open(1);
    cluster.order(new Request.Expect(1, List.of(2), 100, false));
    RunRecord run = ((Reply.Run) cluster.order(new Request.Expect(1, List.of(2), 200, true))).run();

    assertThat(run.leftOut()).containsExactly(new LeftOut(2, 100, 199));
    assertThat(run.revision()).isEqualTo(3);
  }

  @Test
  void anOrderChangesItsOwnEventsAloneAndLeavesTheFewestSpans() {
    cluster.open(1);
    Random random = new Random(1);
    long base = Long.MAX_VALUE - 20;
    BitSet model = new BitSet();
    for (int order = 0; order < 200; order++) {
      int first = random.nextInt(40);
      int last = first + random.nextInt(6);
      boolean expected = random.nextBoolean();
      model.set(first, last + 1, !expected);
      List<LeftOut> wanted = new ArrayList<>();
      for (int at = model.nextSetBit(0); at >= 0; at = model.nextSetBit(model.nextClearBit(at))) {
        wanted.add(new LeftOut(2, base + at, base + model.nextClearBit(at) - 1));
      }

      Reply reply =
          cluster.order(new Request.Expect(1, List.of(2), base + first, base + last, expected));

      assertThat(((Reply.Run) reply).run().leftOut()).containsExactlyInAnyOrderElementsOf(wanted);
    }
    assertInvalid(new Request.Expect(1, List.of(2), 9, 8, false), "8, comes before the first, 9");
  }

  @Test
  void subdetectorsAreLeftOutAllTogetherOrNotAtAll() {
    cluster.order(new Request.OpenRun(1, RunSettings.of(2000)));
    assertInvalid(new Request.Expect(1, List.of(2, 3, 2000), 0, false), "no subdetector 2000");
    List<Integer> tooMany = IntStream.range(0, 1025).boxed().toList();
    assertInvalid(new Request.Expect(1, tooMany, 0, false), "1024 times");

    cluster.order(new Request.Expect(1, List.of(2, 3), 0, false));
    RunRecord repeated =
        ((Reply.Run) cluster.order(new Request.Expect(1, List.of(2), 0, false))).run();
    assertThat(repeated.leftOut()).containsExactly(new LeftOut(2, 0, -1), new LeftOut(3, 0, -1));
    assertThat(repeated.revision()).isEqualTo(2);
  }

  @Test
  void aGroupListLeavesOutGroupsThatWaitForADeadNode() {
    cluster.restarted.add(4L);
    cluster.kill(5L);
    assertThat(cluster.groupsOf(cluster.open(1)))
        .anyMatch(group -> group.target().contains(4L))
        .noneMatch(group -> group.target().containsAll(List.of(4L, 5L)));
  }

  @Test
  void whatDoesNotExistIsNamed() {
    cluster.open(1);
    assertInvalid(new Request.OpenRun(-1, RunSettings.of(4)), "a run number is");
    assertInvalid(new Request.CloseRun(2), "run 2 has not been opened");
    assertInvalid(new Request.Expect(1, List.of(4), 0, false), "no subdetector 4");
    assertInvalid(new Request.Drain(99, true), "no such node");
  }

  @Test
  void drainsMustLeaveAZoneForEachReplica() {
    assertThat(cluster.order(new Request.Drain(1, true))).isNull();
    assertThat(cluster.order(new Request.Drain(2, true))).isNull();
    assertInvalid(new Request.Drain(3, true), "Add a node first");
  }

  @Test
  void runsThatAreLeftOpenCannotFillTheNodesHeaps() {
    RunRecord first = cluster.open(1);
    MapEdit edit = MapEdit.of(cluster.map);
    for (long run = 2; run < 2048; run++) {
      edit.runs().add(new RunRecord(run, first.settings(), 0, State.OPEN, 1, List.of()));
    }
    cluster.map = edit.applyTo(cluster.map);

    assertThat(cluster.open(2048).state()).isEqualTo(State.OPEN);
    assertInvalid(new Request.OpenRun(2049, first.settings()), "2048 runs are open or closing");
    assertThat(cluster.order(new Request.OpenRun(1, first.settings())))
        .isEqualTo(new Reply.Run(first));
  }

  @Test
  void aFullMapTakesNoNewRunButStillClosesOne() {
    cluster.open(1);
    fillMapTo(3840 << 10);

    assertInvalid(new Request.OpenRun(0, RunSettings.of(4)), "reached its limit");
    assertInvalid(new Request.Expect(1, List.of(0), 0, false), "reached its limit");
    cluster.order(new Request.CloseRun(1));
    assertThat(cluster.map.run(1).orElseThrow().state()).isEqualTo(State.CLOSING);
  }

  @Test
  void closesOfBlocksAndHoldsCannotTakeTheMapPastItsLimit() {
    RunSettings shared = RunSettings.of(4).withBlockSize(10).withHold("", true);
    cluster.order(new Request.OpenRun(0, shared));
    cluster.order(new Request.OpenRun(1, shared));
    fillMapTo(4096 << 10);

    assertInvalid(new Request.CloseBlock(1, 7), "reached its limit");
    assertInvalid(
        new Request.ChangeRun(1, RunChange.NONE.withHold("archive", true)), "reached its limit");
    assertInvalid(
        new Request.ChangeRun(1, RunChange.NONE.withQuarantineAfter(4)), "reached its limit");
    assertThat(cluster.order(new Request.ChangeRun(1, RunChange.NONE.withHold("", false))))
        .isInstanceOf(Reply.Run.class);
    cluster.order(new Request.CloseRun(1));
    assertThat(cluster.map.run(1).orElseThrow().state()).isEqualTo(State.CLOSING);
  }

  @Test
  void aNodeAtItsReservesLetsNoKeptSpanPass() {
    cluster.open(1);
    cluster.roomForRuns = RoomForRuns.AT_RESERVES;
    RunChange keep = RunChange.NONE.keeping(new KeptSpan(0, 9, "burst"));
    assertThat(cluster.order(new Request.ChangeRun(1, keep))).isInstanceOf(Reply.Busy.class);
  }

  @Test
  void closedBlocksWithoutASizeAreRefusedAndShutNothingOutIfStored() {
    Blocks senseless = new Blocks(0, 1);
    assertThat(senseless.shutOut(0)).isFalse();
    assertInvalid(new Request.OpenRun(1, RunSettings.of(4).withBlocks(senseless)), "block size");
  }

  @Test
  void leaveOutsCannotKeepRunsFromOpening() {
    cluster.open(1);
    fillMapTo(3328 << 10);

    assertThat(cluster.order(new Request.OpenRun(0, RunSettings.of(4096))))
        .isInstanceOf(Reply.Run.class);
    assertInvalid(new Request.Expect(0, scattered(), 0, false), "leave-outs has reached its limit");
    assertThat(cluster.order(new Request.Expect(0, List.of(7), 0, false)))
        .isInstanceOf(Reply.Run.class);
  }

  @Test
  void aRunKeepsItsIdentityAndTakesTheReplayOfOneRun() {
    RunRecord opened = cluster.open(1);
    Provenance.Source source = new Provenance.Source(7, 0xabc);
    for (int repeat = 0; repeat < 2; repeat++) {
      assertThat(cluster.order(new Request.BeginReplay(1, source))).isInstanceOf(Reply.Run.class);
    }
    assertInvalid(
        new Request.BeginReplay(1, new Provenance.Source(7, 0xabd)),
        "a replay of run 7 (identity 0000000000000abc)");
    assertInvalid(new Request.BeginReplay(1, new Provenance.Source(8, 0xabc)), "a replay of run 7");
    cluster.order(new Request.CloseRun(1));

    assertThat(cluster.map.run(1).orElseThrow().provenance())
        .isEqualTo(opened.provenance().replaying(source));
    assertThat(opened.provenance().identity())
        .isNotIn(Provenance.NO_IDENTITY, cluster.open(2).provenance().identity());
  }

  @Test
  void aMillionRunsLeaveRoomForMore() {
    RunRecord first = cluster.open(1);
    List<RunSettings> kinds = List.of(first.settings(), RunSettings.of(40).withRangeWidth(4096));
    MapEdit edit = MapEdit.of(cluster.map);
    for (long run = 2; run < 1_000_000; run++) {
      List<LeftOut> gaps = run % 20 == 0 ? List.of(new LeftOut(3, run, 2 * run)) : List.of();
      // The controller changes its owner every hundred runs.
      Provenance own = Provenance.of(AdminCommands.drawIdentities(new Random(run / 100)) + run);
      edit.runs()
          .add(
              new RunRecord(
                  run, kinds.get((int) run % 2), 0, State.CLOSED, 2, gaps, Judges.NONE, own));
    }
    cluster.map = ClusterMap.CODEC.decode(ClusterMap.CODEC.encode(edit.applyTo(cluster.map)));

    assertThat(cluster.open(1_000_000).state()).isEqualTo(State.OPEN);
    assertThat(cluster.map.run(40).orElseThrow().leftOut()).containsExactly(new LeftOut(3, 40, 80));
    assertThat(((Reply.Refused) cluster.order(new Request.OpenRun(40, first.settings()))).answer())
        .isEqualTo(Answer.RUN_CLOSED);
  }

  @Test
  void theMostOpenRunsEachTakeTheMostLeaveOuts() {
    cluster.order(new Request.OpenRun(0, RunSettings.of(4096)));
    List<Integer> dead = scattered().stream().sorted().toList();
    MapEdit edit = MapEdit.of(cluster.map);
    for (long run = 1; run < 2048; run++) {
      long from = run;
      List<LeftOut> gaps = dead.stream().map(each -> new LeftOut(each, from, -1)).toList();
      edit.runs().add(new RunRecord(run, RunSettings.of(4096), 0, State.OPEN, 2, gaps));
    }
    cluster.map = edit.applyTo(cluster.map);

    assertThat(cluster.order(new Request.Expect(0, dead, 0, false))).isInstanceOf(Reply.Run.class);
  }

  @Test
  void aNodeAtItsReservesLetsOnlyAFewLeaveOutsPass() {
    cluster.order(new Request.OpenRun(1, RunSettings.of(4096)));
    cluster.roomForRuns = RoomForRuns.AT_RESERVES;

    assertThat(cluster.order(new Request.Expect(1, scattered(), 0, false)))
        .isInstanceOf(Reply.Busy.class);
    List<Integer> stretch = IntStream.range(0, 1024).boxed().toList();
    assertThat(cluster.order(new Request.Expect(1, stretch, 0, false)))
        .isInstanceOf(Reply.Run.class);
  }

  @Test
  void closedRunsLeaveRoomForNewOnes() {
    RunRecord first = cluster.open(1);
    List<RunRecord.LeftOut> gaps =
        IntStream.range(0, 1024)
            .mapToObj(gap -> new RunRecord.LeftOut(0, 2L * gap, 2L * gap))
            .toList();
    MapEdit edit = MapEdit.of(cluster.map);
    for (long run = 2; run < 200; run++) {
      edit.runs().add(new RunRecord(run, first.settings(), 0, State.CLOSED, 2, gaps));
    }
    cluster.commit(edit);

    assertThat(cluster.order(new Request.OpenRun(200, first.settings())))
        .isInstanceOf(Reply.Run.class);
  }

  /** As when a pair of nodes is down now and then, for years. */
  @Test
  void runsOpenOnEverOtherGroupsOfALargeCluster() {
    ModelCluster large = ModelCluster.formed(500, 3, 10);
    RunRecord first = large.open(1);
    int[] all = large.map.groupListOf(first);
    Random random = new Random(1);
    MapEdit edit = MapEdit.of(large.map);
    for (int list = 1; list <= 1_000; list++) {
      Set<Integer> stopped = random.ints(3, 1, all.length).boxed().collect(Collectors.toSet());
      edit.groupLists().add(Arrays.stream(all).filter(group -> !stopped.contains(group)).toArray());
      edit.runs().add(new RunRecord(1 + list, RunSettings.of(4), list, State.CLOSED, 2, List.of()));
    }
    large.map = ClusterMap.CODEC.decode(ClusterMap.CODEC.encode(edit.applyTo(large.map)));

    assertThat(large.order(new Request.OpenRun(0, RunSettings.of(4))))
        .isInstanceOf(Reply.Run.class);
    assertThat(large.map.groupListOf(large.map.run(501).orElseThrow()))
        .isEqualTo(edit.groupLists().get(499));
  }

  private static List<Integer> scattered() {
    return new Random(1).ints(0, 4096).distinct().limit(1024).boxed().toList();
  }

  /** With closed runs whose gaps have nothing in common. */
  private void fillMapTo(int bytes) {
    Random random = new Random(1);
    for (long run = 2; cluster.map.runTable().encodedBytes() <= bytes; ) {
      MapEdit edit = MapEdit.of(cluster.map);
      while (edit.runs().size() < 10) {
        List<LeftOut> gaps = random.longs(1024).mapToObj(at -> new LeftOut(0, at, at)).toList();
        edit.runs().add(new RunRecord(run++, RunSettings.of(4), 0, State.CLOSED, 2, gaps));
      }
      cluster.map = edit.applyTo(cluster.map);
    }
  }

  private static long widthOn(ModelCluster cluster, long run, RunSettings settings) {
    return ((Reply.Run) cluster.order(new Request.OpenRun(run, settings)))
        .run()
        .settings()
        .rangeWidth();
  }

  private void assertInvalid(Request.ToController request, String why) {
    long version = cluster.map.version();
    Reply.Refused refused = (Reply.Refused) cluster.order(request);
    assertThat(refused.answer()).isEqualTo(Answer.INVALID);
    assertThat(refused.message()).contains(why);
    assertThat(cluster.map.version()).isEqualTo(version);
  }
}
