package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.junit.jupiter.api.Test;

/** Puts of which the owner says that only their bytes can tell. */
class UnprovenRepeatTest extends PutFixture {
  private static final Reply ALIKE = code(Reply.Answers.ALIKE);
  private static final Reply AGAIN = code(Reply.Answers.AGAIN);

  @Test
  void oneWithoutItsValueIsNeitherSavedNorRefused() {
    owner.script = request -> request instanceof Request.Compare ? ALIKE : null;

    CompletableFuture<PutResult> answered = new CompletableFuture<>();
    client.putIfSaved(RUN, event, 0, 1, 0, answered::complete);
    PutResult result = loop.await(answered);
    assertThat(result.answer()).isEqualTo(Answer.UNKNOWN);
    assertThat(result.message()).contains("no room to send");
  }

  @Test
  void norIsOneWhoseBytesAreNeverTaken() {
    owner.script =
        request ->
            request instanceof Request.Compare
                ? ALIKE
                : request instanceof Request.Put ? AGAIN : null;

    assertThat(loop.await(put()).answer()).isEqualTo(Answer.UNKNOWN);
  }

  @Test
  void theBytesFollowTheComparison() {
    owner.script =
        request ->
            request instanceof Request.Compare
                ? ALIKE
                : request instanceof Request.Put && owner.received(Request.Compare.class).isEmpty()
                    ? AGAIN
                    : null;

    assertThat(loop.await(put()).answer()).isEqualTo(Answer.SAVED);
    assertThat(owner.received(Request.Compare.class)).isNotEmpty();
  }

  @Test
  void onlyTheSameLargeValueGoesByTheLabelOfOneInDoubt() {
    byte[] value = new byte[PutBatch.FULL_BYTES];
    long label = putInDoubt(value);
    assertThat(label).isNotEqualTo(Request.Put.NO_LABEL);
    assertThat(putInDoubt(value)).isEqualTo(label);
    assertThat(owner.received(Request.Compare.class))
        .extracting(Request.Compare::label)
        .containsOnly(label);

    value[0]++;
    assertThat(putInDoubt(value)).isNotIn(label, Request.Put.NO_LABEL);
  }

  /** Returns the label of its last send. */
  private long putInDoubt(byte[] value) {
    scriptPuts(new Reply.InDoubt());
    assertThat(loop.await(client.put(RUN, event, 0, value)).answer()).isEqualTo(Answer.UNKNOWN);
    List<Request.Put> sent = owner.received(Request.Put.class);
    return sent.get(sent.size() - 1).label();
  }

  private static Reply code(byte code) {
    return new Reply.Answers(new byte[] {code}, 0, "");
  }
}
