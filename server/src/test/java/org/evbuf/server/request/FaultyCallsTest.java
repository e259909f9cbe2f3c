package org.evbuf.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Call;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.Selection;
import org.evbuf.protocol.net.Link;
import org.evbuf.protocol.wire.Codec;
import org.evbuf.server.fuzz.LoneNode;
import org.evbuf.server.session.ClientSession;
import org.junit.jupiter.api.Test;

/** Calls that no stock client makes. */
class FaultyCallsTest {
  private final LoneNode node = LoneNode.formed(256 << 10, RunSettings.of(1));

  private Supplier<Reply> watch(Link link, Runs runs) {
    return node.ask(
        link, new Request.Watch(Queue.READY, 1, Limits.MAX_WATCH_MS, Optional.of(runs)));
  }

  @Test
  void theOldestOfTooManyKindsOfWatchAreAnswered() {
    List<String> streams = LongStream.range(0, Runs.MAX_STREAMS).mapToObj(i -> "s" + i).toList();
    List<Supplier<Reply>> replies =
        LongStream.range(0, 300)
            .mapToObj(run -> watch(node.connect(), new Runs(run, run, streams)))
            .toList();

    assertThat(replies.get(0).get()).isInstanceOf(Reply.Offer.class);
    assertThat(replies.get(299).get()).isNull();
  }

  @Test
  void aLinkThatHoardsCallsIsRefusedAndAnotherIsNot() {
    List<String> streams = LongStream.range(0, Runs.MAX_STREAMS).mapToObj(i -> "s" + i).toList();
    Request.Claim wide =
        new Request.Claim(
            Queue.READY,
            1,
            1000,
            1000,
            1,
            Selection.NONE,
            Optional.of(new Runs(0, 9, streams)),
            0,
            0,
            true,
            "");
    Request.Read read =
        new Request.Read(1, 1, 0, 0, 0, 0, Selection.of(new int[Limits.MAX_SUBDETECTORS]), 0, 1);
    CallBudget budget = new CallBudget();
    ClientSession hoarder = new ClientSession(null, null);
    long bytes = CallWeights.of(new Call(1, 0, wide));
    List<Consumer<Reply>> callers = new ArrayList<>();
    while (budget.fits(hoarder, bytes)) {
      callers.add(budget.take(hoarder, bytes, reply -> {}));
    }

    assertThat(callers).hasSizeBetween(100, 400);
    assertThat(budget.fits(new ClientSession(null, null), CallWeights.of(new Call(1, 0, read))))
        .isTrue();
    callers.get(0).accept(new Reply.Done());
    assertThat(budget.fits(hoarder, bytes)).isTrue();
  }

  @Test
  void refusalsOfARunThatNeverWasReachNoStatus() {
    RefusalCounts most = new RefusalCounts(Long.MAX_VALUE, 1, Long.MAX_VALUE, 1, 1);
    node.call(
        new Request.NoteRefusals(
            List.of(new RefusalReport.OfRun(-2, most), new RefusalReport.OfRun(1, most))));
    node.tick();

    Reply.Description described = (Reply.Description) node.call(new Request.Describe());
    assertThat(described.report().costs().failedLately())
        .singleElement()
        .returns(1L, RefusalReport.OfRun::run)
        .returns(Long.MAX_VALUE, only -> only.counts().total());
  }

  @Test
  void aRunCannotHoldAStageThatItLacks() {
    RunSettings twoStages = RunSettings.of(1).withStages(List.of("a", "b")).withHold("b", true);
    Codec<RunSettings> codec = Codec.of(RunSettings.class);
    byte[] held = codec.encode(twoStages);
    // The bits of the held stages are the only byte that the hold changes.
    held[Arrays.mismatch(held, codec.encode(twoStages.withHold("b", false)))] = 0b100;

    assertThat(node.call(new Request.OpenRun(2, codec.decode(held))))
        .isEqualTo(new Reply.Refused(Answer.INVALID, "a run can hold only the stages that it has"));
    assertThat(node.call(new Request.OpenRun(2, twoStages.withHold("archive", true))))
        .isInstanceOf(Reply.Run.class);
  }
}
