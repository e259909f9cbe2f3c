package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.List;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.server.store.StateMachine;
import org.junit.jupiter.api.Test;

/** What a replica makes of fingerprints, which stand here for values that share one hash. */
class FingerprintsTest extends GroupFixture {
  private static final Fragments VALUE = fragment(0, 0, "value");
  private static final Command FIRST = new Command.Put(RUN, VALUE.table(), new long[] {1});
  private static final Command FORGED = new Command.Put(RUN, VALUE.table(), new long[] {2});

  /** As entries were before format 14. */
  private static final Command BARE = new Command.Put(RUN, Unpooled.wrappedBuffer(VALUE.table()));

  @Test
  void theFirstKeyStays() {
    assertThat(machine.queries().fingerprintKey()).isEmpty();
    propose(new Command.SetFingerprintKey(7));
    changeOwner(0);
    propose(new Command.SetFingerprintKey(8));

    assertThat(machine.queries().fingerprintKey()).hasValue(7);
  }

  @Test
  void aFollowerThatLacksItsCopyTakesNoForgedOne() {
    apply(FIRST, StateMachine.NO_VALUES);

    assertThat(apply(FORGED, stored())).isEqualTo(Answer.CONFLICT);
    machine.keepPayloadsOf(encoded(FORGED), stored());
    assertThat(event(0).lacks(0)).isTrue();

    machine.keepPayloadsOf(encoded(FIRST), stored());
    assertThat(event(0).stores(0)).isTrue();
  }

  @Test
  void aPeerIsGivenOnlyTheValueThatItLacks() {
    apply(FIRST, stored());
    Queries state = machine.queries();
    FragmentTable first =
        VALUE
            .rows()
            .withFingerprints(state.fingerprintsOf(new Payloads.Wanted(RUN, VALUE.table())));
    FragmentTable forged = VALUE.rows().withFingerprints(new long[] {2});

    assertThat(state.select(RUN, first).count()).isOne();
    assertThat(state.select(RUN, forged).count()).isZero();
    assertThat(state.holding(PayloadKey.ofRows(RUN, first).get(0))).isEqualTo(Holding.STORED);
    assertThat(state.holding(PayloadKey.ofRows(RUN, forged).get(0))).isEqualTo(Holding.NOTHING);
  }

  @Test
  void aDroppedPutIsTheSameOnlyByItsFingerprint() {
    apply(FIRST, stored());
    assertThat(fatesOf(FIRST, FORGED, BARE)).containsExactly(Fate.SAME, Fate.MISSED, Fate.SAME);

    delete();
    assertThat(fatesOf(FIRST, FORGED, BARE))
        .containsExactly(Fate.SAME, Fate.MISSED, Fate.SUPERSEDED);
  }

  @Test
  void anOlderEventTakesNoMoreRoomThanItDid() {
    long emptyBytes = machine.snapshotBytes();
    apply(BARE, stored());
    changeOwner(0);
    assertThat(machine.snapshotBytes() - emptyBytes).isEqualTo(248 + 2 * 20);

    delete();
    assertThat(machine.snapshotBytes() - emptyBytes).isEqualTo(54 + 2 * 12);
    assertThat(apply(FIRST, stored())).isEqualTo(Answer.SAVED);
  }

  @Test
  void aDeletedEventTakesNoMoreForItsFingerprints() {
    long emptyBytes = machine.snapshotBytes();
    apply(FIRST, stored());
    assertThat(machine.snapshotBytes() - emptyBytes).isEqualTo(248 + 2 * 28);

    delete();
    changeOwner(0);
    assertThat(machine.snapshotBytes() - emptyBytes).isEqualTo(54 + 2 * 12);
    assertThat(apply(FORGED, stored())).isEqualTo(Answer.CONFLICT);
  }

  private void delete() {
    put(0, 1);
    long token = grant(Queue.READY).token();
    propose(new Command.Act(List.of(new Action(Action.Kind.DELETE, RUN, 0, token, ""))));
  }

  private List<Fate> fatesOf(Command... puts) {
    return List.of(puts).stream().map(put -> Fate.ofEntry(encoded(put), machine).get(0)).toList();
  }

  private long stored() {
    return store.keep(VALUE.values(), 0, VALUE.values().readableBytes());
  }

  private byte[] encoded(Command command) {
    return Stamped.CODEC.encode(timers.stamp(command));
  }

  private Answer apply(Command put, long valuesPosition) {
    return Answer.of(((Reply.Answers) machine.apply(encoded(put), valuesPosition)).codes()[0]);
  }
}
