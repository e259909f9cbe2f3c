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
    return read(DataFolder.openReadOnly(dir), reader);
  }

  /** Likewise, and even if the file has lost its end. The disk is then larger than the file. */
  <T> T rescue(Reader<T> reader) throws IOException {
    return read(DataFolder.openForRescue(dir), reader);
  }

  private <T> T read(FileDisk disk, Reader<T> reader) throws IOException {
    try (disk) {
      return reader.read(disk, StoreSizes.of(disk));
    } catch (UnusableDiskException | IllegalArgumentException e) {
      throw new Failure("can't use the data in " + dir + ": " + e.getMessage(), e);
    }
  }
}
