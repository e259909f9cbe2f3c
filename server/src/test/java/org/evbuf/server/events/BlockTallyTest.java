package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Placement;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a block's ledger says, and what that takes. */
class BlockTallyTest {
  private static final long RUN = GroupFixture.RUN;
  private static final RunSettings PLAIN = GroupFixture.SETTINGS;

  private static final class Group extends GroupFixture {
    Group(RunSettings settings, int slots, int slot) {
      propose(
          new Command.Configure(new RunConfig(RUN, settings, slots, slot, 2, false, List.of())));
    }

    BlockShare share(long block) {
      Queries state = machine.queries();
      return state.listings().withEvents(RUN, state.blockLedger(RUN, block).orElseThrow());
    }
  }

  @Test
  void streamsWithoutEndAreCountedTogether() {
    Group group = new Group(PLAIN.withBlockSize(1000), 1, 0);
    for (int event = 0; event < 300; event++) {
      group.fill(event);
      String streams =
          IntStream.range(16 * event, 16 * event + 16)
              .mapToObj("s%063d"::formatted)
              .collect(Collectors.joining(","));
      long token = group.grant(Queue.READY).token();
      group.propose(
          new Command.Act(List.of(new Action(Action.Kind.KEEP, RUN, event, token, streams))));
      group.act(group.grant(Queue.KEPT), Action.Kind.DELETE);
      assertThat(group.machine.index.blocks.footprint().snapshotBytes()).isLessThan(80 << 10);
    }
    group.changeOwner(0);

    assertThat(group.share(0).ledger().counts().streams())
        .containsExactly(new BlockCounts.StreamCount("_all", 300 * 16));
    assertThat(group.share(0).ledger().counts().hasStreams(oneEventIn(300 * 16))).isTrue();
    assertThat(group.share(0).ledger().counts().hasStreams(oneEventIn(300 * 16 - 1))).isFalse();
  }

  private static List<BlockCounts.StreamCount> oneEventIn(int streams) {
    return IntStream.range(0, streams)
        .mapToObj(nth -> new BlockCounts.StreamCount("s%063d".formatted(nth), 1))
        .toList();
  }

  @Test
  void anEventUnderManySpansFreesMoreThanItsTallyTakes() {
    List<KeptSpan> spans =
        IntStream.range(0, KeptSpan.MOST)
            .mapToObj(nth -> new KeptSpan(0, 9, "s%063d".formatted(nth)))
            .toList();
    Group group = new Group(PLAIN.withBlockSize(2).withKeptSpans(spans), 1, 0);
    group.fill(0, 2);
    group.act(group.grant(Queue.KEPT), Action.Kind.DELETE);
    long beforeBytes = group.machine.snapshotBytes();
    group.act(group.grant(Queue.KEPT), Action.Kind.DELETE);
    group.changeOwner(0);

    assertThat(group.machine.snapshotBytes()).isLessThan(beforeBytes);
    assertThat(group.share(1).ledger().counts().streams())
        .isEqualTo(
            spans.stream().map(span -> new BlockCounts.StreamCount(span.stream(), 1)).toList());
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 0", "64, 0", "2, -1", "7, -1"})
  void aDenseBlockListsItsFewMissingEventsAtAnyWidth(int width, long anEvent) {
    RunSettings settings = PLAIN.withRangeWidth(width).withBlockSize(12_000);
    Placement placement = new Placement(RUN, width, 3);
    List<Group> groups =
        IntStream.range(0, 3).mapToObj(slot -> new Group(settings, 3, slot)).toList();
    long block = settings.blocks().of(anEvent);
    Random random = new Random(width);
    List<EventSpans.Span> missing = new ArrayList<>();
    for (long event = settings.blocks().firstEvent(block);
        event != settings.blocks().lastEvent(block) + 1;
        event++) {
      if (random.nextInt(1000) == 0) {
        missing.add(new EventSpans.Span(event, event));
      } else {
        groups.get(placement.slotOf(event)).fill(event);
      }
    }
    for (Group group : groups) {
      for (long left = group.ledger().begun() * 9 / 10; left > 0; left--) {
        group.act(
            group.grant(Queue.READY), random.nextBoolean() ? Action.Kind.KEEP : Action.Kind.DELETE);
      }
      group.changeOwner(0);
    }

    BlockLedger ledger =
        BlockShare.sum(placement, groups.stream().map(group -> group.share(block)).toList());
    assertThat(ledger.missing().numbers()).contains(EventSpans.union(missing.stream()));
    assertThat(ledger.missing().count()).isEqualTo(missing.size());
  }
}
