package org.evbuf.cli;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import org.evbuf.protocol.net.BackgroundStream;
import org.evbuf.server.node.LogSettings;
import org.slf4j.LoggerFactory;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IModelTransformer;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;

/** The command line. */
@Command(
    name = "evbuf",
    description = "A replicated event-building buffer between detector readout and a filter farm.",
    synopsisSubcommandLabel = "COMMAND",
    footer = "%nStart with `evbuf demo`. Each command has a --help of its own.",
    versionProvider = Main.Version.class)
public final class Main implements Runnable {
  private static final List<Class<?>> COMMANDS =
      List.of(
          ClusterCommand.class,
          ServerCommand.class,
          NodeCommand.class,
          ZoneCommand.class,
          StatusCommand.class,
          ReadoutsCommand.class,
          BusyCommand.class,
          SlowCommand.class,
          RunCommand.class,
          FragmentCommands.Put.class,
          FragmentCommands.Get.class,
          FragmentCommands.Scan.class,
          FragmentCommands.MarkIncomplete.class,
          ClaimCommands.Claim.class,
          ClaimCommands.Read.class,
          ClaimCommands.Renew.class,
          ClaimCommands.Release.class,
          ClaimCommands.Delete.class,
          ClaimCommands.Keep.class,
          ClaimCommands.Pass.class,
          BookkeepingCommands.TakeBack.class,
          BookkeepingCommands.TakeSample.class,
          GatewayCommand.class,
          ArchiveCommand.class,
          MarkVolumeCommand.class,
          ReplayCommand.class,
          WebCommand.class,
          InspectCommand.class,
          DumpCommand.class,
          CredentialsCommand.class,
          Completion.class);

  /** Others depend on these, so they must never wait for whoever reads their output. */
  private static final List<Class<?>> SERVICES =
      List.of(
          ServerCommand.class,
          NodeCommand.class,
          GatewayCommand.class,
          ArchiveCommand.class,
          WebCommand.class);

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // Scripts read our numbers, whatever the machine's language.
    Locale.setDefault(Locale.ROOT);
    LogSettings.apply();
    // Java reads the choice once, and the parsing of options may already start a child.
    if (args.length > 0 && List.of("server", "archive").contains(args[0])) {
      startChildrenWithoutAHelper();
    }
    CommandLine evbuf = commandLine(args);
    evbuf.setExecutionStrategy(Main::runAsProcess);
    int code = Exit.FAILED;
    try {
      code = evbuf.execute(Values.rejoin(evbuf, args));
    } catch (Error fatal) {
      // Other threads would keep the process alive without the one that does its work.
      LoggerFactory.getLogger(Main.class).error("The command has failed", fatal);
    } finally {
      BackgroundStream.beforeExit();
      System.exit(code);
    }
  }

  private static int runAsProcess(CommandLine.ParseResult parsed) {
    List<CommandLine> commands = parsed.asCommandLineList();
    if (SERVICES.contains(commands.get(commands.size() - 1).getCommand().getClass())) {
      BackgroundStream.replaceStandardStreams();
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  /**
   * By default Java starts a child through a helper in its own folder, which an update of Java
   * removes. Java 25 gives up vfork. A fork takes 50 ms for each GiB of heap, so older ones keep
   * it.
   */
  private static void startChildrenWithoutAHelper() {
    String mechanism = Runtime.version().feature() < 25 ? "VFORK" : "FORK";
    System.getProperties().putIfAbsent("jdk.lang.Process.launchMechanism", mechanism);
  }

  static CommandLine commandLine(String... args) {
    // Reflecting on every command would take longer than most commands do.
    List<Class<?>> named =
        COMMANDS.stream().filter(type -> args.length > 0 && nameOf(type).equals(args[0])).toList();
    CommandLine evbuf = new CommandLine(new Main());
    if (named.isEmpty()) {
      // `demo` and `bench` come from the benchmark's jars, which the launcher adds where needed.
      ServiceLoader.load(IModelTransformer.class)
          .forEach(more -> more.transform(evbuf.getCommandSpec()));
    }
    (named.isEmpty() ? COMMANDS : named).forEach(evbuf::addSubcommand);
    addHelp(evbuf);
    return evbuf
        .registerConverter(int.class, new Values.Count())
        .registerConverter(Integer.class, new Values.Count())
        .registerConverter(Path.class, new PathConverter())
        .setExpandAtFiles(false)
        .setUsageHelpWidth(100)
        .setUsageHelpLongOptionsMaxWidth(28)
        .setParameterExceptionHandler((mistake, given) -> Errors.ofUsage(mistake))
        .setExecutionExceptionHandler((error, command, parsed) -> Errors.ofRunning(error));
  }

  private static void addHelp(CommandLine command) {
    if (command.getCommandSpec().findOption("--help") == null) {
      OptionSpec help =
          OptionSpec.builder("-h", "--help").usageHelp(true).description("Show this help.").build();
      command.getCommandSpec().addOption(help);
    }
    command.getSubcommands().values().forEach(Main::addHelp);
  }

  private static String nameOf(Class<?> command) {
    return command.getAnnotation(Command.class).name();
  }

  @Override
  public void run() {
    commandLine().usage(System.out);
  }

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"evbuf " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  @Command(name = "completion", description = "Print a completion script for bash and zsh.")
  static final class Completion implements Runnable {
    @Override
    public void run() {
      System.out.print(AutoComplete.bash("evbuf", commandLine()));
    }
  }
}
