package org.evbuf.protocol;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.protocol.wire.MalformedException;
import org.evbuf.protocol.wire.Release;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ScreenedCallTest {
  private static final long ID = 77;
  private static final String LONGEST_NAME = "\u20ac".repeat(ClientName.MAX_CHARS);
  private static final Request.Age OLDEST = new Request.Age(Limits.MAX_DEADLINE_MS, 0, -1);

  private static ByteBuf frameOf(Request request) {
    return Unpooled.wrappedBuffer(Call.CODEC.encode(new Call(ID, 0, request)));
  }

  private static Optional<Response> refusalOf(Role role, Request request) {
    return ScreenedCall.of(role, frameOf(request)).refusal();
  }

  private static Optional<Response> refused(Answer answer, String message) {
    return Optional.of(new Response(ID, new Reply.Refused(answer, message)));
  }

  private static byte[] rows(int count) {
    return new byte[count * FragmentTable.ROW_BYTES];
  }

  private static Request.HeldBatch batch(int rows, String name) {
    return new Request.HeldBatch(1, 1, rows(rows), OLDEST, nCopies(rows, new Sender(name, 1)));
  }

  private static List<String> names(int count, int length) {
    return IntStream.range(0, count).mapToObj(i -> String.format("%0" + length + "d", i)).toList();
  }

  static List<Request> largestOfStockClients() {
    int rows = Limits.MAX_BATCH_FRAGMENTS;
    List<String> streams = names(Runs.MAX_STREAMS, 64);
    Runs runs =
        Runs.ALL
            .withStreams(streams)
            .shunning(streams.stream().map(name -> new Runs.Stream(1, name)).toList())
            .withTypes(names(Limits.MAX_TYPES, 32));
    Action keep =
        new Action(Action.Kind.KEEP, 1, 1, 1, String.join(",", names(Limits.MAX_STREAMS, 64)));
    return List.of(
        new Request.Put(
            1,
            1,
            new Fragments(rows(rows), Unpooled.EMPTY_BUFFER),
            OLDEST,
            batch(rows, LONGEST_NAME).senders()),
        new Request.Held(
            nCopies(Request.Held.MAX_FRAGMENTS, batch(1, "x".repeat(ClientName.MAX_CHARS))), 0, 0),
        new Request.Claim(
            Queue.KEPT,
            Limits.MAX_BATCH_EVENTS,
            Limits.MAX_LEASE_MS,
            0,
            1,
            Selection.of(new int[Limits.MAX_SUBDETECTORS]),
            Optional.of(runs),
            0,
            0,
            true,
            LONGEST_NAME),
        new Request.Act(
            1,
            nCopies(Limits.MAX_BATCH_EVENTS, keep),
            true,
            Optional.of(nCopies(Limits.MAX_BATCH_EVENTS, new byte[Limits.MAX_RESULT_BYTES]))),
        new Request.OpenRun(
            1,
            RunSettings.of(Limits.MAX_SUBDETECTORS).withStages(names(Stages.MOST_FILTERS, 32)),
            Description.NONE.withNames(names(Limits.MAX_SUBDETECTORS, 7))));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("largestOfStockClients")
  void theLargestRequestsPassAtEachLevel(Request request) {
    for (int level = Release.OWN.lowestLevel(); level <= Release.OWN.highestLevel(); level++) {
      ByteBuf frame = Unpooled.wrappedBuffer(Call.CODEC.at(level).encode(new Call(ID, 0, request)));
      assertThat(ScreenedCall.of(Role.OPERATOR, frame).refusal()).isEmpty();
      assertThat(frame.readerIndex()).isZero();
    }
  }

  @Test
  void aRoleIsDeniedByTheTagAlone() {
    ByteBuf frame = frameOf(new Request.Watch(Queue.READY, 1, 0, Optional.of(Runs.ALL)));
    ByteBuf cutShort = frame.slice(0, frame.readableBytes() - 20);

    assertThat(ScreenedCall.of(Role.OBSERVER, cutShort).refusal())
        .isEqualTo(refused(Answer.DENIED, "the role OBSERVER may not ask for Watch"));
    assertThatThrownBy(() -> ScreenedCall.of(Role.WORKER, cutShort))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void aRefusalNamesThePartAndItsBound() {
    assertThat(refusalOf(Role.OBSERVER, new Request.ListReadouts(nCopies(200_000, 1L))))
        .isEqualTo(
            refused(Answer.INVALID, "ListReadouts.runs has at most 131072 elements, not 200000"));
    assertThat(refusalOf(Role.WORKER, new Request.Claim(Queue.READY, 0, 1000, 1, Selection.ALL)))
        .isEqualTo(refused(Answer.INVALID, "Claim.max must be 1 to 256, not 0"));
  }

  @Test
  void listsWithinListsAreBoundedTogether() {
    Request.HeldBatch wide = batch(Limits.MAX_BATCH_FRAGMENTS, "");
    ByteBuf one = frameOf(new Request.Held(List.of(wide), 0, 0));
    int batchBytes = Codec.of(Request.HeldBatch.class).size(wide);
    int batchAt = one.readableBytes() - 2 * Long.BYTES - batchBytes;
    ByteBuf many = Unpooled.buffer().writeBytes(one, 0, batchAt - Integer.BYTES).writeInt(130);
    for (int i = 0; i < 130; i++) {
      many.writeBytes(one, batchAt, batchBytes);
    }

    assertThat(ScreenedCall.of(Role.READOUT, many.writeZero(2 * Long.BYTES)).refusal())
        .isEqualTo(refused(Answer.INVALID, "the message has too many parts"));
  }
}
