package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.Blocks;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Block 0 has the numbers 0 to 99, and is closed at event 9. The group sees only the close. */
class UnusedNumbersTest extends GroupFixture {
  private static final List<Ending> AT_NINE = List.of(Ending.ofBlock(0, 9, Duration.ZERO));

  private int revision = 1;

  @BeforeEach
  void open() {
    configure(SETTINGS.withBlockSize(100), false);
  }

  private void configure(RunSettings settings, boolean closed) {
    propose(
        new Command.Configure(new RunConfig(RUN, settings, 1, 0, ++revision, closed, List.of())));
  }

  private void finalizeLevel() {
    timers.followLevel(() -> Ending.KEPT_FROM_LEVEL);
    propose(new Command.Tick());
  }

  private void finish(long... events) {
    for (long event : events) {
      fill(event);
      act(grant(Queue.READY), Action.Kind.DELETE);
    }
  }

  private void close() {
    configure(SETTINGS.withBlocks(new Blocks(100, 1)).withEndings(AT_NINE), false);
  }

  private BlockShare share() {
    Run run = Objects.requireNonNull(machine.index.runs.get(RUN));
    return machine.index.blocks.withEvents(
        run, machine.queries().blockLedger(RUN, 0).orElseThrow());
  }

  private Map<String, Object> fields(BlockShare... shares) {
    return BlockShare.sum(config(1, false).placement(), List.of(shares)).fields();
  }

  @Test
  void onlyNumbersUpToTheLastEventAreMissingAlsoAfterAFailover() {
    finalizeLevel();
    finish(0, 1, 2, 4);
    fill(7);
    close();
    changeOwner(0);

    assertThat(fields(share()))
        .containsEntry("events", "0-9")
        .containsEntry("missing", 5L)
        .containsEntry("missing_events", "3,5-6,8-9");
    assertThat(Objects.requireNonNull(machine.queries().config(RUN)).settings().endings())
        .isEmpty();
  }

  @Test
  void laterEventsThatHadBegunStayInTheBooksWhetherHeldOrGone() {
    finalizeLevel();
    finish(20);
    fill(30);
    close();
    assertThat(fields(share())).containsEntry("missing_events", "0-19,21-29");

    act(grant(Queue.READY), Action.Kind.DELETE);
    assertThat(fields(share())).containsEntry("events", "0-30").containsEntry("missing", 29L);
  }

  @Test
  void aGroupWithoutEventsRemembersForOneThatNeverHeard() {
    finalizeLevel();
    BlockShare unaware = share();
    configure(SETTINGS.withBlockSize(100).withEndings(AT_NINE), true);
    changeOwner(0);

    assertThat(fields(unaware, share())).containsEntry("missing_events", "0-9");
  }

  @Test
  void untilFinalizeTheGroupHoldsOnlyWhatTheReleaseBeforeDoes() {
    finish(0);
    close();

    assertThat(fields(share())).containsEntry("missing_events", "1-99");
    assertThat(machine.index.blocks.tallies()).allMatch(tally -> tally.tail.afterBegun() == 0);
    assertThat(Objects.requireNonNull(machine.queries().config(RUN)).settings().endings())
        .isEqualTo(AT_NINE);
  }

  @Test
  void aBlockThatWasUnderWayAtFinalizeHidesNoEventThatWentBefore() {
    finish(50);
    finalizeLevel();
    finish(0);
    close();

    assertThat(fields(share())).containsEntry("missing_events", "1-49,51-99");
  }
}
