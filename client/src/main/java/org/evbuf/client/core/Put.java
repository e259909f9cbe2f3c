package org.evbuf.client.core;

import java.util.function.Consumer;
import org.evbuf.client.PutResult;
import org.evbuf.protocol.Answer;
import org.slf4j.LoggerFactory;

/** A caller's put, from the call to its answer. */
record Put(
    long run,
    long event,
    int subdetector,
    byte[] value,
    long hash,
    long deadlineMs,
    Consumer<PutResult> onResult) {
  /** Roughly what a put costs besides its value, so that the bounds hold for empty ones too. */
  private static final int OVERHEAD_BYTES = 128;

  int bytes() {
    return value.length + OVERHEAD_BYTES;
  }

  void answer(PutResult result) {
    try {
      onResult.accept(result);
    } catch (RuntimeException e) {
      // The other puts of its batch still need their answers.
      LoggerFactory.getLogger(Put.class).error("The callback of a put threw", e);
    }
  }

  void refuse(Answer answer, String message) {
    answer(new PutResult(answer, 0, message));
  }
}
