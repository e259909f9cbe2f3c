package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Gap;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Queue;
import org.evbuf.server.store.Recovery;
import org.junit.jupiter.api.Test;

/** A group that holds events of two slots, whose ordinals are the same. */
class GuestsTest extends GroupFixture {
  private final RunConfig config = judged(2, false);
  private final long own = config.isGuest(0) ? 64 : 0;
  private final long guest = 64 - own;

  GuestsTest() {
    propose(new Command.Configure(config));
  }

  @Test
  void aFinishedEventSaysNothingOfTheOtherSlots() {
    finish(own);
    finish(guest + 1);
    changeOwner(0);

    assertThat(put(own, 0)).isEqualTo(Answer.FINISHED);
    assertThat(put(guest + 1, 0)).isEqualTo(Answer.FINISHED);
    assertThat(put(guest, 0)).isEqualTo(Answer.SAVED);
    assertThat(put(own + 1, 0)).isEqualTo(Answer.SAVED);
  }

  @Test
  void aMergedSpanShutsOutOnlyItsOwnSlotsEvents() {
    finish(guest);
    finish(guest + 9);
    put(own + 4, 0);
    propose(
        new Command.MergeFinished(
            machine.index.runs.get(RUN).guests.id, List.of(new Command.Ordinals(0, 9))));
    changeOwner(0);

    assertThat(put(guest + 5, 0)).isEqualTo(Answer.TOO_LATE);
    assertThat(put(own + 5, 0)).isEqualTo(Answer.SAVED);
    assertThat(machine.queries().ledger(RUN, guest, guest + 9).finished()).isEqualTo(2);
    assertThat(machine.queries().ledger(RUN, own, own + 9).finished()).isZero();
  }

  @Test
  void aRetiredRunKnowsTheSpanOfEachSlot() {
    LongStream.of(own, own + 1, own + 2, guest + 5, guest + 7).forEach(this::finish);
    propose(new Command.Configure(judged(3, true)));
    changeOwner(0);

    assertThat(machine.queries().activeRuns()).isEmpty();
    assertThat(put(own + 1, 0)).isEqualTo(Answer.FINISHED);
    assertThat(put(own + 6, 0)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(guest + 1, 0)).isEqualTo(Answer.RUN_CLOSED);
    assertThat(put(guest + 6, 0)).isEqualTo(Answer.TOO_LATE);
  }

  @Test
  void aDumpListsFinishedGuestsUnderTheirOwnNumbers() {
    finish(guest + 3);
    List<Long> listed = new ArrayList<>();
    new StoredEvents(machine, new Recovery(disk, store.sizes()))
        .listFinished((run, first, last, certain) -> listed.addAll(List.of(first, last)));
    assertThat(listed).containsExactly(guest + 3, guest + 3);
  }

  @Test
  void aSalvageLeavesAGapInEachSlot() {
    fill(own, own + 1, guest);
    machine.lastSalvage().begin(1, List.of(7L), ClusterMap.NONE, 0);
    changeOwner(0);

    assertThat(machine.queries().gaps(RUN, 0, -1))
        .extracting(Gap::firstEvent)
        .containsExactly(own + 2, guest + 1);
    assertThat(machine.queries().gaps(RUN, guest, guest)).isEmpty();
  }

  private void finish(long event) {
    fill(event);
    act(grant(Queue.READY), Action.Kind.DELETE);
    propose(new Command.Forget(RUN, Long.MAX_VALUE));
  }

  private static RunConfig judged(int revision, boolean closed) {
    return new RunConfig(
        RUN,
        SETTINGS,
        2,
        0,
        revision,
        closed,
        List.of(),
        false,
        Optional.of(new Duties(2, 2, 1, 2, 1, 1, 0)),
        Judges.NONE);
  }
}
