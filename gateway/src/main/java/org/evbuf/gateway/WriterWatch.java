package org.evbuf.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.evbuf.client.Relay;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.WriterNews;
import org.jspecify.annotations.Nullable;

/**
 * Tells the run's summary of a connection's writer: that it is there, again and again, and then
 * that it has closed or has gone. Only the connection's thread calls it, but for {@link
 * #onAnswered}.
 */
final class WriterWatch {
  /**
   * The answer waits so long for the controller to hear of a start or a close, as this gateway may
   * die the next moment. A library waits twice that.
   */
  private static final int RECORD_MS = 500;

  /** As it introduced itself. */
  private @Nullable WriterNews writer;

  private Future<?> repeats = completedFuture(null);
  private boolean closed;

  // Guarded by this.
  private Optional<Long> highestSaved = Optional.empty();
  private int unansweredBatches;
  private final CompletableFuture<Optional<Long>> lastAnswer = new CompletableFuture<>();
  private boolean disconnected;

  static CompletableFuture<Result> introduce(Session session, Arguments arguments) {
    WriterNews writer =
        WriterNews.closed(
            arguments.run(),
            arguments.number("writer", 1, Long.MAX_VALUE),
            (int) arguments.number("connection", 1, Integer.MAX_VALUE));
    Optional<Long> saved = Optional.empty();
    boolean closed = false;
    while (arguments.remaining() > 0) {
      String keyword = arguments.keyword();
      switch (keyword) {
        case "AFTER" -> saved = Optional.of(arguments.event("event"));
        case "CLOSED" -> closed = true;
        default -> throw arguments.unknownKeyword(keyword);
      }
    }
    WriterWatch watch = session.writer;
    if (watch.writer != null && !watch.writer.equals(writer)) {
      throw arguments.invalid("this connection has been introduced with other numbers");
    }
    saved.ifPresent(watch::onSaved);
    if (watch.writer != null && (watch.closed || !closed)) {
      return completedFuture(Result.OK);
    }
    watch.writer = writer;
    watch.closed = closed;
    watch.repeats.cancel(false);
    if (!closed) {
      watch.repeats =
          session.thread.scheduleWithFixedDelay(
              () -> session.client.relay().report(watch.connected(writer, session)),
              WriterNews.REPEAT_MS,
              WriterNews.REPEAT_MS,
              MILLISECONDS);
    }
    return session
        .client
        .relay()
        .reportNow(closed ? writer : watch.connected(writer, session))
        .thenApply(recorded -> Result.OK)
        .completeOnTimeout(Result.OK, RECORD_MS, MILLISECONDS);
  }

  private synchronized WriterNews connected(WriterNews known, Session session) {
    return known.connectedAs(new UnclosedWriter(session.name(), highestSaved));
  }

  synchronized void onOffered() {
    unansweredBatches++;
  }

  /** Takes the highest event of which the batch saved a fragment. */
  synchronized void onAnswered(Optional<Long> saved) {
    saved.ifPresent(this::onSaved);
    unansweredBatches--;
    endIfAllAnswered();
  }

  /** The report waits for the batches under way, which may yet be saved. */
  @SuppressWarnings("FutureReturnValueIgnored") // A report can't fail.
  synchronized void onDisconnected(Relay relay, String name) {
    repeats.cancel(false);
    WriterNews known = writer;
    if (known != null && !closed) {
      lastAnswer.thenAccept(
          saved -> relay.reportNow(known.endedAs(new UnclosedWriter(name, saved))));
    }
    disconnected = true;
    endIfAllAnswered();
  }

  private synchronized void onSaved(long event) {
    if (highestSaved.isEmpty() || Long.compareUnsigned(event, highestSaved.get()) > 0) {
      highestSaved = Optional.of(event);
    }
  }

  private void endIfAllAnswered() {
    if (disconnected && unansweredBatches == 0) {
      lastAnswer.complete(highestSaved);
    }
  }
}
