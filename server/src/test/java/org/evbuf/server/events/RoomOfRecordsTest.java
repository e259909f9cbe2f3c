package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RunSettings;
import org.evbuf.server.store.Room;
import org.junit.jupiter.api.Test;

/** What a group remembers of finished events and of failed claims takes room too. */
class RoomOfRecordsTest extends GroupFixture {
  private static final long FAR = 1L << 32;
  private static final long LAGGING_EVENT = 100 * FAR + 1;

  @Test
  void aBufferThatIsFullOfOtherThingsShutsNoLaggingSeriesOut() {
    finishFarApart(40_000);
    timers.followRoomForNumbers(true, run -> 0);
    timers.due(Long.MAX_VALUE, 1000).forEach(this::propose);

    assertThat(put(LAGGING_EVENT, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void finishedNumbersCountInAShareAndMergeAsTheyFillIt() {
    configure(SETTINGS.withMaxFillPercent(10));
    finishFarApart(40_000);
    long takenBytes = takenOfShareBytes();
    assertThat(takenBytes).isPositive();

    timers.followRoomForNumbers(true, run -> 800);
    due().forEach(this::propose);
    assertThat(takenOfShareBytes()).isLessThan(takenBytes);
  }

  @Test
  void blocksThatNobodyClosesCountInAShare() {
    configure(SETTINGS.withMaxFillPercent(10).withBlockSize(2));
    finishFarApart(10_000);

    assertThat(machine.index.blocks.excessBytes())
        .isPositive()
        .isLessThanOrEqualTo(takenOfShareBytes());
  }

  @Test
  void eventsWithFarApartNumbersAreChargedForTheirPages() {
    long emptyBytes = machine.queries().footprint().heldBytes();
    LongStream.range(0, 64).forEach(this::fill);
    long denseBytes = machine.queries().footprint().heldBytes() - emptyBytes;
    LongStream.rangeClosed(1, 64).forEach(nth -> fill(nth * FAR));
    long sparseBytes = machine.queries().footprint().heldBytes() - emptyBytes - denseBytes;

    assertThat(sparseBytes - denseBytes).isGreaterThanOrEqualTo(64 * 120);
  }

  private void configure(RunSettings settings) {
    propose(new Command.Configure(new RunConfig(RUN, settings, 1, 0, 2, false, List.of())));
  }

  private void finishFarApart(int events) {
    LongStream.range(0, events)
        .forEach(
            nth -> {
              fill(nth * FAR);
              act(grant(Queue.READY), Action.Kind.DELETE);
              propose(new Command.Forget(RUN, Long.MAX_VALUE));
            });
  }

  private long takenOfShareBytes() {
    List<Room> taken = new ArrayList<>();
    machine.queries().forEachRunWithShare((config, room, deleted) -> taken.add(room));
    return taken.stream().mapToLong(Room::heapBytes).sum();
  }
}
