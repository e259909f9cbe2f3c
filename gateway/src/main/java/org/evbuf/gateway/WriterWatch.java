package org.evbuf.gateway;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Relay;
import org.evbuf.protocol.RunSummary.UnclosedWriter;
import org.evbuf.protocol.WriterNews;
import org.jspecify.annotations.Nullable;

/**
 * Tells the run's summary of a writer whose connection ends before it has closed, and takes that
 * back when it connects again. Only the connection's thread calls it, but for {@link #onAnswered}.
 */
final class WriterWatch {
  /** As it introduced itself. */
  private @Nullable WriterNews writer;

  private boolean closed;

  // Guarded by this.
  private Optional<Long> highestSaved = Optional.empty();
  private int unansweredBatches;
  private final CompletableFuture<Optional<Long>> lastAnswer = new CompletableFuture<>();
  private boolean disconnected;

  static CompletableFuture<Result> introduce(Session session, Arguments arguments) {
    WriterNews writer =
        new WriterNews(
            arguments.run(),
            arguments.number("writer", 1, Long.MAX_VALUE),
            (int) arguments.number("connection", 1, Integer.MAX_VALUE),
            Optional.empty());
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
    if (watch.writer == null && writer.connection() > 1) {
      session.client.relay().report(writer);
    }
    watch.writer = writer;
    watch.closed = closed;
    saved.ifPresent(watch::onSaved);
    return CompletableFuture.completedFuture(Result.OK);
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
    WriterNews known = writer;
    if (known != null && !closed) {
      lastAnswer.thenAccept(saved -> relay.report(known.endedAs(new UnclosedWriter(name, saved))));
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
