package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.archive.Volumes;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "mark-volume",
    description = "Let archives be written to a folder through a bind mount or a network.",
    footer = "%nRun it once, while the volume is mounted. Never put it in a start script.")
final class MarkVolumeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FOLDER", description = "The archive's, or one above it in its mount.")
  Path folder = Path.of("");

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Volumes.Marked marked = Volumes.local().mark(folder);
    output.print("%s marks %s".formatted(marked.marker(), marked.place()), marked);
    return Exit.OK;
  }
}
