package org.evbuf.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One of the kernel's accounts that is read many times a second. It stays open, as opening it costs
 * more than its text does. Under {@code thread-self} it is that of the thread which reads it first.
 */
final class ProcFile implements Closeable {
  private final Path path;
  private @Nullable RandomAccessFile file;
  private byte[] bytes = new byte[512];

  ProcFile(Path path) {
    this.path = path;
  }

  /** The kernel writes it anew for each read from its start. */
  String read() throws IOException {
    if (file == null) {
      file = new RandomAccessFile(path.toFile(), "r");
    }
    while (true) {
      file.seek(0);
      int length = Math.max(0, file.read(bytes));
      if (length < bytes.length) {
        return new String(bytes, 0, length, ISO_8859_1);
      }
      bytes = new byte[2 * bytes.length];
    }
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
    }
  }
}
