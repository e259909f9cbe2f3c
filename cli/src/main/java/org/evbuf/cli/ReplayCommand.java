package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.evbuf.archive.Replay;
import org.evbuf.client.EvbufClient;
import org.evbuf.protocol.Provenance;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "replay",
    description = "Put archived events into an open run, to be filtered again.")
final class ReplayCommand extends ClientCommand {
  @Parameters(
      index = "0",
      paramLabel = "RUN",
      converter = Values.Run.class,
      description = "The run to put them in.")
  long run;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "PATH",
      description = "An archiver's files or folders, all of one run.")
  List<Path> paths = List.of();

  @Option(
      names = "--identity",
      paramLabel = "ID",
      description = "Of several runs with one number, take only the files of this one.")
  @Nullable String identity;

  @Override
  int run(EvbufClient client) throws IOException, InterruptedException {
    Replay.Totals totals =
        Replay.into(
            client, run, paths, Optional.ofNullable(identity).map(Provenance::identityNamed));
    output.print(
        "replayed %s (%s, %d incomplete) from %s%s"
            .formatted(
                Values.count(totals.events(), "event"),
                Values.size(totals.bytes()),
                totals.incomplete(),
                Values.count(totals.files(), "file"),
                totals.empty() == 0
                    ? ""
                    : "; left out "
                        + Values.count(totals.empty(), "event")
                        + " without any fragment"),
        totals);
    return Exit.OK;
  }
}
