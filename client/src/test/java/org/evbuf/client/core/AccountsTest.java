package org.evbuf.client.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.BlockShare;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.Fitness;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.Limits;
import org.evbuf.protocol.NodeReport;
import org.evbuf.protocol.RecentCounts;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.wire.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** How a client puts ledgers, summaries and the status together. */
class AccountsTest {
  private static final long RUN = FakeCluster.RUN;
  private static final RunSettings SETTINGS = RunSettings.of(4).withRangeWidth(64);

  private final FakeCluster cluster = new FakeCluster(3);

  @ParameterizedTest
  @CsvSource({"0, TOO_LATE", "1, not final yet"})
  void oneGroupThatHasForgottenABlockDoesNotMakeItFinal(long heldElsewhere, String refusal) {
    use(SETTINGS.withBlockSize(1000));
    BlockCounts.Events none = BlockCounts.Events.NONE;
    BlockCounts counts = new BlockCounts(none, none, heldElsewhere, 0, 0, 0, 0, List.of());
    BlockShare share =
        new BlockShare(
            new BlockLedger(new EventSpans.Span(0, 999), true, false, counts),
            List.of(),
            List.of(),
            BlockShare.Tail.UNKNOWN);
    script(
        request ->
            request instanceof Request.CountBlock count
                ? new Reply.BlockCounted(Optional.of(share).filter(known -> count.group() != 1))
                : null);

    assertThatThrownBy(() -> await(cluster.client().admin().blockLedger(RUN, 0)))
        .hasMessageContaining(refusal);
  }

  @Test
  void aRunThatNoGroupKnowsYetHasItsStages() {
    use(SETTINGS.withStages(List.of("hlt1", "hlt2")));
    script(
        request -> request instanceof Request.CountEvents ? new Reply.Counted(Ledger.EMPTY) : null);

    assertThat(await(cluster.client().admin().ledger(RUN)).stages())
        .containsExactly(new Ledger.Stage("hlt1", 0, 0), new Ledger.Stage("hlt2", 0, 0));
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "FINISHED", "INVALID"})
  void theSummaryHearsOfEveryRefusal(Answer answer) {
    script(request -> request instanceof Request.Put ? FakeCluster.answers(answer) : null);

    assertThat(await(cluster.client().put(RUN, 0, 0, new byte[1])).answer()).isEqualTo(answer);
    assertThat(cluster.received(Request.ReportRefusals.class))
        .flatMap(sent -> sent.report().runs())
        .containsExactly(new RefusalReport.OfRun(RUN, new RefusalCounts(0, 0, 0, 1, 0)));
  }

  @Test
  void theStatusOfManyRunsOn500NodesComesInPagesThatFitAFrame() {
    List<NodeReport.Run> runs = Collections.nCopies(250, NodeReport.Run.empty(RUN));
    NodeReport.Gauges gauges =
        new NodeReport.Gauges(
            0, 0, 0, 0, false, 0, 0, 0, 0, 0, 0, 0, 0, false, false, Fitness.USUAL, List.of());
    List<Reply.Heard> heard =
        LongStream.range(0, 500)
            .mapToObj(
                nth ->
                    new NodeReport(
                        9,
                        250 - nth,
                        "",
                        "",
                        1,
                        gauges,
                        new NodeReport.Counters(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0),
                        List.of(),
                        runs,
                        List.of(),
                        RecentCounts.NONE,
                        NodeReport.Costs.NONE,
                        List.of(),
                        NodeReport.Kin.NONE))
            .map(report -> new Reply.Heard(report, 0))
            .toList();
    Reply.Reports all = new Reply.Reports(1, 1, heard);
    assertThat(Codec.of(Reply.class).size(all)).isGreaterThan(Limits.MAX_FRAME_BYTES);
    assertThat(Codec.of(Reply.class).size(all.pageFrom(Long.MIN_VALUE)))
        .isLessThan(Limits.MAX_FRAME_BYTES / 2);
    script(
        request ->
            request instanceof Request.Status status
                ? all.pageFrom(status.firstNode())
                : request instanceof Request.Describe ? FakeNode.SILENCE : null);

    assertThat(
            await(cluster.client().admin().status()).nodes().stream()
                .map(each -> each.report().id()))
        .hasSize(500)
        .doesNotHaveDuplicates();
  }

  private void use(RunSettings settings) {
    ClusterMap map = cluster.map;
    RunRecord run = new RunRecord(RUN, settings, 0, RunRecord.State.OPEN, 1, List.of());
    cluster.map =
        new ClusterMap(
            9,
            map.version(),
            map.shape(),
            map.nodes(),
            map.groups(),
            map.groupLists(),
            List.of(run));
  }

  private void script(Function<Request, Reply> script) {
    cluster.nodes.forEach(node -> node.script = script);
  }

  private <T> T await(CompletableFuture<T> call) {
    cluster.loop.pass(6000);
    return call.getNow(null);
  }
}
