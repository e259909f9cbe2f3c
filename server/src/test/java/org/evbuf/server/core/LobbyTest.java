package org.evbuf.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Link;
import org.evbuf.server.fuzz.LoneNode;
import org.junit.jupiter.api.Test;

/** Puts that come faster than the disk takes them. */
class LobbyTest {
  private static final int LENGTH = 1 << 19;

  private final LoneNode node =
      LoneNode.formed((1 << 20) + (64 << 10), RunSettings.of(1).withRangeWidth(1 << 20));

  private List<Supplier<Reply>> putEach(Link link, long firstEvent, int events) {
    return LongStream.range(firstEvent, firstEvent + events)
        .mapToObj(event -> node.ask(link, node.put(event, 1, LENGTH)))
        .toList();
  }

  private static boolean saved(Supplier<Reply> reply) {
    return reply.get() instanceof Reply.Answers answers
        && answers.codes()[0] == Answer.SAVED.code();
  }

  @Test
  void aReadoutIsNotReadFromUntilItsPutsAreSaved() {
    LoneNode.FakeLink readout = node.connect();
    node.stallDisk(true);
    List<Supplier<Reply>> replies = putEach(readout, 0, 30);
    assertThat(readout.paused).isTrue();
    IntStream.range(0, 100 / NodeCore.TICK_MS).forEach(tick -> node.tick());
    assertThat(readout.framesSent).as("signs of life").isEqualTo(1);
    assertThat(replies).allMatch(reply -> reply.get() == null);

    node.stallDisk(false);
    assertThat(replies).allMatch(LobbyTest::saved);
    assertThat(readout.paused).isFalse();
  }

  @Test
  void theOldestEventsGoInFirst() {
    node.stallDisk(true);
    putEach(node.connect(), 0, 10);
    putEach(node.connect(), 200, 2);
    putEach(node.connect(), 100, 2);
    node.stallDisk(false);

    Request claim = new Request.Claim(Queue.READY, 64, 10_000, 1, Selection.of());
    assertThat(((Reply.Claimed) node.call(claim)).grants().stream().map(Grant::event))
        .endsWith(100L, 101L, 200L, 201L);
  }

  @Test
  void aStuckGroupRefusesPutsButAnswersTheRetriesAmongThem() {
    node.call(node.put(0, 1, LENGTH));
    LoneNode.FakeLink readout = node.connect();
    node.stallDisk(true);
    List<Supplier<Reply>> replies = putEach(readout, 100, 50);
    Supplier<Reply> withRetry = node.ask(readout, node.put(0, 2, LENGTH));
    IntStream.range(0, 300 / NodeCore.TICK_MS).forEach(tick -> node.tick());

    assertThat(replies.get(49).get()).isEqualTo(Refusals.NO_ROOM);
    assertThat(((Reply.Answers) withRetry.get()).codes())
        .containsExactly(Answer.SAVED.code(), Reply.Answers.AGAIN);
    assertThat(readout.paused).isFalse();
  }
}
