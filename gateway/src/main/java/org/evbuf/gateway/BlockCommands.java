package org.evbuf.gateway;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.client.Admin;
import org.evbuf.protocol.Queue;

/** The ends of blocks and of runs. */
final class BlockCommands {
  private BlockCommands() {}

  static CompletableFuture<Result> close(Admin admin, Arguments arguments) {
    long run = arguments.run();
    long block = arguments.event("block");
    return arguments.remaining() > 0
        ? RunCommands.end(admin, run, Optional.of(block), arguments)
        : admin.closeBlock(run, block).thenApply(closed -> Result.OK);
  }

  static CompletableFuture<Result> ledger(Session session, Arguments arguments) {
    long run = arguments.run();
    long block = arguments.event("block");
    arguments.end();
    return session
        .client
        .admin()
        .blockLedger(run, block)
        .thenApply(ledger -> out -> write(out, ledger.fields()));
  }

  static CompletableFuture<Result> ended(Session session, Arguments arguments) {
    long run = arguments.run();
    boolean kept = arguments.remaining() > 0;
    if (kept && !arguments.keyword().equals("KEPT")) {
      throw arguments.invalid("only KEPT may follow the run");
    }
    arguments.end();
    return session
        .client
        .admin()
        .hasEnded(run, kept ? Queue.KEPT : Queue.READY)
        .thenApply(ended -> out -> out.integer(ended ? 1 : 0));
  }

  private static void write(RespWriter out, Map<String, Object> fields) {
    out.map(fields.size());
    fields.forEach((name, value) -> out.text(name.replace('_', '-')).value(value));
  }
}
