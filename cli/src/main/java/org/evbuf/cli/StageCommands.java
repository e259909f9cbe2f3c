package org.evbuf.cli;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.KeptSpan;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A run's stages, holds and kept spans. */
final class StageCommands {
  private StageCommands() {}

  /** The options of {@code run open}. */
  static final class OfOpen {
    @Option(
        names = "--stages",
        paramLabel = "NAME",
        split = ",",
        description = "Up to 8 filter stages, in order. Default: one, named filter.")
    List<String> names = new ArrayList<>();

    @Option(names = "--held", description = "Hold every filter stage until run resume.")
    boolean held;

    @Option(
        names = "--held-stage",
        paramLabel = "NAME",
        description = "Hold this stage until run resume. Repeat it for several.")
    List<String> heldStages = new ArrayList<>();

    @Option(
        names = "--claim-after",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description =
            "Let each built event wait so long, up to 1h, so that run keep can look back. Default: 0s.")
    Duration claimAfter = Duration.ZERO;

    RunSettings applyTo(RunSettings plain) {
      RunSettings settings =
          plain.withStages(names).withClaimAfterMs((int) claimAfter.toMillis()).withHold("", held);
      for (String stage : heldStages) {
        settings = settings.withHold(stage, true);
      }
      return settings;
    }
  }

  @Command(name = "hold", description = "Give out no more claims of a run, or of one stage.")
  static final class Hold extends RunCommand.Change {
    @Option(
        names = "--stage",
        paramLabel = "NAME",
        description = "A filter stage, or archive. Default: every filter stage.")
    String stage = "";

    @Override
    RunRecord change(EvbufClient client) {
      return client.admin().hold(key.run, stage).join();
    }
  }

  @Command(name = "resume", description = "End a hold.")
  static final class Resume extends RunCommand.Change {
    @Option(
        names = "--stage",
        paramLabel = "NAME",
        description = "A filter stage, or archive. Default: all.")
    String stage = "";

    @Override
    RunRecord change(EvbufClient client) {
      return client.admin().resume(key.run, stage).join();
    }
  }

  @Command(name = "keep", description = "Archive a span of events, whatever the filters say.")
  static final class Keep extends RunCommand.Change {
    @Option(
        names = "--from",
        paramLabel = "EVENT",
        required = true,
        converter = Values.Event.class,
        description = "The first event.")
    long first;

    @Option(
        names = "--to",
        paramLabel = "EVENT",
        required = true,
        converter = Values.Event.class,
        description = "The last event, which may be yet to come.")
    long last;

    @Option(
        names = "--stream",
        paramLabel = "NAME",
        required = true,
        description = "The stream to file them under.")
    String stream = "";

    @Override
    RunRecord change(EvbufClient client) {
      return client.admin().keep(key.run, new KeptSpan(first, last, stream)).join();
    }
  }

  static List<String> linesOf(RunSettings settings) {
    List<String> lines = new ArrayList<>();
    settings.stages().heldNames().forEach(name -> lines.add("stage " + name + " is held"));
    if (settings.stages().claimAfterMs() > 0) {
      lines.add("events wait " + settings.stages().claimAfterMs() + " ms for their first claim");
    }
    settings.keptSpans().forEach(span -> lines.add("it keeps events " + span));
    return lines;
  }

  /** A line for each stage that the run names. */
  static String textOf(Ledger ledger) {
    return ledger.stages().stream()
        .map(
            stage ->
                "stage %s: %d ready, %d claimed\n"
                    .formatted(stage.name(), stage.ready(), stage.claimed()))
        .collect(Collectors.joining());
  }
}
