package org.evbuf.cli;

import java.math.BigInteger;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.evbuf.client.Admin;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.BusyTime;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.RefusalCounts;
import org.evbuf.protocol.RunSummary;
import org.evbuf.server.raft.Generation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "summary",
    description =
        "Show a run's start, stop, busy time, refused puts, spacing and unclosed writers.")
final class RunSummaryCommand extends ClientCommand {
  @Mixin final Keys.OfRun key = new Keys.OfRun();

  /** With an unsigned event number. */
  record Writer(String name, @Nullable BigInteger afterEvent) {
    static Writer of(RunSummary.UnclosedWriter writer) {
      return new Writer(writer.name(), writer.afterEvent().map(Values::unsigned).orElse(null));
    }

    @Override
    public String toString() {
      return name
          + (afterEvent == null
              ? ", with nothing known to be saved"
              : ", after event " + afterEvent);
    }
  }

  /** The JSON form. */
  record Shown(
      long startedMs,
      long stoppedMs,
      BusyTime busy,
      RefusalCounts refused,
      long eventSpacing,
      int unclosed,
      List<Writer> unclosedWriters,
      List<GapView> gaps) {}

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
            .row("event spacing", summary.eventSpacing() == 0 ? "-" : summary.eventSpacing())
            .row("unclosed writers", summary.unclosed());
    List<Writer> writers = summary.unclosedWriters().stream().map(Writer::of).toList();
    StringBuilder text = new StringBuilder(table.toString());
    writers.forEach(writer -> text.append("\n  ").append(writer));
    List<GapView> gaps = gaps(client.admin());
    output.print(
        text + GapView.text(gaps),
        new Shown(
            summary.startedMs(),
            summary.stoppedMs(),
            summary.busy(),
            refused,
            summary.eventSpacing(),
            summary.unclosed(),
            writers,
            gaps));
    return Exit.OK;
  }

  /** A summary needs only the controller, unless one of the run's groups was ever salvaged. */
  private List<GapView> gaps(Admin admin) {
    ClusterMap map = admin.map().join();
    boolean salvaged =
        Arrays.stream(map.groupListOf(map.run(key.run).orElseThrow()))
            .anyMatch(group -> Generation.ofIndex(map.groups().get(group).members().index()) > 0);
    return salvaged ? GapView.of(admin.gaps(key.run, 0, -1).join()) : List.of();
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
