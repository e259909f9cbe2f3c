package org.evbuf.server.events;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Checksum;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.server.store.StateMachine;
import org.evbuf.server.support.Fingerprinter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy has a flipped bit that leaves its XXH3 as it was. It was saved at one of two levels. */
class BlindSpotTest extends GroupFixture {
  private static final long KEY = 77;
  private static final byte[] VALUE =
      Arrays.copyOf(HexFormat.of().parseHex("b8fe6c3923a44bbe"), 32);

  private final byte[] rotten = VALUE.clone();

  BlindSpotTest() {
    rotten[15] ^= 4;
    propose(new Command.SetFingerprintKey(KEY));
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15})
  void aReadFindsItDamaged(int level) {
    save(level, store.keep(Unpooled.wrappedBuffer(VALUE), 0, VALUE.length));

    assertThat(readsAs(VALUE)).isTrue();
    assertThat(readsAs(rotten)).isFalse();
    assertThat(event(0).hasDamaged(0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15})
  void aRepairTakesItFromNoPeer(int level) {
    byte[] table = save(level, StateMachine.NO_VALUES).table();

    assertThat(machine.fill(RUN, new Fragments(table, Unpooled.wrappedBuffer(rotten)), store))
        .isZero();
    assertThat(machine.fill(RUN, new Fragments(table, Unpooled.wrappedBuffer(VALUE)), store))
        .isEqualTo(VALUE.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 15})
  void aQuestionOfEitherLevelFindsTheFragmentEvenOnceItIsFreed(int level) {
    save(level, StateMachine.NO_VALUES);
    changeOwner(0);
    assertThatBothLevelsFindIt();

    machine.payloads().release(event(0));
    event(0).free(0);

    assertThatBothLevelsFindIt();
  }

  private void assertThatBothLevelsFindIt() {
    assertThat(List.of(14, Checksum.CRC_LEVEL))
        .extracting(level -> machine.queries().settledAnswer(RUN, fragmentAt(level).rows(), 0))
        .containsOnly(Answer.SAVED);
  }

  private static Fragments fragmentAt(int level) {
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, 0, 0, VALUE.length, FragmentHasher.hash(VALUE, 0, VALUE.length));
    return new Fragments(table, Unpooled.wrappedBuffer(VALUE)).at(level);
  }

  private Fragments save(int level, long position) {
    Fragments fragment = fragmentAt(level);
    long[] fingerprints = new Fingerprinter(KEY).ofValues(fragment, new FragmentHasher());
    Command put = new Command.Put(RUN, fragment.table(), fingerprints);
    machine.apply(Stamped.CODEC.encode(new Stamped(level, 0, put)), position);
    return fragment;
  }

  private boolean readsAs(byte[] onDisk) {
    FragmentSet copies = machine.queries().selectNothing();
    copies.add(event(0), 0, Integer.MAX_VALUE);
    List<Boolean> given = new ArrayList<>();
    copies.read(
        (positions, lengths, sink) -> sink.accept(Unpooled.wrappedBuffer(onDisk), true),
        read -> given.add(read != null));
    return given.get(0);
  }
}
