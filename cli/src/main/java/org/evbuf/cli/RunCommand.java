package org.evbuf.cli;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.Ending;
import org.evbuf.protocol.Ledger;
import org.evbuf.protocol.PartialStream;
import org.evbuf.protocol.Provenance;
import org.evbuf.protocol.RangeWidth;
import org.evbuf.protocol.RunChange;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;
import org.evbuf.protocol.Spelling;
import org.evbuf.protocol.TriggerType;
import org.evbuf.protocol.TriggerTypes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "run",
    description = "Open, close and look at runs.",
    subcommands = {
      RunCommand.Open.class,
      RunCommand.Adjust.class,
      RunCommand.Close.class,
      StageCommands.Hold.class,
      StageCommands.Resume.class,
      StageCommands.Keep.class,
      RunDiscardCommand.class,
      RunCommand.ListAll.class,
      RunCommand.Show.class,
      RunSummaryCommand.class,
      BookkeepingCommands.Count.class,
      BookkeepingCommands.Oldest.class,
      RunCommand.LeaveOut.class,
      RunCommand.PutBack.class
    })
final class RunCommand {
  private static final RunSettings DEFAULTS = RunSettings.of(1);

  private RunCommand() {}

  /** A run's record as it is printed. */
  record View(
      long run,
      RunRecord.State state,
      @JsonUnwrapped @JsonIgnoreProperties({"types", "endings"}) RunSettings settings,
      List<Type> types,
      List<String> names,
      Map<String, String> labels,
      List<End> endings,
      @Nullable BigInteger lastEvent,
      List<Gap> leftOut,
      String identity,
      @Nullable Replayed replayOf) {
    static View of(RunRecord record) {
      return new View(
          record.run(),
          record.state(),
          record.settings().withStandIns(record.judges().exist()),
          record.settings().types().all().stream().map(Type::of).toList(),
          record.description().names(),
          record.description().labels(),
          record.openEndings().stream().map(End::of).toList(),
          record.lastEvent().map(Values::unsigned).orElse(null),
          record.leftOut().stream().map(Gap::of).toList(),
          Provenance.nameOf(record.provenance().identity()),
          record.provenance().replayed().map(Replayed::of).orElse(null));
    }

    String text() {
      StringBuilder text = new StringBuilder("run " + run + " is " + Values.word(state));
      text.append(", with ").append(Values.count(settings.subdetectors(), "subdetector"));
      if (settings.eventSpacing() > 1) {
        text.append(" and an event spacing of ").append(settings.eventSpacing());
      }
      labels.forEach((key, value) -> text.append("\nlabel %s=%s".formatted(key, value)));
      types.forEach(
          type ->
              text.append(
                  "\ntype %s has the subdetectors: %s".formatted(type.name, type.subdetectors)));
      if (replayOf != null) {
        text.append(
            "\nit is a replay of run %d (identity %s)".formatted(replayOf.run, replayOf.identity));
      }
      if (settings.hasShare()) {
        text.append("\nits share of the buffer is ").append(settings.maxFillPercent()).append('%');
      }
      if (settings.blocks().exist()) {
        text.append("\nits blocks have ").append(settings.blocks().size()).append(" event numbers");
      }
      if (settings.blocks().closed() != 0) {
        text.append(", and are closed through block ")
            .append(Long.toUnsignedString(settings.blocks().closed() - 1));
      }
      if (state == RunRecord.State.OPEN) {
        settings.openEndings().forEach(ending -> text.append('\n').append(ending));
      } else if (lastEvent != null) {
        text.append("\nits last event is ").append(lastEvent);
      }
      if (settings.headStartMs() > 0) {
        text.append("\nits events have a head start of ")
            .append(settings.headStartMs())
            .append("ms");
      }
      settings
          .partialStreams()
          .forEach(
              stream ->
                  text.append(
                      "\nstream %s needs the subdetectors: %s"
                          .formatted(stream.name(), stream.subdetectors())));
      leftOut.forEach(gap -> text.append('\n').append(gap.text()));
      StageCommands.linesOf(settings).forEach(line -> text.append('\n').append(line));
      return text.toString();
    }
  }

  record Type(String name, String subdetectors) {
    static Type of(TriggerType type) {
      return new Type(type.name(), Spelling.ranges(type.subdetectors()));
    }
  }

  record End(@Nullable BigInteger block, @Nullable BigInteger lastEvent, int waitMs) {
    static End of(Ending ending) {
      return new End(
          ending.block().map(Values::unsigned).orElse(null),
          ending.hasLastEvent() ? Values.unsigned(ending.lastEvent()) : null,
          ending.waitMs());
    }
  }

  record Replayed(long run, String identity) {
    static Replayed of(Provenance.Source source) {
      return new Replayed(source.run(), Provenance.nameOf(source.identity()));
    }
  }

  record Gap(int subdetector, BigInteger first, BigInteger last) {
    static Gap of(RunRecord.LeftOut span) {
      return new Gap(
          span.subdetector(), Values.unsigned(span.first()), Values.unsigned(span.last()));
    }

    String text() {
      String end = last.equals(Values.unsigned(-1)) ? " on" : " to " + last;
      return "subdetector " + subdetector + " is left out from event " + first + end;
    }
  }

  /** A command that changes one run, and prints its record. */
  abstract static class Change extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();

    abstract RunRecord change(EvbufClient client);

    @Override
    final int run(EvbufClient client) {
      View view = View.of(change(client));
      output.print(view.text(), view);
      return Exit.OK;
    }
  }

  @Command(name = "open", description = "Open a run. Repeating it with the same settings is safe.")
  static final class Open extends Change {
    @Option(
        names = "--subdetectors",
        paramLabel = "N",
        description =
            "An event is complete with a fragment from each of 0 to N-1. With --type, the default is as many as the types need.")
    @Nullable Integer givenSubdetectors;

    @Option(
        names = "--subdetectors-from",
        paramLabel = "FILE",
        description =
            "Has each subdetector's number and name on a line, as in 0,ecal. It stands for --subdetectors.")
    @Nullable Path namesFile;

    @Option(
        names = "--label",
        paramLabel = "KEY=VALUE",
        description = "Text for the status and the run's files. Repeat it for up to 32.")
    List<String> labels = new ArrayList<>();

    @Option(
        names = "--type",
        paramLabel = "NAME=LIST",
        description =
            "A trigger type and the subdetectors that its events have, as in calib=0-3,7. Repeat it for up to 32.")
    List<String> types = new ArrayList<>();

    @Option(
        names = "--event-spacing",
        paramLabel = "N",
        converter = Values.Distance.class,
        description =
            "How far apart the event numbers are, on average. Default: as in the last long run"
                + " with as many subdetectors, or else 1.")
    long eventSpacing = DEFAULTS.eventSpacing();

    @Option(
        names = "--range-width",
        paramLabel = "N",
        converter = Values.Distance.class,
        description =
            "Consecutive event numbers that go to one group. Default: chosen to suit the cluster"
                + " and the run.")
    long rangeWidth = DEFAULTS.rangeWidth();

    @Option(
        names = "--incomplete-after",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description = "Mark an event incomplete once it has filled for this long. Default: never.")
    Duration incompleteAfter = Duration.ofMillis(DEFAULTS.incompleteAfterMs());

    @Option(
        names = "--full-after",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description =
            "Mark events incomplete that have been filling for this long, while the buffer is nearly full and has none of the run to claim. Default: never.")
    Duration fullAfter = Duration.ofMillis(DEFAULTS.fullAfterMs());

    @Option(
        names = "--retry-window",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description =
            "How long after a delete a repeated put is still compared. A window that you give holds in full."
                + " Default: 5m, cut to as little as 15s when its room is needed.")
    @Nullable Duration retryWindow;

    @Option(
        names = "--quarantine-after",
        paramLabel = "N",
        description = "Failed claims that quarantine an event. Default: ${DEFAULT-VALUE}.")
    int quarantineAfter = DEFAULTS.quarantineAfter();

    @Option(
        names = "--max-stopped",
        paramLabel = "PERCENT",
        converter = Values.Percent.class,
        description =
            "Raise the busy signal while more of the run's groups are stopped. Default: 10%%.")
    int maxStoppedPercent = DEFAULTS.maxStoppedPercent();

    @Option(
        names = "--max-fill",
        paramLabel = "PERCENT",
        converter = Values.Percent.class,
        description =
            "The run's share of the buffer. Its trigger must follow `busy --run`. Default: 100%%.")
    int maxFillPercent = DEFAULTS.maxFillPercent();

    @Option(
        names = "--block-size",
        paramLabel = "N",
        description = "Cut the run into blocks of so many event numbers, to be closed one by one.")
    long blockSize;

    @Option(
        names = "--head-start",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description =
            "Its events go ahead of other runs' that have waited up to this much longer. Default: 0s.")
    Duration headStart = Duration.ofMillis(DEFAULTS.headStartMs());

    @Option(
        names = "--stream",
        paramLabel = "NAME=LIST",
        description =
            "A stream that needs only some subdetectors, as in calib=0-3,7 or tla=none. May be repeated.")
    List<String> streams = new ArrayList<>();

    @Option(
        names = "--stand-ins",
        paramLabel = "true|false",
        arity = "1",
        description =
            "Whether another group takes a stopped or unfit group's new events. It needs seven nodes. Default: ${DEFAULT-VALUE}.")
    boolean standIns = DEFAULTS.standIns() != RunSettings.StandIns.NEVER;

    @Mixin final StageCommands.OfOpen stages = new StageCommands.OfOpen();

    @Override
    RunRecord change(EvbufClient client) {
      TriggerTypes declared = TriggerTypes.parse(types.toArray(String[]::new));
      List<String> names = namesFile == null ? List.of() : NamesFile.read(namesFile);
      if (givenSubdetectors == null && names.isEmpty() && !declared.exist()) {
        throw new IllegalArgumentException(
            "give --subdetectors, --subdetectors-from, or a --type for each trigger type");
      }
      int subdetectors =
          Objects.requireNonNullElse(
              givenSubdetectors, names.isEmpty() ? declared.leastSubdetectors() : names.size());
      Description description = Description.NONE.withNames(names);
      for (String label : labels) {
        description = description.withLabel(label);
      }
      RunSettings settings =
          new RunSettings(
                  subdetectors,
                  rangeWidth,
                  (int) incompleteAfter.toMillis(),
                  (int) fullAfter.toMillis(),
                  DEFAULTS.retryWindowMs(),
                  quarantineAfter,
                  eventSpacing,
                  maxStoppedPercent)
              .withMaxFillPercent(maxFillPercent)
              .withHeadStartMs((int) headStart.toMillis())
              .withBlockSize(blockSize)
              .withTypes(declared)
              .withPartialStreams(streams.stream().map(PartialStream::parse).toList())
              .withRetryWindowGivingWay(true)
              .withStandIns(standIns);
      if (retryWindow != null) {
        settings = settings.withRetryWindowMs((int) retryWindow.toMillis());
      }
      ClusterMap map = client.admin().map().join();
      boolean repeated = map.run(key.run).isPresent();
      RunRecord opened =
          client.admin().openRun(key.run, stages.applyTo(settings), description).join();
      if (!repeated && opened.settings().eventSpacing() > Math.max(1, eventSpacing)) {
        Output.note(
            "run %d takes the event spacing %d from the last long run with %s. Give --event-spacing if its numbers differ"
                .formatted(
                    key.run,
                    opened.settings().eventSpacing(),
                    Values.count(subdetectors, "subdetector")));
      }
      long usualWidth = RangeWidth.choose(map, opened.settings(), RangeWidth.EventBytes.UNKNOWN);
      if (!repeated
          && rangeWidth == RunSettings.AUTOMATIC_WIDTH
          && opened.settings().rangeWidth() != usualWidth) {
        Output.note(
            "run %d takes the range width %d from the size of earlier events with %s. Give --range-width if its events differ: the usual one is %d"
                .formatted(
                    key.run,
                    opened.settings().rangeWidth(),
                    Values.count(subdetectors, "subdetector"),
                    usualWidth));
      }
      return opened;
    }
  }

  @Command(name = "change", description = "Change some of an open run's settings.")
  static final class Adjust extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();

    @ArgGroup(exclusive = false, multiplicity = "1")
    Settings asked = new Settings();

    static final class Settings {
      @Option(
          names = "--incomplete-after",
          paramLabel = "TIME",
          converter = Values.Time.class,
          description = "The filling time, also of events that have begun. 0s is for ever.")
      @Nullable Duration incompleteAfter;

      @Option(
          names = "--quarantine-after",
          paramLabel = "N",
          description = "Failed claims that quarantine an event.")
      @Nullable Integer quarantineAfter;

      @Option(
          names = "--max-stopped",
          paramLabel = "PERCENT",
          converter = Values.Percent.class,
          description = "Raise the busy signal while more of the run's groups are stopped.")
      @Nullable Integer maxStoppedPercent;

      @Option(
          names = "--max-fill",
          paramLabel = "PERCENT",
          converter = Values.Percent.class,
          description = "The run's share of the buffer.")
      @Nullable Integer maxFillPercent;
    }

    @Override
    int run(EvbufClient client) {
      RunChange change =
          new RunChange(
              Optional.ofNullable(asked.incompleteAfter).map(time -> (int) time.toMillis()),
              Optional.ofNullable(asked.quarantineAfter),
              Optional.ofNullable(asked.maxStoppedPercent));
      if (asked.maxFillPercent != null) {
        change = change.withMaxFillPercent(asked.maxFillPercent);
      }
      View view = View.of(client.admin().changeRun(key.run, change).join());
      output.print(
          "run %d now has --incomplete-after %dms --quarantine-after %d --max-stopped %d%% --max-fill %d%%"
              .formatted(
                  key.run,
                  view.settings.incompleteAfterMs(),
                  view.settings.quarantineAfter(),
                  view.settings.maxStoppedPercent(),
                  view.settings.maxFillPercent()),
          view);
      return Exit.OK;
    }
  }

  @Command(name = "close", description = "Stop a run's puts, and mark what is half-built.")
  static final class Close extends Change {
    @Option(
        names = "--block",
        paramLabel = "N",
        converter = Values.Event.class,
        description = "Close only this block and those before it. The run stays open.")
    @Nullable Long block;

    @Option(
        names = "--last-event",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "Shut out later events now, and close only after the wait.")
    @Nullable Long lastEvent;

    @Option(
        names = "--wait",
        paramLabel = "TIME",
        converter = Values.Time.class,
        description =
            "How long late readouts may go on, up to 1h. The command returns at once. Default: 30s with --last-event, or else none.")
    @Nullable Duration wait;

    @Override
    RunRecord change(EvbufClient client) {
      if (lastEvent != null || wait != null) {
        Ending ending =
            new Ending(
                Optional.ofNullable(block),
                lastEvent == null ? Ending.ANY_EVENT : lastEvent,
                (int) (wait == null ? Ending.DEFAULT_WAIT : wait).toMillis());
        return client.admin().end(key.run, ending).join();
      }
      return (block == null
              ? client.admin().closeRun(key.run)
              : client.admin().closeBlock(key.run, block))
          .join();
    }
  }

  abstract static class Expect extends Change {
    @Parameters(
        index = "1",
        paramLabel = "SUBDETECTORS",
        converter = Values.Subdetectors.class,
        description = "One subdetector, numbered from 0, or several, such as 0-3,7.")
    Values.Numbers subdetectors = new Values.Numbers(List.of());

    @Option(
        names = "--from",
        paramLabel = "EVENT",
        required = true,
        converter = Values.Event.class,
        description = "The first event that this holds for.")
    long from;

    @Option(
        names = "--through",
        paramLabel = "EVENT",
        converter = Values.Event.class,
        description = "The last event that this holds for. Without it, there is no end.")
    @Nullable Long through;

    RunRecord expect(EvbufClient client, boolean expected) {
      long last = through == null ? -1 : through;
      return client.admin().expect(key.run, subdetectors.each(), from, last, expected).join();
    }
  }

  @Command(
      name = "leave-out",
      description = "Let events go on without a dead readout's subdetector.")
  static final class LeaveOut extends Expect {
    @Override
    RunRecord change(EvbufClient client) {
      return expect(client, false);
    }
  }

  @Command(name = "put-back", description = "Wait for a subdetector again.")
  static final class PutBack extends Expect {
    @Override
    RunRecord change(EvbufClient client) {
      return expect(client, true);
    }
  }

  @Command(name = "list", description = "List every run that was ever opened.")
  static final class ListAll extends ClientCommand {
    @Override
    int run(EvbufClient client) {
      List<View> runs = client.admin().runs().join().stream().map(View::of).toList();
      Table table = new Table("RUN", "STATE", "SUBDETECTORS");
      runs.forEach(run -> table.row(run.run, Values.word(run.state), run.settings.subdetectors()));
      output.print(table, runs);
      return Exit.OK;
    }
  }

  @Command(name = "show", description = "Count where a run's events are, exactly.")
  static final class Show extends ClientCommand {
    @Mixin final Keys.OfRun key = new Keys.OfRun();

    @Option(names = "--names", description = "List the subdetectors' names too.")
    boolean listsNames;

    record Shown(@JsonUnwrapped View view, Ledger ledger, List<GapView> gaps) {}

    private String textOfNames(List<String> names) {
      if (!listsNames) {
        return "";
      }
      Table table = new Table("SUBDETECTOR", "NAME");
      IntStream.range(0, names.size()).forEach(number -> table.row(number, names.get(number)));
      return "\n" + (names.isEmpty() ? "its subdetectors have no names" : table);
    }

    private static String textOf(List<Ledger.OfType> types) {
      Table table = new Table("TYPE", "BEGUN", "FILLING", "READY", "CLAIMED", "KEPT", "FINISHED");
      types.forEach(
          type ->
              table.row(
                  type.name(),
                  type.begun(),
                  type.filling(),
                  type.ready(),
                  type.claimed(),
                  type.kept(),
                  type.finished()));
      return types.isEmpty() ? "" : table + "\n";
    }

    @Override
    int run(EvbufClient client) {
      Ledger ledger = client.admin().ledger(key.run).join();
      View view = View.of(client.admin().map().join().run(key.run).orElseThrow());
      Table table =
          new Table("begun", String.valueOf(ledger.begun()))
              .row("= filling", ledger.filling())
              .row("+ ready", ledger.ready())
              .row("+ claimed", ledger.claimed())
              .row("+ kept", ledger.kept())
              .row("+ quarantined", ledger.quarantined())
              .row("+ deleted", ledger.deleted())
              .row("+ archived", ledger.archived())
              .row("+ discarded", ledger.discarded());
      String incomplete = Values.count(ledger.incomplete(), "event") + " went on incomplete";
      List<GapView> gaps = GapView.of(client.admin().gaps(key.run, 0, -1).join());
      output.print(
          view.text()
              + "\nits identity is "
              + view.identity
              + "\n"
              + table
              + "\n"
              + StageCommands.textOf(ledger)
              + textOf(ledger.types())
              + incomplete
              + GapView.text(gaps)
              + textOfNames(view.names),
          new Shown(view, ledger, gaps));
      return Exit.OK;
    }
  }
}
