package org.evbuf.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.evbuf.server.node.DataFolder;
import org.evbuf.server.node.FileDisk;
import org.evbuf.server.store.Disk;
import org.evbuf.server.store.StoreSizes;
import org.evbuf.server.store.UnusableDiskException;
import picocli.CommandLine.Parameters;

/** The data folder that {@code inspect} and {@code dump} read. */
final class StoppedNode {
  @Parameters(paramLabel = "DIR", description = "The node's data folder.")
  Path dir = Path.of("");

  interface Reader<T> {
    T read(Disk disk, StoreSizes sizes) throws IOException;
  }

  /** No node can start on the folder meanwhile. */
  <T> T read(Reader<T> reader) throws IOException {
    try (FileDisk disk = DataFolder.openReadOnly(dir)) {
      return reader.read(disk, DataFolder.sizesOf(dir, disk.sizeBytes()));
    } catch (UnusableDiskException | IllegalArgumentException e) {
      throw new Failure("can't use the data in " + dir + ": " + e.getMessage(), e);
    }
  }
}
