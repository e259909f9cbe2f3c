package org.evbuf.cli;

import java.time.Duration;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.BusySignal;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "busy",
    description = "Show whether the trigger should pause, or wait for a change.")
final class BusyCommand extends ClientCommand {
  /** As typed. */
  enum Until {
    busy,
    clear
  }

  @Option(
      names = "--until",
      paramLabel = "busy|clear",
      description = "Wait for this state. The exit code is 3 if it doesn't come in time.")
  @Nullable Until until;

  @Option(
      names = "--wait",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "How long to wait for it. Default: 10m.")
  Duration wait = Duration.ofMinutes(10);

  record Shown(boolean busy, BusySignal.Cause cause, int fillPermille) {}

  @Override
  int run(EvbufClient client) {
    boolean wanted = until == Until.busy;
    BusySignal signal = (until == null ? client.busy() : client.awaitBusy(wanted, wait)).join();
    String state = signal.busy() ? "busy (" + Values.word(signal.cause()) + ")" : "clear";
    output.print(
        "%s; the fullest node is %.1f%% full".formatted(state, signal.fillPermille() / 10.0),
        new Shown(signal.busy(), signal.cause(), signal.fillPermille()));
    return until == null || signal.busy() == wanted ? Exit.OK : Exit.NOTHING;
  }
}
