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

  @Option(
      names = "--run",
      paramLabel = "RUN",
      converter = Values.Run.class,
      description =
          "The signal for this run's trigger, which also follows its share of the buffer.")
  @Nullable Long run;

  record Shown(boolean busy, BusySignal.Cause cause, int fillPermille) {}

  @Override
  int run(EvbufClient client) {
    boolean wanted = until == Until.busy;
    Duration longest = until == null ? Duration.ZERO : wait;
    BusySignal signal =
        (run == null ? client.awaitBusy(wanted, longest) : client.awaitBusy(run, wanted, longest))
            .join();
    String what = run == null ? "the fullest node" : "the room for run " + run;
    String state = signal.busy() ? "busy (" + Values.word(signal.cause()) + ")" : "clear";
    output.print(
        "%s; %s is %.1f%% full".formatted(state, what, signal.fillPermille() / 10.0),
        new Shown(signal.busy(), signal.cause(), signal.fillPermille()));
    return until == null || signal.busy() == wanted ? Exit.OK : Exit.NOTHING;
  }
}
