package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.AbstractList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord.LeftOut;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.junit.jupiter.api.Test;

/** The work of one turn, at the limits of subdetectors, leave-outs and runs. */
class WideRunsTest extends GroupFixture {
  private static final long WIDE = 2;
  private static final RunSettings WIDEST =
      RunSettings.of(Limits.MAX_SUBDETECTORS).withRangeWidth(64);

  private int lookedAt;

  @Test
  void aReportLooksAtEachLeaveOutOnceAtMost() {
    RunSurvey survey = new RunSurvey(machine, 1);
    open(WIDE, WIDEST);
    begin(WIDE, 200);
    List<LeftOut> spans =
        new AbstractList<>() {
          @Override
          public LeftOut get(int subdetector) {
            assertThat(++lookedAt).isLessThanOrEqualTo(size());
            return new LeftOut(subdetector + 1, 0, -1);
          }

          @Override
          public int size() {
            return 1024;
          }
        };
    machine.index.runs.active(WIDE).setConfig(new RunConfig(WIDE, WIDEST, 1, 0, 2, false, spans));
    localMs += 2_000;

    int[] late = survey.describe(WIDE, 0, Limits.MAX_SUBDETECTORS, Optional.empty()).lacking();
    assertThat(IntStream.range(0, late.length).filter(each -> late[each] > 0).boxed())
        .containsExactlyElementsOf(IntStream.range(1025, 4096).boxed().toList());
  }

  @Test
  void aReportCountsNothingThatItWouldDrop() {
    RunSurvey survey = new RunSurvey(machine, 1);
    open(WIDE, WIDEST);
    assertThat(survey.usedRuns(Set.of())).isEmpty();
    begin(WIDE, 1);
    assertThat(survey.describe(WIDE, 0, Limits.MAX_SUBDETECTORS, Optional.empty()).lacking())
        .isEmpty();

    localMs += 5_000;
    NodeReport.Run run = survey.describe(WIDE, 0, Limits.MAX_SUBDETECTORS - 1, Optional.empty());
    assertThat(run.stuck().orElseThrow().events()).isEqualTo(1);
    assertThat(run.stuck().orElseThrow().lacking()).isEmpty();
  }

  @Test
  void eachEventsSetIsThatOfTheSpansWhichCoverIt() {
    Random random = new Random(1);
    long[] events = {0, 1, 2, 3, 50, 51, Long.MAX_VALUE, Long.MIN_VALUE, -2, -1};
    for (int trial = 0; trial < 200; trial++) {
      LeftOut[] spans = new LeftOut[random.nextInt(6)];
      for (int each = 0; each < spans.length; each++) {
        int first = random.nextInt(events.length);
        spans[each] =
            new LeftOut(each, events[first], events[random.nextInt(first, events.length)]);
      }
      LeftOutSets sets = new LeftOutSets(List.of(spans));
      for (int asked = 0; asked < 20; asked++) {
        long event = events[random.nextInt(events.length)];
        BitSet expected = new BitSet();
        for (LeftOut span : spans) {
          expected.set(span.subdetector(), span.covers(event));
        }
        assertThat(sets.of(event)).isEqualTo(expected);
      }
    }
  }

  @Test
  void manyRunsTimeOutInShortStepsAndAllGetTheirTurn() {
    for (long run = WIDE; run < WIDE + 8; run++) {
      open(run, WIDEST.withIncompleteAfterMs(1_000));
      begin(run, 70);
    }
    localMs += 2_000;
    propose(new Command.Tick());
    for (long before = 0; before < 8 * 70; before = built()) {
      timers.due(Long.MAX_VALUE, 0).forEach(this::propose);
      assertThat(built() - before).isBetween(1L, 3 * 64L);
    }
  }

  @Test
  void fullAfterMarksOneShortStepAtATime() {
    open(WIDE, WIDEST.withFullAfterMs(1_000));
    begin(WIDE, 400);
    localMs += 2_000;
    propose(new Command.Tick());
    for (int round = 0; round < 2; round++) {
      timers.due(Long.MAX_VALUE, 1000).forEach(this::propose);
      assertThat(built()).isEqualTo(64);
    }
  }

  @Test
  void aCloseMarksWhatWasLeftOutInStepsAlsoBehindAnotherEvent() {
    LongStream.range(0, 3_000).forEach(event -> put(event, 0));
    RunConfig fromSecond = config(2, true, new LeftOut(1, 1, -1));
    Command step = timers.stepToward(fromSecond);
    assertThat(step).isNotNull();
    propose(step);

    assertThat(built()).isEqualTo(1024);
    assertThat(event(0).state).isEqualTo(EventState.FILLING);
    assertThat(event(1).incomplete).isEqualTo(Incomplete.LEFT_OUT);
  }

  @Test
  void aReadThatSelectsNothingEndsItsPageAndSaysWhereToGoOn() {
    open(WIDE, WIDEST);
    begin(WIDE, 300);
    Queries.Page page =
        machine
            .queries()
            .select(new Request.Read(1, WIDE, 0, 0, -1, 4095, Selection.of(7), 0, 1 << 20));
    assertThat(page.more()).isTrue();
    assertThat(page.nextEvent()).isEqualTo(256);
  }

  private long built() {
    return machine.queries().heldEvents() - machine.queries().fillingEvents();
  }

  private void open(long run, RunSettings settings) {
    propose(new Command.Configure(new RunConfig(run, settings, 1, 0, 1, false, List.of())));
  }

  private void begin(long run, int events) {
    LongStream.range(0, events)
        .forEach(event -> propose(Machines.putOf(run, fragment(event, 0, "").table())));
  }
}
