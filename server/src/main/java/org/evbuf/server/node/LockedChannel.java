package org.evbuf.server.node;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * A file of a data folder, open for one writer or for readers. The lock is on the file and not on
 * its name, and the operating system frees it on a crash.
 */
final class LockedChannel implements Closeable {
  /** Closing any descriptor of a file drops the process's lock, so don't open a second one. */
  private static final Set<Object> HELD = ConcurrentHashMap.newKeySet();

  interface Opener {
    FileChannel open() throws IOException;
  }

  final FileChannel channel;

  /** Its device and inode, which no other file can have while this one is open. */
  final Object key;

  private boolean closed;

  private LockedChannel(FileChannel channel, Object key) {
    this.channel = channel;
    this.key = key;
  }

  static LockedChannel open(Path file, boolean shared, Opener opener) throws IOException {
    Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
    if (!HELD.add(key)) {
      throw inUse(file);
    }
    Closeable undo = () -> HELD.remove(key);
    try {
      LockedChannel opened = new LockedChannel(opener.open(), key);
      undo = opened;
      if (opened.channel.tryLock(0, Long.MAX_VALUE, shared) == null) {
        throw inUse(file);
      }
      return opened;
    } catch (IOException | RuntimeException e) {
      undo.close();
      throw e;
    }
  }

  static IOException inUse(Path file) {
    return new IOException(
        "the data folder %s is in use by a running node, or by a command that reads it"
            .formatted(file.getParent()));
  }

  @Override
  public synchronized void close() throws IOException {
    if (!closed) {
      closed = true;
      try {
        channel.close();
      } finally {
        HELD.remove(key);
      }
    }
  }
}
