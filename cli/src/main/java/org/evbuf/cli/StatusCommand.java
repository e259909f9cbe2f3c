package org.evbuf.cli;

import org.evbuf.client.EvbufClient;
import org.evbuf.monitor.Monitor;
import org.evbuf.monitor.Summary;
import org.evbuf.monitor.SummaryText;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Say whether data is flowing and, if not, why.")
final class StatusCommand extends ClientCommand {
  private static final String CLEAR_SCREEN = "\033[H\033[J";

  @Option(names = "--watch", description = "Say it again every second, until interrupted.")
  boolean watch;

  @Override
  int run(EvbufClient client) throws InterruptedException {
    if (!watch) {
      // Asked apart, so that an unreachable cluster is reported like any other refusal.
      client.admin().status().join();
    }
    Monitor monitor = new Monitor(client);
    while (true) {
      Summary summary = monitor.next();
      String text = SummaryText.of(summary);
      if (!watch) {
        output.print(text, summary);
        return summary.state() == Summary.State.UNKNOWN ? Exit.FAILED : Exit.OK;
      }
      output.print(Ansi.AUTO.enabled() ? CLEAR_SCREEN + text : text + "\n", summary);
      Thread.sleep(Monitor.PERIOD_MS);
    }
  }
}
