package org.evbuf.server.node;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps a data folder to one node, or to readers. The operating system frees it on a crash. */
final class FolderLock implements Closeable {
  private static final String FILE = "lock";

  /** Closing any descriptor of a file drops the process's lock, so don't open a second one. */
  private static final Set<Path> HELD = ConcurrentHashMap.newKeySet();

  private final Path file;
  private Closeable descriptor = () -> {};

  private FolderLock(Path file) {
    this.file = file;
  }

  static FolderLock take(Path folder, boolean readOnly) throws IOException {
    FolderLock lock = new FolderLock(folder.toRealPath().resolve(FILE));
    if (!HELD.add(lock.file)) {
      throw inUse(folder);
    }
    // A copy of a folder may lack the file, and then no node has it open.
    if (readOnly && !Files.exists(lock.file)) {
      return lock;
    }
    try {
      FileChannel channel =
          readOnly ? FileChannel.open(lock.file) : FileChannel.open(lock.file, CREATE, WRITE);
      lock.descriptor = channel;
      if (!readOnly) {
        // Whoever can read the file can lock it, and so keep the node from starting.
        OwnerOnly.restrict(lock.file);
      }
      if (channel.tryLock(0, Long.MAX_VALUE, readOnly) == null) {
        throw inUse(folder);
      }
      return lock;
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static IOException inUse(Path folder) {
    return new IOException("the data folder " + folder + " is in use by a running node");
  }

  @Override
  public void close() throws IOException {
    try {
      descriptor.close();
    } finally {
      HELD.remove(file);
    }
  }
}
