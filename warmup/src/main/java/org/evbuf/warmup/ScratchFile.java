package org.evbuf.warmup;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evbuf.server.node.DataFile;
import org.evbuf.server.node.Wiring;
import org.evbuf.server.peer.Markers;

/**
 * A temporary node's disk: a sparse file that has no name and is never synced. So it stays in the
 * page cache, takes nothing from a real node's disk, and is gone however the process ends. It
 * outlasts restarts of its node.
 */
final class ScratchFile implements Wiring, AutoCloseable {
  private final FileChannel channel =
      FileChannel.open(Files.createTempFile("evbuf-warmup", null), READ, WRITE, DELETE_ON_CLOSE);

  ScratchFile() throws IOException {}

  @Override
  public Markers markers(Path unusedFolder) {
    return Markers.NONE;
  }

  @Override
  public DataFile open(Path unusedFolder, long capacityBytes) {
    return new DataFile() {
      @Override
      public long sizeBytes() {
        return capacityBytes;
      }

      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        long end = position + into.remaining();
        while (into.hasRemaining()) {
          if (channel.read(into, end - into.remaining()) < 0) {
            into.put(new byte[into.remaining()]);
          }
        }
      }

      @Override
      public void write(long position, ByteBuffer bytes) throws IOException {
        long end = position + bytes.remaining();
        while (bytes.hasRemaining()) {
          channel.write(bytes, end - bytes.remaining());
        }
      }

      @Override
      public void force() {}

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
