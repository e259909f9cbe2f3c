package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.evbuf.archive.Marking;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "mark-volume",
    description = "Make a folder for archives or dumps, or mark one that is there.",
    footer = "%nRun it once for each folder, while its volume is mounted.")
final class MarkVolumeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FOLDER",
      description = "An archive's, or that of a run or stream with a volume of its own.")
  Path folder = Path.of("");

  @Option(
      names = "--on",
      paramLabel = "MOUNT_POINT",
      description = "Where its volume must be mounted: / for the machine's own disk.")
  @Nullable Path mountPoint;

  @Option(
      names = "--confirm",
      paramLabel = "CODE",
      description = "Vouch for what it can't check. A first try says what, and gives the code.")
  String code = "";

  @Option(
      names = "--trial",
      description = "Check nothing. Only for data that you can afford to lose.")
  boolean trial;

  @Mixin final Output output = new Output();

  @Override
  public Integer call() throws IOException {
    if (trial == (mountPoint != null)) {
      throw new IllegalArgumentException(
          "give either --on with the mount point of the folder's volume, such as /data or /, or --trial");
    }
    Marking marking = new Marking(folder);
    Marking.Marked marked = mountPoint == null ? marking.forATrial() : marking.on(mountPoint, code);
    output.print(
        "%s is %s, on %s"
            .formatted(
                marked.folder(), marked.isNew() ? "now marked" : "marked already", marked.volume()),
        marked);
    marked.refusals().forEach(Output::note);
    return Exit.OK;
  }
}
