package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeCluster;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.RefusalReport;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Every put gets its end, and one that ends unsaved is counted. */
class PutEndingTest extends PutFixture {
  @Test
  void anErrorInOneCallbackLeavesNoOtherPutWaiting() {
    cluster.nodes.forEach(FakeNode::kill);
    client.put(
        RUN,
        event,
        1,
        new byte[1],
        result -> {
          throw new StackOverflowError("thrown by the test");
        });
    assertThat(loop.await(put()).answer()).isIn(Answer.NO_MAJORITY, Answer.UNKNOWN);
  }

  @Test
  void putsThatCloseEndsAreReportedToTheController() {
    EvbufClient closing = cluster.clientThatWaitsAtClose();
    loop.await(closing.prepare(RUN));
    scriptPuts(FakeNode.SILENCE);
    CompletableFuture<PutResult> put = closing.put(RUN, event, 0, new byte[1]);
    loop.pass(50);
    closing.close();
    assertThat(put.join().answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(cluster.received(Request.ReportRefusals.class))
        .singleElement()
        .matches(sent -> sent.report().runs().get(0).counts().inDoubt() == 1);
  }

  @Test
  void aNoticeThatGetsNoAnswerIsNotCountedByASecondNode() {
    for (FakeNode node : cluster.nodes) {
      node.script =
          request ->
              request instanceof Request.Put
                  ? FakeCluster.answers(Answer.EVENT_CLOSED)
                  : request instanceof Request.NoteRefusals ? FakeNode.SILENCE : null;
    }
    loop.await(put());
    loop.pass(1500);
    cluster.nodes.forEach(FakeNode::kill);
    cluster.nodes.forEach(FakeNode::revive);
    loop.await(client.get(RUN, event, 0));
    loop.pass(10_000);
    assertThat(cluster.received(Request.NoteRefusals.class)).hasSize(1);
  }

  @Test
  void refusalsOfMoreRunsThanOneReportHoldsAreAllReportedASecondLater() {
    List<Long> runs = LongStream.range(100, 100 + 3 * RefusalReport.MAX_RUNS).boxed().toList();
    runs.forEach(cluster::open);
    for (FakeNode node : cluster.nodes) {
      node.script =
          request ->
              request instanceof Request.Put ? FakeCluster.answers(Answer.EVENT_CLOSED) : null;
    }
    runs.forEach(run -> loop.await(client.put(run, event, 0, new byte[1])));
    loop.pass(1500);
    assertThat(cluster.received(Request.ReportRefusals.class))
        .flatMap(sent -> sent.report().runs())
        .map(RefusalReport.OfRun::run)
        .containsExactlyElementsOf(runs);
  }
}
