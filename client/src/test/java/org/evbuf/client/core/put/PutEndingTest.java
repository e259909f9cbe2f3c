package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.PutResult;
import org.evbuf.client.core.FakeNode;
import org.evbuf.protocol.Answer;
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
}
