package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.evbuf.archive.ArchiveOptions;
import org.evbuf.archive.Archiver;
import org.evbuf.archive.Mover;
import org.evbuf.archive.Shipper;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.EvbufException;
import org.evbuf.monitor.MetricsEndpoint;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.Queue;
import org.evbuf.protocol.Role;
import org.evbuf.protocol.Runs;
import org.evbuf.protocol.net.BackgroundStream;
import org.evbuf.protocol.net.Credentials;
import org.evbuf.protocol.net.ListenHost;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "archive", description = "Move kept events into HDF5 files, until it is stopped.")
final class ArchiveCommand extends ClientCommand {
  @Option(names = "--out", paramLabel = "DIR", required = true, description = "Where they go.")
  Path out = Path.of("");

  @Option(
      names = "--file-size",
      paramLabel = "SIZE",
      converter = Values.Size.class,
      description = "Write a file once this much is in hand. Default: 128M.")
  @Nullable Long fileBytes;

  @Option(
      names = "--file-time",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "The longest that an event waits for its file to fill. Default: 5s.")
  @Nullable Duration fileTime;

  @Option(
      names = "--run",
      paramLabel = "RUNS",
      description = "Take only this run's events, or those of a range such as 100-199.")
  @Nullable String runs;

  @Option(
      names = "--stream",
      paramLabel = "NAME",
      split = Values.SEPARATOR,
      splitSynopsisLabel = ",",
      description = "Take only these streams' events. Also _default and _quarantined.")
  List<String> streams = List.of();

  @Option(
      names = "--move-to",
      paramLabel = "DIR",
      description = "Move each file on to this folder: copy, sync, compare, and only then remove.")
  @Nullable Path moveTo;

  @Option(
      names = "--move-only",
      description = "Only move the files that are there, and exit. It needs no cluster.")
  boolean moveOnly;

  @Option(
      names = "--ship",
      paramLabel = "COMMAND",
      description =
          "Send each file away with this shell command, in which {file} is the file and {name} its path in the archive. Events are deleted only once it has succeeded.")
  @Nullable String ship;

  @Option(
      names = "--ship-timeout",
      paramLabel = "TIME",
      converter = Values.Time.class,
      description = "Kill that command after this long. Default: 120s.")
  Duration shipTimeout = Shipper.DEFAULT_TIMEOUT;

  @Option(
      names = "--give-up-damaged",
      description =
          "Delete an event with unreadable fragments too, once its others are in a file of _damaged.")
  boolean giveUpDamaged;

  private @Nullable Mover mover;

  @Mixin final MetricsPort metricsPort = new MetricsPort();

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description =
          "Where to serve them; beyond loopback it needs credentials. Default: ${DEFAULT-VALUE}.")
  String host = "127.0.0.1";

  private MetricsEndpoint serveHttp(Archiver archiver, EvbufClient client) throws IOException {
    Credentials credentials = connection.options().credentials();
    return new MetricsEndpoint(
        metrics -> {
          Archiver.Totals totals = archiver.totals();
          metrics.counter("archiver_events", "Events written.", totals.events());
          metrics.counter("archiver_bytes", "Payload written.", totals.bytes());
          metrics.counter(
              "archiver_failed_files", "Files that could not be written.", totals.failedFiles());
          if (mover != null) {
            metrics.counter("archiver_moved_files", "Files moved on.", mover.totals().files());
          }
        },
        () -> trouble(archiver),
        client::busy,
        ListenHost.lookUp(host).toBind(metricsPort.number, credentials),
        credentials);
  }

  private Optional<String> trouble(Archiver archiver) {
    if (archiver.failing()) {
      return Optional.of("the last file of a stream, or a manifest, could not be written");
    }
    return mover != null && mover.totals().failures() > 0
        ? Optional.of("some files could not be moved")
        : Optional.empty();
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (ship != null && moveTo != null) {
      throw new IllegalArgumentException("give --ship or --move-to, not both");
    } else if (!moveOnly) {
      return super.call();

    } else if (runs != null || !streams.isEmpty()) {
      throw new IllegalArgumentException(
          "--move-only takes all files: for one run or stream, name its folder in --out and --move-to");
    }
    Mover lone = loneMover();
    Mover.Totals moved = lone.moveAll();
    output.print(describe(moved), moved);
    lone.requireNoManifestsOwed();
    return moved.failures() == 0 ? Exit.OK : Exit.FAILED;
  }

  private Mover loneMover() throws IOException {
    if (ship != null) {
      return Mover.shipping(out, new Shipper(ship, shipTimeout));
    } else if (moveTo == null) {
      throw new IllegalArgumentException("--move-only needs --move-to or --ship");
    }
    return Mover.between(out, moveTo);
  }

  private String describe(Mover.Totals moved) {
    return "moved %s (%s) to %s%s"
        .formatted(
            Values.count(moved.files(), "file"),
            Values.size(moved.bytes()),
            moveTo == null ? "remote storage" : moveTo,
            moved.failures() == 0 ? "" : ", and had to leave " + moved.failures() + " in " + out);
  }

  /** The mover's last pass follows the archiver's last file. */
  private Archiver.Totals archiveAndMove(Archiver archiver) throws InterruptedException {
    if (mover == null) {
      return archiver.run();
    }
    mover.start();
    try {
      return archiver.run();
    } finally {
      Output.note(describe(mover.finish()));
    }
  }

  @Override
  EvbufClient connect() throws IOException {
    ClientOptions options = connection.options();
    Role role = options.credentials().role();
    if (!role.queues().has(Queue.KEPT)) {
      throw new EvbufException(
          Answer.DENIED,
          "an archiver needs archiver.credentials, not the %s's file. If the set has none, add it: evbuf credentials --upgrade OLD_DIR --out NEW_DIR"
              .formatted(Values.word(role)));
    }
    return Watchdog.PROCESS.clientThread().connect(options);
  }

  @Override
  int run(EvbufClient client) throws IOException, InterruptedException {
    Runs wanted = (runs == null ? Runs.ALL : Runs.parse(runs)).withStreams(streams);
    ArchiveOptions options = ArchiveOptions.of(out).withRuns(wanted);
    options = fileBytes == null ? options : options.withFileBytes(fileBytes);
    options = fileTime == null ? options : options.withFileMs(fileTime.toMillis());
    options = ship == null ? options : options.withShipper(new Shipper(ship, shipTimeout));
    options = giveUpDamaged ? options.givingUpDamaged() : options;
    Archiver archiver = new Archiver(client, options);
    mover = moveTo == null ? null : Mover.between(out, moveTo);
    CompletableFuture<Boolean> finished = new CompletableFuture<>();
    // On Ctrl-C the JVM waits while the events in hand are written and deleted.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  archiver.stop();
                  if (!finished.join()) {
                    // The signal's own exit code would hide the failure.
                    BackgroundStream.beforeExit();
                    Runtime.getRuntime().halt(Exit.FAILED);
                  }
                }));
    try (MetricsEndpoint unused = metricsPort.given() ? serveHttp(archiver, client) : null) {
      Archiver.Totals totals = archiveAndMove(archiver);
      output.print(
          "archived %s (%s) in %s"
              .formatted(
                  Values.count(totals.events(), "event"),
                  Values.size(totals.bytes()),
                  Values.count(totals.files(), "file")),
          totals);
      finished.complete(mover == null || mover.totals().failures() == 0);
    } finally {
      // An exception has an exit code of its own.
      finished.complete(true);
    }
    return finished.join() ? Exit.OK : Exit.FAILED;
  }
}
