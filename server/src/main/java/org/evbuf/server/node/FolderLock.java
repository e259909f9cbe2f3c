package org.evbuf.server.node;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The lock on a folder's empty file {@code lock}. The data file has its own, but nodes up to
 * version 0.9.1 take and heed only this one.
 */
final class FolderLock {
  private FolderLock() {}

  static Closeable take(Path folder, boolean readOnly) throws IOException {
    Path file = folder.resolve("lock");
    if (!Files.exists(file)) {
      // A copy of a folder may lack it, or it was removed under such a node.
      if (Descriptors.anyWrites(DataFolder.fileIn(folder))) {
        throw LockedChannel.inUse(file);
      } else if (readOnly) {
        return () -> {};
      }
    }
    if (!readOnly) {
      // Whoever can read the file can lock it, and so keep the node from starting.
      OwnerOnly.createOrRestrict(file);
    }
    return LockedChannel.open(
        file, readOnly, () -> FileChannel.open(file, readOnly ? READ : WRITE));
  }
}
