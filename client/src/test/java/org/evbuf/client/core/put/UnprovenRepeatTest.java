package org.evbuf.client.core.put;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evbuf.client.core.FakeCluster.RUN;

import java.util.concurrent.CompletableFuture;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.ValueDigest;
import org.junit.jupiter.api.Test;

/** Puts of which the owner says that only their bytes can tell. */
class UnprovenRepeatTest extends PutFixture {
  private static final Reply ALIKE = code(Reply.Answers.ALIKE);
  private static final Reply AGAIN = code(Reply.Answers.AGAIN);

  @Test
  void oneWithoutItsValueIsNeitherSavedNorRefused() {
    owner.script = request -> request instanceof Request.Compare ? ALIKE : null;

    PutResult result = putIfSaved(new byte[1]);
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
  void aLargeValueIsComparedByItsSha256() {
    byte[] value = new byte[ValueDigest.LARGE_BYTES];
    putIfSaved(value);

    assertThat(owner.received(Request.Compare.class).get(0).sha256s())
        .hasSize(32)
        .isEqualTo(ValueDigest.sha256Of(value));
  }

  private PutResult putIfSaved(byte[] value) {
    CompletableFuture<PutResult> result = new CompletableFuture<>();
    client.putIfSaved(RUN, event, 0, ValueDigest.of(value), result::complete);
    return loop.await(result);
  }

  private static Reply code(byte code) {
    return new Reply.Answers(new byte[] {code}, 0, "");
  }
}
