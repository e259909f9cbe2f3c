package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.evbuf.server.node.DataFolder;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "resize", description = "Give stopped nodes more capacity. They keep their data.")
final class ResizeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DIR", arity = "1..*", description = "A node's data folder.")
  List<Path> dirs = List.of();

  @Option(
      names = "--capacity",
      paramLabel = "SIZE",
      required = true,
      converter = Values.Size.class,
      description = "Each node's new disk space, such as 70G, taken at once.")
  long capacityBytes;

  @Mixin final Output output = new Output();

  record Resized(List<String> dirs, long capacityBytes) {}

  @Override
  public Integer call() throws IOException {
    for (Path dir : dirs) {
      Output.note("resizing " + dir);
      DataFolder.resize(dir, capacityBytes);
      NodeCapacities.noteResized(dir);
    }
    output.print(
        "Resized %s to %s."
            .formatted(Values.count(dirs.size(), "node"), Values.size(capacityBytes)),
        new Resized(dirs.stream().map(Path::toString).toList(), capacityBytes));
    return Exit.OK;
  }
}
