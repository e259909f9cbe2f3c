package org.evbuf.cli;

import java.io.IOException;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunRecord;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "discard", description = "Give up a closed run's unfiltered events for good.")
final class RunDiscardCommand extends ClientCommand {
  @Mixin final Keys.OfRun key = new Keys.OfRun();

  @Option(names = "--yes", description = "Don't ask for confirmation.")
  boolean confirmed;

  @Override
  int run(EvbufClient client) throws IOException {
    if (!confirmed) {
      Ledger before = client.admin().ledger(key.run).join();
      if (client.admin().map().join().run(key.run).orElseThrow().state()
          != RunRecord.State.CLOSED) {
        throw new Failure("run " + key.run + " is not closed. Close it first");
      }
      System.err.printf(
          "%s of run %d will be LOST unfiltered. Kept and quarantined events stay.%n",
          Values.count(before.ready() + before.claimed(), "event"), key.run);
      Confirmation.require("discard");
    }
    Ledger after = client.admin().discardRun(key.run).join();
    output.print(
        "run %d has %s discarded, and %d left for the archivers"
            .formatted(key.run, Values.count(after.discarded(), "event"), after.held()),
        after);
    return Exit.OK;
  }
}
