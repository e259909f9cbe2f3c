package org.evbuf.gateway;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.evbuf.protocol.BusySignal;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RunSummary;

/** The busy signal, and what it and refusals have cost a run. */
final class BusyCommands {
  private BusyCommands() {}

  static CompletableFuture<Result> fill(Session session, Arguments arguments) {
    arguments.end();
    return session.client.busy().thenApply(signal -> out -> out.integer(signal.fillPermille()));
  }

  static CompletableFuture<Result> busy(Session session, Arguments arguments) {
    if (arguments.remaining() == 0) {
      return session.client.busy().thenApply(BusyCommands::reply);
    }
    String keyword = arguments.keyword();
    Long run = null;
    if (keyword.equals("RUN")) {
      run = arguments.run();
      if (arguments.remaining() == 0) {
        return session.client.busy(run).thenApply(BusyCommands::reply);
      }
      keyword = arguments.keyword();
    }
    boolean busy =
        switch (keyword) {
          case "RISES" -> true;
          case "FALLS" -> false;
          default -> throw arguments.unknownKeyword(keyword);
        };
    Duration wait = Duration.ofMillis(arguments.count("wait-ms"));
    arguments.end();
    CompletableFuture<BusySignal> signal =
        run == null
            ? session.client.awaitBusy(busy, wait)
            : session.client.awaitBusy(run, busy, wait);
    session.cancelOnClose(signal);
    return signal.thenApply(BusyCommands::reply);
  }

  static CompletableFuture<Result> summary(Session session, Arguments arguments) {
    long run = arguments.run();
    arguments.end();
    return session.client.admin().summary(run).thenApply(summary -> out -> write(out, summary));
  }

  private static Result reply(BusySignal signal) {
    return out -> {
      out.map(3);
      out.text("busy").integer(signal.busy() ? 1 : 0);
      out.text("cause").text(signal.cause().name());
      out.text("fill").integer(signal.fillPermille());
    };
  }

  private static void write(RespWriter out, RunSummary summary) {
    RefusalCounts refused = summary.refused();
    out.map(13);
    out.text("started-ms").integer(summary.startedMs());
    out.text("stopped-ms").integer(summary.stoppedMs());
    out.text("busy-full-ms").integer(summary.busy().fullMs());
    out.text("busy-overloaded-ms").integer(summary.busy().overloadedMs());
    out.text("busy-stopped-ms").integer(summary.busy().stoppedMs());
    out.text("refused-full").integer(refused.full());
    out.text("refused-overloaded").integer(refused.overloaded());
    out.text("refused-no-majority").integer(refused.noMajority());
    out.text("refused-closed").integer(refused.closed());
    out.text("in-doubt").integer(refused.inDoubt());
    out.text("event-spacing").integer(summary.eventSpacing());
    out.text("unclosed").integer(summary.unclosed());
    out.text("unclosed-writers").array(summary.unclosedWriters().size());
    for (RunSummary.UnclosedWriter writer : summary.unclosedWriters()) {
      out.map(2).text("name").text(writer.name()).text("after-event");
      writer.afterEvent().ifPresentOrElse(out::event, out::nil);
    }
  }
}
