package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts.Count;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.ArrayDisk;
import org.evbuf.server.store.Recovery;
import org.evbuf.server.store.Store;
import org.evbuf.server.store.StoreSizes;
import org.junit.jupiter.api.Test;

/** What an owner reports of a run with two subdetectors. */
class RunSurveyTest {
  private static final StoreSizes SIZES = new StoreSizes(1 << 20, 4, 4096, 4, 1 << 20, 1024);
  private static final long RUN = 1;

  private final Store store =
      new Recovery(new ArrayDisk(new byte[32 * SIZES.segmentBytes()]), SIZES).open(1, () -> 0);
  private long localMs = 5_000_000;
  private final EventMachine machine = new EventMachine(1, store.segments(), () -> localMs);
  private Timers timers = new Timers(machine, 1024);
  private RunSurvey survey = new RunSurvey(machine, 1);

  private void open(int incompleteAfterMs) {
    open(RunSettings.of(2).withIncompleteAfterMs(incompleteAfterMs));
  }

  private void open(RunSettings chosen) {
    RunSettings settings = chosen.withRangeWidth(64);
    propose(new Command.Configure(new RunConfig(RUN, settings, 1, 0, 1, false, List.of())));
  }

  @Test
  void eventsAreLateAndThenStuckAndCountedFromEitherEnd() {
    open(0);
    for (int event = 0; event < 200; event++) {
      put(event, 0);
      localMs += 100;
      NodeReport.Run run = survey.describe(RUN, 0, 2, Optional.empty());
      assertThat(run.stuck().map(NodeReport.Stuck::events).orElse(0L))
          .isEqualTo(Math.max(0, event - 38));
      assertThat(run.lacking().length > 0 && run.lacking()[1] > 0).isEqualTo(event >= 9);
    }
    localMs += 600_000;
    NodeReport.Run run = survey.describe(RUN, 0, 2, Optional.empty());
    assertThat(run.lacking()).isEmpty();
    assertThat(run.stuck().orElseThrow().events()).isEqualTo(200);
    assertThat(run.stuck().orElseThrow().oldestMs()).isEqualTo(620_000);
    assertThat(run.stuck().orElseThrow().lacking()).containsExactly(0, 64);
  }

  @Test
  void noSubdetectorIsLateWhenAllHaveStoppedInTheMiddleOfAnEvent() {
    open(0);
    put(0, 0);
    localMs += 2_000;
    assertThat(survey.describe(RUN, 2_000, 2, Optional.empty()).lacking()).isEmpty();
    assertThat(survey.describe(RUN, 500, 2, Optional.empty()).lacking()).containsExactly(0, 1);
  }

  @Test
  void recoveredSubdetectorIsNotLateAgainAfterAFailover() {
    open(0);
    put(0, 0);
    localMs += 2_000;
    put(1, 0);
    put(1, 1);
    localMs += 2_500;
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).lacking()).isEmpty();
    changeOwner();
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).lacking()).isEmpty();
  }

  @Test
  void oldEventsThatTimeOutDoNotNameARecoveredSubdetector() {
    open(60_000);
    put(0, 0);
    localMs += 60_100;
    propose(new Command.Tick());
    timers.due(Long.MAX_VALUE, 0).forEach(this::propose);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).lacking()).isEmpty();
    assertThat(counts()[Count.TIMED_OUT.ordinal()]).isEqualTo(1);
  }

  @Test
  void eventsThatAreGivenUpForSpaceCountAsTimedOut() {
    open(RunSettings.of(2).withFullAfterMs(3_000));
    put(0, 0);
    put(1, 0);
    timers.due(Long.MAX_VALUE, 0).forEach(this::propose);
    localMs += 10_000;
    propose(new Command.Tick());
    timers.due(Long.MAX_VALUE, 900).forEach(this::propose);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).ledger().incomplete()).isEqualTo(2);
    assertThat(counts()[Count.TIMED_OUT.ordinal()]).isEqualTo(2);
  }

  @Test
  void eventsThatTimeOutAtOnceNameWhatTheyLack() {
    open(200);
    localMs += 300;
    put(0, 0);
    localMs += 300;
    propose(new Command.Tick());
    timers.due(Long.MAX_VALUE, 0).forEach(this::propose);
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).lacking()).containsExactly(0, 1);
  }

  @Test
  void newOwnerCountsOnlyItsOwnTermAndSaysForAWhileWhatItTookOver() {
    open(0);
    put(0, 0);
    changeOwner();
    put(1, 0);
    assertThat(counts()[Count.BEGUN.ordinal()]).isEqualTo(1);
    NodeReport.Run run = survey.describe(RUN, 0, 2, Optional.empty());
    assertThat(run.takenOver()).containsExactly(new NodeReport.Share(1, run.ledger()));
    localMs += 5_000;
    assertThat(survey.describe(RUN, 0, 2, Optional.empty()).takenOver()).isEmpty();
  }

  private long[] counts() {
    long[] totals = new long[Count.KINDS];
    survey.moveCountsTo(totals);
    return totals;
  }

  private void changeOwner() {
    timers = new Timers(machine, 1024);
    survey = new RunSurvey(machine, 1);
  }

  private void put(long number, int subdetector) {
    ByteBuf table = Unpooled.buffer();
    FragmentTable.addRow(table, number, subdetector, 0, number);
    propose(Machines.putOf(RUN, ByteBufUtil.getBytes(table)));
  }

  private void propose(Command command) {
    machine.apply(Stamped.CODEC.encode(timers.stamp(command)), 0);
  }
}
