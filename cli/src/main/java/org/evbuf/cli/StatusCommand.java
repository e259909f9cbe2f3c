package org.evbuf.cli;

import java.util.concurrent.CompletionException;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.Monitor;
import org.evbuf.monitor.Summary;
import org.evbuf.monitor.SummaryText;
import org.evbuf.protocol.Answer;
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
      checkReachable(client);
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

  /** Asked apart, so that a refusal is reported like that of any other command. */
  private void checkReachable(EvbufClient client) {
    try {
      client.admin().status().join();
    } catch (CompletionException failure) {
      EvbufException refusal = EvbufException.of(failure);
      // The usual advice for this answer is to run this very command.
      if (refusal.answer() == Answer.NO_MAJORITY) {
        printIfJson(refusal);
        throw new Failure(
            Monitor.whyUnreachable(refusal) + "\n" + refusal.answer() + ": " + refusal.detail(),
            failure);
      }
      throw failure;
    }
  }
}
