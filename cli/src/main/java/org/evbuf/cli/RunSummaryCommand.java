package org.evbuf.cli;

import java.time.Instant;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RunSummary;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "summary",
    description = "Show a run's start, stop, busy time, refused puts and spacing.")
final class RunSummaryCommand extends ClientCommand {
  @Mixin final Keys.OfRun key = new Keys.OfRun();

  @Override
  int run(EvbufClient client) {
    RunSummary summary = client.admin().summary(key.run).join();
    RefusalCounts refused = summary.refused();
    Table table =
        new Table("started", time(summary.startedMs()))
            .row("stopped", time(summary.stoppedMs()))
            .row("busy: full", seconds(summary.busy().fullMs(), summary))
            .row("busy: overloaded", seconds(summary.busy().overloadedMs(), summary))
            .row("busy: stopped", seconds(summary.busy().stoppedMs(), summary))
            .row("refused: full", refused.full())
            .row("refused: overloaded", refused.overloaded())
            .row("refused: no majority", refused.noMajority())
            .row("refused: closed", refused.closed())
            .row("in doubt", refused.inDoubt())
            .row("event spacing", summary.eventSpacing() == 0 ? "-" : summary.eventSpacing());
    output.print(table, summary);
    return Exit.OK;
  }

  private static String time(long ms) {
    return ms == 0 ? "-" : Instant.ofEpochSecond(ms / 1000).toString();
  }

  private static String seconds(long ms, RunSummary summary) {
    long lengthMs = summary.startedMs() == 0 ? 0 : summary.stoppedMs() - summary.startedMs();
    String share = lengthMs > 0 ? " (%.1f%%)".formatted(100.0 * ms / lengthMs) : "";
    return "%.1f s".formatted(ms / 1000.0) + share;
  }
}
